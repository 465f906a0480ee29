package io.weft.core.topicindex;

import io.micrometer.core.instrument.Counter;
import io.weft.core.epochlog.Digest;
import io.weft.core.epochlog.DigestFeed;
import io.weft.core.epochlog.DigestFeeds;
import io.weft.core.host.Steps;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.index.DigestHeader;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts stretches of the log again, to find what lies between two samples. It runs one feed at a time, for all the waiting
 * jobs whose stretches overlap. So the lookups of a request, and of all that come during one replay, share the next.
 */
final class Replays {
    private static final Failure TRIMMED =
            new Failure(Failure.Code.UNAVAILABLE, "the log was trimmed while it was counted: try again");
    private static final Failure UNREADABLE =
            new Failure(Failure.Code.UNAVAILABLE, "the topic index cannot read the log: see `weft status`");

    private final Loop loop;
    private final DigestFeeds feeds;
    private final Counter replayed;
    private final OncePerTurn startNext;
    private final ReadPatience patience = new ReadPatience();
    private final List<Job> waiting = new ArrayList<>();
    private @Nullable Pass running;
    private boolean closed;

    /** A message, and the count below it. */
    record Found(long position, Count below) {}

    /** It ends at {@code to} at the latest, and gets the stretch's counts there. Its watcher may end it before. */
    private record Job(
            Topic topic,
            Numbering numbering,
            Slots slots,
            long from,
            long to,
            @Nullable Watcher watcher,
            Consumer<TopicCounts> onEnd,
            CompletableFuture<?> result) {}

    Replays(Loop loop, DigestFeeds feeds, Counter replayed) {
        this.loop = loop;
        this.feeds = feeds;
        this.replayed = replayed;
        this.startNext = new OncePerTurn(loop, this::startNext);
    }

    /** Counts a topic's messages in some slots from one position up to another. {@code extract} borrows the counts. */
    <T> CompletableFuture<T> count(
            Topic topic, Numbering numbering, Slots slots, long from, long to, Function<TopicCounts, T> extract) {
        if (from >= to) {
            return CompletableFuture.completedFuture(extract.apply(new TopicCounts(topic, from)));
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        add(new Job(topic, numbering, slots, from, to, null, counts -> result.complete(extract.apply(counts)), result));
        return result;
    }

    /** Finds the first message of a lookup's partition and slots with which a count, which begins as {@code from} has it, passes a test. */
    CompletableFuture<Found> find(
            Topic topic, Numbering numbering, Lookup among, Found from, long to, Predicate<Count> isBeyond) {
        Watcher watcher = new Watcher(numbering, among.partition(), from.below, isBeyond);
        Consumer<TopicCounts> onEnd = counts -> watcher.result.complete(new Found(to, watcher.count));
        Slots slots = Objects.requireNonNullElse(among.slots(), Slots.ALL);
        add(new Job(topic, numbering, slots, from.position, to, watcher, onEnd, watcher.result));
        return watcher.result;
    }

    /** Jobs that are waiting never end. */
    void close() {
        closed = true;
        if (running != null) {
            running.end(Indexer.STOPPED);
        }
    }

    private void add(Job job) {
        waiting.add(job);
        startNext.request();
    }

    /** Takes the job that has waited longest, and those that reach it. */
    private void startNext() {
        if (closed || running != null || waiting.isEmpty()) {
            return;
        }
        Job oldest = waiting.get(0);
        List<Job> byStart =
                waiting.stream().sorted(Comparator.comparingLong(Job::from)).toList();
        List<Job> joined = new ArrayList<>();
        long end = 0;
        for (Job job : byStart) {
            if (job.from > end && job.from > oldest.from) {
                break;
            } else if (job.from > end) {
                joined.clear();
            }
            joined.add(job);
            end = Math.max(end, job.to);
        }
        long from = joined.get(0).from;
        long to = end;
        waiting.removeIf(job -> job.from >= from && job.from <= to);
        running = new Pass(joined);
    }

    private static final class Watcher {
        final CompletableFuture<Found> result = new CompletableFuture<>();
        final Numbering numbering;
        final int partition;
        final Predicate<Count> isBeyond;
        Count count;

        Watcher(Numbering numbering, int partition, Count count, Predicate<Count> isBeyond) {
            this.numbering = numbering;
            this.partition = partition;
            this.count = count;
            this.isBeyond = isBeyond;
        }

        /** Returns whether it has ended. */
        boolean see(long position, int bytes, long timestampMs) {
            Count with = count.then(Count.ofMessage(position, bytes, timestampMs), numbering);
            if (isBeyond.test(with)) {
                result.complete(new Found(position, count));
            }
            count = with;
            return result.isDone();
        }
    }

    /** The jobs of one topic and its same slots that begin at one position, and the counts from there. */
    private static final class Cursor {
        final Job first;
        final TopicCounts counts;
        final PriorityQueue<Job> byEnd = new PriorityQueue<>(Comparator.comparingLong(Job::to));
        final Int2ObjectMap<List<Watcher>> watchers = new Int2ObjectOpenHashMap<>();

        Cursor(Job first) {
            this.first = first;
            this.counts = new TopicCounts(first.topic, first.from);
        }

        void add(Job job) {
            byEnd.add(job);
            if (job.watcher != null) {
                watchers.computeIfAbsent(job.watcher.partition, key -> new ArrayList<>())
                        .add(job.watcher);
            }
        }

        /** Ends the jobs that a position lies beyond, and returns whether none is left. */
        boolean reach(long position) {
            while (!byEnd.isEmpty()
                    && (byEnd.element().to <= position || byEnd.element().result.isDone())) {
                byEnd.remove().onEnd.accept(counts);
            }
            return byEnd.isEmpty();
        }

        void see(long position, int partitioning, int slot, int bytes, long timestampMs) {
            if (position < first.from || reach(position) || !first.slots.has(slot)) {
                return;
            }
            int partition = first.topic.partitionOf(position, partitioning);
            counts.add(partition, slot, position, 1, bytes, timestampMs, first.numbering.baseAt(position));
            if (!watchers.isEmpty()) {
                tell(partition, position, bytes, timestampMs);
                tell(Lookup.WHOLE_TOPIC, position, bytes, timestampMs);
            }
        }

        /** Whether a batch's header says all that this needs of it. */
        boolean takesWhole(Digest batch) {
            return watchers.isEmpty() && batch.header().slot() >= 0 && partitionOf(batch) >= 0;
        }

        /** No job begins or ends inside the batch. */
        void seeWhole(Digest batch) {
            long position = batch.position();
            DigestHeader header = batch.header();
            if (position >= first.from && !reach(position) && first.slots.has(header.slot())) {
                counts.add(
                        partitionOf(batch),
                        header.slot(),
                        position,
                        batch.messages(),
                        header.bodyBytes(),
                        header.latestMs(),
                        first.numbering.baseAt(position));
            }
        }

        private int partitionOf(Digest batch) {
            return batch.header().partition(first.topic.partitionsAt(batch.position()));
        }

        private void tell(int partition, long position, int bytes, long timestampMs) {
            List<Watcher> told = watchers.get(partition);
            if (told != null) {
                told.removeIf(watcher -> watcher.see(position, bytes, timestampMs));
            }
        }
    }

    private final class Pass {
        private final List<Job> jobs;
        private final Long2ObjectMap<List<Cursor>> cursors = new Long2ObjectLinkedOpenHashMap<>();

        /** Where jobs begin and end. */
        private final NavigableSet<Long> bounds = new TreeSet<>();

        private final DigestFeed feed;
        private final Loop.Timer watch;
        private final long begunNs = loop.nowNs();
        private final long allowedNs = patience.ns();
        private long watchedPosition;

        /** The jobs are in the order of their beginnings. */
        Pass(List<Job> jobs) {
            this.jobs = jobs;
            BitSet buckets = new BitSet();
            for (Job job : jobs) {
                buckets.set(Topics.bucket(job.topic.id()));
                cursorFor(job).add(job);
                bounds.add(job.from);
                bounds.add(job.to);
            }
            this.watchedPosition = jobs.get(0).from;
            this.feed = feeds.open(watchedPosition, buckets::get, this::needsRows, this::pull);
            this.watch = loop.every(allowedNs, () -> {
                if (feed.position() == watchedPosition) {
                    end(UNREADABLE);
                }
                watchedPosition = feed.position();
            });
            feed.hurry();
        }

        private Cursor cursorFor(Job job) {
            List<Cursor> ofTopic = cursors.computeIfAbsent(job.topic.id(), id -> new ArrayList<>());
            Cursor last = ofTopic.isEmpty() ? null : ofTopic.get(ofTopic.size() - 1);
            if (last == null
                    || last.first.from != job.from
                    || !last.first.slots.equals(job.slots)
                    || !last.counts.isOf(job.topic)
                    || isOutdated(last, job)) {
                last = new Cursor(job);
                ofTopic.add(last);
            }
            return last;
        }

        /** A later job may reach into partitions or a numbering that the first did not know. */
        private boolean isOutdated(Cursor cursor, Job job) {
            return cursor.first.topic.version() != job.topic.version() || !cursor.first.numbering.equals(job.numbering);
        }

        private boolean isWanted(Digest batch) {
            return batch.position() < bounds.last()
                    && (!batch.header().hasOneTopic()
                            || cursors.containsKey(batch.header().topic()));
        }

        /** Old rows are small reads all over the disks, so it takes only those that it must. */
        private boolean needsRows(Digest batch) {
            return isWanted(batch)
                    && (!batch.header().hasOneTopic()
                            || !bounds.subSet(batch.position(), false, batch.endPosition(), false)
                                    .isEmpty()
                            || !cursors.get(batch.header().topic()).stream()
                                    .allMatch(cursor -> cursor.takesWhole(batch)));
        }

        private void pull() {
            if (running != this) {
                return;
            }
            for (Digest digest = feed.peek(); digest != null; digest = feed.peek()) {
                if (digest.isBatch() && isWanted(digest)) {
                    see(digest);
                    replayed.increment(digest.messages());
                }
                feed.advance();
            }
            long position = feed.position();
            cursors.values().forEach(ofTopic -> ofTopic.removeIf(cursor -> cursor.reach(position)));
            cursors.values().removeIf(List::isEmpty);
            if (cursors.isEmpty() || feed.isTrimmed()) {
                end(TRIMMED);
            }
        }

        private void see(Digest batch) {
            if (batch.messages() == 1 || needsRows(batch)) {
                batch.forEach(this::see);
            } else {
                cursors.get(batch.header().topic()).forEach(cursor -> cursor.seeWhole(batch));
            }
        }

        private void see(long position, long topic, int partitioning, int slot, int bytes, long timestampMs) {
            List<Cursor> ofTopic = cursors.get(topic);
            for (int i = 0; ofTopic != null && i < ofTopic.size(); i++) {
                ofTopic.get(i).see(position, partitioning, slot, bytes, timestampMs);
            }
        }

        /** Any job that is left fails. */
        void end(Failure cause) {
            running = null;
            feed.close();
            watch.cancel();
            patience.onEnded(allowedNs, loop.nowNs() - begunNs, cause.equals(UNREADABLE));
            jobs.stream()
                    .filter(job -> !job.result.isDone())
                    .forEach(job -> Steps.failing(job.result).accept(cause));
            startNext.request();
        }
    }
}
