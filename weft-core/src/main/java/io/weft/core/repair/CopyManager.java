package io.weft.core.repair;

import io.weft.core.catalog.CatalogMessages;
import io.weft.core.catalog.CatalogMessages.AskCopies;
import io.weft.core.catalog.CatalogMessages.AskFates;
import io.weft.core.catalog.CatalogMessages.AskLeaderTerm;
import io.weft.core.catalog.CatalogMessages.AskWanted;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.CatalogMessages.CopiesMissing;
import io.weft.core.catalog.CatalogMessages.Fates;
import io.weft.core.catalog.CatalogMessages.Inventoried;
import io.weft.core.catalog.CatalogMessages.ShedCopies;
import io.weft.core.catalog.CatalogMessages.Turn;
import io.weft.core.catalog.Tally;
import io.weft.core.context.Cluster;
import io.weft.core.history.Rollback;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.core.store.DiskLoops;
import io.weft.core.store.DiskSet;
import io.weft.core.store.SegmentStore;
import io.weft.core.view.ClusterView;
import io.weft.core.view.SegmentHold;
import io.weft.core.view.Tree;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a broker's local copies and the catalog in agreement: takes the inventory, seals closed copies, reports missing ones,
 * and is the only one to delete any.
 *
 * <p>A copy is deleted for one of two reasons. Its segment is gone, which is final, so it does not matter how old the
 * news is, though {@link KeptCheckpoints} and {@link SparedCopies} may put that off. Or the catalog has answered this node's own command that enough others hold it, and no repair or offer of it has run here
 * since that command was sent. The keeper does one step at a time, and every step can be done again.
 */
public final class CopyManager {
    private static final Logger LOG = LoggerFactory.getLogger(CopyManager.class);
    /** So the leader gets as many questions a second in a large cluster as in a middling one. */
    private static final long ASK_GAP_FOR_A_MEMBER_NS = Times.FAST_TICK_NS / 32;

    private static final int MAX_ASKED = 4096;

    private final Cluster cluster;
    private final DiskSet store;
    private final CopyChecker checker;
    private final DiskLoops disk;
    private final KeptCheckpoints kept;
    private final SparedCopies forBackups;
    private final UnclosedCopies unclosed;
    private final long retentionBytes;
    private final HeldSegments listed = new HeldSegments();
    /** Copies whose fate has not been asked, or was not decided. */
    private final LongLinkedOpenHashSet unsettled = new LongLinkedOpenHashSet();

    /** They become unsettled between two steps, since the answer that a step waits for may be older than the news. */
    private final LongLinkedOpenHashSet reconsidered = new LongLinkedOpenHashSet();

    private final LongLinkedOpenHashSet unlisted = new LongLinkedOpenHashSet();
    private final LongLinkedOpenHashSet missing = new LongLinkedOpenHashSet();
    /** Unlisted copies that the catalog would list, and which wait to be read through and offered. */
    private final Long2ObjectLinkedOpenHashMap<Closed> wanted = new Long2ObjectLinkedOpenHashMap<>();
    /** Copies that have failed a check. They are not offered, and only a repair order has them read again. */
    private final LongLinkedOpenHashSet unfit = new LongLinkedOpenHashSet();
    /** The segments that a repair, an offer or a deletion is under way for, which shuts out the others. */
    private final LongLinkedOpenHashSet claimed = new LongLinkedOpenHashSet();

    /** Those that have been claimed since fates were last asked for. A standby copies again some that failing back has made gone. */
    private final LongLinkedOpenHashSet claimedSinceAsking = new LongLinkedOpenHashSet();

    private Consumer<Tally> onWasteful = tally -> {};
    private Replica self = new Replica(0, 0);
    private long turns;
    /** The last segment that the inventory has covered. */
    private long inventoryAt;

    private long[] floors = {};
    private CatalogMessages.@Nullable DeletionMark deletions;
    private boolean inventoried;
    private boolean busy;
    private boolean trimming;
    private long nextFloorsNs;
    private long nextShedNs;
    private long nextPinnedNs;
    private long askedFatesNs;
    private long nextWarningNs;

    /** {@code disk} has one loop, so files are renamed in the order of asking. */
    public CopyManager(
            Cluster cluster,
            DiskSet store,
            CopyChecker checker,
            DiskLoops disk,
            KeptCheckpoints kept,
            long retentionBytes) {
        this.cluster = cluster;
        this.store = store;
        this.checker = checker;
        this.disk = disk;
        this.kept = kept;
        this.forBackups = new SparedCopies(cluster, store, disk);
        this.unclosed = new UnclosedCopies(cluster, store);
        kept.onReleased(this::reconsider);
        this.retentionBytes = retentionBytes;
        this.nextFloorsNs = cluster.loop().nowNs();
        this.nextShedNs = nextFloorsNs;
        this.nextPinnedNs = nextFloorsNs;
        this.askedFatesNs = nextFloorsNs;
        this.nextWarningNs = nextFloorsNs;
        cluster.loop().every(Times.FAST_TICK_NS, this::tick);
        tick();
    }

    /** The copies that the catalog lists, as far as this node knows. */
    HeldSegments listed() {
        return listed;
    }

    UnclosedCopies unclosed() {
        return unclosed;
    }

    public void onWasteful(Consumer<Tally> listener) {
        onWasteful = listener;
    }

    boolean isInventoried() {
        return inventoried;
    }

    Turn nextTurn() {
        return new Turn(self, ++turns);
    }

    /** Claims a segment for a repair, unless it may be about to be deleted. */
    boolean claim(long segment) {
        if (busy) {
            claimedSinceAsking.add(segment);
        }
        return claimed.add(segment);
    }

    /** Ends a repair, whatever came of it. The catalog is asked what the copy counts for. */
    void onRepairEnded(long segment, boolean whole) {
        claimed.remove(segment);
        if (whole) {
            missing.remove(segment);
            unlisted.remove(segment);
            unfit.remove(segment);
            unsettled.add(segment);
        }
    }

    /** Claims the next copy that is to be offered to the catalog, if there is one. */
    @Nullable
    Closed claimWanted() {
        while (!wanted.isEmpty()) {
            Closed segment = wanted.removeFirst();
            if (claim(segment.id())) {
                return segment;
            }
            unsettled.add(segment.id());
        }
        return null;
    }

    void onOfferEnded(long segment, boolean whole) {
        onRepairEnded(segment, whole);
        if (!whole) {
            unfit.add(segment);
            unsettled.add(segment);
        }
    }

    /** The copy stays until others have replaced it, since its other records may be the last good ones. */
    void onDamaged(long segment) {
        store.distrust(segment);
        unclosed.onDamaged(segment);
        listed.remove(segment);
        missing.add(segment);
    }

    /** Asks again about a listed copy, which may have been moved to another node. */
    public void reconsider(long segment) {
        if (store.has(segment)) {
            reconsidered.add(segment);
            nextShedNs = cluster.loop().nowNs();
        }
    }

    /** A root that was rolled back knows neither how long copies are nor which are needed, and its latest disks may come back. */
    private void tick() {
        if (Rollback.in(cluster.view()) != null) {
            return;
        }
        forBackups.checkRoom(listed.bytes() / RepairHeadroom.SHARE);
        Arrays.stream(forBackups.takeReleased()).forEach(this::reconsider);
        if (!trimming) {
            long[] trimmed = forBackups.onTrimmed(
                    listed.takeBelow(Kind.BATCHES, cluster.view().start()));
            if (trimmed.length > 0) {
                trimming = true;
                disk.submit(() -> discard(trimmed), done -> trimming = false, failure -> trimming = false);
            }
        }
        if (!busy) {
            unclosed.listedInVain().forEach(missing::add);
            step();
        }
    }

    private void step() {
        if (self.incarnation() != cluster.self().incarnation() || self.node() == 0) {
            self = new Replica(cluster.self().id(), cluster.self().incarnation());
            inventoried = false;
            inventoryAt = 0;
            listed.clear();
            unfit.clear();
            unsettled.addAll(LongArrayList.wrap(store.segments()));
        }
        unsettled.addAll(LongArrayList.wrap(store.takeCreated()));
        unsettled.addAll(reconsidered);
        reconsidered.clear();
        long nowNs = cluster.loop().nowNs();
        if (nowNs - nextPinnedNs >= 0) {
            nextPinnedNs = nowNs + Times.LONG_RETRY_NS;
            unsettled.addAll(LongArrayList.wrap(listed.pinned()));
        }
        ClusterView view = cluster.view();
        busy = false;
        if (!store.works()) {
            return;
        }
        if (!missing.isEmpty()) {
            reportMissing();
        } else if (!inventoried) {
            ask(
                    new AskCopies(self, inventoryAt),
                    page -> confirm(view, !page.copies().isEmpty(), () -> onInventoryPage(page)));
        } else if (!unlisted.isEmpty()
                && nowNs - nextShedNs >= 0
                && !cluster.self().departing()) {
            nextShedNs = nowNs + Times.LONG_RETRY_NS;
            sortUnlisted();
        } else if (!Tree.mayBeLarge(view)
                || nowNs - askedFatesNs >= view.members().size() * ASK_GAP_FOR_A_MEMBER_NS) {
            long[] closed = first(
                    unsettled,
                    id -> id < view.nextSegment() && !view.unclosedSegments().containsKey(id));
            if (closed.length > 0 || (listed.hasSystemSegments() && nowNs - nextFloorsNs >= 0)) {
                askedFatesNs = nowNs;
                claimedSinceAsking.clear();
                claimedSinceAsking.addAll(claimed);
                nextFloorsNs = nowNs + Times.LONG_RETRY_NS;
                ask(
                        new AskFates(self.node(), closed, deletions),
                        fates -> confirm(
                                view,
                                closed.length > 0 || !Arrays.equals(fates.floors(), floors),
                                () -> onFates(fates, view)));
            }
        }
    }

    private void onInventoryPage(CatalogMessages.CopyPage page) {
        List<Closed> copies = page.copies();
        if (copies.isEmpty()) {
            ask(new Inventoried(nextTurn(), retentionBytes, store.failedDisks()), done -> {
                inventoried = true;
                step();
            });
        } else {
            seal(copies, page.wasteful(), () -> {
                inventoryAt = copies.get(copies.size() - 1).id();
                step();
            });
        }
    }

    private void onFates(Fates fates, ClusterView asked) {
        if (fates.hold() != null
                && fates.hold().end() > SegmentHold.in(cluster.view()).end()) {
            busy = false;
            return;
        }
        floors = fates.floors();
        Optional.ofNullable(fates.deletions()).ifPresent(this::onDeletions);
        LongArrayList gone = new LongArrayList(fates.gone());
        gone.removeAll(claimedSinceAsking);
        for (Kind kind : Arrays.copyOf(Kind.values(), Math.min(floors.length, Kind.values().length))) {
            gone.addAll(LongArrayList.wrap(listed.takeBelow(kind, fates.floors()[kind.ordinal()])));
        }
        for (long segment : fates.unlisted()) {
            unsettled.remove(segment);
            listed.remove(segment);
            unlisted.add(segment);
        }
        delete(
                gone.toLongArray(),
                asked,
                kept.needed(fates.gone()),
                () -> seal(fates.listed(), fates.wasteful(), () -> busy = false));
    }

    /** This is only a hint, after which it asks for those segments' fates. */
    private void onDeletions(CatalogMessages.Deletions news) {
        if (!news.complete()
                && deletions != null
                && deletions.leaderTerm() == news.mark().leaderTerm()) {
            // More have changed at once than the leader remembers, as with a standby's first cut.
            Arrays.stream(listed.of(Kind.BATCHES)).forEach(this::reconsider);
        }
        deletions = news.mark();
        Arrays.stream(news.complete() ? news.segments() : listed.of(Kind.ARCHIVE))
                .forEach(this::reconsider);
    }

    private void reportMissing() {
        long[] segments = first(missing, segment -> true);
        ask(new CopiesMissing(nextTurn(), segments), done -> {
            for (long segment : segments) {
                missing.remove(segment);
                unfit.add(segment);
                unsettled.add(segment);
            }
            step();
        });
    }

    /**
     * An unlisted copy is offered if the catalog wants it, and otherwise deleted once the catalog allows that. A node that is
     * stopping leaves that for its return.
     */
    private void sortUnlisted() {
        unlisted.removeIf((long segment) -> !store.has(segment) || wanted.containsKey(segment));
        unfit.removeIf((long segment) -> !store.has(segment));
        long[] asked = first(unlisted, segment -> !claimed.contains(segment));
        long[] fit =
                Arrays.stream(asked).filter(segment -> !unfit.contains(segment)).toArray();
        ask(new AskWanted(self.node(), fit), page -> {
            page.copies().forEach(segment -> wanted.put(segment.id(), segment));
            shed(Arrays.stream(asked)
                    .filter(segment -> !wanted.containsKey(segment) && !claimed.contains(segment))
                    .toArray());
        });
    }

    private void shed(long[] asked) {
        claimed.addAll(LongArrayList.wrap(asked));
        Runnable end = () -> {
            for (long segment : asked) {
                claimed.remove(segment);
                unlisted.remove(segment);
                unsettled.add(segment);
            }
            busy = false;
        };
        busy = true;
        ClusterView view = cluster.view();
        cluster.askRoot(
                new ShedCopies(nextTurn(), asked),
                // The disk loop takes jobs in order, so a repair that claims one of these later finds it deleted.
                surplus -> confirm(
                        view,
                        surplus.segments().length > 0,
                        () -> {
                            end.run();
                            delete(surplus.segments(), view, segment -> false, () -> busy = false);
                        },
                        end),
                failure -> end.run());
    }

    private void confirm(ClusterView asked, boolean isNeeded, Runnable next) {
        confirm(asked, isNeeded, next, () -> busy = false);
    }

    /**
     * Comes between an answer and cutting or deleting by it. A root that was rolled back can answer before this node has
     * found that out, so the root must still be in the leader term of the view in which it was asked.
     */
    private void confirm(ClusterView asked, boolean isNeeded, Runnable next, Runnable otherwise) {
        if (!isNeeded) {
            next.run();
            return;
        }
        cluster.askRoot(
                new AskLeaderTerm(),
                present -> (present.leaderTerm() == asked.leaderTerm() ? next : otherwise).run(),
                failure -> otherwise.run());
    }

    private void seal(List<Closed> segments, List<Tally> wasteful, Runnable next) {
        LongPredicate keepsTail = kept.needed(segments.stream()
                .filter(segment -> segment.kind() == Kind.CHECKPOINTS)
                .mapToLong(Closed::id)
                .toArray());
        onDisk(
                () -> {
                    boolean[] whole = new boolean[segments.size()];
                    for (int i = 0; i < whole.length; i++) {
                        whole[i] = checker.seal(
                                segments.get(i), keepsTail.test(segments.get(i).id()));
                    }
                    return whole;
                },
                whole -> {
                    for (int i = 0; i < whole.length; i++) {
                        Closed segment = segments.get(i);
                        unsettled.remove(segment.id());
                        if (whole[i]) {
                            SegmentStore.CopyState copy = store.find(segment.id());
                            listed.add(segment, copy == null ? 0 : copy.fillerBytes());
                            if (segment.kind() == Kind.BATCHES) {
                                store.onBatches(segment.id(), cluster.loop().nowNs());
                            }
                        } else {
                            missing.add(segment.id());
                        }
                    }
                    wasteful.forEach(onWasteful);
                    next.run();
                });
    }

    /** They cease to be listed first, or the scrub would take a copy that has just gone for a damaged one. */
    private void delete(long[] segments, ClusterView asked, LongPredicate spared, Runnable next) {
        Arrays.stream(segments).forEach(listed::remove);
        unsettled.addAll(LongArrayList.wrap(segments));
        long[] unheld = Arrays.stream(segments)
                .filter(segment -> !forBackups.spares(segment, asked))
                .toArray();
        onDisk(() -> discard(Arrays.stream(unheld).filter(spared.negate()).toArray()), done -> {
            for (long segment : segments) {
                unsettled.remove(segment);
                unlisted.remove(segment);
            }
            next.run();
        });
    }

    private Done discard(long[] segments) {
        for (long segment : segments) {
            store.delete(segment);
        }
        return new Done();
    }

    private <R> void ask(Request<R> request, Consumer<R> onReply) {
        busy = true;
        cluster.askRoot(request, onReply, failure -> busy = false);
    }

    private <T> void onDisk(DiskLoops.Work<T> work, Consumer<T> onResult) {
        busy = true;
        disk.submit(work, onResult, failure -> {
            busy = false;
            warn(failure);
        });
    }

    private void warn(IOException failure) {
        long nowNs = cluster.loop().nowNs();
        if (nowNs - nextWarningNs >= 0) {
            nextWarningNs = nowNs + 5 * Times.LONG_RETRY_NS;
            LOG.warn("Cannot tend the segment files, and will try again: {}", failure.toString());
        }
    }

    private static long[] first(LongLinkedOpenHashSet segments, LongPredicate wanted) {
        return segments.longStream().filter(wanted).limit(MAX_ASKED).toArray();
    }
}
