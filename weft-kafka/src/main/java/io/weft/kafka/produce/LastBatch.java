package io.weft.kafka.produce;

import java.nio.ByteBuffer;

/**
 * The batch that came last to one of kafkajs's partitions, as the note of its name.
 *
 * @param place how many messages come before the batch under its name, in 32 bits
 */
record LastBatch(long digest, int sequence, int place) {
    static final LastBatch NONE = new LastBatch(0, -1, 0);

    private static final byte VERSION = 2;
    private static final int BYTES = 1 + Long.BYTES + 2 * Integer.BYTES;

    /** A note of another kind has no batch. */
    static LastBatch of(byte[] note) {
        ByteBuffer in = ByteBuffer.wrap(note);
        return note.length == BYTES && in.get() == VERSION
                ? new LastBatch(in.getLong(), in.getInt(), in.getInt())
                : NONE;
    }

    /** Whether this one was stored, and the next has its records and its number. */
    boolean isRepeatedBy(LastBatch next) {
        return next.digest == digest && next.sequence == sequence && next.place != place;
    }

    byte[] bytes() {
        return ByteBuffer.allocate(BYTES)
                .put(VERSION)
                .putLong(digest)
                .putInt(sequence)
                .putInt(place)
                .array();
    }
}
