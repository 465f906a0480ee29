package io.weft.client.publish;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.publish.Submissions;
import org.jspecify.annotations.Nullable;

/** The sending side of one connection to a broker. It gathers a turn's submissions into frames, and counts them against its credit. */
final class Uplink {
    /** Smaller batches share a frame. Larger ones go to the socket from their own buffer. */
    private static final int COPIED_BYTES = 8 << 10;

    private static final int FRAME_BYTES = 64 << 10;
    /** Room for what goes with a batch, and for the transport's trailer. */
    private static final int SPARE_BYTES = 128;

    final Connection connection;
    final LinkCredit credit = new LinkCredit();

    private final Brokers brokers;
    private final Runnable flushLater;
    private @Nullable ByteBuf frame;
    private int lastFrameBytes;
    /** Of the batches since the last {@link #flush}. */
    private int turnBytes;

    /** @param flushLater has {@link #flush} called at the end of the turn */
    Uplink(Brokers brokers, Connection connection, Runnable flushLater) {
        this.brokers = brokers;
        this.connection = connection;
        this.flushLater = flushLater;
    }

    /** Whether batches of this size are cheaper when they leave together. A large one fills its own packets. */
    static boolean gainsByCompany(int batchBytes) {
        return batchBytes <= FRAME_BYTES / 2;
    }

    void ping() {
        connection.send(connection.frame(FrameType.BATCHES, 0));
    }

    void batch(Batch.Owner owner, Batch batch) {
        int length = batch.payloadBytes();
        brokers.usualBatchBytes += (length - brokers.usualBatchBytes) / 8;
        ByteBuf out = frame(length <= COPIED_BYTES ? length : 0);
        turnBytes = Math.min(turnBytes + length, FRAME_BYTES);
        Submissions.writeBatchPrefix(out, owner.confirmed(), length, batch.crc);
        credit.onSent(credit.units(length));
        if (length <= COPIED_BYTES) {
            out.writeBytes(batch.bytes, 0, length);
        } else {
            frame = null;
            connection.send(out, batch.bytes.retainedSlice(), batch.crc);
        }
    }

    void question(byte kind, Batch.Owner owner, Batch batch) {
        Submissions.writeQuestion(frame(0), kind, owner.confirmed(), owner.id(), batch.sequence, batch.messages);
    }

    void want(int firstUnits, int allUnits, int clients) {
        credit.writeWant(frame(0), firstUnits, allUnits, clients);
    }

    /** Whether a small batch would share the write that this turn's others need anyway. */
    boolean isGathering(int bytes) {
        return turnBytes > 0 && bytes <= COPIED_BYTES && turnBytes + bytes <= FRAME_BYTES - COPIED_BYTES;
    }

    void flush() {
        turnBytes = 0;
        sendFrame();
    }

    private void sendFrame() {
        if (frame != null) {
            lastFrameBytes = Math.min(frame.writerIndex(), FRAME_BYTES);
            connection.send(frame);
            frame = null;
        }
    }

    void close() {
        if (frame != null) {
            frame.release();
            frame = null;
        }
        connection.close();
    }

    private ByteBuf frame(int copiedBytes) {
        if (frame != null && frame.writerIndex() + copiedBytes + SPARE_BYTES > FRAME_BYTES) {
            sendFrame();
        }
        if (frame == null) {
            frame = connection.frame(
                    FrameType.BATCHES,
                    Math.min(Math.max(copiedBytes, 2 * lastFrameBytes) + SPARE_BYTES, FRAME_BYTES - SPARE_BYTES));
            flushLater.run();
        }
        return frame;
    }
}
