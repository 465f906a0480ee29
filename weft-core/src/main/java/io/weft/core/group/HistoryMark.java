package io.weft.core.group;

import io.weft.core.cluster.Cluster;
import io.weft.core.timeline.Lineage;
import io.weft.protocol.group.GroupMessages.Assignment;
import io.weft.protocol.net.Reply;
import io.weft.protocol.wire.Failure;
import java.util.Arrays;

/**
 * Binds a member of release 0.1, which names no history, to the one in which it joined. It repeats its generation in every
 * heartbeat and commit, so the upper half of the generations that it is told carries a mark of the history.
 *
 * @param mark 0 for a later release, and in the history that a cluster of release 0.1 began with
 */
record HistoryMark(long mark) {
    /** Such a member joins again if it is told that it is fenced. */
    private static final Failure REFUSAL = new Failure(
            Failure.Code.DENIED,
            "the cluster has been replaced or recovered since this reader joined its group: start it again");

    private static final long UPPER_HALF = -1L << 32;

    static HistoryMark of(Cluster cluster, Reply<?> reply) {
        Lineage lineage = reply.session().connection().peerRelease() > 1
                ? null
                : cluster.view().fact(Lineage.class);
        if (lineage == null || lineage.history().isInherited()) {
            return new HistoryMark(0);
        }
        long hash = lineage.history().log() + lineage.history().branch();
        return new HistoryMark((1L + Math.floorMod(hash, Integer.MAX_VALUE)) << 32);
    }

    /** Refuses the request if the generation is of another history. A member that has just been dropped is in 0. */
    boolean admits(long generation, Reply<?> reply) {
        boolean own = generation == 0 || (generation & UPPER_HALF) == mark;
        if (!own) {
            reply.fail(REFUSAL);
        }
        return own;
    }

    long unmarked(long generation) {
        return generation & ~mark;
    }

    Assignment marked(Assignment given) {
        return mark == 0
                ? given
                : new Assignment(
                        given.member(),
                        given.generation() | mark,
                        given.slots(),
                        given.revoked(),
                        given.positions(),
                        Arrays.stream(given.since()).map(since -> since | mark).toArray());
    }
}
