package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.BlockFile;
import io.weft.core.host.Disk;
import io.weft.core.store.SegmentStore.Use;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one way in which an append becomes durable. It gathers all that waits on its loop, of any segment, into a commit, and writes
 * that at the end of its extent without leaving the loop.
 *
 * <p>Each commit begins a block, so no synced block is written again. Several may be in flight, and are answered in order, so all
 * before a confirmed byte is durable too. A segment's first entry in an extent carries its {@link LastBlock} over. That gives
 * each block of the segment's file to one extent, and so the {@link Evacuator} need not write one twice either.
 */
final class LogHead implements SegmentStore.Lane {
    static final long TICK_NS = 500_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(LogHead.class);

    /** Less than this waits for the commit in flight, since it would cost an operation and gain little. */
    private static final int SECOND_COMMIT_BYTES = 32 << 10;

    /** This much is worth a third or a fourth, so that a saturated disk does not run dry while the loop is busy. */
    private static final int FURTHER_COMMIT_BYTES = 1 << 20;

    private final Loop loop;
    private final Use use;
    private final CopyTable table;
    private final ExtentPool pool;
    private final DiskSpace space;
    private final SpaceClaims claims;
    private final TailCache cache;
    private final DiskHealth health;
    private final DiskHealth.Writes writes;
    private final Runnable onSparse;
    private final OncePerTurn commitSoon;
    private final ExtentFormat format = new ExtentFormat();

    private final Set<Appender> appenders = new LinkedHashSet<>();

    /** Those that need an entry, the longest wait first. */
    private final ArrayDeque<Appender> due = new ArrayDeque<>();

    private final ArrayDeque<Commit> inFlight = new ArrayDeque<>();
    private @Nullable OpenExtent open;
    private @Nullable OpenExtent latest;
    private long waitingBytes;
    private boolean awaitsExtent;

    /**
     * What all heads of a disk share.
     *
     * @param onSparse runs when an extent has ended that is to be evacuated
     */
    record Shared(CopyTable table, ExtentPool pool, DiskSpace space, DiskHealth health, Runnable onSparse) {}

    LogHead(Loop loop, Use use, TailCache cache, SpaceClaims claims, Shared shared) {
        this.loop = loop;
        this.use = use;
        this.table = shared.table;
        this.pool = shared.pool;
        this.space = shared.space;
        this.claims = claims;
        this.cache = cache;
        this.health = shared.health;
        this.writes = health.newLane(use);
        this.onSparse = shared.onSparse;
        this.commitSoon = new OncePerTurn(loop, this::commit);
        loop.every(TICK_NS, this::tick);
    }

    @Override
    public SegmentStore.Appender begin(long segment, Use segmentUse, SegmentStore.Listener listener)
            throws IOException {
        if (health.state() == DiskHealth.State.FAILED) {
            throw new IOException("it fails its tests");
        }
        Copy copy = new Copy(segment, true);
        if (!table.add(copy)) {
            throw new IOException("segment " + segment + " has been written before");
        }
        Appender appender = new Appender(copy, segmentUse, listener);
        appenders.add(appender);
        return appender;
    }

    private void commit() {
        if (use == Use.SYSTEM) {
            List.copyOf(due).forEach(Appender::requireRoom);
        }
        while (waitingBytes > 0 && !awaitsExtent && inFlight.size() < mostInFlight()) {
            OpenExtent into = open;
            if (into == null) {
                takeExtent();
            } else if (into.room(due.size()) <= ExtentFormat.MAX_ENTRY_BYTES) {
                end(into, into.isWorthKeeping(loop.nowNs()));
            } else if (into.bytesAfterFirstCommit() >= pool.passingBytes() && !into.isWorthKeeping(loop.nowNs())) {
                end(into, false);
            } else {
                new Commit(into).write();
            }
        }
    }

    private int mostInFlight() {
        return waitingBytes < SECOND_COMMIT_BYTES ? 1 : waitingBytes < FURTHER_COMMIT_BYTES ? 2 : 4;
    }

    private void takeExtent() {
        ExtentPool.Spare spare = latest == null ? pool.take(0, false) : pool.take(latest.position, latest.kept);
        if (spare != null) {
            beginExtent(spare);
            return;
        }
        awaitsExtent = true;
        writes.onBegun();
        pool.refill(failure -> {
            IOException cause = failure == null ? null : space.blame(failure, use);
            loop.execute(() -> onRefilled(cause));
        });
    }

    private void onRefilled(@Nullable IOException failure) {
        awaitsExtent = false;
        writes.onEnded();
        if (failure != null) {
            List.copyOf(due).forEach(appender -> appender.fail(failure));
        }
        commit();
    }

    private OpenExtent beginExtent(ExtentPool.Spare spare) {
        OpenExtent extent = new OpenExtent(spare, pool.extentBytes(), cache, loop.nowNs());
        open = extent;
        latest = extent;
        // Idle segments carry their last blocks along too, or each would keep an extent from being freed.
        appenders.stream().filter(Appender::hasLastBlock).forEach(Appender::makeDue);
        return extent;
    }

    /** Takes the last blocks of open segments to a small extent, so that an idle head keeps no large one. */
    private void rest() {
        ExtentPool.Spare spare = appenders.stream().anyMatch(Appender::hasLastBlock) ? pool.take(0, false) : null;
        if (spare != null) {
            new Commit(beginExtent(spare)).write();
        }
    }

    private void tick() {
        long nowNs = loop.nowNs();
        OpenExtent extent = open;
        if (extent != null && nowNs - extent.beganNs >= TICK_NS && !extent.isWorthKeeping(nowNs)) {
            end(extent, false);
        } else if (extent == null
                && inFlight.isEmpty()
                && !awaitsExtent
                && latest != null
                && latest.extent.fileBytes > ExtentPool.SLIGHT_BYTES) {
            rest();
        }
        cache.shrink(nowNs);
    }

    private void end(OpenExtent extent, boolean keeps) {
        open = null;
        extent.ended = true;
        extent.kept = keeps;
        finishIfDone(extent);
    }

    /** A start trusts a footer, so it follows the extent's last commit. */
    private void finishIfDone(OpenExtent extent) {
        if (!extent.ended || extent.commitsInFlight > 0) {
            return;
        }
        if (!extent.kept || extent.failure != null) {
            close(extent);
            return;
        }
        ByteBuf footer = format.footer(extent.extent.key, extent.index);
        int position = extent.footerPosition(footer.readableBytes());
        extent.extent.fileBytes = position + footer.readableBytes();
        extent.file.write(loop, position, List.of(footer), failure -> {
            extent.extent.hasFooter = failure == null;
            extent.failure = failure;
            close(extent);
        });
    }

    private void close(OpenExtent extent) {
        if (extent.failure != null && !(extent.failure instanceof SegmentStore.FullException)) {
            LOG.warn(
                    "Cannot write {}, so it will not be used again: {}", extent.extent.name, extent.failure.toString());
            extent.extent.unfit = true;
        }
        StoreFiles.close(extent.file);
        table.onClosed(extent.extent);
        if (!extent.extent.hasFooter) {
            onSparse.run();
        }
    }

    /** What a commit has of one segment, carried bytes included. */
    private record Entry(Appender appender, int start, int end, int wholeEnd, boolean hasNews) {}

    /** One write. */
    private final class Commit implements BlockFile.Completion {
        private final OpenExtent into;
        private final List<Entry> entries = new ArrayList<>(due.size());
        private final long startedNs = loop.nowNs();
        private int bytes;
        private boolean done;
        private @Nullable IOException failure;

        Commit(OpenExtent into) {
            this.into = into;
        }

        void write() {
            long wanted = waitingBytes + (long) due.size() * ExtentFormat.MAX_ENTRY_BYTES;
            int most = Math.min(into.room(due.size()), cache.mostCommitBytes());
            ByteBuf out = cache.reserve(ExtentFormat.wholeBlocks((int) Math.min(wanted, most)), startedNs);
            int newBytes = 0;
            while (!due.isEmpty() && out.writableBytes() > ExtentFormat.MAX_ENTRY_BYTES) {
                newBytes += add(due.removeFirst(), out);
            }
            out.writeZero(Disk.restOfBlock(out.writerIndex()));
            int position = into.position;
            bytes = out.writerIndex();
            cache.advance(bytes);
            into.onCommit(bytes, newBytes);
            inFlight.add(this);
            writes.onBegun();
            int end = into.position;
            claims.claim(Math.max(0, end - into.extent.fileBytes), refusal -> {
                if (refusal == null) {
                    into.extent.fileBytes = Math.max(into.extent.fileBytes, end);
                    into.file.write(loop, position, List.of(out), this);
                } else {
                    onDone(refusal);
                }
            });
        }

        /** Returns how many new bytes it took. Any that do not fit wait behind the other segments'. */
        private int add(Appender appender, ByteBuf out) {
            long segment = appender.copy.segment;
            ByteBuf carried = into.index.has(segment) ? Unpooled.EMPTY_BUFFER : appender.lastBlock.bytes();
            int start = appender.taken - carried.readableBytes();
            int position = into.position + out.writerIndex();
            int newBytes = Math.min(
                    appender.received - appender.taken,
                    out.writableBytes() - ExtentFormat.ENTRY_BYTES - carried.readableBytes());
            format.addEntry(out, into.extent.key, position, segment, start, carried, newBytes);
            appender.take(out, newBytes);
            into.index.add(segment, start, position + ExtentFormat.ENTRY_BYTES, appender.taken - start);
            entries.add(new Entry(appender, start, appender.taken, appender.takenWhole, newBytes > 0));
            appender.isDue = false;
            if (appender.taken < appender.received) {
                appender.makeDue();
            }
            return newBytes;
        }

        @Override
        public void onDone(@Nullable IOException cause) {
            writes.onEnded();
            done = true;
            failure = cause;
            while (!inFlight.isEmpty() && inFlight.getFirst().done) {
                inFlight.removeFirst().answer();
            }
            if (waitingBytes > 0) {
                commitSoon.request();
            }
        }

        private void answer() {
            cache.onWritten(bytes);
            into.failure = into.failure == null ? failure : into.failure;
            IOException cause = into.failure;
            long nowNs = loop.nowNs();
            for (Entry entry : entries) {
                if (cause == null) {
                    entry.appender.onDurable(entry, into.extent, startedNs, nowNs);
                } else if (entry.hasNews) {
                    entry.appender.fail(cause);
                }
            }
            if (cause != null && !into.ended) {
                end(into, false);
            }
            into.lastAnswerNs = nowNs;
            into.commitsInFlight--;
            finishIfDone(into);
        }
    }

    /** One open segment. */
    private final class Appender implements SegmentStore.Appender {
        private final Copy copy;
        private final Use segmentUse;
        private final SegmentStore.Listener listener;
        private final ArrayDeque<ByteBuf> waiting = new ArrayDeque<>();
        private final LastBlock lastBlock = new LastBlock();
        private int received;

        /** Where the bytes end that commits have taken. */
        private int taken;

        /** Where the last append ends of which they have taken all. */
        private int takenWhole;

        private boolean isDue;
        private boolean closed;

        Appender(Copy copy, Use segmentUse, SegmentStore.Listener listener) {
            this.segmentUse = segmentUse;
            this.copy = copy;
            this.listener = listener;
        }

        @Override
        public void append(ByteBuf records) {
            makeDue();
            waiting.add(records);
            received += records.readableBytes();
            waitingBytes += records.readableBytes();
            commitSoon.request();
        }

        @Override
        public void close() {
            closed = true;
            due.remove(this);
            appenders.remove(this);
            table.onAppenderClosed(copy);
            waitingBytes -= received - taken;
            received = taken;
            waiting.forEach(ByteBuf::release);
            waiting.clear();
        }

        boolean hasLastBlock() {
            return lastBlock.bytes().isReadable();
        }

        /** A segment that must leave more of the reserve than the rest of its lane is refused alone. */
        void requireRoom() {
            try {
                if (segmentUse != use && received > taken) {
                    space.claim(received - taken, segmentUse);
                }
            } catch (IOException e) {
                fail(e);
            }
        }

        void makeDue() {
            if (!isDue) {
                isDue = true;
                due.add(this);
            }
        }

        void take(ByteBuf out, int bytes) {
            for (int left = bytes; left > 0; ) {
                ByteBuf first = waiting.getFirst();
                int length = Math.min(left, first.readableBytes());
                out.writeBytes(first, length);
                left -= length;
                if (!first.isReadable()) {
                    waiting.removeFirst().release();
                    takenWhole = taken + bytes - left;
                }
            }
            taken += bytes;
            waitingBytes -= bytes;
            lastBlock.onAppended(out, bytes, taken);
        }

        void onDurable(Entry entry, Extent extent, long startedNs, long nowNs) {
            if (closed) {
                return;
            }
            if (entry.hasNews && use == Use.BATCHES) {
                copy.onBatches(nowNs);
            }
            table.onDurable(copy, new CopySpan(extent, entry.start, entry.end));
            copy.wholeBytes = entry.wholeEnd;
            if (entry.hasNews) {
                listener.onDurable(entry.end, nowNs - startedNs);
            }
        }

        void fail(IOException cause) {
            if (!(cause instanceof SegmentStore.FullException)) {
                health.doubt();
            }
            if (!closed) {
                close();
                listener.onFailure(cause);
            }
        }
    }
}
