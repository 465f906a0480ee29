package io.weft.core.segment;

import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.CatalogMessages.CopyMade;
import io.weft.core.cluster.Cluster;
import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.BackgroundBudget.Work;
import io.weft.core.host.Disk;
import io.weft.core.host.Host;
import io.weft.core.segment.FreeFiles.Use;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries out repair orders on a broker, one at a time and in steps that the node's {@link BackgroundBudget} sizes and
 * paces.
 *
 * <p>A copy that is already here is checked and used if it is good. Otherwise the records are fetched, each run from any
 * replica on which it passes its check, into a new file. The catalog is told only when the file and its name are synced.
 */
final class Repairer {
    private static final int LEAST_STEP_BYTES = 64 << 10;
    private static final int MOST_STEP_BYTES = 2 << 20;
    private static final long FETCH_TIMEOUT_NS = 5_000_000_000L;

    private final Cluster cluster;
    private final Loop loop;
    private final Shelf shelf;
    private final Keeper keeper;
    private final CopyChecker checker;
    private final DiskLoops keeperDisk;
    private final DiskLoops bulkDisk;
    private final Fetcher fetcher;
    private final BackgroundBudget budget;
    private final long bytesPerSecond;
    private final Counter repairedBytes;
    private boolean busy;

    Repairer(
            Host host,
            Cluster cluster,
            Shelf shelf,
            Keeper keeper,
            CopyChecker checker,
            DiskLoops keeperDisk,
            DiskLoops bulkDisk) {
        this.cluster = cluster;
        this.loop = cluster.loop();
        this.shelf = shelf;
        this.keeper = keeper;
        this.checker = checker;
        this.keeperDisk = keeperDisk;
        this.bulkDisk = bulkDisk;
        this.fetcher = new Fetcher(loop, cluster::askRoot);
        this.budget = host.background();
        this.bytesPerSecond = host.settings().get(StoreSettings.REPAIR_RATE);
        this.repairedBytes = host.metrics().counter("weft.store.repaired.bytes");
    }

    void onOrder(StoreMessages.Repair order, Reply<Done> reply) {
        if (busy || !keeper.claim(order.segment())) {
            reply.fail(Failure.Code.UNAVAILABLE, "the node is busy with another copy");
            return;
        }
        busy = true;
        new Task(new Closed(order.segment(), order.kind(), order.length(), order.mark()), reply).start();
    }

    /** One order. */
    private final class Task {
        private final Closed segment;
        private final Reply<Done> reply;
        private final Use use;
        private final long startedNs = loop.nowNs();
        /** The new file, until the shelf has it. */
        private @Nullable Copy making;

        /** How long the last step took to write and sync. */
        private long syncNs;

        private boolean whole;

        Task(Closed segment, Reply<Done> reply) {
            this.segment = segment;
            this.reply = reply;
            this.use = segment.kind() == Kind.BATCHES ? Use.REPAIR : Use.SYSTEM;
        }

        /** It passes through the keeper's disk loop first, behind any deletion that was decided before the claim. */
        void start() {
            onDisk(
                    keeperDisk,
                    Done::new,
                    done -> onDisk(bulkDisk, () -> checker.isIntact(segment), intact -> {
                        if (intact) {
                            onDisk(keeperDisk, this::keepOld, kept -> report());
                        } else {
                            onDisk(bulkDisk, () -> shelf.create(segment.id(), use, true), copy -> {
                                making = copy;
                                fetch(copy, 0);
                            });
                        }
                    }));
        }

        private void fetch(Copy copy, int offset) {
            if (offset == segment.length()) {
                making = null;
                onDisk(keeperDisk, () -> install(copy), installed -> report());
                return;
            }
            long waitNs = budget.waitNs(Work.REPAIR, loop.nowNs());
            if (waitNs > 0) {
                loop.schedule(waitNs, () -> fetch(copy, offset));
                return;
            }
            Fetcher.Fetch[] fetch = new Fetcher.Fetch[1];
            Loop.Timer timeout = loop.schedule(FETCH_TIMEOUT_NS, () -> {
                fetch[0].cancel();
                fail(new Failure(Failure.Code.UNAVAILABLE, "no replica has good bytes at offset " + offset));
            });
            fetch[0] = fetcher.fetchSome(
                    segment.id(),
                    offset,
                    (int) Math.max(LEAST_STEP_BYTES, Math.min(budget.stepBytes(Work.REPAIR, syncNs), MOST_STEP_BYTES)),
                    segment.length(),
                    records -> {
                        timeout.cancel();
                        write(copy, offset, records.retain());
                    },
                    failure -> {
                        timeout.cancel();
                        fail(failure);
                    });
        }

        /** Each step is synced, so that no large flush gets in the way of appends. */
        private void write(Copy copy, int offset, ByteBuf records) {
            int end = offset + records.readableBytes();
            budget.spend(Work.REPAIR, records.readableBytes(), loop.nowNs());
            long sinceNs = loop.nowNs();
            repairedBytes.increment(records.readableBytes());
            onDisk(
                    bulkDisk,
                    () -> {
                        try {
                            shelf.claim(copy, offset + records.readableBytes(), use);
                            shelf.open(copy).write((long) SegmentFiles.HEADER_BYTES + offset, records);
                        } finally {
                            records.release();
                        }
                        shelf.open(copy).sync();
                        return new Done();
                    },
                    done -> {
                        syncNs = loop.nowNs() - sinceNs;
                        long dueNs = startedNs + end * 1_000_000_000L / bytesPerSecond;
                        loop.schedule(Math.max(0, dueNs - loop.nowNs()), () -> fetch(copy, end));
                    });
        }

        private Done install(Copy copy) throws IOException {
            try {
                try {
                    Disk.File file = shelf.open(copy);
                    file.write(0, SegmentFiles.header(segment.id()));
                    file.sync();
                    shelf.discard(segment.id());
                } catch (IOException e) {
                    shelf.abandon(copy);
                    throw e;
                }
                shelf.onSynced(copy, segment.length());
                if (!shelf.add(copy)) {
                    throw new IOException("a late append took the place of segment " + segment.id());
                }
                shelf.seal(copy, segment.length());
                shelf.syncFolder();
                return new Done();
            } finally {
                shelf.unpin(copy);
            }
        }

        /** What was read back may have been only in memory, if the process that wrote it crashed. */
        private Done keepOld() throws IOException {
            Copy copy = shelf.pin(segment.id());
            if (copy == null) {
                throw new IOException("segment " + segment.id() + " was deleted meanwhile");
            }
            try {
                shelf.open(copy).sync();
                shelf.seal(copy, segment.length());
                shelf.syncFolder();
                return new Done();
            } finally {
                shelf.unpin(copy);
            }
        }

        private void report() {
            whole = true;
            cluster.askRoot(
                    new CopyMade(keeper.nextTurn(), segment.id()),
                    done -> {
                        end();
                        reply.send(done);
                    },
                    this::fail);
        }

        private void fail(Failure failure) {
            if (making != null) {
                shelf.abandon(making);
                shelf.unpin(making);
            }
            end();
            reply.fail(failure);
        }

        private void end() {
            busy = false;
            keeper.onRepairEnded(segment.id(), whole);
        }

        private <T> void onDisk(DiskLoops disk, DiskLoops.Work<T> work, Consumer<T> onResult) {
            disk.submit(work, onResult, cause -> fail(AppendLane.failure(cause)));
        }
    }
}
