package io.weft.kafka.offset;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.Bounds;
import io.weft.client.Log;
import io.weft.kafka.common.LeaderEpochs;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The extent of {@link TopicTable#WHOLE_LOG}, whose offsets are positions. As a rule that is the log's bounds. But a user may
 * see only some topics, and a recovery may have given up the last messages, so then it is put together from the topics.
 */
final class WholeLog {
    private final Log log;
    private final Supplier<CompletableFuture<Bounds>> askBounds;
    private final TopicTable topics;
    private final Supplier<CompletableFuture<?>> refreshTopics;

    WholeLog(
            Log log,
            Supplier<CompletableFuture<Bounds>> askBounds,
            TopicTable topics,
            Supplier<CompletableFuture<?>> refreshTopics) {
        this.log = log;
        this.askBounds = askBounds;
        this.topics = topics;
        this.refreshTopics = refreshTopics;
    }

    /** With a time, the extent has found a place before which every message is earlier. */
    CompletableFuture<PartitionExtent> find(Principal principal, LeaderEpochs epochs, OptionalLong timeMs) {
        boolean seesAll = principal.mayAll(Right.READ);
        return askBounds.get().thenCompose(bounds -> {
            boolean endsInRecord = seesAll && !epochs.beganAt(bounds.end());
            if (endsInRecord && timeMs.isEmpty()) {
                return completedFuture(PartitionExtent.byPosition(
                        null, bounds, 0, epochs.backOverHoles().applyAsLong(bounds.start()), bounds.end()));
            }
            return refreshTopics.get().thenCompose(fresh -> {
                List<Topic> seen = topics.all().stream()
                        .filter(topic -> principal.may(Right.READ, topic.name()))
                        .toList();
                return places(seen, timeMs, bounds.start(), bounds.end())
                        .thenApply(answers -> answers.isPresent()
                                ? joined(seen, answers.get(), bounds, seesAll, epochs)
                                : uncounted(seen, bounds, seesAll));
            });
        });
    }

    /** An indexer that has yet to hear of a trim does not count its losses. So all are asked again if any knows a later start. */
    private CompletableFuture<Optional<List<Answer>>> places(
            List<Topic> seen, OptionalLong timeMs, long start, long end) {
        return log.placesAsync(end, questions(seen, timeMs, start)).thenCompose(answers -> {
            long newest =
                    answers.orElse(List.of()).stream().mapToLong(Answer::start).reduce(start, Math::max);
            return newest > start ? places(seen, timeMs, newest, Math.max(end, newest)) : completedFuture(answers);
        });
    }

    private static List<Question> questions(List<Topic> seen, OptionalLong timeMs, long logStart) {
        Lookup start = Lookup.atPosition(Lookup.WHOLE_TOPIC, logStart);
        Lookup found = timeMs.isEmpty() ? start : Lookup.atTime(Lookup.WHOLE_TOPIC, timeMs.getAsLong(), logStart);
        List<Lookup> lookups = List.of(start, Lookup.end(Lookup.WHOLE_TOPIC), found);
        return seen.stream().map(topic -> new Question(topic.name(), lookups)).toList();
    }

    private static PartitionExtent joined(
            List<Topic> seen, List<Answer> answers, Bounds bounds, boolean seesAll, LeaderEpochs epochs) {
        long start = answers.stream().mapToLong(Answer::start).reduce(bounds.start(), Math::max);
        long earliest = seesAll ? epochs.backOverHoles().applyAsLong(start) : 0;
        long latest = 0;
        long uncountedEnd = 0;
        long found = bounds.end();
        long lostMs = Long.MIN_VALUE;
        long latestMs = Long.MIN_VALUE;
        for (int i = 0; i < seen.size(); i++) {
            Topic topic = seen.get(i);
            Place first = answers.get(i).places().get(0);
            Place last = answers.get(i).places().get(1);
            // The whole log shows the messages of an earlier topic of this name, even if their count is gone.
            boolean isUncounted = topic.forgottenEnd() > start;
            boolean hidesSome = isUncounted || topic.highestFloor() > start;
            uncountedEnd = Math.max(uncountedEnd, isUncounted ? topic.forgottenEnd() : 0);
            earliest = Math.max(earliest, first.lastEnd() > start ? 0 : first.lastEnd());
            latest = Math.max(latest, isUncounted && last.messages() == 0 ? 0 : last.lastEnd());
            found = Math.min(
                    found, hidesSome ? start : answers.get(i).places().get(2).position());
            lostMs = Math.max(lostMs, isUncounted ? Long.MAX_VALUE : first.latestMs());
            latestMs = Math.max(latestMs, Math.max(lostMs, last.latestMs()));
        }
        latest = Math.max(latest, earliest);
        long end = Math.max(bounds.end(), Math.max(start, latest));
        return new PartitionExtent(
                null,
                PartitionExtent.BY_POSITION,
                start,
                PartitionExtent.place(start, earliest, lostMs),
                PartitionExtent.place(end, latest < uncountedEnd ? PartitionExtent.UNKNOWN : latest, latestMs),
                PartitionExtent.place(found, PartitionExtent.UNKNOWN, latestMs));
    }

    private static PartitionExtent uncounted(List<Topic> seen, Bounds bounds, boolean seesAll) {
        long lossEnd = seen.stream().mapToLong(Topic::highestFloor).max().orElse(0);
        long earliest = seesAll ? bounds.start() : Math.min(bounds.start(), lossEnd);
        return PartitionExtent.byPosition(null, bounds, 0, earliest, PartitionExtent.UNKNOWN);
    }
}
