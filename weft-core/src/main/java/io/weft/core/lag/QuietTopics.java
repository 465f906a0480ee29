package io.weft.core.lag;

import io.weft.core.host.Steps;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.TopicIndexClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Asks the index which topics have no message between a position of their own and {@code to}. A topic for which no answer comes is not
 * among them.
 */
record QuietTopics(TopicIndexClient index, Map<String, Long> from, long to, Consumer<String> onQuiet) {
    /** A request fails as a whole, so a stuck indexer should share it with few other topics. */
    private static final int MOST_REQUESTS = 256;

    /** The count at the log's end takes no read, and settles most topics. */
    CompletableFuture<Void> find() {
        List<String> topics = List.copyOf(from.keySet());
        int inOne = 1 + topics.size() / MOST_REQUESTS;
        List<CompletableFuture<List<String>>> asked = new ArrayList<>();
        for (int first = 0; first < topics.size(); first += inOne) {
            asked.add(sift(
                            topics.subList(first, Math.min(topics.size(), first + inOne)),
                            Lookup.end(Lookup.WHOLE_TOPIC))
                    .thenCompose(rest -> sift(rest, Lookup.atPosition(Lookup.WHOLE_TOPIC, to)))
                    .exceptionally(unanswered -> List.of()));
        }
        return Steps.all(asked).thenAccept(busy -> {});
    }

    /** Reports those that a lookup shows to be quiet, and gives the others. */
    private CompletableFuture<List<String>> sift(List<String> topics, Lookup lookup) {
        CompletableFuture<List<Answer>> answers = new CompletableFuture<>();
        index.ask(
                to,
                topics.stream()
                        .map(topic -> new Question(topic, List.of(lookup)))
                        .toList(),
                LagSources.TIMEOUT_NS,
                answers::complete,
                Steps.failing(answers));
        return answers.thenApply(each -> {
            List<String> rest = new ArrayList<>();
            for (int i = 0; i < topics.size(); i++) {
                Answer answer = each.get(i);
                long lastEnd = Math.max(answer.places().get(0).lastEnd(), answer.countedFrom());
                if (answer.topicVersion() >= 0 && lastEnd <= from.getOrDefault(topics.get(i), 0L)) {
                    onQuiet.accept(topics.get(i));
                } else {
                    rest.add(topics.get(i));
                }
            }
            return rest;
        });
    }
}
