package io.weft.core.store;

import io.weft.core.host.BlockFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** An extent that a head is filling, and the judgement of whether its bytes should stay there. It belongs to that head's loop. */
final class OpenExtent {
    /** Below this many bytes a second, the disk has time to write them again. */
    private static final long HEAVY_BYTES_PER_S = 16 << 20;

    /** Unless commits are this large, as on a slow disk that has all that it can take. */
    private static final int HEAVY_COMMIT_BYTES = 256 << 10;

    final Extent extent;
    final BlockFile file;
    final RunIndex index = new RunIndex();
    final long beganNs;

    /** Where the next commit begins. */
    int position;

    long lastAnswerNs;
    int commitsInFlight;
    boolean ended;
    boolean kept;

    /** Why a commit failed. None after it counts. */
    @Nullable
    IOException failure;

    private final int capacity;
    private long payloadBytes;
    private int commits;
    private int firstCommitBytes;

    OpenExtent(ExtentPool.Spare spare, int extentBytes, TailCache cache, long nowNs) {
        this.extent = spare.extent();
        this.file = spare.file();
        this.capacity = ExtentFormat.wholeBlocks((int) Math.max(extentBytes, extent.fileBytes));
        this.beganNs = nowNs;
        extent.index = index;
        extent.cache = cache;
        extent.cacheStart = cache.end();
    }

    /** The whole blocks that a commit of so many entries may take. The first is never cut, so small extents do not slow a heavy load. */
    int room(int entries) {
        int footerBytes = ExtentFormat.footerBytes(index.encodedBytes() + entries * RunIndex.MOST_BYTES_FOR_A_RUN);
        return position == 0 ? ExtentFormat.MAX_COMMIT_BYTES : capacity - position - footerBytes;
    }

    /** Where a footer goes, so that it ends the file. */
    int footerPosition(int footerBytes) {
        return Math.max(position, capacity - footerBytes);
    }

    void onCommit(int bytes, int newBytes) {
        firstCommitBytes = position == 0 ? bytes : firstCommitBytes;
        position += bytes;
        payloadBytes += newBytes;
        commits++;
        commitsInFlight++;
    }

    /** The first commit carries a block of every open segment, so it says nothing about the load. */
    int bytesAfterFirstCommit() {
        return position - firstCommitBytes;
    }

    /** Whether the load is heavy, and no more than an eighth of the extent is padding. */
    boolean isWorthKeeping(long nowNs) {
        boolean busy = commitsInFlight > 0 || nowNs - lastAnswerNs < LogHead.TICK_NS;
        boolean heavy = payloadBytes >= (nowNs - beganNs) / 1e9 * HEAVY_BYTES_PER_S
                || (busy && payloadBytes >= (long) commits * HEAVY_COMMIT_BYTES);
        return heavy && payloadBytes >= position - position / 8;
    }
}
