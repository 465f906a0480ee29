package io.weft.protocol.index;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.record.Records;

/**
 * The layout of what a digest says about each message. A broker stores it as a record of its own, just before a batch of
 * two or more messages. So it has the batch's replicas and lifetime, and a checksum that covers its place.
 *
 * <pre>
 * header  version (1), which no batch begins with, flags (1), topics (2), messages (4)
 * topics  for each: id (8)
 * rows    for each message: topic number (varint, only if there are several topics), routing number (4, with the top bit set
 *         if it is pinned), uncompressed body bytes (varint), timestamp less the one before (signed varint)
 * </pre>
 */
public final class DigestRows {
    static final int VERSION = 0x81;
    static final int PINNED = Integer.MIN_VALUE;

    private static final int HEADER_BYTES = 8;

    /** Takes the messages of a batch in order. */
    public interface Visitor {
        /** The remainder of {@code partitioning} by the topic's number of partitions is the message's partition. */
        void onMessage(long position, long topic, int partitioning, int slot, int bodyBytes, long timestampMs);
    }

    private DigestRows() {}

    /** Whether the record at an index, in a segment of batches, holds rows and no batch. */
    public static boolean isRecord(ByteBuf records, int index) {
        return Records.claimedLength(records, index) >= Records.HEADER_BYTES + HEADER_BYTES
                && records.getUnsignedByte(index + Records.HEADER_BYTES) == VERSION;
    }

    /** How much of a run of intact records is rows. */
    public static int bytesAmong(ByteBuf records) {
        int bytes = 0;
        for (int at = records.readerIndex(); at < records.writerIndex(); at += Records.claimedLength(records, at)) {
            bytes += isRecord(records, at) ? Records.claimedLength(records, at) : 0;
        }
        return bytes;
    }

    /** Throws unless the intact record at an index holds the rows of so many messages. */
    public static void check(ByteBuf records, int index, int messages) {
        require(
                isRecord(records, index) && records.getInt(index + Records.HEADER_BYTES + 4) == messages,
                "a record does not hold its batch's digest");
    }

    /** Visits the rows that are the readable bytes of a buffer, which it leaves as it is. */
    public static void visit(ByteBuf rows, long firstPosition, Visitor visitor) {
        ByteBuf in = rows.slice();
        int topics = in.getUnsignedShort(2);
        int messages = in.getInt(4);
        in.skipBytes(HEADER_BYTES + topics * Long.BYTES);
        long timestampMs = 0;
        for (int message = 0; message < messages; message++) {
            long topic = in.getLong(HEADER_BYTES + (topics == 1 ? 0 : (int) Varints.read(in)) * Long.BYTES);
            int routing = in.readInt();
            int bodyBytes = (int) Varints.read(in);
            timestampMs += Varints.readSigned(in);
            visitor.onMessage(
                    firstPosition + message,
                    topic,
                    partitioning(routing),
                    Slots.ofRouting(routing),
                    bodyBytes,
                    timestampMs);
        }
    }

    /** Visits the one message of a batch that has no rows. */
    public static void visit(DigestHeader only, long position, Visitor visitor) {
        visitor.onMessage(position, only.topic, partitioning(only.routing), only.slot(), only.bodyBytes, only.latestMs);
    }

    static int partitioning(int routing) {
        return Batches.partitioning(routing & ~PINNED, (routing & PINNED) != 0);
    }
}
