package io.weft.core.shard;

import io.weft.protocol.batch.Topics;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.publish.KeyedBatches;
import io.weft.protocol.publish.ListTopics;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one generation of a shard knows of where its keys end: its own messages, and what it has loaded of earlier owners'.
 *
 * <p>Each topic has a <em>floor</em>, from which on every granted message has been put in the {@link KeyTable}s. That begins at the
 * generation's first position. Once a condition lies below it, the topic is read backward in ranges, until the floor is as low
 * as was asked for, the tables are full, or the rest has been trimmed.
 */
final class KnownKeys {
    private static final long FIRST_SPAN = 1 << 16;

    private final SequencerContext context;
    private final BucketRange buckets;
    private final long firstPosition;
    private final MemoryShare memory;
    private final long bytesForBucket;
    private final @Nullable KeyTable[] tables = new KeyTable[Buckets.COUNT];
    private final Long2ObjectMap<Backfill> byTopic = new Long2ObjectOpenHashMap<>();
    private long countedBytes;
    private volatile boolean stopped;

    /** The position after a key's last message, or unless it is exact an upper bound of that. */
    record End(long position, boolean isExact) {}

    KnownKeys(SequencerContext context, BucketRange buckets, ShardMemory shares, long firstPosition) {
        this.context = context;
        this.buckets = buckets;
        this.firstPosition = firstPosition;
        this.memory = context.host().memory().share(MemoryUse.CONDITION_KEYS);
        this.bytesForBucket = shares.quota(memory) / buckets.size();
    }

    End end(long topic, int bucket, KeyHash key) {
        Backfill backfill = byTopic.get(topic);
        long floor = backfill == null ? firstPosition : backfill.floor;
        KeyTable table = table(bucket);
        long end = table.end(key);
        return end > floor ? new End(end, true) : new End(Math.max(floor, table.floor(key)), false);
    }

    /** Returns false if the message is too old to be kept. */
    boolean put(int bucket, KeyHash key, long end) {
        KeyTable table = table(bucket);
        long bytesBefore = table.bytes();
        boolean kept = table.put(key, end);
        count(table.bytes() - bytesBefore);
        return kept;
    }

    /** Has a topic's floor lowered to a position, in time and as far as that can be done. */
    void want(long topic, long position) {
        Backfill backfill = byTopic.computeIfAbsent(topic, (long id) -> new Backfill(id));
        backfill.wanted = Math.max(0, Math.min(backfill.wanted, position));
        backfill.goOn();
    }

    void stop() {
        stopped = true;
        memory.giveBack(countedBytes);
        Arrays.fill(tables, null);
        if (byTopic.values().stream().anyMatch(backfill -> backfill.busy)) {
            context.keyLoader().dropUnwanted();
        }
    }

    private KeyTable table(int bucket) {
        KeyTable table = tables[bucket];
        if (table == null) {
            table = new KeyTable(bytesForBucket);
            tables[bucket] = table;
            count(table.bytes());
        }
        return table;
    }

    private void count(long addedBytes) {
        if (addedBytes > 0) {
            countedBytes += addedBytes;
            memory.take(addedBytes);
        }
    }

    /** Lowers one topic's floor. Its ranges double, and halve where they meet a trim. */
    private final class Backfill {
        final long topic;
        String name = "";
        long floor = firstPosition;
        long wanted = firstPosition;
        long span = FIRST_SPAN;
        boolean busy;

        /** Below this position the topic has hidden messages, so it cannot be read. */
        long hiddenEnd;

        /** Of the range that is being read: how many more new keys were kept than not. */
        long keptSurplus;

        Backfill(long topic) {
            this.topic = topic;
        }

        void goOn() {
            if (busy || stopped || floor <= Math.max(wanted, hiddenEnd) || span < FIRST_SPAN || keptSurplus < 0) {
                return;
            }
            busy = true;
            if (name.isEmpty()) {
                context.cluster().askRoot(new ListTopics(), this::onNames, failure -> busy = false);
                return;
            }
            long from = Math.max(hiddenEnd, floor - span);
            keptSurplus = 0;
            context.keyLoader()
                    .add(new KeyLoader.Load(
                            context.loop(),
                            name,
                            KeyedBatches.slots(buckets.first(), buckets.end()),
                            from,
                            floor,
                            () -> !stopped,
                            this::onKeys,
                            reached -> {
                                floor = reached;
                                goOnWith(2 * span);
                            },
                            this::onFailure));
        }

        private void onFailure(Failure failure) {
            if (failure.isPassing()) {
                goOnWith(span);
                return;
            }
            context.keyLoader()
                    .hiddenEnd(name)
                    .whenCompleteAsync(
                            (end, thrown) -> {
                                boolean metTrim = thrown == null && end <= hiddenEnd;
                                hiddenEnd = thrown == null ? Math.max(hiddenEnd, end) : hiddenEnd;
                                goOnWith(metTrim ? span / 2 : span);
                            },
                            context.loop());
        }

        private void goOnWith(long nextSpan) {
            span = nextSpan;
            busy = false;
            goOn();
        }

        private void onNames(ListTopics.Names all) {
            name = all.topics().stream()
                    .filter(each -> Topics.id(each) == topic)
                    .findAny()
                    .orElse("");
            busy = false;
            if (!name.isEmpty()) {
                goOn();
            }
        }

        private void onKeys(List<KeyLoader.Found> keys) {
            for (KeyLoader.Found found : keys) {
                if (!stopped && buckets.has(found.bucket())) {
                    int weight = table(found.bucket()).end(found.key()) == KeyTable.ABSENT ? 1 : 0;
                    keptSurplus += put(found.bucket(), found.key(), found.end()) ? weight : -weight;
                }
            }
        }
    }
}
