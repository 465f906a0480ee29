package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.core.epoch.Granted;
import io.weft.core.epoch.Slice;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.index.Entries;
import io.weft.protocol.publish.NameNote;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Wire;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;

/**
 * The shard's own part of a {@link Slice}: how each record is written, and how it is replayed.
 *
 * <p>A record starts with its type. The n-th order belongs to the slice's n-th entry, which has its message count. No
 * sequence is stored, since it is always the publisher's next. In place of the confirmed mark, a record says how many
 * older outcomes the owner still kept.
 */
final class SliceRecords {
    private static final int ORDER = 0;
    private static final int SKIP = 1;
    private static final int CHANGE = 2;
    private static final int NOTE = 3;
    private static final int SET_BACK = 4;
    private static final int ORDER_BYTES = 11;

    private SliceRecords() {}

    static void writeOrder(ByteBuf out, long publisher, int kept) {
        out.writeByte(ORDER).writeLong(publisher).writeShort(kept);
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

    /** Applies a granted slice to the buckets that are wanted and do not have it already. {@code onSkipped} gets the others' changes. */
    static void replay(
            Granted slice, BucketRange buckets, Prefetcher prefetcher, IntPredicate lacks, Consumer<Change> onSkipped) {
        ByteBuf in = slice.body().slice(slice.bodyIndex(), slice.bodyBytes());
        in.readerIndex(Slice.recordsIndex(in, 0));
        Publishers table = buckets.publishers;
        long position = slice.firstPosition();
        int entry = 0;
        int prefetched = 0;
        while (in.isReadable()) {
            if (in.readerIndex() >= prefetched) {
                prefetched = prefetch(in, prefetcher);
            }
            int type = in.readByte();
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
            MalformedException.require(type == ORDER || type == SKIP, "unknown record in a slice");
            long publisher = in.readLong();
            int kept = in.readUnsignedShort();
            int messages =
                    type == SKIP ? in.readInt() : Entries.messages(in, Slice.HEADER_BYTES + Entries.BYTES * entry++);
            if (lacks.test(Buckets.ofPublisher(publisher))) {
                int row = table.require(publisher);
                table.keepNewest(row, kept);
                if (type == SKIP) {
                    buckets.ofPublisher(publisher).skip(row, messages);
                } else {
                    table.append(row, messages, position);
                }
            }
            position += type == SKIP ? 0 : messages;
        }
    }

    /** The publisher of each of a slice's entries. {@code onChange} gets the slice's changes. */
    static long[] publishersOfEntries(Granted slice, Consumer<Change> onChange) {
        ByteBuf in = slice.body().slice(slice.bodyIndex(), slice.bodyBytes());
        LongStream.Builder publishers = LongStream.builder();
        for (in.readerIndex(Slice.recordsIndex(in, 0)); in.isReadable(); ) {
            switch (in.readByte()) {
                case ORDER -> {
                    publishers.add(in.readLong());
                    in.skipBytes(Short.BYTES);
                }
                case SKIP -> in.skipBytes(Long.BYTES + Short.BYTES + Integer.BYTES);
                case CHANGE -> onChange.accept(Wire.read(in, Change.class));
                case NOTE -> Wire.read(in, NameNote.class);
                case SET_BACK -> Wire.read(in, CountsSetBack.Step.class);
                default -> throw new MalformedException("unknown record in a slice");
            }
        }
        return publishers.build().toArray();
    }

    /** Prefetches for the run of orders that comes next, and returns where the run ends. */
    private static int prefetch(ByteBuf in, Prefetcher prefetcher) {
        int end = in.readerIndex();
        prefetcher.clear();
        for (; end < in.writerIndex() && in.getByte(end) == ORDER && prefetcher.hasRoom(); end += ORDER_BYTES) {
            prefetcher.add(in.getLong(end + 1));
        }
        prefetcher.readRowsAndOutcomes();
        return end;
    }
}
