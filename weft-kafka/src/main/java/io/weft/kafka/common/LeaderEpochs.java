package io.weft.kafka.common;

import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.apache.kafka.common.protocol.Errors;

/**
 * A leader epoch stands for one of the cluster's histories. A batch carries the one in which it was fetched, so a consumer can
 * ask how much of what it has read still holds. The epoch stays when a partition moves, since all listeners have one log.
 *
 * @param current negative until the node has joined
 * @param sharedEnds for each earlier history, the position below which it agrees with this one
 * @param backOverHoles gives the lowest position from which promotions have passed over all up to a given one
 */
public record LeaderEpochs(int current, Map<Integer, Long> sharedEnds, LongUnaryOperator backOverHoles) {
    public static final LeaderEpochs NONE = new LeaderEpochs(-1, Map.of());

    public LeaderEpochs(int current, Map<Integer, Long> sharedEnds) {
        this(current, sharedEnds, LongUnaryOperator.identity());
    }

    /** Whether a client must first look at the metadata again, or wait for this listener to hear of a new history. */
    public Errors check(int believed) {
        if (believed < 0 || believed == Math.max(0, current)) {
            return Errors.NONE;
        }
        return believed < current ? Errors.FENCED_LEADER_EPOCH : Errors.UNKNOWN_LEADER_EPOCH;
    }

    /** The position up to which an epoch means the same now. Nothing is shared with another cluster's. */
    public long sharedEnd(int epoch) {
        return epoch < 0 || epoch == Math.max(0, current) ? Long.MAX_VALUE : sharedEnds.getOrDefault(epoch, 0L);
    }

    /** Whether nothing has been ordered since a recovery or a promotion, in a log that ends at a position. */
    public boolean beganAt(long end) {
        return sharedEnds.containsValue(backOverHoles.applyAsLong(end));
    }

    /** As {@link #sharedEnd}, for a commit, whose epoch 0 may be a field that was left unset. It is meant if an earlier history had it. */
    public long sharedEndOfCommit(int epoch, Software software) {
        boolean unset = epoch == 0 && !software.mayKeepEpochs() && !sharedEnds.containsKey(0);
        return unset ? Long.MAX_VALUE : sharedEnd(epoch);
    }
}
