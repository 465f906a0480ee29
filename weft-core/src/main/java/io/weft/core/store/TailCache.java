package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import io.weft.core.host.Disk;
import io.weft.protocol.memory.MemoryShare;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * The buffers that one head's commits are written from. Direct writes leave nothing in the page cache, so readers at the tail are
 * served from these. A byte's <em>place</em> is the count of all that the head wrote before it.
 *
 * <p>It grows by slabs until it holds a few seconds or reaches its limit, and shrinks when the load falls. Any loop may read.
 * The rest belongs to the head's loop.
 *
 * <p>Memory that has never been touched can be slower than the disk, above all on a virtual machine. So another thread touches each large
 * slab first, and until it has, the cache makes do with a shorter time.
 */
final class TailCache {
    private static final int LEAST_SLAB_BYTES = 128 << 10;
    private static final int MOST_SLAB_BYTES = 16 << 20;

    /** A reader that is further behind is catching up, which is paced anyway. */
    private static final long KEEP_NS = 4 * LogHead.TICK_NS;

    /** It holds at least this much, even if the head has to wait for new memory. */
    private static final long LEAST_KEEP_NS = KEEP_NS / 20;

    private final Disk disk;
    private final DiskLoops toucher;
    private final MemoryShare memory;
    private final long limitBytes;
    private final int mostSlabBytes;

    /** By their first places. The last is being filled. */
    private final ConcurrentSkipListMap<Long, Slab> slabs = new ConcurrentSkipListMap<>();

    private @Nullable Slab current;
    private @Nullable ByteBuf touched;
    private boolean touching;
    private long heldBytes;
    private long end;

    /** The disk may still be reading the bytes from this place on. */
    private long inFlightFrom;

    /** One use of a buffer. Readers hold its read lock. The head takes the write lock for good when it takes the buffer away. */
    private static final class Slab {
        final ByteBuf bytes;
        final ByteBuffer view;
        final long start;
        final StampedLock lock = new StampedLock();
        long writtenNs;

        Slab(ByteBuf bytes, long start) {
            this.bytes = bytes;
            this.view = bytes.nioBuffer(0, bytes.capacity());
            this.start = start;
        }
    }

    TailCache(Disk disk, DiskLoops toucher, MemoryShare memory, long limitBytes) {
        this.disk = disk;
        this.toucher = toucher;
        this.memory = memory;
        this.limitBytes = limitBytes;
        this.mostSlabBytes =
                (int) Math.max(LEAST_SLAB_BYTES, Math.min(MOST_SLAB_BYTES, Long.highestOneBit(limitBytes / 4)));
    }

    int mostCommitBytes() {
        return Math.min(mostSlabBytes, ExtentFormat.MAX_COMMIT_BYTES);
    }

    /** The place of the next commit. */
    long end() {
        return end;
    }

    /** An empty buffer for the next commit. */
    ByteBuf reserve(int bytes, long nowNs) {
        Slab slab = current;
        if (slab == null || end - slab.start + bytes > slab.bytes.capacity()) {
            slab = new Slab(nextBuffer(bytes, nowNs), end);
            slabs.put(end, slab);
            current = slab;
        }
        slab.writtenNs = nowNs;
        return slab.bytes.slice((int) (end - slab.start), bytes).clear();
    }

    /** Says how much of the reserved buffer the commit took. */
    void advance(int bytes) {
        end += bytes;
    }

    /** Says that the oldest commit in flight has ended. */
    void onWritten(int bytes) {
        inFlightFrom += bytes;
    }

    /** Gives back a slab that the load no longer needs, if there is one. */
    void shrink(long nowNs) {
        if (oldestIsOver(2 * KEEP_NS, nowNs)) {
            release(touched == null ? takeOldest() : takeTouched());
        }
    }

    boolean has(long place) {
        return slabs.floorKey(place) != null;
    }

    /** Adds bytes of one commit to a buffer, unless they have gone. */
    boolean read(long place, ByteBuf into, int length) {
        Map.Entry<Long, Slab> found = slabs.floorEntry(place);
        long stamp = found == null ? 0 : found.getValue().lock.tryReadLock();
        if (found == null || stamp == 0) {
            return false;
        }
        Slab slab = found.getValue();
        try {
            into.writeBytes(slab.view.slice(slab.view.position() + (int) (place - slab.start), length));
            return true;
        } finally {
            slab.lock.unlockRead(stamp);
        }
    }

    private ByteBuf nextBuffer(int leastBytes, long nowNs) {
        long wanted = Math.max(LEAST_SLAB_BYTES, Math.max(8L * leastBytes, heldBytes / 2));
        int bytes = (int) Math.min(mostSlabBytes, Long.highestOneBit(wanted));
        if (touched != null) {
            return takeTouched();
        }
        ByteBuf reused = reuse(heldBytes + bytes > limitBytes ? 0 : KEEP_NS, leastBytes, nowNs);
        if (reused == null && bytes > ExtentFormat.MAX_COMMIT_BYTES) {
            touchAnother(bytes);
            reused = reuse(LEAST_KEEP_NS, leastBytes, nowNs);
        }
        return reused == null ? allocate(bytes) : reused;
    }

    private @Nullable ByteBuf reuse(long ageNs, int leastBytes, long nowNs) {
        while (oldestIsOver(ageNs, nowNs)) {
            ByteBuf oldest = takeOldest();
            if (oldest.capacity() >= leastBytes) {
                return oldest;
            }
            release(oldest);
        }
        return null;
    }

    private void touchAnother(int bytes) {
        if (!touching) {
            touching = true;
            ByteBuf fresh = allocate(bytes);
            toucher.submit(
                    () -> touch(fresh),
                    done -> {
                        touching = false;
                        touched = done;
                    },
                    failure -> {
                        throw new UncheckedIOException(failure);
                    });
        }
    }

    private static ByteBuf touch(ByteBuf buffer) {
        for (int at = 0; at < buffer.capacity(); at += Disk.BLOCK_BYTES) {
            buffer.setByte(at, 0);
        }
        return buffer;
    }

    private ByteBuf takeTouched() {
        ByteBuf taken = Objects.requireNonNull(touched);
        touched = null;
        return taken;
    }

    private ByteBuf allocate(int bytes) {
        ByteBuf fresh = disk.blockBuffer(bytes);
        heldBytes += fresh.capacity();
        memory.take(fresh.capacity());
        return fresh;
    }

    private boolean oldestIsOver(long ageNs, long nowNs) {
        Map.Entry<Long, Slab> oldest = slabs.firstEntry();
        Long oldestEnd = oldest == null ? null : slabs.higherKey(oldest.getKey());
        return oldest != null
                && oldestEnd != null
                && oldestEnd <= inFlightFrom
                && nowNs - oldest.getValue().writtenNs >= ageNs;
    }

    private ByteBuf takeOldest() {
        Slab oldest = Objects.requireNonNull(slabs.pollFirstEntry()).getValue();
        oldest.lock.asWriteLock().lock();
        return oldest.bytes;
    }

    private void release(ByteBuf buffer) {
        heldBytes -= buffer.capacity();
        memory.giveBack(buffer.capacity());
        buffer.release();
    }
}
