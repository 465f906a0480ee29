package io.weft.kafka.produce;

import static io.weft.protocol.publish.Stamps.HOUR_MS;

import io.weft.protocol.front.Buckets;
import io.weft.protocol.publish.Stamps;

/**
 * A producer id is a publisher's identity, which never repeats, with the hour of its issue in place of the slot and in
 * the four bits below the sign.
 */
final class ProducerIds {
    private static final int HIGH_SHIFT = 59;
    private static final int SERIAL_BITS = HIGH_SHIFT - Buckets.BITS - Buckets.SLOT_BITS;

    private ProducerIds() {}

    static long of(long publisher, long wallMs) {
        int hour = (int) (wallMs / HOUR_MS) & Stamps.MAX;
        return (Buckets.withSlot(publisher, hour) & ((1L << HIGH_SHIFT) - 1))
                | (long) (hour >>> Buckets.SLOT_BITS) << HIGH_SHIFT;
    }

    /** How far the serial of an id or an identity is above another. An id keeps only a serial's low bits, so they wrap. */
    static long serialsAfter(long serial, long id) {
        long distance = (id >>> Buckets.BITS + Buckets.SLOT_BITS) - serial;
        return distance << Long.SIZE - SERIAL_BITS >> Long.SIZE - SERIAL_BITS;
    }

    /**
     * The stamp of a batch: the hour of its timestamp, or of its producer's issue if that is later. Any function of the
     * batch alone would be safe. This one is high for new records, and for a new producer that copies old ones. The hours
     * of different producers turn at different moments, since each turn costs an open.
     */
    static int stamp(long id, long timestampMs) {
        long made = (timestampMs + HOUR_MS * Buckets.ofPublisher(id) / Buckets.COUNT) / HOUR_MS;
        return (int) Math.max(Math.max(1, hourOfIssue(id)), made > Stamps.MAX ? 0 : made);
    }

    private static int hourOfIssue(long id) {
        return (int) (id >>> HIGH_SHIFT << Buckets.SLOT_BITS | Buckets.slot(id)) & Stamps.MAX;
    }
}
