package io.weft.core.consensus;

import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.protocol.time.Times;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lengthens a voter's files ahead of need, and leaves what a trim frees to the broker. On a nearly full disk a file gets only
 * the least that it should have. Just after the disk was full it gets nothing, since the root's state is then swollen with
 * epochs that are about to be stored. Any thread that may block can call it.
 */
final class LogGrowth {
    private static final Logger LOG = LoggerFactory.getLogger(LogGrowth.class);

    /** Beyond the least, a file grows only if the disk has this many times as much free. */
    private static final int FREE_FOR_GROWTH = 16;

    private static final byte[] ZEROS = new byte[64 << 10];

    private final LongSupplier clockNs;
    private volatile long resumeNs;

    LogGrowth(LongSupplier clockNs) {
        this.clockNs = clockNs;
        this.resumeNs = clockNs.getAsLong();
    }

    /** Adds zeros as far as the disk allows, and returns the file's size. */
    long grow(Disk folder, Disk.File file, long wantedBytes, long leastBytes) throws IOException {
        long freeBytes;
        try {
            freeBytes = folder.freeBytes();
        } catch (FileNotFoundException e) {
            // The folder was deleted. The open file serves until the log is written again.
            return file.size();
        }
        if (freeBytes / FREE_FOR_GROWTH >= wantedBytes - file.size()) {
            fill(file, wantedBytes);
        } else if (freeBytes < ZEROS.length) {
            resumeNs = clockNs.getAsLong() + Times.RECENT_FAILURE_NS;
        } else if (clockNs.getAsLong() - resumeNs >= 0) {
            fill(file, Math.min(wantedBytes, leastBytes));
        }
        return file.size();
    }

    private static void fill(Disk.File file, long bytes) {
        try {
            for (long at = file.size(); at < bytes; at += ZEROS.length) {
                file.write(at, Unpooled.wrappedBuffer(ZEROS, 0, (int) Math.min(ZEROS.length, bytes - at)));
            }
        } catch (IOException e) {
            LOG.debug("The root's log cannot grow: {}", e.getMessage());
        }
    }
}
