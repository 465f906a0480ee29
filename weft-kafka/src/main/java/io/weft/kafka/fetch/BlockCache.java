package io.weft.kafka.fetch;

import io.weft.client.Internals;
import io.weft.client.Weft;
import io.weft.kafka.common.ProducedBatches;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of the log that were read last, shared by all partitions, fetches and loops of a listener. Any thread may
 * use it.
 *
 * <p>A block is read only when someone wants its first position, by the scan that has got there. So consumers at about
 * the same place share one read. At its size the cache drops the oldest blocks. With more places wanted than there are scans,
 * the places take turns. The cache is emptied when its last scan ends.
 */
public final class BlockCache {
    private static final int LEAST_SCANS = 4;
    private static final int MOST_SCANS = 32;
    /** Moving a scan wastes what it has read ahead, so it stays at one place for at least this long. */
    private static final long STAY_NS = 500_000_000;

    final Interests interests;
    final SearchCache searchCache;

    private final ProducedBatches produced;
    private final Weft weft;
    private final long maxBytes;
    private final MemoryShare reads;

    /** Each may have a compressed batch expanded on the heap. */
    private final int maxScans;

    private final List<? extends Loop> scanLoops;
    private int startedScans;

    private final TreeMap<Long, Block> blocks = new TreeMap<>();
    private final Set<Block> byAge = new LinkedHashSet<>();
    private final Set<PendingRead> pendingReads = new LinkedHashSet<>();
    /** The one that was used longest ago comes first. */
    private final List<Scan> scans = new ArrayList<>();

    private long bytes;
    private volatile long droppedBelow;

    /** Scans take turns on {@code scanLoops}, and their readers fetch on {@code loops}. */
    public BlockCache(
            List<? extends Loop> loops,
            List<? extends Loop> scanLoops,
            String nodeAddress,
            MemoryBudget memory,
            long maxBytes,
            ProducedBatches produced) {
        this.produced = produced;
        this.scanLoops = scanLoops;
        this.interests = new Interests(memory.share(MemoryUse.KAFKA_NOTES), 8, this::nowNs);
        this.searchCache = new SearchCache(memory.share(MemoryUse.KAFKA_NOTES), 8);
        this.reads = memory.share(MemoryUse.KAFKA_READS);
        this.weft = Internals.inNode(loops, nodeAddress, reads);
        long fitting = memory.share(MemoryUse.KAFKA_SCANS).limitBytes() / Batches.MAX_BYTES;
        this.maxScans = (int) Math.max(LEAST_SCANS, Math.min(MOST_SCANS, fitting));
        this.maxBytes = maxBytes;
    }

    public ProducedBatches produced() {
        return produced;
    }

    /** Whether a scan waits for memory that an idle one may be holding. */
    boolean isShortOfMemory() {
        return reads.isAwaited();
    }

    /** For each scan. */
    int readAheadBytes() {
        return (int) Math.max(1 << 20, Math.min(32 << 20, reads.limitBytes() / maxScans));
    }

    /** The block that has a position, with a selection of at least that version, which the caller must release. */
    synchronized @Nullable Block at(long position, long since) {
        Block block = find(position, since);
        if (block != null) {
            block.retain();
        }
        return block;
    }

    synchronized void want(PendingRead pending) {
        if (find(pending.position, pending.since) != null) {
            pending.wake.run();
        } else {
            pendingReads.add(pending);
            read(pending.position);
        }
    }

    /** Has a block, or up to so many bytes, read from a position on for fetches that are likely to come, if a scan is there already. */
    synchronized void readAhead(long position, long wantedBytes) {
        long leftBytes = Math.min(wantedBytes, maxBytes / 4 / Math.max(1, scans.size()));
        long next = position;
        for (Block block = find(next, 0); block != null && leftBytes >= 0; block = find(next, 0)) {
            leftBytes -= block.memoryBytes();
            next = block.to();
        }
        for (Scan scan : scans) {
            if (scan.position == next && leftBytes >= 0) {
                scan.aheadBytes = Math.max(scan.aheadBytes, leftBytes);
                read(next);
                return;
            }
        }
    }

    /** The best place from which to wait for new records, of a range that has none: where a scan is, or else its end. */
    synchronized long meetingPoint(long from, long to) {
        long best = -1;
        for (Scan scan : scans) {
            best = scan.position >= from && scan.position <= to ? Math.max(best, scan.position) : best;
        }
        return best < 0 ? to : best;
    }

    /** Drops the blocks that have only trimmed messages. */
    void dropBelow(long start) {
        if (start > droppedBelow) {
            synchronized (this) {
                droppedBelow = start;
                blocks.headMap(start).values().stream()
                        .filter(block -> block.to() <= start)
                        .toList()
                        .forEach(this::drop);
            }
        }
    }

    /** Lets a scan that has got to a position move at once, since its reader wants no more. */
    synchronized void onLeft(long position) {
        for (Scan scan : scans) {
            if (scan.position == position) {
                scan.movedNs = nowNs() - 2 * STAY_NS;
            }
        }
    }

    /** Takes a want back. Its fields are then the caller's to read. */
    synchronized void withdraw(PendingRead pending) {
        pendingReads.remove(pending);
    }

    /** Ends a scan's turn, with the block that it read if the log had one. */
    synchronized void onRead(Scan scan, @Nullable Block block) {
        if (block != null) {
            scan.position = block.to();
            add(block);
            for (Iterator<PendingRead> each = pendingReads.iterator(); each.hasNext(); ) {
                PendingRead pending = each.next();
                if (pending.position >= block.from
                        && pending.position < block.to()
                        && block.version() >= pending.since) {
                    if (!pending.cares.test(block)) {
                        pending.position = block.to();
                    }
                    if (find(pending.position, pending.since) != null) {
                        each.remove();
                        pending.wake.run();
                    }
                }
            }
        }
        scan.busy = false;
        scan.aheadBytes = block == null ? 0 : scan.aheadBytes - block.memoryBytes();
        pendingReads.forEach(pending -> read(pending.position));
        if (!scan.busy && scan.aheadBytes > 0 && find(scan.position, 0) == null) {
            read(scan.position);
        }
    }

    synchronized void onFailed(Scan scan) {
        for (PendingRead pending : List.copyOf(pendingReads)) {
            if (pending.position == scan.position) {
                pendingReads.remove(pending);
                pending.failed = true;
                pending.wake.run();
            }
        }
        onRead(scan, null);
    }

    /** Looks for work for a scan that has had none for a moment, and returns whether it should end instead. */
    synchronized boolean onIdle(Scan scan) {
        pendingReads.forEach(pending -> read(pending.position));
        boolean ends = !scan.busy && nowNs() - scan.usedNs > Times.IDLE_NS && scans.remove(scan);
        if (scans.isEmpty()) {
            List.copyOf(byAge).forEach(this::drop);
        }
        return ends;
    }

    private void read(long position) {
        long nowNs = nowNs();
        Scan chosen = null;
        for (Scan scan : scans) {
            if (scan.position == position && scan.busy) {
                return;
            } else if (scan.position == position
                    || (chosen == null && !scan.busy && scans.size() == maxScans && nowNs - scan.movedNs > STAY_NS)) {
                chosen = scan;
            }
        }
        if (chosen == null && scans.size() < maxScans) {
            chosen = new Scan(scanLoops.get(Math.floorMod(startedScans++, scanLoops.size())), weft, this);
        }
        if (chosen != null) {
            scans.remove(chosen);
            scans.add(chosen);
            chosen.movedNs = chosen.position == position ? chosen.movedNs : nowNs;
            chosen.usedNs = nowNs;
            chosen.position = position;
            chosen.busy = true;
            chosen.read(position);
        }
    }

    private long nowNs() {
        return scanLoops.get(0).nowNs();
    }

    private @Nullable Block find(long position, long since) {
        Map.Entry<Long, Block> entry = blocks.floorEntry(position);
        Block block = entry == null ? null : entry.getValue();
        return block != null && position < block.to() && block.version() >= since ? block : null;
    }

    /** A lookup finds the last block that starts at or before its position, so a block drops the worse ones within it. */
    private void add(Block block) {
        Block around = find(block.from, block.version());
        if (around != null && (around.to() >= block.to() || around.version() > block.version())) {
            block.release();
            return;
        }
        for (Block within : List.copyOf(blocks.subMap(block.from, block.to()).values())) {
            if (within.version() < block.version()
                    || (within.version() == block.version() && within.to() <= block.to())) {
                drop(within);
            }
        }
        blocks.put(block.from, block);
        byAge.add(block);
        bytes += block.memoryBytes();
        while (bytes > maxBytes && byAge.size() > maxScans) {
            drop(byAge.iterator().next());
        }
    }

    private void drop(Block block) {
        blocks.remove(block.from);
        byAge.remove(block);
        bytes -= block.memoryBytes();
        block.release();
    }
}
