package io.weft.protocol.publish;

import io.weft.protocol.feed.Slots;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.wire.Failure;

/**
 * How a conditional batch travels. Its messages have one topic and one key, and its publisher is the standing one of that key's
 * bucket, so it reaches the shard that knows the key. That publisher is never opened and keeps no order: a batch's sequence only
 * names the call, and its condition takes the place of the confirmed mark.
 */
public final class KeyedBatches {
    /** The last slot with the serial 0, which no opened publisher has. */
    private static final int STANDING_SERIAL = Buckets.SLOTS - 1;

    private static final int BUCKETS_IN_SLOT = Buckets.COUNT / Slots.COUNT;

    private KeyedBatches() {}

    /** The publisher for a key with this routing number. The buckets of a slot are neighbours, so a shard can read just its own keys. */
    public static long publisher(int routing) {
        return Buckets.publisher(bucket(routing), STANDING_SERIAL);
    }

    public static int bucket(int routing) {
        return Slots.ofRouting(routing) * BUCKETS_IN_SLOT + routing / Slots.COUNT % BUCKETS_IN_SLOT;
    }

    /** The slots that have keys of a range of buckets. */
    public static Slots slots(int firstBucket, int endBucket) {
        return Slots.where(slot -> slot >= firstBucket / BUCKETS_IN_SLOT && slot * BUCKETS_IN_SLOT < endBucket);
    }

    public static Failure noTopic(String topic) {
        return new Failure(
                Failure.Code.NOT_FOUND,
                "there is no topic '" + topic + "' that these credentials may use: create it with `weft topics create "
                        + topic + " --set conditional=true`");
    }

    public static Failure notConditional(String topic) {
        return new Failure(
                Failure.Code.INVALID,
                "the topic '" + topic
                        + "' is not conditional: create one with `weft topics create NAME --set conditional=true`");
    }

    public static boolean isKeyed(long publisher) {
        return publisher >>> Buckets.BITS == STANDING_SERIAL;
    }
}
