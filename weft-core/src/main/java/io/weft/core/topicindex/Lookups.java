package io.weft.core.topicindex;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.host.Steps;
import io.weft.core.topicindex.IndexMessages.Bucket;
import io.weft.core.topicindex.Replays.Found;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.memory.BoundedMap;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.topicindex.Place;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers lookups. Each seeks the first message with which a count passes a test that stays passed: it lies at a position or
 * later, has an offset, is late enough, or leaves too few bytes. So a lookup tests the counts at the ends of the deltas, then
 * those of ever older samples, and replays the one stretch in which the test turns.
 */
final class Lookups {
    /** About what a remembered count takes. */
    private static final int REMEMBERED_BYTES = 256;

    /** The longest replay for {@link Lookup#between}, in positions. Other lookups wait behind it. */
    private static final long LONGEST_BETWEEN = 1 << 18;

    private final IndexerState state;
    private final Samples samples;
    private final Replays replays;
    private final Tail tail;
    private final FormerOffsets formerOffsets;
    private final int recentBatches;

    /** Counts at positions that took a search. Floors and idle groups ask for the same ones again and again. */
    private final Map<Asked, Count> remembered;

    private record Asked(
            long topic,
            long firstCreated,
            int partition,
            @Nullable Slots slots,
            long from,
            long position) {}

    /** A count, and the position of the topic's first message in the stretch that ends with it. */
    private record Counted(Count count, long changedFrom) {}

    /** A lookup's messages in one delta. {@code count} is null if their slots are not counted yet. */
    private record Stretch(
            long changedFrom, long to, @Nullable Count count) {}

    Lookups(IndexerState state, Samples samples, Replays replays, Tail tail, long memoryBytes) {
        this.state = state;
        this.samples = samples;
        this.replays = replays;
        this.tail = tail;
        this.formerOffsets = new FormerOffsets(state, samples);
        this.recentBatches = (int) Math.max(1, Math.min(1 << 16, memoryBytes / 2 / RecentBatches.BATCH_BYTES));
        this.remembered = new BoundedMap<>(memoryBytes / 2 / REMEMBERED_BYTES);
    }

    /** The answer is as of this call, when all below {@code through} is in the samples or in the deltas, which are in order. */
    CompletableFuture<Answer> answer(Question question, List<Delta> deltas, long through) {
        long id = Topics.id(question.topic());
        Topic topic = state.topicOf(id);
        IndexPlan plan = state.plan();
        long start = state.start();
        if (topic == null || !topic.name().equals(question.topic())) {
            List<Place> nothing = Collections.nCopies(question.lookups().size(), Place.ofCount(through, 0));
            return completedFuture(new Answer(
                    -1, start, start, through, plan.countedFrom(), Numbering.DENSE, nothing, false, 0, 0, false));
        }
        if (question.lookups().stream().anyMatch(lookup -> lookup.partition() >= 0)) {
            tail.noteRecent(recentBatches);
        }
        Numbering numbering = plan.numberingOf(topic);
        Function<Lookup, CompletableFuture<Place>> search =
                lookup -> new Search(id, topic, numbering, lookup, deltas, through).run();
        List<CompletableFuture<Place>> places = question.lookups().stream()
                .map(lookup -> lookup.slots() == null || lookup.partition() < 0
                        ? formerOffsets.find(topic, numbering, lookup, search)
                        : countBetween(topic, numbering, lookup, lookup.slots(), search))
                .toList();
        return Steps.<Place>all(places)
                .thenCombine(
                        firstMessage(topic, deltas, through),
                        (found, first) -> new Answer(
                                topic.version(),
                                start,
                                start,
                                through,
                                plan.countedFrom(),
                                numbering,
                                found,
                                false,
                                first,
                                state.bucketOf(id).givenUp(),
                                plan.hasRenumberedTwice()));
    }

    /** It is 0 unless every message of the name has been counted. */
    private CompletableFuture<Long> firstMessage(Topic topic, List<Delta> deltas, long through) {
        if (topic.forgottenEnd() > 0 || topic.firstCreated() < state.plan().countedFrom()) {
            return completedFuture(0L);
        }
        long id = topic.id();
        long unstored = deltas.stream()
                .flatMap(delta -> Stream.ofNullable(delta.countsOf(id, topic)))
                .mapToLong(TopicCounts::firstMessage)
                .reduce(through, Math::min);
        return samples.load(state.bucketOf(id).newest()).thenApply(newest -> {
            TopicCounts stored = newest.countsOf(id, topic);
            return stored == null ? unstored : stored.firstMessage();
        });
    }

    /** Samples count by partition and by slot, but not by both. So they only give a bound, and a replay does the rest. */
    private CompletableFuture<Place> countBetween(
            Topic topic,
            Numbering numbering,
            Lookup lookup,
            Slots slots,
            Function<Lookup, CompletableFuture<Place>> search) {
        int partition = lookup.partition();
        List<Lookup> ends = List.of(
                Lookup.atPosition(partition, lookup.from()),
                Lookup.atPosition(partition, lookup.value()),
                Lookup.inSlots(slots, lookup.from()),
                Lookup.inSlots(slots, lookup.value()));
        return Steps.<Place>all(ends.stream().map(search).toList()).thenCompose(at -> {
            long most = Math.min(
                    at.get(1).messages() - at.get(0).messages(),
                    at.get(3).messages() - at.get(2).messages());
            long from = at.get(0).position();
            long to = Math.min(at.get(1).lastEnd(), at.get(3).lastEnd());
            Asked asked = new Asked(topic.id(), topic.firstCreated(), partition, slots, from, to);
            Count known = most <= 0 ? Count.NONE : remembered.get(asked);
            if (known != null) {
                return completedFuture(Place.ofCount(to, known.messages()));
            } else if (to - from > LONGEST_BETWEEN) {
                return completedFuture(Place.ofCount(Place.BOUND, most));
            }
            return replays.count(topic, numbering, slots, from, to, counts -> {
                Count count = counts.ofPartition(partition);
                remember(asked, count);
                return Place.ofCount(to, count.messages());
            });
        });
    }

    private void remember(Asked asked, Count count) {
        if (count.slotEnds().isEmpty()) {
            remembered.put(asked, count);
        }
    }

    /** One lookup. It takes what it needs of the deltas at once, since they change. */
    private final class Search {
        private final long id;
        private final Topic topic;
        private final Numbering numbering;
        private final Lookup lookup;
        private final long through;
        private final long start = state.start();
        private final IndexPlan plan = state.plan();
        private final Bucket bucket;
        private final List<Stretch> stretches = new ArrayList<>();
        private final boolean isForPosition;

        /** The position that is asked for, or else the lowest that may be found. */
        private final long from;

        private long endBytes;

        Search(long id, Topic topic, Numbering numbering, Lookup lookup, List<Delta> deltas, long through) {
            this.id = id;
            this.topic = topic;
            this.numbering = numbering;
            this.lookup = lookup;
            this.through = through;
            this.bucket = state.bucketOf(id);
            this.isForPosition = lookup.isForPosition();
            long least = lookup.kind() == Lookup.Kind.POSITION
                    ? lookup.value()
                    : Math.max(lookup.from(), lookup.floorIn(topic));
            this.from = Math.min(through, Math.max(Math.max(start, topic.firstCreated()), least));
            for (Delta delta : deltas) {
                TopicCounts counts = delta.countsOf(id, topic);
                if (counts != null) {
                    Count count = lookup.slots() != null && counts.lacksSlots() ? null : counts.of(lookup, topic);
                    stretches.add(new Stretch(counts.changedFrom(), Math.min(through, delta.to()), count));
                }
            }
        }

        CompletableFuture<Place> run() {
            Count known = isForPosition ? remembered.get(asked()) : null;
            CompletableFuture<Found> found = known != null
                    ? completedFuture(new Found(from, known))
                    : samples.load(bucket.newest()).thenCompose(newest -> search(extract(newest).count));
            return found.thenApply(this::toPlace);
        }

        private CompletableFuture<Found> search(Count stored) {
            endBytes = stored.bytes();
            stretches.forEach(stretch -> endBytes += stretch.count == null ? 0 : stretch.count.bytes());
            if (isBeyond(stored)) {
                long storedTo = Objects.requireNonNull(bucket.last()).position();
                return samples.search(bucket, start, this::extract, (at, counted) -> isBeyond(counted.count))
                        .thenCompose(around ->
                                replay(around.position(), around.before().count, around.after().changedFrom, storedTo));
            }
            Count count = stored;
            for (Stretch stretch : stretches) {
                Count after = stretch.count == null ? null : count.then(stretch.count, numbering);
                if (after == null || isBeyond(after)) {
                    // A stretch whose slots are not counted may not hold what is sought.
                    return replay(
                            start, count, stretch.changedFrom, after == null && !isForPosition ? through : stretch.to);
                }
                count = after;
            }
            return completedFuture(new Found(isForPosition ? from : through, count));
        }

        private boolean isBeyond(Count count) {
            return count.lastEnd() > from
                    && lookup.isPassedBy(count.offsetAfterLast(numbering), count.latestMs(), endBytes - count.bytes());
        }

        /** {@code before} is the count below {@code known}, and the topic has no message from there up to {@code changedFrom}. */
        private CompletableFuture<Found> replay(long known, Count before, long changedFrom, long to) {
            long first = Math.max(known, changedFrom);
            if (!isForPosition) {
                return replays.find(topic, numbering, lookup, new Found(first, before), to, this::isBeyond);
            }
            RecentBatches.Batch batch = tail.recentAt(from);
            if (batch != null
                    && batch.topic() == id
                    && batch.partition() == lookup.partition()
                    && batch.deltaFrom() >= start
                    && from >= first) {
                return completedFuture(new Found(from, before.then(batch.before(), numbering)));
            }
            return replays.count(topic, numbering, Slots.ALL, first, from, added -> {
                Count count = before.then(added.of(lookup, topic), numbering);
                remember(asked(), count);
                return new Found(from, count);
            });
        }

        private Counted extract(Sample sample) {
            TopicCounts counts = sample.countsOf(id, topic);
            return counts == null
                    ? new Counted(Count.NONE, 0)
                    : new Counted(counts.of(lookup, topic), counts.changedFrom());
        }

        private Asked asked() {
            return new Asked(id, topic.firstCreated(), lookup.partition(), lookup.slots(), 0, from);
        }

        /**
         * One past the last message that was not counted. A floor has it from before an upgrade. After a forced trim, or the loss of the counts, the worst is
         * assumed, so that no offset falls and no consumer passes a loss untold.
         */
        private long endOfUncounted() {
            long known = Math.max(Math.min(lookup.floorIn(topic), plan.countedFrom()), topic.forgottenEnd());
            return Math.max(known, topic.firstCreated() < plan.endOfSkipped() ? plan.endOfSkipped() : 0);
        }

        private Place toPlace(Found found) {
            Count count = found.below();
            long uncounted = lookup.slots() == null ? Math.min(found.position(), endOfUncounted()) : 0;
            boolean mayLackCount = uncounted == plan.endOfSkipped()
                    && (count.messages() == 0 || plan.isShortSinceForcedTrim(count.lastEnd()));
            boolean isLast = uncounted > count.lastEnd() && (mayLackCount || numbering.isByPosition(uncounted - 1));
            // A count that has outlived a recovery lacks only what the forced trim before it took.
            long assumed = mayLackCount && count.messages() > 0 ? plan.skippedTo() : uncounted;
            long lastEnd = isLast ? assumed : count.lastEnd();
            long afterLast = isLast ? assumed : count.offsetAfterLast(numbering);
            long offset = numbering.offsetAt(found.position(), afterLast);
            return new Place(
                    found.position(),
                    offset,
                    count.messages(),
                    count.bytes(),
                    lastEnd,
                    afterLast,
                    count.latestMs(),
                    count.slotEnds(),
                    0);
        }
    }
}
