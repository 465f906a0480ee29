package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a checkpoint: a version byte, each bucket after its length, and then the grants that resolve the
 * provisional positions in them. So buckets are written at once, while the slice that they reflect is still in flight.
 * An owner ends it with what the root is told about it, so that a recovery can use one that the root has moved on from.
 * Before that comes its {@link Place}, so that a recovery can use one that the root has forgotten. Earlier releases wrote none.
 */
public final class CheckpointRecord {
    private static final int VERSION = 1;
    private static final int TRAILER_BYTES = 40;
    private static final long TRAILER_MARK = 0xC4EC_9017_7A11_0001L;
    private static final long PLACE_MARK = 0xC4EC_9017_91AC_E001L;

    /** So many of a payload's last bytes are enough for {@link #placeOf}. */
    public static final int END_BYTES = 20 + TRAILER_BYTES;

    /** The number of the history in which it was written, and a position above all messages that it counts. */
    public record Place(int history, long end) {}

    private final ByteBuf out = Unpooled.buffer().writeByte(VERSION);
    private final Grants grants;
    private final long firstUngranted;

    /** Every bucket that is added must have been tidied against these grants as they are now. */
    CheckpointRecord(Grants grants) {
        this.grants = grants;
        this.firstUngranted = grants.endOffset();
    }

    int size() {
        return out.writerIndex();
    }

    void add(Bucket bucket) {
        int start = out.writerIndex();
        bucket.save(out.writeInt(0));
        out.setInt(start, out.writerIndex() - start - Integer.BYTES);
    }

    /** Call this once every slice that the buckets reflect has been granted. */
    byte[] finish(int firstBucket, int endBucket, long generation, long sliceNumber, long epoch, Place place) {
        grants.save(out, firstUngranted);
        out.writeInt(place.history).writeLong(place.end).writeLong(PLACE_MARK);
        out.writeInt(firstBucket)
                .writeInt(endBucket)
                .writeLong(generation)
                .writeLong(sliceNumber)
                .writeLong(epoch);
        return ByteBufUtil.getBytes(out.writeLong(TRAILER_MARK));
    }

    /** The payload for one bucket that has no provisional positions. */
    static byte[] of(Bucket bucket) {
        CheckpointRecord record = new CheckpointRecord(new Grants());
        record.add(bucket);
        record.grants.save(record.out, 0);
        return ByteBufUtil.getBytes(record.out);
    }

    /** What a stored payload says of itself, or null if it does not. */
    static Checkpoints.@Nullable Checkpoint describe(ByteBuf payload, RecordRef ref) {
        if (payload.readableBytes() < TRAILER_BYTES
                || payload.getLong(payload.writerIndex() - Long.BYTES) != TRAILER_MARK) {
            return null;
        }
        ByteBuf in = payload.slice(payload.writerIndex() - TRAILER_BYTES, TRAILER_BYTES);
        return new Checkpoints.Checkpoint(in.readInt(), in.readInt(), in.readLong(), in.readLong(), in.readLong(), ref);
    }

    public static @Nullable Place placeOf(ByteBuf payload) {
        if (payload.readableBytes() < END_BYTES
                || payload.getLong(payload.writerIndex() - Long.BYTES) != TRAILER_MARK) {
            return null;
        }
        ByteBuf in = payload.slice(payload.writerIndex() - END_BYTES, END_BYTES);
        Place place = new Place(in.readInt(), in.readLong());
        return in.readLong() == PLACE_MARK ? place : null;
    }

    /** Whether a payload with a {@link Place} is a checkpoint from its first byte on, and not another record that ends like one. */
    static boolean isWhole(ByteBuf payload, Checkpoints.Checkpoint described) {
        ByteBuf in = payload.slice(payload.readerIndex(), payload.readableBytes() - END_BYTES);
        if (described.firstBucket() < 0 || described.endBucket() > Buckets.COUNT) {
            return false;
        }
        try {
            int version = in.readByte();
            for (int bucket = described.firstBucket(); bucket < described.endBucket(); bucket++) {
                in.readSlice(in.readInt());
            }
            Grants.load(in);
            return version == VERSION && !in.isReadable();
        } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
            return false;
        }
    }

    /** Fills the empty buckets of a run from its checkpoint's payload. */
    static void load(ByteBuf in, Checkpoints.Run run, BucketRange buckets) {
        MalformedException.require(in.readByte() == VERSION, "unknown checkpoint version");
        Checkpoints.Checkpoint checkpoint = run.checkpoint();
        for (int bucket = checkpoint.firstBucket(); bucket < checkpoint.endBucket(); bucket++) {
            ByteBuf saved = in.readSlice(in.readInt());
            if (bucket >= run.firstBucket() && bucket < run.endBucket()) {
                buckets.get(bucket).load(saved);
            }
        }
        Grants grants = Grants.load(in);
        for (int bucket = run.firstBucket(); bucket < run.endBucket(); bucket++) {
            buckets.get(bucket).tidy(grants);
        }
    }
}
