package io.weft.core.standby;

import io.weft.core.catalog.MirroredSegments.Row;
import io.weft.core.catalog.Tally;
import io.weft.core.history.LeaderTerms;
import io.weft.core.root.Mirror;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Partner;
import io.weft.core.view.ViewChange;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Sized;
import java.util.Arrays;
import java.util.List;

/**
 * A primary's state between two entries of its root's log, as far as a standby lacks it.
 *
 * @param base the ticket of the cut that it goes on from, or 0 if it lists everything
 * @param isLast whether the primary has handed over, so that whoever loads it orders from then on
 * @param primary the primary's own fact, with the primary's addresses
 * @param wantedEnd where a slice would end that the ceiling holds back. It may be larger than a window
 * @param parts those that have changed
 * @param rows the unclosed segments, and the closed ones that have changed
 * @param gone the closed segments that have been dropped
 * @param brokers those that the rows name, if they are up
 * @param tallies those of the rows that hold batches
 */
@Sized
record Cut(
        Mark mark,
        long base,
        boolean isLast,
        Partner primary,
        long wantedEnd,
        Keeping keeping,
        Mirror.Counters counters,
        List<ViewChange.FactSet> facts,
        List<Mirror.SavedPart> parts,
        byte[] epochs,
        byte[] rules,
        List<Row> rows,
        long[] gone,
        List<Broker> brokers,
        @Added List<Tally> tallies) {
    /** Names a cut, and the primary's view at that moment. */
    @Sized
    record Mark(long ticket, long leaderTerm, long version) {
        static final Mark NONE = new Mark(0, 0, 0);

        /** For a question that is to be answered with a cut that lists everything. */
        Mark withoutTicket() {
            return new Mark(0, leaderTerm, version);
        }

        /** Whether the cluster that gave the cut has been rolled back to before it. */
        boolean isForgottenBy(ClusterView view) {
            return leaderTerm > view.leaderTerm()
                    || (leaderTerm == view.leaderTerm() && version > view.version())
                    || (leaderTerm != 0 && LeaderTerms.in(view).excludes(leaderTerm, version, false));
        }
    }

    record Broker(int node, String address) {
        /** Those that some rows name, if they are up. */
        static List<Broker> allOf(List<Row> rows, ClusterView view) {
            return rows.stream()
                    .flatMapToInt(row -> Arrays.stream(row.nodes()))
                    .distinct()
                    .mapToObj(view.members()::get)
                    .filter(member -> member != null && member.up())
                    .map(member -> new Broker(member.id(), member.address()))
                    .toList();
        }
    }

    /** With only what the standby's root must still do to its segments. */
    Cut toLoad(List<Row> differing, long[] dropped, List<Tally> changed) {
        return new Cut(
                mark, base, isLast, primary, wantedEnd, keeping, counters, facts, parts, epochs, rules, differing,
                dropped, List.of(), changed);
    }
}
