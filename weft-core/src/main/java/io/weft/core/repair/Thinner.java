package io.weft.core.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.Tally;
import io.weft.core.epoch.EpochSource;
import io.weft.core.host.BackgroundBudget.Work;
import io.weft.core.host.Disk;
import io.weft.core.host.Host;
import io.weft.core.host.Steps;
import io.weft.core.replica.AppendLane;
import io.weft.core.store.DiskLoops;
import io.weft.core.store.SegmentStore;
import io.weft.core.store.SegmentStore.Use;
import io.weft.protocol.index.Fillers;
import io.weft.protocol.net.Loop;
import io.weft.protocol.record.Records;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives back the room of dead bytes, which no trim frees since they do not count. It writes a closed copy again with {@link Fillers} for the
 * records that never got a position. Offsets stay as they are, so each broker does that by itself, and nobody is told.
 *
 * <p>It keeps true that a copy is replaced only by one whose other records add up to the segment's final {@link Tally}.
 */
public final class Thinner {
    private static final Logger LOG = LoggerFactory.getLogger(Thinner.class);

    /** While the disks have room, a copy is left alone unless this fraction of it is dead. */
    private static final int DEAD_SHARE = 4;

    /** Of the segments that one pass over the epochs is for. It takes a bit of memory for each 16 of them. */
    private static final long MOST_PASS_BYTES = 512 << 20;

    /**
     * A pass reads all epochs that its segments span, from other brokers and however little it frees. Every failover leaves a few batches
     * that were sent twice. So under load it waits until there is this much to gain.
     */
    private static final long LEAST_GAIN_BYTES = 1 << 20;

    private final Host host;
    private final Loop loop;
    private final SegmentStore store;
    private final CopyManager manager;
    private final Scrubber scrubber;
    private final CopyChecker checker;
    private final EpochSource epochs;
    private final DiskLoops managerDisk;
    private final DiskLoops disk;
    private final Counter freedBytes;
    private final Long2ObjectLinkedOpenHashMap<Tally> wasteful = new Long2ObjectLinkedOpenHashMap<>();
    private @Nullable Loop searching;
    private boolean isScheduled;

    /** Whether the disks have less room than dead bytes. Then every such byte matters, and the work waits for nobody. */
    private boolean isUrgent;

    public Thinner(
            Host host,
            Loop loop,
            SegmentStore store,
            CopyManager manager,
            Scrubber scrubber,
            CopyChecker checker,
            EpochSource epochs,
            DiskLoops managerDisk) {
        this.host = host;
        this.loop = loop;
        this.store = store;
        this.manager = manager;
        this.scrubber = scrubber;
        this.checker = checker;
        this.epochs = epochs;
        this.managerDisk = managerDisk;
        this.disk = new DiskLoops(host, loop, "store-thin", 1);
        this.freedBytes = host.metrics().counter("weft.store.thinned.bytes");
    }

    /** Whether a copy of so many bytes is thinned even while the disks have room. */
    public static boolean isGainful(int storedBytes, int orderedBytes) {
        return storedBytes - orderedBytes >= Math.max(Disk.BLOCK_BYTES, storedBytes / DEAD_SHARE);
    }

    /** Hears of a listed copy that may have dead bytes. The scrub brings it up again in each round. */
    public void onWasteful(Tally tally) {
        if (deadBytes(tally) >= Disk.BLOCK_BYTES) {
            wasteful.put(tally.segment(), tally);
            if (!isScheduled) {
                lookAfter(0);
            }
        }
    }

    private long deadBytes(Tally tally) {
        return manager.listed().storedBytes(tally.segment()) - tally.bytes();
    }

    private void lookAfter(long delayNs) {
        wasteful.values().removeIf(tally -> deadBytes(tally) < Disk.BLOCK_BYTES);
        isScheduled = !wasteful.isEmpty();
        if (isScheduled) {
            loop.schedule(
                    delayNs,
                    () -> Steps.await(
                            loop,
                            measure().thenCompose(done -> pass(due())),
                            hasWorked -> lookAfter(hasWorked ? 0 : Times.SLOW_TICK_NS),
                            failure -> lookAfter(Times.LONG_RETRY_NS)));
        }
    }

    private CompletableFuture<Void> measure() {
        return on(disk, store::spareBytes)
                .thenAccept(spareBytes -> isUrgent = spareBytes
                        < wasteful.values().stream()
                                .mapToLong(tally -> Math.max(0, deadBytes(tally)))
                                .sum());
    }

    /** Those that gain the most for their cost come before any that only a short disk needs. */
    private List<OrderedPlaces> due() {
        List<Tally> all = wasteful.values().stream()
                .filter(tally -> deadBytes(tally) >= Disk.BLOCK_BYTES)
                .sorted(Comparator.comparingLong(Tally::firstEpoch))
                .toList();
        List<Tally> gainful = all.stream()
                .filter(tally -> isGainful(manager.listed().storedBytes(tally.segment()), tally.bytes()))
                .toList();
        if (!isUrgent
                && gainful.stream().mapToLong(this::deadBytes).sum() < LEAST_GAIN_BYTES
                && !host.background().isQuiet(loop.nowNs())) {
            return List.of();
        }
        List<OrderedPlaces> due = new ArrayList<>();
        long bytes = 0;
        for (Tally tally : gainful.isEmpty() && isUrgent ? all : gainful) {
            Closed segment = Objects.requireNonNull(manager.listed().get(tally.segment()));
            if (bytes < MOST_PASS_BYTES) {
                due.add(new OrderedPlaces(segment, tally));
                bytes += segment.length();
            }
        }
        return due;
    }

    private CompletableFuture<Boolean> pass(List<OrderedPlaces> due) {
        if (due.isEmpty()) {
            return completedFuture(false);
        }
        Loop other = searching == null ? host.newLoop("store-epochs") : searching;
        searching = other;
        CompletableFuture<List<OrderedPlaces>> found = new CompletableFuture<>();
        other.execute(() -> OrderedPlaces.find(epochs, other, due, some -> loop.execute(() -> found.complete(some))));
        return found.thenCompose(some -> Steps.forEach(loop, some, this::thin)).thenApply(done -> true);
    }

    /** Epochs are missing for a segment that is partly trimmed, and soon goes, or after a recovery. */
    private CompletableFuture<?> thin(OrderedPlaces places) {
        long segment = places.segment.id();
        wasteful.remove(segment);
        if (!places.isComplete() || !places.segment.equals(manager.listed().get(segment)) || !manager.claim(segment)) {
            return completedFuture(null);
        }
        Rewrite rewrite = new Rewrite(places);
        long deadBytes = deadBytes(places.tally);
        return measure()
                .thenCompose(done -> Steps.repeat(loop, () -> step(rewrite)))
                .thenCompose(done -> on(managerDisk, rewrite::finish))
                .whenComplete((done, thrown) -> {
                    manager.onRepairEnded(segment, thrown == null);
                    if (thrown == null) {
                        freedBytes.increment(deadBytes);
                    } else {
                        disk.submit(rewrite::abandon, abandoned -> {}, failure -> {});
                        onFailed(places, Steps.cause(thrown).message());
                    }
                });
    }

    /** The scrub has the copy repaired if it is damaged, and otherwise brings it up again. */
    private void onFailed(OrderedPlaces places, String cause) {
        if (manager.listed().get(places.segment.id()) != null) {
            LOG.warn("Cannot thin the copy of segment {}, and will try again: {}", places.segment.id(), cause);
            loop.schedule(Times.LONG_CALL_NS, () -> scrubber.suspect(places.segment.id()));
        }
    }

    private CompletableFuture<Boolean> step(Rewrite rewrite) {
        long waitNs = isUrgent ? 0 : host.background().waitNs(Work.REBALANCE, loop.nowNs());
        if (waitNs > 0) {
            CompletableFuture<Void> waited = new CompletableFuture<>();
            loop.schedule(waitNs, () -> waited.complete(null));
            return waited.thenCompose(done -> measure()).thenApply(done -> true);
        }
        return on(disk, rewrite::copyRun).thenApply(bytes -> {
            host.background().spend(Work.REBALANCE, isUrgent ? 0 : bytes, loop.nowNs());
            return rewrite.offset < rewrite.segment.length();
        });
    }

    private static <T> CompletableFuture<T> on(DiskLoops loops, DiskLoops.Work<T> work) {
        CompletableFuture<T> done = new CompletableFuture<>();
        loops.submit(work, done::complete, failure -> Steps.failing(done).accept(AppendLane.failure(failure)));
        return done;
    }

    /** One copy on its way. Its calls block. */
    private final class Rewrite {
        private static final int MOST_UNSYNCED_BYTES = 2 << 20;

        final Closed segment;
        int offset;
        private final OrderedPlaces places;
        private SegmentStore.@Nullable Import making;
        private int keptBytes;
        private int syncedBytes;

        Rewrite(OrderedPlaces places) {
            this.places = places;
            this.segment = places.segment;
        }

        /** Returns how many bytes it has read. */
        int copyRun() throws IOException {
            SegmentStore.Import copy = making == null ? store.beginImport(segment.id(), Use.REPAIR) : making;
            making = copy;
            ByteBuf run = checker.readIntact(segment, offset);
            try {
                if (!run.isReadable()) {
                    throw new IOException("it has no good record at offset " + offset);
                }
                dropDead(run);
                copy.write(offset, run);
                if (keptBytes - syncedBytes >= MOST_UNSYNCED_BYTES) {
                    copy.sync();
                    syncedBytes = keptBytes;
                }
                offset += run.writerIndex();
                return run.writerIndex();
            } finally {
                run.release();
            }
        }

        private void dropDead(ByteBuf run) {
            for (int at = 0, length; at < run.writerIndex(); at += length) {
                length = Records.claimedLength(run, at);
                if (!places.has(offset + at)) {
                    Fillers.addPart(run.slice(at, length).clear(), segment.id(), offset + at, length, 0, length);
                } else if (!Fillers.isAt(run, at)) {
                    keptBytes += length;
                }
            }
        }

        /** Readers go on as with the old copy. */
        Done finish() throws IOException {
            SegmentStore.CopyState old = store.find(segment.id());
            if (old == null || keptBytes != places.tally.bytes()) {
                throw new IOException("it does not have the records that the epochs name");
            }
            SegmentStore.Import copy = Objects.requireNonNull(making);
            making = null;
            copy.finish(segment.length());
            store.onBatches(segment.id(), old.writtenNs());
            return new Done();
        }

        Done abandon() {
            if (making != null) {
                making.abandon();
            }
            return new Done();
        }
    }
}
