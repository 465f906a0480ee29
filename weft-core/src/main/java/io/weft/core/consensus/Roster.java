package io.weft.core.consensus;

import io.weft.core.consensus.Image.Summary;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a node without a seat stores in place of a log.
 *
 * @param log the leader's, {@linkplain Summary#asRoster without a term}
 * @param descent that log's. It is null while the leader runs an earlier release
 */
record Roster(Summary log, @Nullable LogLineage descent) {
    static Roster of(Summary leaderLog, @Nullable LogLineage descent) {
        return new Roster(leaderLog.asRoster(), descent == null ? null : descent.at(leaderLog.asRoster()));
    }

    /** Whether storing the other one would add nothing that matters. */
    boolean isAsGoodAs(Roster other) {
        return log.members().equals(other.log.members())
                && (other.descent == null
                        || (descent != null && Objects.equals(descent.lineage(), other.descent.lineage())));
    }
}
