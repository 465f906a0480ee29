package io.weft.protocol.publish;

import io.netty.buffer.ByteBuf;
import java.util.stream.IntStream;

/**
 * The layout of an {@code OUTCOMES} frame: the connection's credit (4), the bytes in a unit (4), a digest of the cluster's
 * brokers (4), the lane's delay (4), the first report's time in the broker (4), the lane's weight (4), and any number of
 * reports. Times are in microseconds.
 *
 * <p>A report is a code (1), a publisher (8), a sequence (8) and a value (8). The code is the shard's, from {@link
 * Outcomes}, or one of the broker's own below. Those say only that this copy of the batch went no further.
 *
 * <p>The credit is the most {@link #units} of batches that the connection may have sent since it was opened. It wraps around, and
 * may fall.
 */
public final class BrokerOutcomes {
    public static final int HEADER_BYTES = 24;
    public static final int FULL_WEIGHT = 1 << 10;
    /** In place of a time in the broker: the first report, if there is one, is not about a batch sent this way. */
    public static final int UNTIMED = -1;
    /** In place of a time in the broker: the frame answers a ping. */
    public static final int PONG = -2;
    /** In place of a time in the broker: a frame of the client's is arriving slowly, or waits unread. */
    public static final int ARRIVING = -3;
    /** A broker that has said so may be quiet for this long. */
    public static final long ARRIVING_AGAIN_NS = 125_000_000L;
    /** A thin link can leave this long between two packets of a frame. */
    public static final long ARRIVING_GAP_NS = 8 * ARRIVING_AGAIN_NS;

    public static final int BYTES = 25;

    /** What is left of a connection's credit when it has not heard from its broker for a while. A batch of the default size fits. */
    public static final int IDLE_CREDIT_BYTES = 256 << 10;

    /**
     * Send this again. The value is {@link #AWAITS_ROOT}, or 0 if there is no room for a request to give up.
     */
    public static final byte BUSY = 16;
    /** The right to publish is missing. The value is the topic's number in the batch. */
    public static final byte DENIED = 17;
    /** The value is the largest batch that the broker takes, in bytes. */
    public static final byte TOO_LARGE = 18;
    /** There are no f+1 brokers with disk space. */
    public static final byte DISKS_FULL = 19;
    /** The batch would create a topic beyond the quota. The value is the topic's number in the batch. */
    public static final byte TOO_MANY_TOPICS = 20;
    /** The batch arrived as it was sent, and has a body that cannot be read. */
    public static final byte MALFORMED = 21;
    /** No refusal: the batch was taken, but its shard is behind. Send nothing beyond it until outcomes come. */
    public static final byte SHARD_BEHIND = 22;

    /** A name is conditional and the batch is not, or a conditional batch has no such topic. The value is the topic's number in the batch. */
    public static final byte WRONG_KIND_OF_TOPIC = 32;

    /** No refusal: the next report is of a conditional batch that was described twice, and may have been ordered the first time. */
    public static final byte DESCRIBED_AGAIN = 33;

    /** Final, for one of the {@link RelayedBatches}: another copy with its sequence and size has the position that is the value. */
    public static final byte ORDERED_BEFORE = 48;

    /** The value of {@link #BUSY} if there is room, but the root has yet to say whether a topic is within the quota. */
    public static final long AWAITS_ROOT = 1;

    private BrokerOutcomes() {}

    public static int micros(long durationNs) {
        return (int) Math.min(durationNs / 1000, Integer.MAX_VALUE);
    }

    /** What a submission takes of the credit. */
    public static int units(int batchBytes, int unitBytes) {
        return 1 + batchBytes / unitBytes;
    }

    /** Lets a client notice that its list of brokers is out of date. The order of the ids does not matter. */
    public static int digest(IntStream brokerIds) {
        return brokerIds.map(id -> Integer.rotateLeft(id * 0x9E3779B9, 15) * id).sum();
    }

    /** The credit is set later. */
    public static void writeHeader(
            ByteBuf out, int unitBytes, int brokersDigest, int delayUs, int residenceUs, int weight) {
        out.writeInt(0).writeInt(unitBytes).writeInt(brokersDigest);
        out.writeInt(delayUs).writeInt(residenceUs).writeInt(weight);
    }

    public static void setCredit(ByteBuf out, int headerAt, int units) {
        out.setInt(headerAt, units);
    }

    public static void write(ByteBuf out, byte code, long publisher, long sequence, long value) {
        out.writeByte(code).writeLong(publisher).writeLong(sequence).writeLong(value);
    }

    public static int creditUnits(ByteBuf frame) {
        return frame.getInt(frame.readerIndex());
    }

    public static int unitBytes(ByteBuf frame) {
        return frame.getInt(frame.readerIndex() + 4);
    }

    public static int brokersDigest(ByteBuf frame) {
        return frame.getInt(frame.readerIndex() + 8);
    }

    public static int delayUs(ByteBuf frame) {
        return frame.getInt(frame.readerIndex() + 12);
    }

    public static int residenceUs(ByteBuf frame) {
        return frame.getInt(frame.readerIndex() + 16);
    }

    public static int weight(ByteBuf frame) {
        return frame.getInt(frame.readerIndex() + 20);
    }

    public static byte code(ByteBuf bytes, int index) {
        return bytes.getByte(index);
    }

    public static long publisher(ByteBuf bytes, int index) {
        return bytes.getLong(index + 1);
    }

    public static long sequence(ByteBuf bytes, int index) {
        return bytes.getLong(index + 9);
    }

    public static long value(ByteBuf bytes, int index) {
        return bytes.getLong(index + 17);
    }
}
