package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.KafkaPartitions;
import io.weft.client.Publisher;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.feed.FeedMessages.OpenPull;
import io.weft.protocol.feed.FeedMessages.PullFailed;
import io.weft.protocol.feed.FeedMessages.Subscribe;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Partitions;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Filtered readers that take their entries by tag, and their bytes from the replicas. */
class FilteredReadTest {
    private static final Filter LARGEST = new Filter(
            IntStream.range(0, Filter.MAX_TOPICS)
                    .mapToObj(i -> "t".repeat(245) + i)
                    .toList(),
            Slots.ALL);
    private final Scene scene = new Scene(1, 0).valueBytes(1024);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readersThatDivideTheLogMakeTheBrokersSendItOnce(boolean atTheTail) {
        scene.start();
        if (!atTheTail) {
            scene.publish(5_000);
        }
        List<App> apps = IntStream.range(0, 8)
                .mapToObj(i -> scene.app("app-" + i, reader -> reader.keyShare(i, 8)))
                .toList();
        if (atTheTail) {
            scene.run(1_000);
            scene.publish(5_000);
        }

        for (int i = 0; i < apps.size(); i++) {
            int share = i;
            scene.assertRead(apps.get(i), 0, sent -> Routing.ofKey(sent.key()) % 8 == share);
        }
        assertThat(scene.bytesFromBrokers()).isLessThan(scene.end() * 1024 * 12 / 10);
    }

    /** As Kafka's listeners do. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoReadersThatDivideATopicsPartitions(boolean atTheTail) {
        scene.topics(batch -> "t").start();
        if (!atTheTail) {
            scene.publish(5_000);
        }
        List<App> apps = IntStream.range(0, 3)
                .mapToObj(i -> {
                    Filter third = new Filter(
                            List.of("t"), Slots.ALL, List.of(Partitions.where(99, partition -> partition % 3 == i)));
                    return scene.app(
                            "app-" + i,
                            reader -> KafkaPartitions.filtered(reader, third).useRelays(false));
                })
                .toList();
        if (atTheTail) {
            scene.run(1_000);
            scene.publish(5_000);
        }

        IntStream.range(0, 3)
                .forEach(i -> scene.assertRead(apps.get(i), 0, sent -> Routing.ofKey(sent.key()) % 3 == i));
        assertThat(scene.bytesFromBrokers()).isLessThan(scene.end() * 1024 * 12 / 10);
    }

    @Test
    void theIndexLeavesOutTheBatchesOfOtherPartitions() {
        scene.start();
        Publisher publisher =
                scene.cluster.await(scene.cluster.client("producer").publisher().openAsync());
        scene.cluster.await(publisher.publish("t", 0, 1, 0, null, List.of(), new byte[1]));
        List<FrameType> frames = new ArrayList<>();
        SimMachine reading = scene.cluster.clientMachine("app");
        scene.cluster.world().network().intercept(frame -> {
            if (frame.to() == reading) {
                frames.add(frame.type());
            }
            return Verdict.DELIVER;
        });
        Filter first = new Filter(List.of("t"), Slots.ALL, List.of(Partitions.where(2, partition -> partition == 0)));

        scene.app("app", reader -> KafkaPartitions.filtered(reader, first).useRelays(false));
        scene.run(1_000);

        assertThat(frames).contains(FrameType.EPOCHS).doesNotContain(FrameType.BYTES);
    }

    @Test
    void aReaderAtTheTailFetchesNothingAndHearsOnlyOfItsOwnBatches() {
        scene.topics(batch -> "topic-" + batch % 50).start();
        App app = scene.app("app", reader -> reader.topics("topic-7"));
        scene.run(1_000);
        Map<FrameType, Integer> frames = new EnumMap<>(FrameType.class);
        scene.cluster.world().network().intercept(frame -> {
            if (frame.to() == app.machine) {
                frames.merge(frame.type(), 1, Integer::sum);
            }
            return Verdict.DELIVER;
        });

        scene.publish(11_000);

        scene.assertRead(app, 0, sent -> sent.topic().equals("topic-7"));
        assertThat(frames).doesNotContainKey(FrameType.BYTES);
        assertThat(frames.get(FrameType.EPOCHS))
                .as("frames for 2,000 batches in two seconds, of which it wants 40")
                .isLessThan(100);
    }

    @Test
    void aReplayFetchesManyScatteredBatchesAtOnce() {
        scene.cluster.set("segment.bytes", "16MiB");
        scene.topics(batch -> "topic-" + batch % 20).start().publish(22_000);
        int[] answers = {0};
        scene.cluster.world().network().intercept(frame -> {
            answers[0] += frame.type() == FrameType.BYTES ? 1 : 0;
            return Verdict.DELIVER;
        });

        App app = scene.app("app", reader -> reader.topics("topic-7"));

        scene.assertRead(app, 0, sent -> sent.topic().equals("topic-7"));
        assertThat(answers[0]).as("fetches for 200 batches").isLessThan(100);
    }

    @Test
    void aColdReplayOfARareTopicReadsLittle() {
        scene.topics(batch -> batch % 2_000 == 500 ? "rare" : "topic-" + batch % 50)
                .start();
        scene.publish(40_000);
        scene.cluster.machines().forEach(SimMachine::kill);
        scene.cluster.ids().forEach(scene.cluster::start);
        scene.cluster.awaitHealthy();
        scene.run(1_000);
        double before = scene.cluster.metric("weft.store.read.bytes");

        App app = scene.app("app", reader -> reader.topics("rare"));

        scene.assertRead(app, 0, sent -> sent.topic().equals("rare"));
        assertThat(scene.cluster.metric("weft.store.read.bytes") - before)
                .isPositive()
                .isLessThan(scene.end() * 1024 / 50.0);
    }

    @ParameterizedTest
    @EnumSource(Compression.class)
    void compressedBatchesAreFilteredWithAndWithoutTheRightToAll(Compression compression) {
        scene.start(publisher -> publisher.compression(compression));
        scene.cluster.clientMachine("limited").actAs(new Limited("topic-3", "mine"));
        scene.publish(1_000);
        App most = scene.app("most", reader -> reader.keyShare(0, 2));
        App limited = scene.app("limited", reader -> reader);
        scene.run(1_000);
        scene.publish(1_000);

        scene.assertRead(most, 0, sent -> Routing.ofKey(sent.key()) % 2 == 0);
        scene.assertRead(limited, 0, sent -> sent.topic().equals("topic-3"));
    }

    @ParameterizedTest
    @EnumSource(
            value = FrameType.class,
            names = {"APPEND", "BYTES"})
    void damageOnTheWayNeitherChangesNorHidesAMessage(FrameType type) {
        scene.cluster.set("push.readers", type == FrameType.BYTES ? "0" : "8");
        App app = scene.start().app("app", reader -> reader.keyShare(0, 4));
        scene.run(1_000);
        int[] frames = {0};
        scene.cluster.world().network().expectMalformedFrames();
        scene.cluster.world().network().intercept(frame -> {
            if (frame.type() == type && frame.to() == app.machine && ++frames[0] % 3 == 0) {
                int index = frame.body().readerIndex()
                        + 4
                        + frames[0] * 7 % (frame.body().readableBytes() - 4);
                frame.body().setByte(index, frame.body().getByte(index) ^ 1);
            }
            return Verdict.DELIVER;
        });

        scene.startLoad(Duration.ofMillis(10));
        scene.run(12_000);
        scene.stopLoad();

        scene.assertRead(app, 0, sent -> Routing.ofKey(sent.key()) % 4 == 0);
        assertThat(frames[0]).isGreaterThan(10);
    }

    @Test
    void connectionsShareTheRoomForFiltersAndGiveItBack() {
        SimCluster cluster = new SimCluster(1, 0);
        cluster.machine(1).limitMemory(MemoryUse.FILTERS, 64 << 20);
        cluster.start();
        assertThat(refusals(cluster, "first", 150)).isEmpty();
        assertThat(refusals(cluster, "second", 150))
                .isNotEmpty()
                .allMatch(refusal -> refusal.failure().message().contains("no memory for more readers' filters"));
        cluster.clientMachine("first").kill();
        cluster.world().run(Duration.ofSeconds(1));
        assertThat(refusals(cluster, "third", 100)).isEmpty();
    }

    private static List<PullFailed> refusals(SimCluster cluster, String client, int pulls) {
        List<PullFailed> refusals = new ArrayList<>();
        Loop loop = cluster.clientMachine(client).newLoop();
        loop.execute(() -> {
            Session session = Session.connect(
                    loop,
                    new Endpoint(cluster.machine(1).address(), Service.FEED),
                    new Routes().onNotice(PullFailed.class, (from, failed) -> refusals.add(failed)));
            IntStream.range(0, pulls)
                    .forEach(pull -> session.tell(new Subscribe(new OpenPull(pull, 0, 10, LARGEST, 0))));
        });
        cluster.world().run(Duration.ofSeconds(2));
        return refusals;
    }
}
