package io.weft.core.group;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.weft.core.group.GroupTable.Deleted;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.wire.Wire;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What keeps the writers of a bucket's deleted groups from bringing them back. The bucket has one rising fence, which lies above that
 * of every deleted group, and at which new groups begin.
 *
 * <p>A group keeps a fence under its own name only if that is so high that sharing it would use up the bucket's. So do all whose
 * fence is above 0 until {@link #share}, as in format 3. Those names count towards the bucket's quota.
 */
final class DeletedFences {
    /** The bucket's fence is stored under this name, which no group has. */
    private static final String BUCKET = "";

    /** That is 4,096 terms of Kafka's coordinators, and a thousandth of the fences that can be shared. */
    private static final long MAX_LEAP = 1L << 52;

    /** A fence near the top would leave none for the bucket's other groups. */
    static final long MAX_SHARED = Long.MAX_VALUE / 2;

    /** The lowest fence that each name accepts. */
    private final SortedMap<String, Long> lowest = new TreeMap<>();

    private boolean shared;
    private int bytes;

    boolean isShared() {
        return shared;
    }

    /** For a checkpoint. */
    void setShared(boolean saved) {
        shared = saved;
    }

    int size() {
        return lowest.size();
    }

    /** What the names take. */
    int bytes() {
        return bytes;
    }

    long ofBucket() {
        return lowest.getOrDefault(BUCKET, 0L);
    }

    /** The fence at which a new group begins. Weft's own groups are never deleted. */
    long ofNew(String name) {
        return Math.max(lowest.getOrDefault(name, 0L), shared && !GroupMessages.isReserved(name) ? ofBucket() : 0);
    }

    boolean mayShare(long fence) {
        return fence < MAX_SHARED && fence - ofBucket() <= MAX_LEAP;
    }

    /** Drops the names that were kept so far. */
    void share() {
        shared = true;
        new TreeMap<>(lowest).forEach((name, fence) -> {
            if (!name.equals(BUCKET) && mayShare(fence)) {
                remove(name);
                raise(fence);
            }
        });
    }

    void onDeleted(String name, long fence) {
        if (shared && mayShare(fence)) {
            raise(fence + 1);
        } else if (fence > 0) {
            put(name, Math.min(fence, Long.MAX_VALUE - 1) + 1);
        }
    }

    void raise(long fence) {
        put(BUCKET, Math.max(ofBucket(), fence));
    }

    void remove(String name) {
        bytes -= lowest.remove(name) == null ? 0 : bytes(name);
    }

    void save(ByteBuf out) {
        out.writeInt(lowest.size());
        lowest.forEach((name, fence) -> Wire.write(out, Deleted.class, new Deleted(name, fence)));
    }

    void load(ByteBuf in) {
        for (int left = in.readInt(); left > 0; left--) {
            Deleted deleted = Wire.read(in, Deleted.class);
            put(deleted.name(), deleted.fence());
        }
    }

    private void put(String name, long fence) {
        bytes += lowest.put(name, fence) == null && !name.equals(BUCKET) ? bytes(name) : 0;
    }

    private static int bytes(String name) {
        return Integer.BYTES + ByteBufUtil.utf8Bytes(name) + Long.BYTES;
    }
}
