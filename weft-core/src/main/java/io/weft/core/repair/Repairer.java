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
import io.weft.core.segment.RepairLoad;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.StoreMessages;
import io.weft.core.segment.StoreSettings;
import io.weft.core.store.DiskLoops;
import io.weft.core.store.SegmentStore;
import io.weft.core.store.SegmentStore.Use;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries out repair orders on a broker, in steps that the node's {@link BackgroundBudget} sizes and paces. Small segments
 * may be copied side by side, as far as {@link RepairLoad} allows.
 *
 * <p>A copy that is already here is checked and used if it is good. Otherwise the records are fetched, each run from any
 * replica on which it passes its check, into a new file. The catalog is told only when the file and its name are synced.
 *
 * <p>A move is the same work on a budget of its own. It is given up as soon as a repair is ordered.
 */
public final class Repairer {
    private static final int MOST_REPORTS = 3;
    private static final int LEAST_STEP_BYTES = 64 << 10;
    private static final int MOST_STEP_BYTES = 2 << 20;
    private static final long SLOWEST_LINK_BYTES_PER_S = 256 << 10;

    private final Cluster cluster;
    private final Loop loop;
    private final SegmentStore store;
    private final CopyManager manager;
    private final CopyChecker checker;
    private final DiskLoops managerDisk;
    private final DiskLoops bulkDisk;
    private final Fetcher fetcher;
    private final BackgroundBudget budget;
    private final long bytesPerSecond;
    private final Counter repairedBytes;
    private final Counter movedBytes;
    private final RepairLoad repairs = new RepairLoad();
    private final RepairLoad moves = new RepairLoad();
    private long repairsOrdered;
    /** When {@code repair.rate} allows the next step, of whichever order. */
    private long dueNs;

    public Repairer(
            Host host,
            Cluster cluster,
            SegmentStore store,
            CopyManager manager,
            CopyChecker checker,
            DiskLoops managerDisk,
            DiskLoops bulkDisk) {
        this.cluster = cluster;
        this.loop = cluster.loop();
        this.store = store;
        this.manager = manager;
        this.checker = checker;
        this.managerDisk = managerDisk;
        this.bulkDisk = bulkDisk;
        this.fetcher = new Fetcher(loop, cluster::askRoot).unpaced();
        this.budget = host.background();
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

    private void begin(StoreMessages.Repair order, boolean isClosed, Fetcher source, Reply<Done> reply) {
        repairsOrdered += order.replaces() == 0 ? 1 : 0;
        RepairLoad load = order.replaces() == 0 ? repairs : moves;
        if (!load.hasRoomFor(order.length()) || !manager.claim(order.segment())) {
            reply.fail(Failure.Code.UNAVAILABLE, "the node is busy with another copy");
            return;
        }
        load.add(order.length());
        new Task(order, isClosed, source, load, reply).start();
    }

    /** One order. */
    private final class Task {
        private final Closed segment;
        private final Reply<Done> reply;
        private final Use use;
        private final Fetcher source;
        private final boolean isClosed;
        private final int replaces;
        private final Work work;
        private final RepairLoad load;
        private final long repairsBefore = repairsOrdered;
        /** The new copy, until it is being finished. */
        private SegmentStore.@Nullable Import making;

        private Loop.@Nullable Timer timeout;

        /** How long the last step took to write and sync. */
        private long syncNs;

        private boolean readsOldCopy;
        private boolean whole;
        private int reports;

        Task(StoreMessages.Repair order, boolean isClosed, Fetcher source, RepairLoad load, Reply<Done> reply) {
            this.isClosed = isClosed;
            this.readsOldCopy = !isClosed;
            this.source = source;
            this.segment = new Closed(order.segment(), order.kind(), order.length(), order.mark());
            this.replaces = order.replaces();
            this.work = replaces == 0 ? Work.REPAIR : Work.REBALANCE;
            this.load = load;
            this.reply = reply;
            this.use = segment.kind() == Kind.BATCHES || segment.kind() == Kind.ARCHIVE ? Use.REPAIR : Use.SYSTEM;
        }

        /** It passes through the keeper's disk loop first, behind any deletion that was decided before the claim. */
        void start() {
            onDisk(
                    managerDisk,
                    Done::new,
                    done -> onDisk(bulkDisk, () -> checker.isIntact(segment), intact -> {
                        if (intact) {
                            onDisk(managerDisk, this::adopt, kept -> report());
                        } else {
                            long heldBytes =
                                    work == Work.REPAIR ? manager.listed().batchBytes() : 0;
                            long comingBytes = load.bytes();
                            onDisk(bulkDisk, () -> create(heldBytes, comingBytes), copy -> {
                                making = copy;
                                fetch(copy, 0);
                            });
                        }
                    }));
        }

        /** A late order must not shorten a copy that has been confirmed to be longer. */
        private Done adopt() throws IOException {
            return !isClosed && store.isWhole(segment.id(), segment.length()) ? new Done() : checker.adopt(segment);
        }

        /** A copy that replaces a damaged one here takes no more room in the end, so it may use the reserve meanwhile. */
        private SegmentStore.Import create(long heldBytes, long comingBytes) throws IOException {
            if (!store.has(segment.id()) && !store.hasSpare(comingBytes + heldBytes / RepairHeadroom.SHARE)) {
                throw new SegmentStore.FullException();
            }
            return store.beginImport(segment.id(), use);
        }

        private void fetch(SegmentStore.Import copy, int offset) {
            if (offset == segment.length()) {
                making = null;
                onDisk(managerDisk, () -> install(copy), installed -> report());
                return;
            }
            if (work == Work.REBALANCE && repairsOrdered != repairsBefore) {
                fail(new Failure(Failure.Code.UNAVAILABLE, "a repair comes first"));
                return;
            }
            long waitNs = budget.waitNs(work, loop.nowNs());
            if (waitNs > 0) {
                loop.schedule(waitNs, () -> fetch(copy, offset));
                return;
            }
            long askedNs = loop.nowNs();
            if (readsOldCopy) {
                onDisk(bulkDisk, () -> checker.readIntact(segment, offset), records -> {
                    readsOldCopy = records.isReadable();
                    if (readsOldCopy) {
                        write(copy, offset, records, askedNs);
                    } else {
                        records.release();
                        fetch(copy, offset);
                    }
                });
                return;
            }
            Fetcher.Fetch fetch = source.fetchSome(
                    segment.id(),
                    offset,
                    (int) Math.max(LEAST_STEP_BYTES, Math.min(budget.stepBytes(work, syncNs), MOST_STEP_BYTES)),
                    segment.length(),
                    records -> {
                        stopWaiting();
                        write(copy, offset, records.retain(), askedNs);
                    },
                    failure -> {
                        stopWaiting();
                        fail(failure);
                    });
            await(fetch, offset, loop.nowNs());
        }

        /** A record comes whole or not at all, so a large one gets the time that it takes on a slow link. */
        private void await(Fetcher.Fetch fetch, int offset, long sinceNs) {
            timeout = loop.schedule(Times.LONG_CALL_NS, () -> {
                if (loop.nowNs() - sinceNs < fetch.awaitedBytes() * 1_000_000_000L / SLOWEST_LINK_BYTES_PER_S) {
                    await(fetch, offset, sinceNs);
                } else {
                    fetch.cancel();
                    fail(new Failure(Failure.Code.UNAVAILABLE, "no replica has sent good bytes for offset " + offset));
                }
            });
        }

        private void stopWaiting() {
            Objects.requireNonNull(timeout).cancel();
        }

        /** Each step is synced, so that no large flush gets in the way of appends. */
        private void write(SegmentStore.Import copy, int offset, ByteBuf records, long askedNs) {
            int end = offset + records.readableBytes();
            budget.spend(work, records.readableBytes(), loop.nowNs());
            dueNs = Math.max(dueNs, askedNs) + records.readableBytes() * 1_000_000_000L / bytesPerSecond;
            long sinceNs = loop.nowNs();
            (work == Work.REPAIR ? repairedBytes : movedBytes).increment(records.readableBytes());
            onDisk(
                    bulkDisk,
                    () -> {
                        try {
                            copy.write(offset, records);
                        } finally {
                            records.release();
                        }
                        copy.sync();
                        return new Done();
                    },
                    done -> {
                        syncNs = loop.nowNs() - sinceNs;
                        loop.schedule(Math.max(0, dueNs - loop.nowNs()), () -> fetch(copy, end));
                    });
        }

        private Done install(SegmentStore.Import copy) throws IOException {
            copy.finish(segment.length());
            return new Done();
        }

        /** It may be lost, or overtaken by another report of this node. Were it left at that, the copy would be made twice, and later pass for an original. */
        private void report() {
            whole = true;
            if (!isClosed) {
                if (segment.kind() == Kind.BATCHES) {
                    store.onBatches(segment.id(), loop.nowNs());
                }
                manager.unclosed().onRebuilt(segment.id(), segment.length());
                end();
                reply.send(new Done());
                return;
            }
            long incarnation = cluster.self().incarnation();
            cluster.askRoot(
                    new CopyMade(manager.nextTurn(), segment.id(), replaces),
                    done -> {
                        end();
                        reply.send(done);
                    },
                    failure -> {
                        if ((failure.isPassing() || failure.code() == Failure.Code.FENCED)
                                && cluster.self().incarnation() == incarnation
                                && ++reports < MOST_REPORTS) {
                            report();
                        } else {
                            fail(failure);
                        }
                    });
        }

        private void fail(Failure failure) {
            SegmentStore.Import copy = making;
            if (copy != null) {
                bulkDisk.submit(
                        () -> {
                            copy.abandon();
                            return new Done();
                        },
                        done -> {},
                        cause -> {});
            }
            end();
            reply.fail(failure);
        }

        private void end() {
            load.remove(segment.length());
            manager.onRepairEnded(segment.id(), whole);
        }

        private <T> void onDisk(DiskLoops disk, DiskLoops.Work<T> work, Consumer<T> onResult) {
            disk.submit(work, onResult, cause -> fail(AppendLane.failure(cause)));
        }
    }
}
