package io.weft.kafka.produce;

import java.nio.ByteBuffer;

/**
 * The batch that came last to one of kafkajs's partitions, as the note of its name.
 *
 * <p>It sends one batch at a time to each broker, and takes a batch's count off the partition's counter if that fails. While it
 * uses one broker, the same records under the same number are therefore a retry. With batches under way at two, a failure at one
 * gives the number of a batch that succeeded at the other to the next.
 *
 * @param place how many messages come before the batch under its name, in 32 bits
 * @param overlapped whether the numbers have lately shown batches under way at two brokers
 */
record LastBatch(long digest, int sequence, int messages, int place, boolean overlapped) {
    private static final byte VERSION = 3;
    private static final int BYTES = 2 + Long.BYTES + 3 * Integer.BYTES;

    /** A note of another kind stands for an empty batch after the name's {@code count} messages. */
    static LastBatch of(byte[] note, int count) {
        ByteBuffer in = ByteBuffer.wrap(note);
        return note.length == BYTES && in.get() == VERSION
                ? new LastBatch(in.getLong(), in.getInt(), in.getInt(), in.getInt(), in.get() != 0)
                : new LastBatch(0, count, 0, count, false);
    }

    boolean isRepeatedBy(long nextDigest, int nextSequence) {
        return messages > 0 && nextDigest == digest && nextSequence == sequence;
    }

    /** Whether a client that has heard of this batch's fate, and has no other under way, can go on with that number. */
    boolean leadsTo(int nextSequence, int count) {
        return nextSequence == sequence || (nextSequence == sequence + messages && count == place + messages);
    }

    byte[] bytes() {
        return ByteBuffer.allocate(BYTES)
                .put(VERSION)
                .putLong(digest)
                .putInt(sequence)
                .putInt(messages)
                .putInt(place)
                .put((byte) (overlapped ? 1 : 0))
                .array();
    }
}
