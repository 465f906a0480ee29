package io.weft.testing.read;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.ReaderBuilder;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Heads gather once for many readers, in stripes that widen and narrow as those come and go. */
class StripesTest {
    private static final int BYTES = 1024;

    /** A reader, and what it must get. */
    private record Follower(App app, long from, Predicate<Scene.Sent> wanted) {}

    @Test
    void theBrokersSendTheLogOnceForManyGroupsThatShareKeys() {
        Scene scene = oneTopic(1, 0).start();
        List<App> apps = shares(scene, 5, 4);
        scene.startLoad(Duration.ofMillis(4));
        scene.run(3_000);

        assertThat(servedPerByte(scene, 1_000)).isBetween(0.9, 1.2);
        scene.stopLoad();
        assertSharesRead(scene, apps, 4);
    }

    @Test
    void aCrowdThatReadsEverythingGoesToHeadsThoughThereIsNoRelay() {
        Scene scene = oneTopic(2, 0).start();
        List<App> apps = shares(scene, 12, 1);
        scene.startLoad(Duration.ofMillis(4));
        scene.run(5_000);

        assertThat(servedPerByte(scene, 1_000)).isBetween(0.9, 1.2);
        scene.stopLoad();
        apps.forEach(scene::assertReadAll);
    }

    @Test
    void lateMembersShareWhatIsGatheredForThem() {
        Scene scene = oneTopic(3, 0).start();
        scene.publish(2_000);
        List<App> apps = shares(scene, 6, 2);
        assertSharesRead(scene, apps, 2);

        // The first of each share find no company yet, and read for themselves.
        assertThat(scene.cluster.metric("weft.store.served.bytes") / (scene.end() * BYTES))
                .isLessThan(3);
    }

    @Test
    void aStripeNarrowsWhenItsOtherReadersHaveLeft() {
        Scene scene = new Scene(4, 1)
                .valueBytes(BYTES)
                .topics(batch -> "topic-" + batch % 4)
                .start();
        List<App> apps = IntStream.range(0, 4)
                .mapToObj(i -> scene.app(
                        "app-" + i, reader -> reader.topics("topic-" + i).useRelays(true)))
                .toList();
        scene.startLoad(Duration.ofMillis(4));
        scene.run(2_000);
        assertThat(servedPerByte(scene, 1_000)).isBetween(0.9, 1.2);

        apps.subList(1, 4).forEach(app -> scene.cluster.await(app.close()));
        scene.run(7_000);

        assertThat(servedPerByte(scene, 1_000)).isBetween(0.15, 0.35);
        scene.stopLoad();
        scene.assertRead(apps.get(0), 0, sent -> sent.topic().equals("topic-0"));
    }

    @Test
    void aFetchThatNeverEndsHoldsUpOnlyTheReadersThatNeedIt() {
        Scene scene = new Scene(5, 1).topics(batch -> "topic-" + batch % 2);
        scene.cluster.set("push.readers", "0");
        scene.start();
        List<App> apps = IntStream.range(0, 2)
                .mapToObj(i -> scene.app(
                        "app-" + i, reader -> reader.topics("topic-" + i).useRelays(true)))
                .toList();
        scene.startLoad(Duration.ofMillis(4));
        scene.run(2_000);
        boolean[] losing = {true};
        scene.cluster
                .world()
                .network()
                .intercept(frame -> losing[0]
                                && frame.type() == FrameType.BYTES
                                && frame.to() == scene.cluster.machine(scene.relays.get(0))
                                && frame.body().toString(ISO_8859_1).contains("topic-1")
                        ? Verdict.DROP
                        : Verdict.DELIVER);
        long served = scene.cluster.machine(scene.relays.get(0)).traffic().bytesSent(Service.FEED);
        scene.run(1_100);

        assertThat(scene.end() - apps.get(0).reader.position()).isLessThan(100);
        assertThat(scene.end() - apps.get(1).reader.position()).isGreaterThan(1_000);
        assertThat(scene.cluster.machine(scene.relays.get(0)).traffic().bytesSent(Service.FEED))
                .isGreaterThan(served);
        losing[0] = false;
        scene.stopLoad();
        IntStream.range(0, 2)
                .forEach(i ->
                        scene.assertRead(apps.get(i), 0, sent -> sent.topic().equals("topic-" + i)));
    }

    /** Readers of any topics and slots begin anywhere, also within a batch, stand still and leave, while servers fail. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void everyReaderGetsExactlyItsMessagesWhateverStripesThereAre(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Scene scene = new Scene(seed, 1 + seed % 2).topics(batch -> "topic-" + random.nextInt(4));
        scene.cluster.set("relay.cache.bytes", seed % 3 == 0 ? "8KiB" : "4MiB");
        scene.start(publisher -> publisher.compression(Compression.values()[seed % 3]))
                .publish(500);
        scene.startLoad(Duration.ofMillis(10));
        List<Follower> followers = new ArrayList<>();
        for (int step = 0; step < 30; step++) {
            followers.add(follow(scene, "app-" + step, random));
            App some = followers.get(random.nextInt(followers.size())).app;
            int node = 1 + random.nextInt(scene.cluster.machines().size());
            switch (random.nextInt(10)) {
                case 0, 1, 2 -> some.polling(random.nextBoolean());
                case 3, 4 ->
                    scene.cluster.await(followers
                            .remove(random.nextInt(followers.size()))
                            .app
                            .close());
                case 5 -> {
                    scene.cluster.machine(node).kill();
                    scene.run(400);
                    scene.cluster.start(node);
                    scene.cluster.awaitHealthy();
                }
                default -> scene.run(300);
            }
            scene.run(random.nextInt(300));
        }
        scene.stopLoad();

        followers.forEach(each -> scene.assertRead(each.app.polling(true), each.from, each.wanted));
        assertThat(scene.cluster.metric("weft.relay.sent.bytes")).isPositive();
    }

    private static Follower follow(Scene scene, String name, SplittableRandom random) {
        int chosen = random.nextInt(16);
        List<String> topics = IntStream.range(0, 4)
                .filter(topic -> (chosen & 1 << topic) != 0)
                .mapToObj(topic -> "topic-" + topic)
                .toList();
        int shares = 1 << random.nextInt(3);
        int share = random.nextInt(shares);
        long from = scene.end() - random.nextLong(random.nextBoolean() ? 20 : scene.end());
        App app = scene.app(name, reader -> {
            ReaderBuilder built =
                    reader.from(from).keyShare(share, shares).useRelays(true).bufferBytes(64 << 10);
            return topics.isEmpty() ? built : built.topics(topics.toArray(String[]::new));
        });
        return new Follower(
                app,
                from,
                sent -> (topics.isEmpty() || topics.contains(sent.topic()))
                        && Routing.ofKey(sent.key()) % shares == share);
    }

    private static Scene oneTopic(int seed, int relays) {
        return new Scene(seed, relays).topics(batch -> "t").valueBytes(BYTES).batchMessages(16);
    }

    private static List<App> shares(Scene scene, int groups, int members) {
        return IntStream.range(0, groups * members)
                .mapToObj(i -> scene.app("app-" + i, reader -> reader.keyShare(i % members, members)))
                .toList();
    }

    private static void assertSharesRead(Scene scene, List<App> apps, int members) {
        IntStream.range(0, apps.size())
                .forEach(i ->
                        scene.assertRead(apps.get(i), 0, sent -> Routing.ofKey(sent.key()) % members == i % members));
    }

    /** What the replicas send for each byte that is published meanwhile. */
    private static double servedPerByte(Scene scene, long ms) {
        long from = scene.end();
        double served = scene.cluster.metric("weft.store.served.bytes");
        scene.run(ms);
        return (scene.cluster.metric("weft.store.served.bytes") - served) / ((scene.end() - from) * BYTES);
    }
}
