package io.weft.core.shard;

/**
 * Adds up an identity's silence across the owners of its shard, or one that moved often would never expire anybody. It begins each
 * identity's clock at its {@link IdleMarks mark}, and raises the marks of those that this generation has not heard from at all.
 *
 * <p>A mark counts only time that an owner has watched, and generations do not overlap, so it is never more than has passed since the
 * identity's last outcome. The rounds grow apart with the generation's age, so a shard that stays in place soon writes hardly any.
 */
final class IdleMarker {
    /** The first round comes after this part of the shorter expiry. */
    private static final int PARTS_OF_EXPIRY = 8;

    private static final int ROWS_IN_TICK = 4096;

    private final SequencerContext context;
    private final BucketRange buckets;
    private final Publishers table;
    private final Slices slices;
    private final long startNs;

    /** The generation's age when the last round began. */
    private long roundAgeNs;

    private int cursor;

    IdleMarker(SequencerContext context, BucketRange buckets, Slices slices, long startNs) {
        this.context = context;
        this.buckets = buckets;
        this.table = buckets.publishers;
        this.slices = slices;
        this.startNs = startNs;
        this.cursor = buckets.end();
        for (int number = buckets.first(); number < buckets.end(); number++) {
            Bucket bucket = buckets.get(number);
            if (!bucket.idleMarks.isEmpty()) {
                table.forEach(number, row -> table.setActiveNs(row, -markedNs(bucket, row)));
            }
        }
    }

    void onTick() {
        if (slices.isShortOfSpace()) {
            return;
        }
        long ageNs = context.loop().nowNs() - startNs;
        ShardSettings settings = context.settings();
        long leastNs = Math.min(settings.expiryNs(), settings.nameExpiryNs()) / PARTS_OF_EXPIRY;
        if (cursor == buckets.end() && ageNs - roundAgeNs >= Math.max(leastNs, roundAgeNs / 2)) {
            cursor = buckets.first();
            roundAgeNs = ageNs;
        }
        for (int left = ROWS_IN_TICK; left > 0 && cursor < buckets.end() && !slices.isFull(); cursor++) {
            Bucket bucket = buckets.get(cursor);
            left -= table.size(cursor);
            table.forEach(cursor, row -> {
                Bucket.Name name = bucket.name(row);
                if (table.activeNs(row) <= 0 && (name == null || name.term() > 0)) {
                    mark(bucket, row, ageNs - table.activeNs(row));
                }
            });
        }
    }

    /** Takes back the marks of those that have been heard from with no new outcome, as by a repeat. */
    void correct(Bucket bucket) {
        if (!bucket.idleMarks.isEmpty()) {
            table.forEach(bucket.number, row -> {
                if (table.activeNs(row) > 0 && markedNs(bucket, row) > 0) {
                    mark(bucket, row, 0);
                }
            });
        }
    }

    private long markedNs(Bucket bucket, int row) {
        return bucket.idleMarks.idleNs(table.id(row), table.next(row));
    }

    private void mark(Bucket bucket, int row, long idleNs) {
        Change mark = new Change.Idle(table.id(row), table.next(row), idleNs);
        bucket.apply(mark);
        slices.record(mark);
    }
}
