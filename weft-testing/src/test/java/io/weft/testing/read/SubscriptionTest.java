package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.batch.Compression;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Filtered readers in clients of their own, which a feed server reads for if they want the same or have limited rights. */
class SubscriptionTest {
    private static final int TOPICS = 2;

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void readersOfTheSameTopicGetOneStreamEachAndTheBrokersSendTheLogOnce(int relays) {
        Scene scene = scene(1, relays).valueBytes(1024).start();
        List<App> apps = topicReaders(scene, 8);
        scene.startLoad(Duration.ofMillis(2));
        scene.run(3_000);
        long from = scene.end();
        double served = scene.cluster.metric("weft.store.served.bytes");
        int[] others = {0};
        scene.cluster.world().network().intercept(frame -> {
            boolean direct =
                    List.of(FrameType.APPEND, FrameType.BYTES, FrameType.EPOCHS).contains(frame.type());
            others[0] += direct && frame.to() == apps.get(0).machine ? 1 : 0;
            return Verdict.DELIVER;
        });

        scene.run(1_000);
        scene.stopLoad();

        assertTopicsRead(scene, apps);
        assertThat(others[0]).isZero();
        assertThat(scene.cluster.metric("weft.store.served.bytes") - served)
                .isLessThan((scene.end() - from) * 1024 * 1.2);
    }

    @Test
    void readersThatDivideTheLogPassTheRelaysByUntilOthersWantTheSame() {
        Scene scene = scene(2, 2).valueBytes(4096).start();
        List<App> apps = topicReaders(scene, TOPICS);
        scene.startLoad(Duration.ofMillis(10));
        scene.run(3_000);
        assertThat(scene.cluster.metric("weft.relay.sent.bytes")).isZero();
        assertThat(scene.bytesFromBrokers()).isLessThan(scene.end() * 4096 * 11 / 10);

        IntStream.range(0, 4).forEach(i -> scene.app("late-" + i, reader -> reader.topics("topic-" + i % TOPICS)));
        scene.run(4_000);
        long from = scene.end();
        long sent = scene.bytesFromBrokers();
        scene.run(2_000);
        scene.stopLoad();

        assertTopicsRead(scene, apps);
        assertThat(scene.bytesFromBrokers() - sent).isLessThan((scene.end() - from) * 4096 * 11 / 10);
    }

    @ParameterizedTest
    @CsvSource({"kill, 200", "pause, 600", "cut off, 2000"})
    void subscribersGoOnAtAnotherServerAndComeBack(String fault, int longestStallMs) {
        Scene scene = scene(3, 3).start();
        List<App> apps = topicReaders(scene, 4);
        scene.startLoad(Duration.ofMillis(5));
        scene.run(3_000);
        int id = scene.relays.stream()
                .max(Comparator.comparingLong(relay -> feedBytes(scene.cluster.machine(relay))))
                .orElseThrow();
        SimMachine server = scene.cluster.machine(id);
        switch (fault) {
            case "kill" -> server.kill();
            case "pause" -> server.pause();
            default ->
                scene.cluster
                        .world()
                        .network()
                        .partition(
                                List.of(server),
                                scene.cluster.machines().stream()
                                        .filter(other -> other != server)
                                        .toList());
        }
        scene.run(3_000);
        switch (fault) {
            case "kill" -> scene.cluster.start(id);
            case "pause" -> server.resume();
            default -> scene.cluster.world().network().heal();
        }
        scene.run(9_000);
        long sent = feedBytes(server);
        scene.run(500);
        scene.stopLoad();

        assertTopicsRead(scene, apps);
        assertThat(feedBytes(server) - sent).isGreaterThan(20_000);
        assertThat(apps)
                .allSatisfy(app -> assertThat(app.longestStall()).isLessThan(Duration.ofMillis(longestStallMs)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"delay", "loss", "link", "processor"})
    void subscribersLeaveASlowServerWithinASecond(String fault) {
        Scene scene = scene(3, 4).valueBytes(1024).start();
        scene.cluster.world().network().setDelay(Duration.ofNanos(500_000));
        List<App> apps = topicReaders(scene, 4);
        scene.startLoad(Duration.ofMillis(2));
        scene.run(2_000);
        long usualNs = SlowSourceTest.deliveryP99Ns(scene, apps.get(0), 1_000);
        SimMachine[] server = {null};
        scene.cluster.world().network().intercept(frame -> {
            server[0] = frame.type() == FrameType.CHUNK && frame.to() == apps.get(0).machine ? frame.from() : server[0];
            return Verdict.DELIVER;
        });
        scene.run(100);

        SlowSourceTest.slowDown(scene, server[0], fault, 200_000);
        scene.run(1_000);

        assertThat(SlowSourceTest.deliveryP99Ns(scene, apps.get(0), 4_000)).isLessThan(usualNs * 3 / 2);
        scene.stopLoad();
        assertTopicsRead(scene, apps);
    }

    @Test
    void aSubscriberThatStopsHoldsUpNobodyAndNoMemory() {
        Scene scene = scene(4, 0).valueBytes(1024).start();
        List<App> apps = IntStream.range(0, 3)
                .mapToObj(i -> limited(scene, "app-" + i)
                        .app("app-" + i, reader -> reader.topics("topic-0").bufferBytes(64 << 10)))
                .toList();
        scene.startLoad(Duration.ofMillis(5));
        scene.run(1_000);

        apps.get(0).polling(false);
        scene.run(2_000);
        scene.stopLoad();
        scene.run(300);

        assertThat(apps.get(1).longestStall()).isLessThan(Duration.ofMillis(50));
        assertThat(scene.cluster.machines())
                .map(node -> Objects.requireNonNull(node.host())
                        .memory()
                        .share(MemoryUse.FEED_READS)
                        .usedBytes())
                .containsOnly(0L);
        apps.get(0).polling(true);
        apps.forEach(app -> scene.assertRead(app, 0, sent -> sent.topic().equals("topic-0")));
    }

    /** The server selects from what the replicas have selected for all its subscribers together. */
    @ParameterizedTest
    @EnumSource(Compression.class)
    void aLimitedReaderGetsOnlyItsOwnOfMixedBatchesAndTheBrokersSendLittleMore(Compression compression) {
        int[] messages = {0};
        Scene scene = new Scene(5, 0).topics(batch -> "topic-" + messages[0]++ % 10);
        scene.valueBytes(1024)
                .start(publisher -> publisher.compression(compression))
                .publish(2_000);
        List<App> apps = IntStream.range(0, 2)
                .mapToObj(i -> limited(scene, "app-" + i)
                        .app("app-" + i, reader -> reader.topics("topic-0").keyShare(i, 4)))
                .toList();
        scene.run(1_000);
        scene.publish(2_000);

        for (int i = 0; i < apps.size(); i++) {
            int share = i;
            scene.assertRead(
                    apps.get(i), 0, sent -> sent.topic().equals("topic-0") && Routing.ofKey(sent.key()) % 4 == share);
            assertThat(apps.get(i).bytesReceived()).isLessThan(scene.end() * 1024 / 25);
        }
        assertThat(scene.cluster.metric("weft.store.served.bytes")).isLessThan(scene.end() * 1024 / 8.0);
    }

    /** Readers change their path, stop and seek while nodes fail. Half of them have limited rights. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void everyReaderGetsItsMessagesOnceThroughFaults(int seed) {
        Scene scene = scene(seed, seed % 2).start();
        scene.startLoad(Duration.ofMillis(4));
        List.of(0, 2, 4).forEach(i -> limited(scene, "app-" + i));
        List<App> apps = topicReaders(scene, 6);
        scene.run(2_000);

        for (int step = 0; step < apps.size(); step++) {
            int node = 1 + (seed + step) % scene.cluster.machines().size();
            App stopped = apps.get(step).polling(false);
            App seeking = apps.get((step + 3) % apps.size());
            seeking.reader.seek(seeking.reader.position());
            if (step % 2 == 0) {
                scene.cluster.machine(node).pause();
                scene.run(600);
                scene.cluster.machine(node).resume();
            } else {
                scene.cluster.machine(node).kill();
                scene.run(600);
                scene.cluster.start(node);
            }
            scene.cluster.awaitHealthy();
            stopped.polling(true);
            scene.run(500);
        }
        scene.stopLoad();

        assertTopicsRead(scene, apps);
    }

    private static Scene scene(int seed, int relays) {
        return new Scene(seed, relays).topics(batch -> "topic-" + batch % TOPICS);
    }

    private static Scene limited(Scene scene, String client) {
        scene.cluster.clientMachine(client).actAs(new Limited("topic-0", "mine"));
        return scene;
    }

    private static List<App> topicReaders(Scene scene, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> scene.app("app-" + i, reader -> reader.topics("topic-" + i % TOPICS)))
                .toList();
    }

    private static void assertTopicsRead(Scene scene, List<App> apps) {
        for (int i = 0; i < apps.size(); i++) {
            String topic = "topic-" + i % TOPICS;
            scene.assertRead(apps.get(i), 0, sent -> sent.topic().equals(topic));
        }
    }

    private static long feedBytes(SimMachine server) {
        return server.traffic().bytesSent(Service.FEED);
    }
}
