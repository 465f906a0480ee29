package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.index.DigestHeader;
import io.weft.protocol.index.OrderedBatch;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.Consumer;

/** The entries of one open transaction's batches, in the order of their sequences, and the segments that they lie in. */
final class StagedBatches {
    /** What {@link #write} writes. */
    static final int ENTRY_BYTES = Long.BYTES + 4 * Integer.BYTES + DigestHeader.BYTES;

    private final ByteBuf entries = Unpooled.buffer(0);
    private final LongSet segments = new LongLinkedOpenHashSet(0);
    private int messages;
    private long bytes;

    static void write(OrderedBatch batch, ByteBuf out) {
        out.writeLong(batch.segment).writeInt(batch.offset).writeInt(batch.length);
        batch.digest.write(out.writeInt(batch.messages).writeInt(batch.tag));
    }

    static OrderedBatch read(ByteBuf in, OrderedBatch into) {
        into.segment = in.readLong();
        into.offset = in.readInt();
        into.length = in.readInt();
        into.messages = in.readInt();
        into.tag = in.readInt();
        into.digest.read(in.readSlice(DigestHeader.BYTES), 0);
        return into;
    }

    void add(OrderedBatch batch) {
        write(batch, entries);
        segments.add(batch.segment);
        messages += batch.messages;
        bytes += batch.length;
    }

    int batches() {
        return entries.writerIndex() / ENTRY_BYTES;
    }

    int messages() {
        return messages;
    }

    long bytes() {
        return bytes;
    }

    LongSet segments() {
        return segments;
    }

    /** The action borrows each entry. */
    void forEach(Consumer<OrderedBatch> action) {
        OrderedBatch batch = new OrderedBatch();
        for (ByteBuf in = entries.slice(); in.isReadable(); ) {
            action.accept(read(in, batch));
        }
    }

    /** The entry of a batch with several topics does not say exactly which. */
    LongSet possibleAmong(LongSet topics) {
        LongSet certain = new LongOpenHashSet();
        long[] bits = {0};
        forEach(batch -> {
            if (!batch.digest.isKnown()) {
                bits[0] = -1;
            } else if (batch.digest.hasOneTopic()) {
                certain.add(batch.digest.topic());
            } else {
                bits[0] |= batch.digest.topicBits();
            }
        });
        return LongOpenHashSet.toSet(topics.longStream()
                .filter(topic -> certain.contains(topic) || (DigestHeader.bitOf(Topics.bucket(topic)) & bits[0]) != 0));
    }

    void save(ByteBuf out) {
        out.writeInt(batches()).writeBytes(entries, 0, entries.writerIndex());
    }

    void load(ByteBuf in) {
        OrderedBatch batch = new OrderedBatch();
        for (int left = in.readInt(); left > 0; left--) {
            add(read(in, batch));
        }
    }
}
