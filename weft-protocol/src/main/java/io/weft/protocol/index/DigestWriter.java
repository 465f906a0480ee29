package io.weft.protocol.index;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.record.Records;

/** Makes the digest of one batch after another, for one thread. Each result is good until the next. */
public final class DigestWriter {
    /** A buffer that a very large batch has grown beyond this is not kept. */
    private static final int KEPT_BYTES = 64 << 10;

    private final DigestHeader header = new DigestHeader();
    private ByteBuf rows = Unpooled.buffer();

    public DigestHeader header() {
        return header;
    }

    /** The {@link DigestRows}. There are none for a single message, of which the header says all. */
    public ByteBuf rows() {
        return rows;
    }

    /** Takes a whole batch, and expands it if it is compressed. */
    public void digest(BatchReader batch) {
        boolean timed = batch.canExpand();
        rows = rows.capacity() > KEPT_BYTES ? Unpooled.buffer() : rows.clear();
        header.clear();
        header.flags = DigestHeader.KNOWN;
        header.topic = batch.topicId(0);
        header.routing = routing(batch, 0);
        header.latestMs = timed ? batch.timestampMs(0) : Long.MAX_VALUE;
        header.bodyBytes = batch.bodyBytes();
        if (batch.messages() > 1) {
            writeTopics(batch);
            writeRows(batch, timed);
            header.rowsBytes = Records.HEADER_BYTES + rows.writerIndex();
        }
    }

    private void writeTopics(BatchReader batch) {
        rows.writeByte(DigestRows.VERSION).writeByte(0);
        rows.writeShort(batch.topicCount()).writeInt(batch.messages());
        long bits = 0;
        for (int topic = 0; topic < batch.topicCount(); topic++) {
            rows.writeLong(batch.topicId(topic));
            bits |= DigestHeader.bitOf(Topics.bucket(batch.topicId(topic)));
        }
        if (batch.topicCount() > 1) {
            header.flags |= DigestHeader.SEVERAL_TOPICS;
            header.topic = bits;
        }
    }

    private void writeRows(BatchReader batch, boolean timed) {
        int firstPartitioning = DigestRows.partitioning(header.routing);
        long previousMs = 0;
        for (int message = 0; message < batch.messages(); message++) {
            int routing = routing(batch, message);
            long timestampMs = timed ? batch.timestampMs(message) : Long.MAX_VALUE;
            if (batch.topicCount() > 1) {
                Varints.write(rows, batch.topicNumber(message));
            }
            Varints.write(rows.writeInt(routing), batch.bodyBytes(message));
            Varints.writeSigned(rows, timestampMs - previousMs);
            previousMs = timestampMs;
            header.latestMs = Math.max(header.latestMs, timestampMs);
            header.stride = gcd(Math.abs(DigestRows.partitioning(routing) - firstPartitioning), header.stride);
            if (Slots.ofRouting(routing) != Slots.ofRouting(header.routing)) {
                header.flags |= DigestHeader.SEVERAL_SLOTS;
            }
        }
    }

    private static int routing(BatchReader batch, int message) {
        return batch.routing(message) | (batch.isPinned(message) ? DigestRows.PINNED : 0);
    }

    private static int gcd(int first, int second) {
        return second == 0 ? first : second == 1 ? 1 : gcd(second, first % second);
    }
}
