package io.weft.core.lag;

import io.weft.core.lag.InheritedTotals.AskTrimmed;
import io.weft.core.lag.InheritedTotals.Count;
import io.weft.core.lag.InheritedTotals.Trimmed;
import io.weft.protocol.lag.LagMessages.NamedCount;
import io.weft.protocol.lag.LagMessages.TopicCounts;
import io.weft.protocol.net.Reply;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.AskIndexers;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Answers questions about whole topics. While an upgraded log is being counted they fail as unavailable. */
record TopicCounter(LagSources sources) {
    /** How many messages each topic has had. */
    void count(Predicate<String> isShown, Reply<TopicCounts> reply) {
        Consumer<Trimmed> count = earlier -> {
            List<Topic> topics = sources.topics().all().stream()
                    .filter(topic -> !topic.isDeleted() && isShown.test(topic.name()))
                    .toList();
            ask(topics.stream().map(Topic::name).toList(), List.of(Lookup.TOTAL), reply, answers -> {
                if (earlier.settled() || answers.stream().allMatch(answer -> answer.countedFrom() == 0)) {
                    reply.send(totals(topics, answers, earlier));
                } else {
                    reply.fail(Failure.Code.UNAVAILABLE, AskIndexers.NOT_COUNTED.message());
                }
            });
        };
        sources.topics().sync(() -> sources.cluster().askRoot(new AskTrimmed(), count, reply::fail), reply::fail);
    }

    private void ask(List<String> topics, List<Lookup> lookups, Reply<?> reply, Consumer<List<Answer>> onAnswers) {
        sources.index()
                .ask(
                        AskPlaces.FRESH,
                        topics.stream()
                                .map(topic -> new Question(topic, lookups))
                                .toList(),
                        LagSources.TIMEOUT_NS,
                        onAnswers,
                        failure -> reply.fail(Failure.Code.UNAVAILABLE, failure.message()));
    }

    private TopicCounts totals(List<Topic> topics, List<Answer> answers, Trimmed earlier) {
        Map<Long, Count> inherited =
                earlier.topics().stream().collect(Collectors.toMap(Count::topic, count -> count, (a, b) -> a));
        TopicCounts totals = new TopicCounts(new ArrayList<>(), new ArrayList<>());
        for (int i = 0; i < topics.size(); i++) {
            Topic topic = topics.get(i);
            Answer answer = answers.get(i);
            Count before = topic.created() > 0 || answer.countedFrom() == 0
                    ? new Count(topic.id(), 0, true)
                    : inherited.getOrDefault(topic.id(), new Count(topic.id(), 0, false));
            totals.topics()
                    .add(new NamedCount(
                            topic.name(),
                            before.messages() + answer.places().get(0).messages()));
            if (!before.exact() || sources.skippedTo(answer) > topic.created()) {
                totals.inexact().add(topic.name());
            }
        }
        return totals;
    }
}
