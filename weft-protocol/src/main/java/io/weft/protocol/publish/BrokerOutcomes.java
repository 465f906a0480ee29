package io.weft.protocol.publish;

import io.netty.buffer.ByteBuf;
import java.util.stream.IntStream;

/**
 * The layout of an {@code OUTCOMES} frame: the connection's window (4), the bytes in a unit (4), a digest of the cluster's
 * brokers (4), the lane's delay (4), the first report's time in the broker (4), the lane's weight (4), and any number of
 * reports. Times are in microseconds. If either end is of release 0.1, the header ends after the digest.
 *
 * <p>A report is a code (1), a publisher (8), a sequence (8) and a value (8). The code is the shard's, from {@link
 * Outcomes}, or one of the broker's own below. Those say only that this copy of the batch went no further.
 *
 * <p>A client may start a submission while those that are neither answered nor held come to fewer {@link #units} than the
 * window.
 */
public final class BrokerOutcomes {
    public static final int HEADER_BYTES = 24;
    public static final int FULL_WEIGHT = 1 << 10;
    /** In place of a time in the broker: the first report, if there is one, is not about a batch sent this way. */
    public static final int UNTIMED = -1;
    /** In place of a time in the broker: the frame answers a ping. */
    public static final int PONG = -2;
    /** In place of a time in the broker: a frame of the client's is arriving slowly. */
    public static final int ARRIVING = -3;

    public static final int BYTES = 25;

    /** The broker has no room for this publisher now. Send less, and send this again. The value is 0 or {@link #AWAITS_ROOT}. */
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

    /** The value of {@link #BUSY} if there is room, but the root has yet to say whether a topic is within the quota. */
    public static final long AWAITS_ROOT = 1;

    private static final int FIRST_RELEASE_HEADER_BYTES = 12;

    private BrokerOutcomes() {}

    /** Whether the header goes on after the digest. */
    public static boolean hasLoad(int peerRelease) {
        return peerRelease > 1;
    }

    public static int headerBytes(int peerRelease) {
        return hasLoad(peerRelease) ? HEADER_BYTES : FIRST_RELEASE_HEADER_BYTES;
    }

    public static int micros(long durationNs) {
        return (int) Math.min(durationNs / 1000, Integer.MAX_VALUE);
    }

    /** What a submission takes of a window. */
    public static int units(int batchBytes, int unitBytes) {
        return 1 + batchBytes / unitBytes;
    }

    /** Lets a client notice that its list of brokers is out of date. The order of the ids does not matter. */
    public static int digest(IntStream brokerIds) {
        return brokerIds.map(id -> Integer.rotateLeft(id * 0x9E3779B9, 15) * id).sum();
    }

    public static void writeHeader(ByteBuf out, int windowUnits, int unitBytes, int brokersDigest) {
        out.writeInt(windowUnits).writeInt(unitBytes).writeInt(brokersDigest);
    }

    /** Widens the window in a header that was written at an index. */
    public static void addToWindow(ByteBuf out, int headerAt, int units) {
        out.setInt(headerAt, out.getInt(headerAt) + units);
    }

    /** The rest of the header, for a peer that knows it. */
    public static void writeLoad(ByteBuf out, int delayUs, int residenceUs, int weight) {
        out.writeInt(delayUs).writeInt(residenceUs).writeInt(weight);
    }

    public static void write(ByteBuf out, byte code, long publisher, long sequence, long value) {
        out.writeByte(code).writeLong(publisher).writeLong(sequence).writeLong(value);
    }

    public static int windowUnits(ByteBuf frame) {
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
