package io.weft.kafka.produce;

import java.nio.ByteBuffer;

/**
 * The batch that came last to one of kafkajs's partitions, as the note of its name.
 *
 * <p>It sends one batch at a time, and takes the sequence number back if that fails. So the same records under the same number
 * are a retry. Once other records have come between, a retry cannot be told from a new send, and it is stored again.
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

    /** A retry keeps its place, and any other batch goes after the name's {@code count} messages. */
    LastBatch next(long nextDigest, int nextSequence, int count) {
        return nextDigest == digest && nextSequence == sequence ? this : new LastBatch(nextDigest, nextSequence, count);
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
