package io.weft.core.consensus;

import io.weft.core.consensus.Image.Summary;
import io.weft.core.history.LeaderTerms;
import io.weft.core.history.Lineage;
import io.weft.core.history.Origin;
import io.weft.core.history.Rollback;
import io.weft.core.view.ClusterView;
import io.weft.protocol.net.History;
import org.jspecify.annotations.Nullable;

/**
 * Where a log comes from, and through which recoveries. Two recoveries that did not hear of each other may take the same era, and
 * a root that was rolled back repeats its terms. So terms order two logs only if one goes on from the other.
 *
 * @param lineage by the entries that are known to have committed. It is null in format 1
 * @param latestLog the {@link History#log} by all entries
 * @param version that of the view which the committed entries lead to
 * @param ifLost what to tell a root that has lost that view, with no witness yet
 */
record LogLineage(
        Origin origin,
        @Nullable Lineage lineage,
        long latestLog,
        LeaderTerms terms,
        long version,
        boolean hasFormat3,
        Rollback.@Nullable Report ifLost,
        Summary log) {
    /** Null if nothing has been stored. */
    static @Nullable LogLineage of(ClusterView committed, ClusterView latest, Summary log) {
        Origin origin = Origin.of(committed);
        Lineage last = latest.fact(Lineage.class);
        return origin == null
                ? null
                : new LogLineage(
                        origin,
                        committed.fact(Lineage.class),
                        last == null ? 0 : last.history().log(),
                        LeaderTerms.in(committed),
                        committed.version(),
                        committed.hasFormat(3),
                        Rollback.reportOf(committed, 0, 0),
                        log);
    }

    /** The same for a log that has grown. */
    LogLineage at(Summary later) {
        return new LogLineage(origin, lineage, latestLog, terms, version, hasFormat3, ifLost, later);
    }

    /** Whether the history of the log's era has committed, so that more entries of that era change nothing here. */
    boolean isSettled() {
        return lineage == null ? log.era() < Consensus.FIRST_OWN_ERA : lineage.era() == log.era();
    }

    /** Whether terms and indexes tell which of the two logs is better. */
    boolean isComparableTo(LogLineage other) {
        return origin.isSameAs(other.origin) && !forksFrom(other);
    }

    /** For logs of one origin: whether each has been through a recovery or a leader term that the other has not. */
    private boolean forksFrom(LogLineage other) {
        boolean settledInOneEra = log.era() == other.log.era() && isSettled() && other.isSettled();
        if (settledInOneEra && (hasLost(other) || other.hasLost(this))) {
            return true;
        } else if (lineage == null || other.lineage == null) {
            return false;
        } else if (log.era() == other.log.era()) {
            return (latestLog != other.latestLog && (isRivalOf(other) || other.isRivalOf(this)))
                    || (settledInOneEra && !lineage.includes(other.lineage) && !other.lineage.includes(lineage));
        }
        return log.era() < other.log.era() ? other.forksFromEarlier(this) : forksFromEarlier(other);
    }

    /** The log of an earlier era is left behind, unless it has had a leader since this one's last. */
    private boolean forksFromEarlier(LogLineage earlier) {
        return !goesOnFrom(earlier) || (hasEnded(earlier) && earlier.terms.latest() > terms.latest());
    }

    /** Whether a history of a later era than the other's has committed here. */
    boolean hasEnded(LogLineage other) {
        return lineage != null && other.log.era() < lineage.era();
    }

    /** Whether its history began before the other's, as far as the time of day tells. */
    boolean isOlderThan(LogLineage other) {
        return lineage != null && other.lineage != null && lineage.number() < other.lineage.number();
    }

    String describe() {
        return lineage == null ? origin.describe() : "history " + lineage.history();
    }

    /** Whether its history may be the other's, or come after it. If they fork, one is of voters that were rolled back. */
    boolean goesOnFrom(LogLineage other) {
        return lineage == null || other.lineage == null || lineage.includes(other.lineage);
    }

    private boolean hasLost(LogLineage other) {
        return terms.excludes(other.terms.latest(), other.version, other.hasFormat3);
    }

    /** A history that may never have committed is simply overwritten, unless its log would win. */
    private boolean isRivalOf(LogLineage other) {
        return other.isSettled() && (isSettled() || log.isBetterThan(other.log));
    }
}
