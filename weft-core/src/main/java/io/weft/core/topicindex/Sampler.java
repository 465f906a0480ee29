package io.weft.core.topicindex;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.weft.core.context.Cluster;
import io.weft.core.host.Host;
import io.weft.core.host.Steps;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.topicindex.IndexMessages.Bucket;
import io.weft.core.topicindex.IndexMessages.RecordSamples;
import io.weft.core.topicindex.IndexMessages.RecordTrimPoint;
import io.weft.core.topicindex.IndexMessages.Stored;
import io.weft.core.topicindex.Sample.Link;
import io.weft.core.writer.SegmentWriter;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Stores an indexer's samples: those at the end of a {@link Delta}, and those at a trim point. It goes through the buckets in
 * steps, and the root records each step before the next begins, so that only a few samples are in memory.
 */
final class Sampler {
    private final Cluster cluster;
    private final IndexerState state;
    private final Samples samples;
    private final Replays replays;
    private final FormerOffsets formerOffsets;
    private final SegmentWriter writer;
    private final Counter storedBytes;
    private final long stepBytes;
    private final Map<Long, CompletableFuture<RecordRef>> appended = new HashMap<>();
    private long nextToken;
    private long writtenBytes;
    private long lastStoredNs;
    private boolean closed;

    /** With the number and the position of its {@link Link}. */
    private record Unstored(int bucket, Sample sample, long number, long position) {}

    /** {@code stepBytes} bounds the decoded samples of one step. */
    Sampler(Host host, Cluster cluster, IndexerState state, Samples samples, Replays replays, long stepBytes) {
        this.cluster = cluster;
        this.state = state;
        this.samples = samples;
        this.replays = replays;
        this.formerOffsets = new FormerOffsets(state, samples);
        this.stepBytes = stepBytes;
        this.storedBytes = host.metrics().counter("weft.indexer.stored.bytes");
        this.writer = new SegmentWriter(
                host,
                cluster,
                SegmentInfo.Kind.TOPIC_INDEX,
                0,
                (token, segment, offset, length) -> Objects.requireNonNull(appended.remove(token))
                        .complete(new RecordRef(segment, offset, length)));
    }

    /** Of all samples of deltas so far. */
    long writtenBytes() {
        return writtenBytes;
    }

    /** Whether samples have waited for the disks for far longer than a write takes. */
    boolean isStuck() {
        return !appended.isEmpty() && cluster.loop().nowNs() - lastStoredNs > Indexer.PATIENCE_NS * 3 / 4;
    }

    /** Takes each bucket out of the delta in the moment in which its new sample counts. After a failure, call it again. */
    CompletableFuture<?> store(Delta delta, long stride) {
        Predicate<Bucket> changes = bucket -> !delta.topicsOf(bucket.number()).isEmpty();
        return countSlots(delta)
                .thenCompose(counted -> inSteps(changes, bucket -> next(bucket, delta), (buckets, stored) -> {
                    RecordSamples command =
                            new RecordSamples(state.plan().generation(), delta.to(), stride, buckets, stored);
                    stored.forEach(each -> writtenBytes += each.link().ref().length());
                    return commit(command, stored).thenRun(() -> {
                        state.onRecorded(command);
                        stored.forEach(each -> delta.remove(each.bucket()));
                    });
                }));
    }

    /** Stores the counts at a plan's trim point. Every bucket must be counted in samples up to there. */
    CompletableFuture<?> prepareTrim(IndexPlan plan) {
        long start = state.start();
        long keptUntil = state.counted().max().orElseThrow();
        boolean keepsShortfalls = plan.hasRenumbered() && cluster.view().hasFormat(7);
        BitSet inUse = keepsShortfalls ? state.bucketsInUse() : new BitSet();
        Predicate<Bucket> mayChange = bucket -> bucket.last() != null
                || (inUse.get(bucket.number()) && FormerOffsets.passesVoided(bucket, plan.trimPoint()))
                || (bucket.first() != null && bucket.first().position() < plan.trimPoint());
        return inSteps(
                mayChange,
                bucket -> topicsAt(bucket, start, plan.trimPoint())
                        .thenCombine(
                                keepsShortfalls
                                        ? formerOffsets.atTrimPoint(bucket, plan, at -> topicsAt(bucket, start, at))
                                        : completedFuture(Optional.<Shortfalls>empty()),
                                (topics, shortfalls) -> new Sample(List.of(), topics, shortfalls.orElse(null)))
                        .thenApply(sample -> new Unstored(bucket.number(), sample, 0, keptUntil)),
                (buckets, stored) -> commit(
                        new RecordTrimPoint(plan.generation(), start, plan.trimNumber(), buckets, stored), stored));
    }

    void close() {
        closed = true;
        writer.close();
    }

    /** A step's samples are all made before the first is written, since a segment does not stay open for long. */
    private CompletableFuture<?> inSteps(
            Predicate<Bucket> changes,
            Function<Bucket, CompletableFuture<Unstored>> make,
            BiFunction<long[], List<Stored>, CompletableFuture<?>> record) {
        PrimitiveIterator.OfInt numbers = state.owned().stream().iterator();
        return Steps.repeat(cluster.loop(), () -> {
            BitSet step = new BitSet();
            List<CompletableFuture<Unstored>> made = new ArrayList<>();
            for (long bytes = 0; numbers.hasNext() && bytes * Samples.EXPANSION <= stepBytes; ) {
                Bucket bucket = state.bucket(numbers.nextInt());
                Link newest = bucket.newest();
                step.set(bucket.number());
                if (changes.test(bucket)) {
                    made.add(make.apply(bucket));
                    bytes += newest == null ? 0 : newest.ref().length();
                }
            }
            return Steps.<Unstored>all(made)
                    .thenCompose(all ->
                            Steps.<Stored>all(all.stream().map(this::append).toList()))
                    .thenCompose(stored -> record.apply(step.toLongArray(), stored))
                    .thenApply(done -> numbers.hasNext());
        });
    }

    private CompletableFuture<?> countSlots(Delta delta) {
        List<CompletableFuture<?>> recounts = new ArrayList<>();
        for (int bucket = 0; bucket < Topics.BUCKETS; bucket++) {
            delta.topicsOf(bucket).forEach((id, counts) -> {
                Topic topic = state.topicOf(id);
                if (counts.lacksSlots() && topic != null && counts.isOf(topic)) {
                    Numbering numbering = state.plan().numberingOf(topic);
                    recounts.add(replays.count(
                                    topic,
                                    numbering,
                                    Slots.ALL,
                                    counts.changedFrom(),
                                    delta.to(),
                                    all -> all.after(null, numbering))
                            .thenAccept(all -> delta.put(id, all)));
                }
            });
        }
        return Steps.all(recounts);
    }

    private CompletableFuture<Unstored> next(Bucket bucket, Delta delta) {
        Link last = bucket.last();
        return samples.load(bucket.newest()).thenApply(before -> {
            SortedMap<Long, TopicCounts> topics = ofPresentTopics(before.topics());
            ofPresentTopics(delta.topicsOf(bucket.number()))
                    .forEach((id, added) -> topics.put(id, added.after(topics.get(id), numberingOf(id))));
            Sample next = new Sample(last == null ? List.of() : before.linksOfNext(last, state.start()), topics, null);
            return new Unstored(bucket.number(), next, last == null ? 0 : last.number() + 1, delta.to());
        });
    }

    private CompletableFuture<SortedMap<Long, TopicCounts>> topicsAt(Bucket bucket, long start, long position) {
        if (bucket.last() == null || bucket.last().position() <= position) {
            return samples.load(bucket.newest()).thenApply(newest -> ofPresentTopics(newest.topics()));
        }
        return samples.search(bucket, start, Sample::topics, (at, topics) -> at > position)
                .thenCompose(around -> {
                    SortedMap<Long, TopicCounts> topics = ofPresentTopics(around.before());
                    List<CompletableFuture<?>> replayed = new ArrayList<>();
                    ofPresentTopics(around.after()).forEach((id, after) -> {
                        long from = Math.max(around.position(), after.changedFrom());
                        long lastEnd = after.ofPartition(Lookup.WHOLE_TOPIC).lastEnd();
                        Topic topic = Objects.requireNonNull(state.topicOf(id));
                        Numbering numbering = numberingOf(id);
                        if (lastEnd <= position) {
                            topics.put(id, after);
                        } else if (from < position) {
                            replayed.add(replays.count(
                                    topic,
                                    numbering,
                                    Slots.ALL,
                                    from,
                                    position,
                                    added -> topics.compute(id, (key, before) -> added.after(before, numbering))));
                        }
                    });
                    return Steps.all(replayed).thenApply(done -> topics);
                });
    }

    private Numbering numberingOf(long id) {
        return state.plan().numberingOf(Objects.requireNonNull(state.topicOf(id)));
    }

    /** A copy, without the topics that the root has forgotten or created anew. */
    private SortedMap<Long, TopicCounts> ofPresentTopics(SortedMap<Long, TopicCounts> topics) {
        SortedMap<Long, TopicCounts> present = new TreeMap<>(topics);
        present.entrySet().removeIf(entry -> {
            Topic topic = state.topicOf(entry.getKey());
            return topic == null || !entry.getValue().isOf(topic);
        });
        return present;
    }

    private CompletableFuture<Stored> append(Unstored next) {
        if (closed) {
            return CompletableFuture.failedFuture(new Steps.Stopped(Indexer.STOPPED));
        }
        CompletableFuture<RecordRef> stored = new CompletableFuture<>();
        lastStoredNs = appended.isEmpty() ? cluster.loop().nowNs() : lastStoredNs;
        appended.put(++nextToken, stored);
        ByteBuf encoded = next.sample.encode();
        storedBytes.increment(encoded.readableBytes());
        writer.append(encoded, nextToken);
        return stored.thenApply(ref -> {
            lastStoredNs = cluster.loop().nowNs();
            samples.put(ref, next.sample);
            return new Stored(next.bucket, new Link(next.number, next.position, ref));
        });
    }

    private CompletableFuture<Done> commit(Request<Done> command, List<Stored> stored) {
        CompletableFuture<Done> recorded = new CompletableFuture<>();
        cluster.askRoot(command, recorded::complete, failure -> {
            if (failure.code() == Failure.Code.NOT_FOUND && !closed) {
                stored.forEach(each -> writer.leave(each.link().ref().segment()));
            }
            Steps.failing(recorded).accept(failure);
        });
        return recorded;
    }
}
