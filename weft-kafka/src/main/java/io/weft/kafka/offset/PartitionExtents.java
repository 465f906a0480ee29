package io.weft.kafka.offset;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.Bounds;
import io.weft.client.Log;
import io.weft.client.WeftException;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.LeaderEpochs;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Finds out what partitions hold, on one loop. A call fails with a {@link WeftException} if the cluster cannot tell. */
public final class PartitionExtents {
    private static final int LOOKUPS_EACH = 3;
    private static final int ATTEMPTS = 5;

    private final Log log;
    private final Supplier<CompletableFuture<Bounds>> bounds;
    private final Loop loop;
    private final TopicTable topics;
    private final Supplier<LeaderEpochs> epochs;
    private final WholeLog wholeLog;
    private final SharedEnds ends = new SharedEnds((atLeast, queries) -> ofTopics(atLeast, inPieces(queries), 1));

    /** Whether the index has ever answered. From then on it always does. */
    private boolean isCounted;

    /**
     * Asks for a partition's extent, and for one more place in it. Of the whole log, only a time is looked up.
     *
     * @param needsStart otherwise it does not wait for a start that only the archive knows
     * @param isPatient otherwise it takes {@link Place#unknown} for what the archive is slow to tell
     */
    public record Query(TopicPartition partition, @Nullable Lookup lookup, boolean needsStart, boolean isPatient) {
        public Query(TopicPartition partition, @Nullable Lookup lookup, boolean needsStart) {
            this(partition, lookup, needsStart, true);
        }

        public Query(TopicPartition partition, @Nullable Lookup lookup) {
            this(partition, lookup, true);
        }

        public static Query ofEnd(TopicPartition partition) {
            return new Query(partition, null, false);
        }

        private boolean isOfWholeLog() {
            return partition.topic().equals(TopicTable.WHOLE_LOG);
        }

        /** Whether it waits for no search, so that others may wait with it. */
        private boolean isOnlyOfEnd() {
            return lookup == null && !needsStart && !isPatient;
        }

        private Stream<Lookup> lookups() {
            Lookup start =
                    needsStart ? Lookup.start(partition.partition()) : Lookup.startIfKnown(partition.partition());
            Lookup end = Lookup.end(partition.partition());
            return lookup == null ? Stream.of(start, end) : Stream.of(start, end, lookup);
        }
    }

    /** A partition, and the position at which an earlier history parts from this one. */
    public record Fork(TopicPartition partition, long position) {}

    public PartitionExtents(Loop loop, Log log, TopicTable topics, Supplier<LeaderEpochs> epochs) {
        this.loop = loop;
        this.log = log;
        this.bounds = Futures.shared(log::boundsAsync);
        this.topics = topics;
        this.epochs = epochs;
        this.wholeLog = new WholeLog(log, bounds, topics, this::refreshTopics);
    }

    /** One extent for each query, with all that was acknowledged before this call. The partitions must exist. */
    public CompletableFuture<List<PartitionExtent>> find(Principal principal, List<Query> queries) {
        return find(principal, AskPlaces.FRESH, queries);
    }

    /** The same with all that lies below a position, which spares a visit to the root. */
    public CompletableFuture<List<PartitionExtent>> find(Principal principal, long atLeast, List<Query> queries) {
        Map<Boolean, List<Query>> kinds =
                queries.stream().distinct().collect(Collectors.partitioningBy(Query::isOfWholeLog));
        List<Query> ofTopics = kinds.getOrDefault(false, List.of());
        boolean isShared = !ofTopics.isEmpty() && ofTopics.stream().allMatch(Query::isOnlyOfEnd);
        return (isShared ? ends.find(atLeast, ofTopics) : ofTopics(atLeast, inPieces(ofTopics), 1))
                .thenCombine(
                        ofWholeLog(principal, kinds.getOrDefault(true, List.of())),
                        (own, whole) -> queries.stream()
                                .map(query -> Objects.requireNonNull(query.isOfWholeLog() ? whole : own.get(query)))
                                .toList());
    }

    /** For each, the offset below which the two histories agree. */
    public CompletableFuture<long[]> offsetsAt(Principal principal, List<Fork> forks) {
        List<Query> queries = forks.stream()
                .map(fork -> new Query(fork.partition, Lookup.atPosition(fork.partition.partition(), fork.position)))
                .toList();
        return find(principal, queries)
                .thenApply(extents -> IntStream.range(0, forks.size())
                        .mapToLong(i -> extents.get(i).offsetAtFork(forks.get(i).position))
                        .toArray());
    }

    private CompletableFuture<@Nullable PartitionExtent> ofWholeLog(Principal principal, List<Query> queries) {
        OptionalLong timeMs = queries.stream()
                .flatMap(query -> Stream.ofNullable(query.lookup))
                .filter(lookup -> lookup.kind() == Lookup.Kind.TIME)
                .mapToLong(Lookup::value)
                .min();
        return queries.isEmpty() ? completedFuture(null) : wholeLog.find(principal, epochs.get(), timeMs);
    }

    /** Each piece is of one topic, and fits one question. */
    private static List<List<Query>> inPieces(List<Query> queries) {
        List<List<Query>> pieces = new ArrayList<>();
        Map<String, List<Query>> open = new HashMap<>();
        for (Query query : queries) {
            List<Query> piece = open.get(query.partition.topic());
            if (piece == null || piece.size() == AskPlaces.MAX_LOOKUPS / LOOKUPS_EACH) {
                piece = new ArrayList<>();
                pieces.add(piece);
                open.put(query.partition.topic(), piece);
            }
            piece.add(query);
        }
        return pieces;
    }

    private CompletableFuture<Map<Query, PartitionExtent>> ofTopics(
            long atLeast, List<List<Query>> pieces, int attempt) {
        if (pieces.isEmpty()) {
            return completedFuture(Map.of());
        } else if (isCounted) {
            return log.placesAsync(atLeast, questions(pieces))
                    .thenCompose(answers -> counted(pieces, answers.orElseThrow(PartitionExtents::changed), attempt));
        }
        // The bounds come first, since a refusal speaks only of what was ordered before it.
        return bounds.get()
                .thenCompose(before -> log.placesAsync(AskPlaces.FRESH, questions(pieces))
                        .thenCompose(answers -> answers.isPresent()
                                ? counted(pieces, answers.get(), attempt)
                                : refreshTopics().thenApply(fresh -> uncounted(pieces, before))));
    }

    private static List<Question> questions(List<List<Query>> pieces) {
        return pieces.stream()
                .map(piece -> new Question(
                        topicOf(piece),
                        piece.stream().flatMap(Query::lookups).toList(),
                        piece.stream().anyMatch(Query::isPatient) ? 0 : Times.SHORT_CALL_NS))
                .toList();
    }

    /** An answer is of use only with the very record of the topic that the indexer had. */
    private CompletableFuture<Map<Query, PartitionExtent>> counted(
            List<List<Query>> pieces, List<Answer> answers, int attempt) {
        isCounted = true;
        boolean isBehind = IntStream.range(0, pieces.size())
                .anyMatch(
                        i -> topicFor(pieces.get(i)).version() != answers.get(i).topicVersion());
        return (isBehind ? refreshTopics() : completedFuture(null)).thenCompose(fresh -> {
            Map<Query, PartitionExtent> extents = new HashMap<>();
            List<List<Query>> left = new ArrayList<>();
            for (int i = 0; i < pieces.size(); i++) {
                Topic topic = topicFor(pieces.get(i));
                if (topic.version() == answers.get(i).topicVersion()) {
                    take(topic, pieces.get(i), answers.get(i), extents);
                } else {
                    left.add(pieces.get(i));
                }
            }
            if (!left.isEmpty() && attempt == ATTEMPTS) {
                throw changed();
            }
            return ofTopics(AskPlaces.FRESH, left, attempt + 1).thenApply(later -> {
                extents.putAll(later);
                return extents;
            });
        });
    }

    private static void take(Topic topic, List<Query> piece, Answer answer, Map<Query, PartitionExtent> extents) {
        Iterator<Place> places = answer.places().iterator();
        for (Query query : piece) {
            Place start = places.next();
            Place end = places.next();
            extents.put(
                    query,
                    PartitionExtent.counted(
                            topic,
                            query.partition.partition(),
                            answer,
                            start,
                            end,
                            query.lookup == null ? start : places.next()));
        }
    }

    private Map<Query, PartitionExtent> uncounted(List<List<Query>> pieces, Bounds bounds) {
        Map<Query, PartitionExtent> extents = new HashMap<>();
        for (List<Query> piece : pieces) {
            Topic topic = topicFor(piece);
            for (Query query : piece) {
                long floor = topic.floor(query.partition.partition());
                extents.put(query, PartitionExtent.byPosition(topic, bounds, floor, floor, PartitionExtent.UNKNOWN));
            }
        }
        return extents;
    }

    private Topic topicFor(List<Query> piece) {
        Topic topic = topics.topic(topicOf(piece));
        if (topic == null || piece.stream().anyMatch(query -> query.partition.partition() >= topic.partitions())) {
            throw changed();
        }
        return topic;
    }

    private static String topicOf(List<Query> piece) {
        return piece.get(0).partition.topic();
    }

    private CompletableFuture<?> refreshTopics() {
        return topics.refresh().whenCompleteAsync((done, thrown) -> {}, loop);
    }

    private static WeftException changed() {
        return new WeftException(Failure.Code.UNAVAILABLE, "the topic has just changed: try again");
    }
}
