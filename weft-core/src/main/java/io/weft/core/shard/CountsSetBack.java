package io.weft.core.shard;

import io.weft.core.view.ClusterView;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.wire.Tag;
import java.util.Arrays;
import java.util.Objects;

/**
 * A fact of the view: the names whose counts include messages that a recovery has given up, and the counts before those
 * messages. A name goes back to its count when it is next opened, so that it does not resume past them.
 *
 * @param firstIdentity that of the recovery's history. A name with a later identity has been opened since
 * @param names by their first identities, rising
 */
@Tag(0x47AC5E19)
public record CountsSetBack(long firstIdentity, long[] names, long[] counts) {
    public static final CountsSetBack NONE = new CountsSetBack(0, new long[0], new long[0]);

    /** A slice's record that one name goes back. */
    record Step(String name, long count) {
        int bucket() {
            return Buckets.ofName(name);
        }
    }

    static CountsSetBack in(ClusterView view) {
        return Objects.requireNonNullElse(view.fact(CountsSetBack.class), NONE);
    }

    /** From the recovery's command, once it has begun its history. */
    public CountsSetBack inHistoryOf(ClusterView view) {
        return new CountsSetBack(SequencerContext.firstIdentity(view), names, counts);
    }

    /** The most that a name may count. */
    long limitOf(Bucket bucket, Bucket.Name name) {
        int index = bucket.identity(name) < firstIdentity ? Arrays.binarySearch(names, name.firstId()) : -1;
        return index < 0 ? Long.MAX_VALUE : counts[index];
    }
}
