package io.weft.core.summary;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.KafkaGroups;
import io.weft.core.access.ReadableTopics;
import io.weft.core.catalog.GivenUp;
import io.weft.core.cluster.Cluster;
import io.weft.core.cluster.ShardRouter;
import io.weft.core.group.Coordinator.DescribeReading;
import io.weft.core.view.DeferredTrim;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Reply;
import io.weft.protocol.summary.Summary;
import io.weft.protocol.summary.SummaryMessages.Lags;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.protocol.topic.TopicFollower;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts groups' unread messages: it gets their positions from the shards, then their topics' summaries, and has a {@link
 * LagRefiner} settle what those leave in doubt. It answers one question at a time.
 */
final class LagCounter {
    /** A description waits for a commit, and can take a MiB. */
    private static final int GROUPS_AT_ONCE = 32;

    /** With its part of the summaries. */
    private static final int BACKLOG_BYTES = 512;

    private final Cluster cluster;
    private final SummaryReader reader;
    private final ShardRouter shards;
    private final LagRefiner refiner;
    private final MemoryShare memory;
    private final ArrayDeque<Question> questions = new ArrayDeque<>();

    LagCounter(Cluster cluster, SummaryReader reader, MemoryShare memory) {
        this.cluster = cluster;
        this.memory = memory;
        this.reader = reader;
        this.shards = new ShardRouter(cluster);
        this.refiner = new LagRefiner(cluster.loop(), reader);
    }

    void count(List<String> groups, boolean withShares, long below, Reply<Lags> reply) {
        questions.add(new Question(groups, withShares, below, reply));
        if (questions.size() == 1) {
            questions.element().start();
        }
    }

    private final class Question {
        private final ArrayDeque<String> undescribed;
        private final boolean withShares;
        private final long below;
        private final Reply<Lags> reply;
        private final Map<Backlog.Key, Backlog> backlogs = new LinkedHashMap<>();
        private final List<GroupBacklog> groups = new ArrayList<>();
        private final Map<Partitioned, Summary> summaries = new HashMap<>();
        private Map<String, Offset> partitionCounts = Map.of();
        private long takenBytes;
        private int describing;
        private boolean failed;

        Question(List<String> names, boolean withShares, long below, Reply<Lags> reply) {
            this.undescribed = new ArrayDeque<>(names);
            this.withShares = withShares;
            this.below = below;
            this.reply = reply;
        }

        void start() {
            TopicFollower topics = new TopicFollower(cluster::askRoot);
            Runnable readGroup = () -> describe(
                    KafkaGroups.PARTITION_COUNTS,
                    (state, readable) -> partitionCounts = KafkaGroups.byName(state.offsets()));
            if (!cluster.view().hasFormat(4)) {
                readGroup.run();
                return;
            }
            describing++;
            topics.sync(
                    () -> {
                        partitionCounts = KafkaGroups.byName(topics.all().stream()
                                .map(topic -> new GroupMessages.Offset(topic.name(), topic.partitions(), ""))
                                .toList());
                        onDescribed();
                    },
                    this::fail);
        }

        private void describe(String group, BiConsumer<GroupState, ReadableTopics.@Nullable Found> onState) {
            describing++;
            shards.ask(
                    Buckets.ofName(group),
                    new DescribeReading(group),
                    reading -> {
                        if (reading.readScope() == 0) {
                            onState.accept(reading.state(), null);
                            onDescribed();
                        } else {
                            cluster.askRoot(
                                    new ReadableTopics(reading.readScope()),
                                    readable -> {
                                        onState.accept(reading.state(), readable);
                                        onDescribed();
                                    },
                                    this::fail);
                        }
                    },
                    failure -> {
                        if (failure.code() == Failure.Code.NOT_FOUND) {
                            onDescribed();
                        } else {
                            fail(failure);
                        }
                    });
        }

        private void onDescribed() {
            describing--;
            if (!failed) {
                long bytes = (long) backlogs.size() * BACKLOG_BYTES;
                memory.take(bytes - takenBytes);
                takenBytes = bytes;
                if (bytes > memory.limitBytes()) {
                    fail(memory.refusal(
                            Failure.Code.FULL,
                            "ask for fewer groups, since these have many topics, partitions or members"));
                }
            }
            while (!failed && describing < GROUPS_AT_ONCE && !undescribed.isEmpty()) {
                String name = undescribed.remove();
                describe(name, (state, readable) -> {
                    if (!failed) {
                        groups.add(new GroupBacklog(name, state, readable, withShares, partitionCounts, this::backlog));
                    }
                });
            }
            if (!failed && describing == 0) {
                // One summary names a topic only once.
                summarize(
                        topic -> topic.partitions() == 1,
                        () -> summarize(topic -> topic.partitions() > 1, this::finish));
            }
        }

        /** Beyond the share the question is about to fail, so it makes no more. */
        private Backlog backlog(Backlog.Key key) {
            return (long) backlogs.size() * BACKLOG_BYTES > memory.limitBytes()
                    ? backlogs.values().iterator().next()
                    : backlogs.computeIfAbsent(key, Backlog::new);
        }

        private void summarize(Predicate<Partitioned> chosen, Runnable then) {
            List<Partitioned> topics = backlogs.keySet().stream()
                    .map(Backlog.Key::topic)
                    .filter(chosen)
                    .distinct()
                    .toList();
            reader.summarize(
                    topics,
                    all -> {
                        IntStream.range(0, topics.size())
                                .forEach(i -> summaries.put(
                                        topics.get(i),
                                        new Summary(
                                                Math.max(all.start(), DeferredTrim.firstKept(cluster.view())),
                                                all.end(),
                                                all.topics().get(i))));
                        then.run();
                    },
                    this::fail);
        }

        private void finish() {
            GivenUp givenUp = GivenUp.of(cluster.view());
            backlogs.forEach((key, backlog) -> backlog.estimate(
                    Objects.requireNonNull(summaries.get(key.topic())).contents(key.partition()),
                    below,
                    givenUp.endPosition()));
            groups.removeIf(
                    group -> !group.hasLagFor(reply.session().connection().principal()));
            refiner.refine(groups, givenUp, () -> {
                reply.send(new Lags(groups.stream().map(GroupBacklog::lag).toList()));
                startNext();
            });
        }

        private void fail(Failure failure) {
            if (!failed) {
                failed = true;
                reply.fail(failure);
                startNext();
            }
        }

        private void startNext() {
            memory.giveBack(takenBytes);
            questions.remove();
            if (!questions.isEmpty()) {
                questions.element().start();
            }
        }
    }
}
