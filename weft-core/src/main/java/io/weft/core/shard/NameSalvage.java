package io.weft.core.shard;

import io.weft.core.catalog.GivenUp;
import io.weft.core.epoch.Granted;
import io.weft.core.epoch.SliceEntries;
import io.weft.core.epochlog.EpochSalvage;
import io.weft.core.view.ClusterView;
import io.weft.protocol.front.Buckets;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * Finds, in one walk of the epoch log, the count of each name before its first message that a recovery gives up. Where lost
 * slices may have had messages of a name, it takes them to have had as many as they can. So a name may repeat, and never skips.
 */
final class NameSalvage implements EpochSalvage.Visitor {
    private final BucketRange buckets;
    private final Predicate<SliceEntries> isGivenUp;
    private final GivenUp earlier;
    private final CountsSetBack unapplied;
    private final long start;
    private final long[] countedEnds;
    private final SortedMap<Long, Tally> byFirstIdentity = new TreeMap<>();

    /** For each bucket, how often it has had slices which are now given up. */
    private final int[] doubts = new int[Buckets.COUNT];

    /** For each bucket, how many messages its lost slices have had. */
    private final long[] unattributed = new long[Buckets.COUNT];

    /** The messages of one name that the slices show. */
    private static final class Tally {
        final Bucket bucket;
        final Bucket.Name name;
        /** The bucket's doubts from before the name existed, if the walk has seen it begin. */
        int earlierDoubts;

        long seen;
        /** Those from before an earlier recovery, which may have taken any of them out of the count. */
        long beforeRecovery;

        long beforeDoubt;
        /** The bucket's unattributed messages that precede the last of those before the doubt. */
        long earlierUnattributed;

        long beforeLoss;
        boolean hasLost;

        Tally(Bucket bucket, Bucket.Name name) {
            this.bucket = bucket;
            this.name = name;
        }
    }

    /** {@code countedEnds} has, for each bucket, the position below which its state has every message. */
    NameSalvage(
            BucketRange buckets, long[] countedEnds, Predicate<SliceEntries> isGivenUp, long start, ClusterView view) {
        this.buckets = buckets;
        this.countedEnds = countedEnds;
        this.isGivenUp = isGivenUp;
        this.earlier = GivenUp.of(view);
        this.unapplied = CountsSetBack.in(view);
        this.start = start;
        for (int number = 0; number < Buckets.COUNT; number++) {
            // The object store may have lost messages whose slices are trimmed.
            onUnknown(number, start, view.start(), true);
            Bucket bucket = buckets.get(number);
            bucket.lastingNames().forEach(name -> byFirstIdentity.put(name.firstId(), new Tally(bucket, name)));
        }
    }

    @Override
    public boolean wants(long epoch, Granted slice) {
        return !byFirstIdentity.isEmpty();
    }

    @Override
    public void onSlice(long epoch, Granted slice) {
        SliceEntries batch = slice.entries();
        for (long publisher : SliceRecords.publishersOfEntries(slice, this::onChange)) {
            batch.next();
            long position = batch.firstPosition();
            int messages = batch.messages;
            Bucket bucket = buckets.ofPublisher(publisher);
            Bucket.Name name = bucket.nameOf(publisher);
            Tally tally = name == null ? null : byFirstIdentity.get(name.firstId());
            if (tally != null && position < countedEnds[bucket.number]) {
                tally.hasLost |= position + messages > start && isGivenUp.test(batch);
                tally.seen += messages;
                tally.beforeLoss += tally.hasLost ? 0 : messages;
                tally.beforeRecovery += position < earlier.endPosition() ? messages : 0;
                if (!tally.hasLost && !isDoubted(tally)) {
                    tally.beforeDoubt += messages;
                    tally.earlierUnattributed = unattributed[bucket.number];
                }
            }
        }
    }

    /** Nothing that was lost before a name's first open can have been its own. */
    private void onChange(Change change) {
        Tally tally = change instanceof Change.PublisherOpened opened ? byFirstIdentity.get(opened.publisher()) : null;
        if (tally != null) {
            tally.earlierDoubts = doubts[tally.bucket.number];
            tally.earlierUnattributed = unattributed[tally.bucket.number];
        }
    }

    private boolean isDoubted(Tally tally) {
        return doubts[tally.bucket.number] > tally.earlierDoubts;
    }

    @Override
    public void onLostSlice(long epoch, Granted slice, boolean news) {
        for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
            if (slice.overlaps(bucket, bucket + 1) && slice.firstPosition() < countedEnds[bucket]) {
                onUnknown(bucket, slice.firstPosition(), slice.endPosition(), news);
            }
        }
    }

    /** A bucket's state may be from within the gap. */
    @Override
    public void onGap(long endEpoch, long firstPosition, long endPosition, boolean news) {
        for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
            if (firstPosition <= countedEnds[bucket]) {
                onUnknown(bucket, firstPosition, endPosition, news);
            }
        }
    }

    /** A bucket's state may count so many messages that were ordered after the walk's end. */
    void onLaterMessages(int bucket, long messages) {
        unattributed[bucket] += messages;
    }

    /** After the walk: a bucket's state may count so many messages beyond its counted end, which are forgotten. */
    void onForgottenMessages(int bucket, long messages) {
        doubts[bucket]++;
        unattributed[bucket] += messages;
    }

    /** After the walk: tells of each name that goes back, and returns them all. */
    CountsSetBack finish(ObjLongConsumer<String> onSetBack) {
        SortedMap<Long, Long> counts = new TreeMap<>();
        for (Tally tally : byFirstIdentity.values()) {
            long ordered = tally.bucket.ordered(tally.name);
            long count = safeCount(tally, orderedOf(tally));
            if (count < ordered) {
                counts.put(tally.name.firstId(), count);
                onSetBack.accept(tally.name.text(), count);
            }
        }
        return new CountsSetBack(
                0,
                counts.keySet().stream().mapToLong(id -> id).toArray(),
                counts.values().stream().mapToLong(count -> count).toArray());
    }

    /** After the walk: the first identities of the names that may go back further than to their first message that is given up. */
    long[] boundedNames() {
        return byFirstIdentity.values().stream()
                .filter(tally -> {
                    long ordered = orderedOf(tally);
                    // An earlier recovery may have taken some of those after the loss out of the count already.
                    long most = ordered - Math.max(0, tally.seen - Math.max(tally.beforeLoss, tally.beforeRecovery));
                    return safeCount(tally, ordered) < most;
                })
                .mapToLong(tally -> tally.name.firstId())
                .toArray();
    }

    private long orderedOf(Tally tally) {
        return Math.min(tally.bucket.ordered(tally.name), unapplied.limitOf(tally.bucket, tally.name));
    }

    private void onUnknown(int bucket, long firstPosition, long endPosition, boolean news) {
        long messages = endPosition - Math.max(start, firstPosition);
        if (messages > 0) {
            doubts[bucket] += news ? 1 : 0;
            unattributed[bucket] += messages;
        }
    }

    /**
     * What the slices do not show of a count has been trimmed or was in slices that are lost, less what an earlier recovery took
     * out. These can cancel, so it takes the higher of two lower bounds: the messages since that recovery and before the
     * doubt, and the count less all that can have come after the doubt began.
     */
    private long safeCount(Tally tally, long ordered) {
        int bucket = tally.bucket.number;
        long unseen = ordered - tally.seen;
        if (!tally.hasLost && !isDoubted(tally)) {
            return ordered;
        } else if (unseen == 0 && tally.beforeRecovery == 0) {
            return tally.beforeLoss;
        }
        long fromStart = tally.beforeDoubt + Math.min(unseen, -tally.beforeRecovery);
        long fromEnd = tally.beforeDoubt + unseen - (unattributed[bucket] - tally.earlierUnattributed);
        return Math.max(0, Math.max(fromStart, fromEnd));
    }
}
