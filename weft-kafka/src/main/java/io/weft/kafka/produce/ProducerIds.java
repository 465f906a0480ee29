package io.weft.kafka.produce;

import io.weft.protocol.front.Buckets;
import java.time.Duration;

/** A producer id is a publisher's identity, which never repeats, with the hour of its issue in place of the slot. */
final class ProducerIds {
    private static final long HOUR_MS = 3_600_000;

    private ProducerIds() {}

    static long of(long publisher, long wallMs) {
        return Buckets.withSlot(publisher, (int) (wallMs / HOUR_MS));
    }

    /** An id from a listener whose clock is ahead by less than an hour is still young. */
    static boolean mayBeOlderThan(Duration age, long id, long wallMs) {
        long mostHours = Math.floorMod(wallMs / HOUR_MS + 1 - Buckets.slot(id), Buckets.SLOTS);
        return Math.max(1, mostHours) * HOUR_MS > age.toMillis();
    }
}
