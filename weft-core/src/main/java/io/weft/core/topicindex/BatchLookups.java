package io.weft.core.topicindex;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.context.Cluster;
import io.weft.core.host.Steps;
import io.weft.core.topicindex.TrimNotes.AskCounts;
import io.weft.core.topicindex.TrimNotes.Noted;
import io.weft.core.topicindex.TrimNotes.Subject;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Answers {@link Lookup#ofBatch}: by counting up to the batch if it is kept, and otherwise from the {@link TrimNotes}. */
final class BatchLookups {
    private BatchLookups() {}

    /** {@code index} answers the other kinds of lookups. */
    static CompletableFuture<Answer> answer(
            Cluster cluster, Question question, Function<Question, CompletableFuture<Answer>> index) {
        List<Lookup> lookups = question.lookups();
        List<Lookup> counted = lookups.stream()
                .map(each ->
                        each.kind() == Lookup.Kind.BATCH ? Lookup.atPosition(each.partition(), each.value()) : each)
                .toList();
        return index.apply(new Question(question.topic(), counted))
                .thenCompose(answer -> withTrimmed(cluster, lookups, answer));
    }

    private static CompletableFuture<Answer> withTrimmed(Cluster cluster, List<Lookup> lookups, Answer answer) {
        int[] trimmed = IntStream.range(0, lookups.size())
                .filter(i -> lookups.get(i).kind() == Lookup.Kind.BATCH
                        && lookups.get(i).value() != answer.places().get(i).position())
                .toArray();
        if (trimmed.length == 0) {
            return completedFuture(answer);
        }
        long[] positions =
                IntStream.of(trimmed).mapToLong(i -> lookups.get(i).value()).toArray();
        CompletableFuture<Noted> asked = new CompletableFuture<>();
        cluster.askRoot(new AskCounts(Subject.BATCHES, positions), asked::complete, Steps.failing(asked));
        return asked.thenApply(noted -> {
            List<Place> places = new ArrayList<>(answer.places());
            for (int i = 0; i < trimmed.length; i++) {
                if (noted.counts()[i] >= 0) {
                    places.set(trimmed[i], Place.ofOffset(positions[i], noted.counts()[i]));
                }
            }
            return answer.with(answer.start(), answer.keptFrom(), places);
        });
    }
}
