package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.core.epoch.Granted;
import io.weft.core.epoch.Slice;
import io.weft.core.epoch.SliceEntries;
import io.weft.core.epoch.SliceWriter;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.index.OrderedBatch;
import io.weft.protocol.index.Varints;
import io.weft.protocol.publish.KeyedBatches;
import io.weft.protocol.publish.NameNote;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Wire;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;

/**
 * The shard's own part of a {@link Slice}: how each record is written, and how it is replayed.
 *
 * <p>A record starts with its type. An order takes the slice's next entry, which has its message count, and a commit takes a run of them. No
 * sequence is stored, since it is always the publisher's next. In place of the confirmed mark, a record says how many
 * older outcomes the owner still kept.
 *
 * <p>In a packed slice an order is shorter. Its type has the top bit set, and the outcomes kept in the others. Two varints
 * follow: the publisher's slot and bucket, and its serial less that of the order before.
 */
final class SliceRecords {
    private static final int ORDER = 0;
    private static final int SKIP = 1;
    private static final int CHANGE = 2;
    private static final int NOTE = 3;
    private static final int SET_BACK = 4;
    private static final int STAGED = 5;
    private static final int TRANSACTOR = 6;
    private static final int SHORT_ORDER = 0x80;
    private static final int ROW_BITS = Buckets.BITS + Buckets.SLOT_BITS;

    private SliceRecords() {}

    /** {@code before} is the publisher of the slice's order before this one, or 0. */
    static void writeOrder(SliceWriter slice, long publisher, long before, int kept) {
        ByteBuf out = slice.records();
        if (kept < SHORT_ORDER) {
            Varints.write(out.writeByte(SHORT_ORDER | kept), publisher & (1 << ROW_BITS) - 1);
            Varints.writeSigned(out, (publisher >>> ROW_BITS) - (before >>> ROW_BITS));
        } else {
            out.writeByte(ORDER).writeLong(publisher).writeShort(kept);
        }
    }

    private static boolean isOrder(int type) {
        return type == ORDER || type >= SHORT_ORDER;
    }

    private static long readPublisher(ByteBuf in, int type, long before) {
        return type < SHORT_ORDER
                ? in.readLong()
                : Varints.read(in) | ((before >>> ROW_BITS) + Varints.readSigned(in)) << ROW_BITS;
    }

    private static int readKept(ByteBuf in, int type) {
        return type < SHORT_ORDER ? in.readUnsignedShort() : type - SHORT_ORDER;
    }

    static void writeSkip(ByteBuf out, long publisher, int kept, int messages) {
        out.writeByte(SKIP).writeLong(publisher).writeShort(kept).writeInt(messages);
    }

    static void writeChange(ByteBuf out, Change change) {
        Wire.write(out.writeByte(CHANGE), Change.class, change);
    }

    static void writeNote(ByteBuf out, NameNote note) {
        Wire.write(out.writeByte(NOTE), NameNote.class, note);
    }

    static void writeSetBack(ByteBuf out, CountsSetBack.Step step) {
        Wire.write(out.writeByte(SET_BACK), CountsSetBack.Step.class, step);
    }

    static void writeStaged(ByteBuf out, Descriptor batch, int kept) {
        StagedBatches.write(
                batch, out.writeByte(STAGED).writeLong(batch.publisher).writeShort(kept));
    }

    static void writeTransactorChange(ByteBuf out, TransactorChange change) {
        Wire.write(out.writeByte(TRANSACTOR), TransactorChange.class, change);
    }

    /** Applies a granted slice to the buckets that are wanted and do not have it already. {@code onSkipped} gets the others' changes. */
    static void replay(
            Granted slice,
            BucketRange buckets,
            RowPrefetcher prefetcher,
            IntPredicate lacks,
            Consumer<Change> onSkipped) {
        SliceEntries entries = slice.entries();
        ByteBuf in = entries.records();
        Publishers table = buckets.publishers;
        long ordered = 0;
        int prefetched = 0;
        while (in.isReadable()) {
            if (in.readerIndex() >= prefetched) {
                prefetched = prefetch(in, prefetcher);
            }
            int type = in.readUnsignedByte();
            if (type == CHANGE) {
                Change change = Wire.read(in, Change.class);
                if (lacks.test(change.bucket())) {
                    buckets.get(change.bucket()).apply(change);
                } else {
                    onSkipped.accept(change);
                }
                continue;
            }
            if (type == NOTE) {
                NameNote note = Wire.read(in, NameNote.class);
                if (lacks.test(note.bucket())) {
                    buckets.get(note.bucket()).notes.put(note);
                }
                continue;
            }
            if (type == SET_BACK) {
                CountsSetBack.Step step = Wire.read(in, CountsSetBack.Step.class);
                if (lacks.test(step.bucket())) {
                    buckets.get(step.bucket()).setBack(step);
                }
                continue;
            }
            if (type == STAGED) {
                replayStaged(in, buckets, lacks);
                continue;
            }
            if (type == TRANSACTOR) {
                replay(Wire.read(in, TransactorChange.class), entries, buckets, lacks);
                continue;
            }
            MalformedException.require(type == SKIP || (isOrder(type) && entries.next()), "unknown record in a slice");
            long publisher = readPublisher(in, type, ordered);
            int kept = readKept(in, type);
            int messages = type == SKIP ? in.readInt() : entries.messages;
            if (!KeyedBatches.isKeyed(publisher) && lacks.test(Buckets.ofPublisher(publisher))) {
                int row = table.require(publisher);
                table.keepNewest(row, kept);
                if (type == SKIP) {
                    buckets.ofPublisher(publisher).skip(row, messages);
                } else {
                    table.append(row, messages, entries.firstPosition());
                }
            }
            ordered = type == SKIP ? ordered : publisher;
        }
    }

    private static void replayStaged(ByteBuf in, BucketRange buckets, IntPredicate lacks) {
        long epoch = in.readLong();
        int kept = in.readUnsignedShort();
        OrderedBatch batch = StagedBatches.read(in, new OrderedBatch());
        if (lacks.test(Buckets.ofPublisher(epoch))) {
            buckets.publishers.keepNewest(buckets.publishers.require(epoch), kept);
            buckets.ofPublisher(epoch).transactors.stage(epoch, batch);
        }
    }

    private static void replay(TransactorChange change, SliceEntries entries, BucketRange buckets, IntPredicate lacks) {
        long position = entries.endPosition();
        for (int left = entriesOf(change); left > 0; left--) {
            MalformedException.require(entries.next(), "a commit lacks its entries");
        }
        if (lacks.test(change.bucket())) {
            buckets.get(change.bucket()).transactors.apply(change, position);
        }
    }

    private static int entriesOf(TransactorChange change) {
        return change instanceof TransactorChange.Committed committed ? committed.batches() : 0;
    }

    /** The publisher of each of a slice's entries. {@code onChange} gets the slice's changes. */
    static long[] publishersOfEntries(Granted slice, Consumer<Change> onChange) {
        ByteBuf in = slice.entries().records();
        LongStream.Builder publishers = LongStream.builder();
        long ordered = 0;
        while (in.isReadable()) {
            int type = in.readUnsignedByte();
            switch (isOrder(type) ? ORDER : type) {
                case ORDER -> {
                    ordered = readPublisher(in, type, ordered);
                    publishers.add(ordered);
                    readKept(in, type);
                }
                case SKIP -> in.skipBytes(Long.BYTES + Short.BYTES + Integer.BYTES);
                case CHANGE -> onChange.accept(Wire.read(in, Change.class));
                case NOTE -> Wire.read(in, NameNote.class);
                case SET_BACK -> Wire.read(in, CountsSetBack.Step.class);
                case STAGED -> in.skipBytes(Long.BYTES + Short.BYTES + StagedBatches.ENTRY_BYTES);
                case TRANSACTOR -> {
                    TransactorChange change = Wire.read(in, TransactorChange.class);
                    LongStream.generate(change::epoch).limit(entriesOf(change)).forEach(publishers);
                }
                default -> throw new MalformedException("unknown record in a slice");
            }
        }
        return publishers.build().toArray();
    }

    /** Prefetches for the run of orders that comes next, and returns where the run ends. */
    private static int prefetch(ByteBuf in, RowPrefetcher prefetcher) {
        int start = in.readerIndex();
        prefetcher.clear();
        while (in.isReadable() && isOrder(in.getUnsignedByte(in.readerIndex())) && prefetcher.hasRoom()) {
            int type = in.readUnsignedByte();
            prefetcher.add(readPublisher(in, type, 0));
            readKept(in, type);
        }
        int end = in.readerIndex();
        in.readerIndex(start);
        prefetcher.readRowsAndOutcomes();
        return end;
    }
}
