package io.weft.core.repair;

import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.CatalogMessages.CopyMade;
import io.weft.core.context.Cluster;
import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.BackgroundBudget.Work;
import io.weft.core.host.Host;
import io.weft.core.replica.AppendLane;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.StoreMessages;
import io.weft.core.segment.StoreSettings;
import io.weft.core.store.DiskLoops;
import io.weft.core.store.SegmentStore;
import io.weft.core.store.SegmentStore.Use;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.RequestWindow;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.SegmentStreams;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries out repair orders on a broker. They all run at once, and their bytes come through {@link SegmentStreams} in the order of the orders,
 * at the pace of the node's {@link BackgroundBudget}. So the link stays busy while copies are begun, synced and reported.
 *
 * <p>A copy that is already here is checked and used if it is good. Otherwise the records are fetched, each run from any
 * replica on which it passes its check, into a new file. The catalog is told only when the file and its name are synced.
 *
 * <p>A move is the same work on a budget of its own. It is given up as soon as a repair is ordered.
 */
public final class Repairer {
    private static final int MOST_REPORTS = 3;
    private static final int DISK_LOOPS = 4;
    private static final long MOST_WINDOW_BYTES = 128 << 20;

    /** So that no large flush gets in the way of appends. */
    private static final int MOST_SYNCED_BYTES = 8 << 20;

    private final Cluster cluster;
    private final Loop loop;
    private final SegmentStore store;
    private final CopyManager manager;
    private final CopyChecker checker;
    private final DiskLoops managerDisk;
    private final DiskLoops copyDisks;
    private final Fetcher fetcher;
    private final BackgroundBudget budget;
    private final MemoryShare memory;
    private final long bytesPerSecond;
    private final Counter repairedBytes;
    private final Counter movedBytes;
    private final Map<Long, Task> tasks = new LinkedHashMap<>();
    private final Map<Supply, SegmentStreams> streams = new HashMap<>();

    /** When {@code repair.rate} allows the next request, of whichever order. */
    private long dueNs;

    private record Supply(Fetcher source, Work work) {}

    /** Records that have been checked, and wait for the disk. */
    private record Run(int offset, ByteBuf records, Runnable onStored) {
        void end() {
            records.release();
            onStored.run();
        }
    }

    public Repairer(
            Host host,
            Cluster cluster,
            SegmentStore store,
            CopyManager manager,
            CopyChecker checker,
            DiskLoops managerDisk) {
        this.cluster = cluster;
        this.loop = cluster.loop();
        this.store = store;
        this.manager = manager;
        this.checker = checker;
        this.managerDisk = managerDisk;
        this.copyDisks = new DiskLoops(host, loop, "store-copy", DISK_LOOPS);
        this.fetcher = new Fetcher(loop, cluster::askRoot).ofRepair().spread();
        this.budget = host.background();
        this.memory = host.memory().share(MemoryUse.DISK_READS);
        this.bytesPerSecond = host.settings().get(StoreSettings.REPAIR_RATE);
        this.dueNs = loop.nowNs();
        this.repairedBytes = host.metrics().counter("weft.store.repaired.bytes");
        this.movedBytes = host.metrics().counter("weft.store.rebalanced.bytes");
    }

    public void onOrder(StoreMessages.Repair order, Reply<Done> reply) {
        begin(order, true, fetcher, reply);
    }

    /**
     * For a standby, which names the source. A segment that is not closed is copied as far as it reaches now, only what the old copy lacks
     * is fetched, and the catalog is not told.
     */
    public void rebuild(Closed segment, boolean isClosed, Fetcher source, Reply<Done> reply) {
        begin(
                new StoreMessages.Repair(segment.id(), segment.kind(), segment.length(), segment.mark(), 0),
                isClosed,
                source,
                reply);
    }

    /** An order that is under way, perhaps from an earlier leader, is answered when that ends. */
    private void begin(StoreMessages.Repair order, boolean isClosed, Fetcher source, Reply<Done> reply) {
        Supply supply = new Supply(source, order.replaces() == 0 ? Work.REPAIR : Work.REBALANCE);
        if (supply.work == Work.REPAIR) {
            List.copyOf(tasks.values()).forEach(Task::giveWay);
        }
        Task same = tasks.get(order.segment());
        if (same != null && same.order.equals(order) && same.isClosed == isClosed && same.supply.equals(supply)) {
            same.replies.add(reply);
        } else if (tasks.size() >= 2 * StoreMessages.MOST_REPAIRS || !manager.claim(order.segment())) {
            reply.fail(Failure.Code.UNAVAILABLE, "the node is busy with another copy");
        } else {
            Task task = new Task(order, isClosed, supply);
            task.replies.add(reply);
            tasks.put(order.segment(), task);
            task.start();
        }
    }

    private SegmentStreams newStreams(Supply supply) {
        RequestWindow window = new RequestWindow(memory, Math.min(MOST_WINDOW_BYTES, bytesPerSecond));
        return new SegmentStreams(loop, supply.source, window, new Pace(supply.work), Times.LONG_CALL_NS);
    }

    private final class Pace implements SegmentStreams.Pace {
        private final Work work;

        /** It takes turns with those who copy from this node, or they would have all of the budget. */
        private BackgroundBudget.@Nullable Turn turn;

        Pace(Work work) {
            this.work = work;
        }

        @Override
        public long waitNs(long nowNs) {
            turn = turn == null ? budget.queue(work, 0) : turn;
            return Math.max(dueNs - nowNs, turn.waitNs(nowNs));
        }

        @Override
        public long stepBytes() {
            return budget.stepBytes(work) / 2;
        }

        @Override
        public void spend(int bytes, long nowNs) {
            if (turn != null) {
                turn.cancel();
                turn = null;
            }
            budget.spend(work, bytes, nowNs);
            // A timer that was a little late is made up for.
            dueNs = Math.max(dueNs, nowNs - Times.FAST_POLL_NS) + bytes * 1_000_000_000L / bytesPerSecond;
        }
    }

    /** One order. It has one job on a disk loop at a time, and fails only once that has ended. */
    private final class Task implements SegmentStreams.Sink {
        private final StoreMessages.Repair order;
        private final Closed segment;
        private final boolean isClosed;
        private final Supply supply;
        private final Pace pace;
        private final List<Reply<Done>> replies = new ArrayList<>();
        private final ArrayDeque<Run> unwritten = new ArrayDeque<>();

        /** The new copy, until it is being finished. */
        private SegmentStore.@Nullable Import making;

        private SegmentStreams.@Nullable Stream stream;
        private @Nullable Failure failure;
        private int written;
        private boolean isOnDisk;
        private boolean whole;
        private int reports;

        Task(StoreMessages.Repair order, boolean isClosed, Supply supply) {
            this.order = order;
            this.segment = new Closed(order.segment(), order.kind(), order.length(), order.mark());
            this.isClosed = isClosed;
            this.supply = supply;
            this.pace = new Pace(supply.work);
        }

        /** It passes through the keeper's disk loop first, behind any deletion that was decided before the claim. */
        void start() {
            long neededBytes = tasks.values().stream()
                            .mapToLong(task -> task.segment.length() - task.written)
                            .sum()
                    + (supply.work == Work.REPAIR ? manager.listed().batchBytes() / RepairHeadroom.SHARE : 0);
            onDisk(
                    managerDisk,
                    Done::new,
                    done -> onDisk(copyDisks, () -> checker.isIntact(segment), intact -> {
                        if (intact) {
                            install(this::adopt);
                        } else {
                            onDisk(copyDisks, () -> create(neededBytes), created -> advance());
                        }
                    }));
        }

        void giveWay() {
            if (supply.work == Work.REBALANCE && written < segment.length()) {
                onFailure(new Failure(Failure.Code.UNAVAILABLE, "a repair comes first"));
            }
        }

        /** A late order must not shorten a copy that has been confirmed to be longer. */
        private Done adopt() throws IOException {
            return !isClosed && store.isWhole(segment.id(), segment.length()) ? new Done() : checker.adopt(segment);
        }

        /** A copy that replaces a damaged one here takes no more room in the end, so it may use the reserve meanwhile. */
        private Done create(long neededBytes) throws IOException {
            if (!store.has(segment.id()) && !store.hasSpare(neededBytes)) {
                throw new SegmentStore.FullException();
            }
            boolean isBulk = segment.kind() == Kind.BATCHES || segment.kind() == Kind.ARCHIVE;
            making = store.beginImport(segment.id(), isBulk ? Use.REPAIR : Use.SYSTEM);
            return new Done();
        }

        private void advance() {
            SegmentStore.Import copy = making;
            if (isOnDisk || copy == null) {
                return;
            }
            if (!unwritten.isEmpty()) {
                write(copy);
            } else if (written == segment.length()) {
                making = null;
                install(() -> {
                    copy.finish(segment.length());
                    return new Done();
                });
            } else if (stream == null && isClosed) {
                fetch();
            } else if (stream == null) {
                readOldCopy();
            }
        }

        private void fetch() {
            stream = streams.computeIfAbsent(supply, Repairer.this::newStreams)
                    .open(segment.id(), written, segment.length(), this);
        }

        private void readOldCopy() {
            long waitNs = pace.waitNs(loop.nowNs());
            if (waitNs > 0) {
                loop.schedule(waitNs, this::advance);
                return;
            }
            onDisk(copyDisks, () -> checker.readIntact(segment, written), records -> {
                if (records.isReadable()) {
                    pace.spend(records.readableBytes(), loop.nowNs());
                    onRecords(written, records, () -> {});
                } else {
                    records.release();
                    fetch();
                }
            });
        }

        @Override
        public void onRecords(int offset, ByteBuf records, Runnable onStored) {
            (supply.work == Work.REPAIR ? repairedBytes : movedBytes).increment(records.readableBytes());
            unwritten.add(new Run(offset, records, onStored));
            advance();
        }

        /** What comes during one sync is written and synced together. */
        private void write(SegmentStore.Import copy) {
            List<Run> runs = unwritten.stream()
                    .takeWhile(run -> run.offset - written < MOST_SYNCED_BYTES)
                    .toList();
            int bytes =
                    runs.stream().mapToInt(run -> run.records.readableBytes()).sum();
            onDisk(
                    copyDisks,
                    () -> {
                        for (Run run : runs) {
                            copy.write(run.offset, run.records);
                        }
                        copy.sync();
                        return new Done();
                    },
                    done -> {
                        written += bytes;
                        runs.forEach(run -> unwritten.remove().end());
                        advance();
                    });
        }

        private void install(DiskLoops.Work<Done> work) {
            written = segment.length();
            onDisk(managerDisk, work, installed -> report());
        }

        /** It may be lost, or overtaken by another report of this node. Were it left at that, the copy would be made twice, and later pass for an original. */
        private void report() {
            whole = true;
            if (!isClosed) {
                if (segment.kind() == Kind.BATCHES) {
                    store.onBatches(segment.id(), loop.nowNs());
                }
                manager.unclosed().onRebuilt(segment.id(), segment.length());
                end(reply -> reply.send(new Done()));
                return;
            }
            long incarnation = cluster.self().incarnation();
            cluster.askRoot(
                    new CopyMade(manager.nextTurn(), segment.id(), order.replaces()),
                    done -> end(reply -> reply.send(done)),
                    cause -> {
                        if ((cause.isPassing() || cause.code() == Failure.Code.FENCED)
                                && cluster.self().incarnation() == incarnation
                                && ++reports < MOST_REPORTS) {
                            report();
                        } else {
                            onFailure(cause);
                        }
                    });
        }

        @Override
        public void onFailure(Failure cause) {
            failure = cause;
            if (stream != null) {
                stream.close();
            }
            if (isOnDisk) {
                return;
            }
            SegmentStore.Import copy = making;
            making = null;
            if (copy != null) {
                copyDisks.submit(
                        () -> {
                            copy.abandon();
                            return new Done();
                        },
                        done -> {},
                        thrown -> {});
            }
            unwritten.forEach(Run::end);
            end(reply -> reply.fail(cause));
        }

        private void end(Consumer<Reply<Done>> answer) {
            tasks.remove(segment.id());
            manager.onRepairEnded(segment.id(), whole);
            replies.forEach(answer);
        }

        private <T> void onDisk(DiskLoops disk, DiskLoops.Work<T> work, Consumer<T> onResult) {
            isOnDisk = true;
            disk.submit(
                    work,
                    result -> {
                        isOnDisk = false;
                        if (failure == null) {
                            onResult.accept(result);
                        } else {
                            onFailure(failure);
                        }
                    },
                    cause -> {
                        isOnDisk = false;
                        onFailure(AppendLane.failure(cause));
                    });
        }
    }
}
