package io.weft.testing.sim;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/**
 * The bytes of one file, in the page cache and on the medium. A page is shared between the two until it is written or
 * damaged, and the zeros at the end of one that is written whole take no memory.
 */
final class SimFile {
    private static final int PAGE_BYTES = 4096;
    private static final int SECTOR_BYTES = 512;
    private static final byte[] ZEROS = new byte[PAGE_BYTES];

    private final BitSet dirty = new BitSet();
    private final BitSet spoiled = new BitSet();
    private byte[][] pages = {};
    private byte[][] synced = {};
    private long size;
    private long syncedSize;

    long size() {
        return size;
    }

    void write(long offset, ByteBuf bytes) {
        for (int done = 0; done < bytes.readableBytes(); ) {
            int index = (int) ((offset + done) / PAGE_BYTES);
            int start = (int) ((offset + done) % PAGE_BYTES);
            int length = Math.min(PAGE_BYTES - start, bytes.readableBytes() - done);
            byte[] page = writablePage(index);
            bytes.getBytes(bytes.readerIndex() + done, page, start, length);
            if (length == PAGE_BYTES) {
                pages[index] = trimmed(page);
            }
            done += length;
        }
        size = Math.max(size, offset + bytes.readableBytes());
    }

    /** As direct I/O does, an uncached read sees unsynced writes, and everything else as the medium has it. */
    int read(long offset, ByteBuf into, int length, boolean cached) throws IOException {
        int total = (int) Math.max(0, Math.min(length, size - offset));
        for (int done = 0; done < total; ) {
            int start = (int) ((offset + done) % PAGE_BYTES);
            int piece = Math.min(PAGE_BYTES - start, total - done);
            int index = (int) ((offset + done) / PAGE_BYTES);
            if (spoiled.get(index)) {
                throw new IOException("Input/output error");
            }
            into.writeBytes(whole(page(cached || dirty.get(index) ? pages : synced, index)), start, piece);
            done += piece;
        }
        return total;
    }

    void spoil(long offset) {
        spoiled.set((int) (offset / PAGE_BYTES));
    }

    /** Whether any block of a range cannot be read. */
    boolean isSpoiled(long offset, int length) {
        int next = spoiled.nextSetBit((int) (offset / PAGE_BYTES));
        return next >= 0 && (long) next * PAGE_BYTES < offset + length;
    }

    void truncate(long newSize) {
        for (long at = newSize; at < size; at = (at / PAGE_BYTES + 1) * PAGE_BYTES) {
            Arrays.fill(writablePage((int) (at / PAGE_BYTES)), (int) (at % PAGE_BYTES), PAGE_BYTES, (byte) 0);
        }
        size = Math.min(size, newSize);
    }

    void sync() {
        synced = synced.length < pages.length ? grow(synced, pages.length) : synced;
        dirty.stream().forEach(index -> synced[index] = pages[index]);
        dirty.clear();
        syncedSize = size;
    }

    /** Makes only some whole blocks durable. */
    void sync(long offset, int length) {
        synced = synced.length < pages.length ? grow(synced, pages.length) : synced;
        for (int index = (int) (offset / PAGE_BYTES); index < (offset + length) / PAGE_BYTES; index++) {
            if (dirty.get(index)) {
                synced[index] = pages[index];
                dirty.clear(index);
                syncedSize = Math.max(syncedSize, Math.min(size, (index + 1L) * PAGE_BYTES));
            }
        }
    }

    /** What has been written stays in the cache, but no later sync takes it to the medium. */
    void forgetWrites() {
        dirty.clear();
    }

    /**
     * The cache is gone. Unsynced sectors are all lost, or each survives with a chance, and then the length may be old,
     * new or between. Of the others, one in four is torn: each of its bytes is old or new.
     *
     * @param garbledShare the chance that a block with unsynced bytes is instead filled with noise, synced bytes and all
     */
    void losePower(RandomGenerator random, double garbledShare) {
        double survival = random.nextBoolean() ? 0 : random.nextDouble();
        for (int index = 0; index < pages.length; index++) {
            byte[] old = page(synced, index);
            if (!dirty.get(index)) {
                pages[index] = old;
            } else if (garbledShare == 1 || (garbledShare > 0 && random.nextDouble() < garbledShare)) {
                pages[index] = new byte[PAGE_BYTES];
                random.nextBytes(pages[index]);
            } else if (pages[index] != old) {
                pages[index] = tear(whole(old), whole(pages[index]), survival, random);
            }
        }
        long written = size;
        long grown = Math.max(0, written - syncedSize);
        size = Math.max(written, syncedSize);
        truncate(survival == 0 ? syncedSize : random.nextBoolean() ? written : syncedSize + random.nextLong(grown + 1));
        sync();
    }

    private static byte[] tear(byte[] old, byte[] written, double survival, RandomGenerator random) {
        byte[] torn = old.clone();
        for (int sector = 0; survival > 0 && sector < PAGE_BYTES; sector += SECTOR_BYTES) {
            if (random.nextDouble() < survival) {
                System.arraycopy(written, sector, torn, sector, SECTOR_BYTES);
            } else if (random.nextInt(4) == 0) {
                for (int at = sector; at < sector + SECTOR_BYTES; at++) {
                    torn[at] = random.nextBoolean() ? written[at] : old[at];
                }
            }
        }
        return torn;
    }

    /** Damages the medium, and the cache too unless that is to go on hiding it until the next power cut. */
    void flipBit(long offset, int bit, boolean underCache) {
        int index = (int) (offset / PAGE_BYTES);
        for (byte[][] version : underCache ? new byte[][][] {synced} : new byte[][][] {pages, synced}) {
            if (index < version.length) {
                version[index] = Arrays.copyOf(version[index], PAGE_BYTES);
                version[index][(int) (offset % PAGE_BYTES)] ^= (byte) (1 << bit);
            }
        }
    }

    /** The offset of the first byte that is not zero, or the size. */
    long firstUsed() {
        for (int index = 0; index < pages.length; index++) {
            int at = Arrays.mismatch(whole(pages[index]), whole(ZEROS));
            if (at >= 0) {
                return (long) index * PAGE_BYTES + at;
            }
        }
        return size;
    }

    /** The offset after the last byte that is not zero. */
    long usedBytes() {
        for (int index = pages.length - 1; index >= 0; index--) {
            for (int at = pages[index].length - 1; pages[index] != ZEROS && at >= 0; at--) {
                if (pages[index][at] != 0) {
                    return (long) index * PAGE_BYTES + at + 1;
                }
            }
        }
        return 0;
    }

    /** A synced copy of what programs see now. */
    SimFile copy() {
        SimFile copy = new SimFile();
        copy.pages = pages.clone();
        dirty.stream().forEach(index -> copy.pages[index] = pages[index].clone());
        copy.synced = copy.pages.clone();
        copy.size = size;
        copy.syncedSize = size;
        return copy;
    }

    private byte[] writablePage(int index) {
        if (index >= pages.length) {
            pages = grow(pages, Math.max(index + 1, pages.length * 2));
        }
        if (!dirty.get(index) || pages[index] == ZEROS || pages[index].length < PAGE_BYTES) {
            pages[index] = Arrays.copyOf(pages[index], PAGE_BYTES);
            dirty.set(index);
        }
        return pages[index];
    }

    private static byte[] trimmed(byte[] page) {
        int length = PAGE_BYTES;
        while (length > 0 && Arrays.equals(page, length - SECTOR_BYTES, length, ZEROS, 0, SECTOR_BYTES)) {
            length -= SECTOR_BYTES;
        }
        return length == 0 ? ZEROS : length == PAGE_BYTES ? page : Arrays.copyOf(page, length);
    }

    private static byte[] whole(byte[] page) {
        return page.length == PAGE_BYTES ? page : Arrays.copyOf(page, PAGE_BYTES);
    }

    private static byte[] page(byte[][] version, int index) {
        return index < version.length ? version[index] : ZEROS;
    }

    private static byte[][] grow(byte[][] version, int length) {
        byte[][] grown = Arrays.copyOf(version, length);
        Arrays.fill(grown, version.length, length, ZEROS);
        return grown;
    }
}
