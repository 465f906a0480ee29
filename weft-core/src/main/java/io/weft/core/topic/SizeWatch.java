package io.weft.core.topic;

import static io.weft.protocol.topic.TopicMessages.TOPICS_AT_ONCE;
import static io.weft.protocol.topic.TopicSettings.UNLIMITED;

import io.weft.client.Internals;
import io.weft.client.Weft;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.topic.TopicRetention.Shrink;
import io.weft.core.topic.TopicRetention.ShrinkTopics;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The leader's rounds over the topics that have a {@code retention.bytes}. It asks the topic index where each partition should begin. */
final class SizeWatch {
    /** A question can make an indexer read digests again, so a pause follows that is this many times as long. */
    private static final int PAUSE_MULTIPLE = 8;

    private final Leadership leadership;
    private final RootState root;
    private final TopicRegistry topics;
    private final String address;
    private final Deque<Topic> round = new ArrayDeque<>();
    private @Nullable Weft client;

    SizeWatch(Leadership leadership, RootState root, TopicRegistry topics, String address) {
        this.leadership = leadership;
        this.root = root;
        this.topics = topics;
        this.address = address;
    }

    void start() {
        leadership.onEnd(() -> {
            if (client != null) {
                client.closeAsync();
            }
        });
        askLater(0);
    }

    private void askLater(long tookNs) {
        long pauseNs = PAUSE_MULTIPLE * tookNs + (round.isEmpty() ? 2 * Times.SLOW_TICK_NS : 0);
        leadership.loop().schedule(pauseNs, this::ask);
    }

    private void ask() {
        if (!leadership.isActive()) {
            return;
        }
        List<Topic> asked = next();
        if (asked.isEmpty()) {
            askLater(0);
            return;
        }
        long askedNs = leadership.loop().nowNs();
        check(asked)
                .thenRun(() ->
                        askLater(Math.min(Times.SLOW_TICK_NS, leadership.loop().nowNs() - askedNs)));
    }

    /** One topic's bad file fails the whole question, so then each is asked about by itself. The future never fails. */
    private CompletableFuture<Void> check(List<Topic> asked) {
        client = client == null ? Internals.inNode(List.of(leadership.loop()), address) : client;
        return client.log()
                .placesAsync(
                        AskPlaces.FRESH, asked.stream().map(SizeWatch::question).toList())
                .thenAccept(answers -> answers.ifPresent(all -> shrink(asked, all)))
                .exceptionallyCompose(thrown -> CompletableFuture.allOf(asked.stream()
                        .filter(topic -> asked.size() > 1 && leadership.isActive())
                        .map(topic -> check(List.of(topic)))
                        .toArray(CompletableFuture<?>[]::new)));
    }

    private List<Topic> next() {
        if (round.isEmpty()) {
            topics.withRetention().stream()
                    .filter(topic -> topic.settings().retentionBytes() != UNLIMITED)
                    // Before format 6, a floor could hide the later message of a key that has moved.
                    .filter(topic -> root.view().hasFormat(6)
                            || !topic.settings().compact()
                            || topic.spans().size() == 1)
                    .forEach(round::add);
        }
        List<Topic> next = new ArrayList<>();
        for (int partitions = 0; !round.isEmpty() && partitions < TOPICS_AT_ONCE; ) {
            partitions += round.element().partitions();
            next.add(round.remove());
        }
        return next;
    }

    /** For each partition, where it could begin and then where it ends. */
    private static Question question(Topic topic) {
        return new Question(
                topic.name(),
                IntStream.range(0, topic.partitions())
                        .boxed()
                        .flatMap(partition -> Stream.of(
                                Lookup.keeping(partition, topic.settings().retentionBytes()), Lookup.end(partition)))
                        .toList());
    }

    /** Or 0, unless the counts prove that the limit's bytes remain above it. */
    private static long provenFloor(Topic topic, Answer answer, int partition) {
        Place begin = answer.places().get(2 * partition);
        Place end = answer.places().get(2 * partition + 1);
        return end.bytes() - begin.bytes() >= topic.settings().retentionBytes() ? begin.lastEnd() : 0;
    }

    private void shrink(List<Topic> asked, List<Answer> answers) {
        List<Shrink> shrinks = new ArrayList<>();
        for (int i = 0; i < asked.size(); i++) {
            Topic topic = asked.get(i);
            Answer answer = answers.get(i);
            long[] floors = IntStream.range(0, topic.partitions())
                    .mapToLong(partition -> provenFloor(topic, answer, partition))
                    .toArray();
            if (IntStream.range(0, floors.length).anyMatch(partition -> floors[partition] > topic.floor(partition))) {
                shrinks.add(new Shrink(
                        topic.name(), topic.created(), topic.settings().retentionBytes(), floors));
            }
        }
        if (!shrinks.isEmpty()) {
            leadership.submit(new ShrinkTopics(shrinks));
        }
    }
}
