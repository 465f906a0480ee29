package io.weft.core.topicindex;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.topicindex.IndexMessages.Bucket;
import io.weft.core.topicindex.IndexMessages.Voided;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.topicindex.Place;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A forced trim or a recovery can leave no count at the log's start. But the offset that a place had follows from the newest sample of
 * that time, which is {@link Voided}: it has so much more than the new count at its position. Before a trim passes that sample, the
 * differences are stored as {@link Shortfalls}.
 */
final class FormerOffsets {
    private final IndexerState state;
    private final Samples samples;

    private record Shortfall(long position, long messages) {}

    FormerOffsets(IndexerState state, Samples samples) {
        this.state = state;
        this.samples = samples;
    }

    /** Runs a lookup, and adds the place's former offset if that is known. Records that were given up make it too high, so no loss passes untold. */
    CompletableFuture<Place> find(
            Topic topic, Numbering numbering, Lookup lookup, Function<Lookup, CompletableFuture<Place>> search) {
        int partition = lookup.partition();
        CompletableFuture<Place> found = search.apply(lookup);
        if (!state.plan().hasRenumbered()
                || partition < 0
                || !lookup.isForPosition()
                || lookup.equals(Lookup.end(partition))) {
            return found;
        }
        Bucket bucket = state.bucketOf(topic.id());
        long generation = state.plan().generation();
        Voided voided = bucket.voided();
        CompletableFuture<Optional<Shortfall>> sampled =
                voided == null ? null : fromVoided(voided, topic, numbering, partition, search);
        return found.thenCompose(place -> {
            long range = rangeTouching(numbering, place.lastEnd());
            long base = Math.max(topic.base(), numbering.baseAt(place.lastEnd() - 1));
            if (range < 0) {
                return completedFuture(place);
            }
            CompletableFuture<Optional<Shortfall>> shortfall = sampled != null
                    ? sampled
                    : stored(bucket, generation)
                            .thenApply(all -> all.map(own -> new Shortfall(own.position(), own.of(topic, partition))));
            return shortfall.thenApply(known -> known.filter(own -> range == rangeTouching(numbering, own.position)
                            && Math.min(place.position(), own.position) >= base)
                    // With no record since a base, the last one is from an earlier numbering.
                    .filter(own -> base == 0 || own.messages + place.messages() > 0)
                    .map(own -> place.formerly(base
                            + own.messages
                            + place.messages()
                            + (place.lastEnd() > own.position ? bucket.givenUp() : 0)))
                    .orElse(place));
        });
    }

    /** Whether a trim to a position would take a bucket's voided sample. */
    static boolean passesVoided(Bucket bucket, long trimPoint) {
        return bucket.voided() != null && bucket.voided().position() < trimPoint;
    }

    /**
     * What a bucket's sample at a trim point must have. A trim does not wait for what cannot be read: consumers are then told that they
     * may have lost records.
     *
     * @param countsAt gives the bucket's counts below a position
     */
    CompletableFuture<Optional<Shortfalls>> atTrimPoint(
            Bucket bucket, IndexPlan plan, LongFunction<CompletableFuture<? extends Map<Long, TopicCounts>>> countsAt) {
        if (!passesVoided(bucket, plan.trimPoint())) {
            return stored(bucket, plan.generation()).exceptionally(thrown -> Optional.empty());
        }
        Voided voided = Objects.requireNonNull(bucket.voided());
        return samples.load(voided.link())
                .thenCombine(
                        countsAt.apply(voided.position()),
                        (then, now) -> Optional.of(compare(plan, voided.position(), then, now)))
                .exceptionally(thrown -> Optional.empty());
    }

    private Shortfalls compare(IndexPlan plan, long position, Sample then, Map<Long, TopicCounts> now) {
        Set<Long> ids = new TreeSet<>(now.keySet());
        ids.addAll(then.topics().keySet());
        List<Shortfalls.OfTopic> topics = new ArrayList<>();
        for (long id : ids) {
            Topic topic = state.topicOf(id);
            if (topic != null) {
                Numbering numbering = plan.numberingOf(topic);
                long[] byPartition = IntStream.range(0, topic.mostPartitions())
                        .mapToLong(partition -> sinceBase(then, position, topic, numbering, partition)
                                - countOf(now.get(id), partition).messages())
                        .toArray();
                if (Arrays.stream(byPartition).anyMatch(messages -> messages != 0)) {
                    topics.add(new Shortfalls.OfTopic(id, topic.firstCreated(), byPartition));
                }
            }
        }
        return new Shortfalls(plan.generation(), position, topics);
    }

    private CompletableFuture<Optional<Shortfalls>> stored(Bucket bucket, long generation) {
        return samples.load(bucket.first())
                .thenApply(
                        first -> Optional.ofNullable(first.shortfalls()).filter(own -> own.generation() == generation));
    }

    private CompletableFuture<Optional<Shortfall>> fromVoided(
            Voided voided,
            Topic topic,
            Numbering numbering,
            int partition,
            Function<Lookup, CompletableFuture<Place>> search) {
        long position = voided.position();
        return samples.load(voided.link())
                .thenApply(then -> sinceBase(then, position, topic, numbering, partition))
                .thenCombine(
                        search.apply(Lookup.atPosition(partition, position)),
                        (then, now) -> now.position() < position
                                ? Optional.empty()
                                : Optional.of(new Shortfall(position, then - now.messages())));
    }

    /** How many offsets a partition had taken, from the base before the renumbering up to a sample's position. */
    private static long sinceBase(Sample sample, long position, Topic topic, Numbering numbering, int partition) {
        Count count = countOf(sample.countsOf(topic.id(), topic), partition);
        return count.lastEnd() > Math.max(topic.base(), numbering.baseAt(position - 1)) ? count.sinceBase() : 0;
    }

    private static Count countOf(@Nullable TopicCounts counts, int partition) {
        return counts == null ? Count.NONE : counts.ofPartition(partition);
    }

    private static long rangeTouching(Numbering numbering, long position) {
        return Math.max(numbering.startOfRange(position - 1), numbering.startOfRange(position));
    }
}
