package io.weft.protocol.publish;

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

    private KeyedBatches() {}

    /** The publisher for a key with this routing number. */
    public static long publisher(int routing) {
        return Buckets.publisher(routing % Buckets.COUNT, STANDING_SERIAL);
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
