package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.ReaderBuilder;
import io.weft.core.view.Tree;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.feed.Chunks;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Failure;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aReaderOfOnePercentReceivesAboutOnePercent(int relays) {
        readOnePercent(relays, reader -> reader);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void soDoesOneThatKeepsToRelays(int relays) {
        readOnePercent(relays, reader -> reader.useRelays(true));
    }

    private static void readOnePercent(int relays, UnaryOperator<ReaderBuilder> way) {
        Scene scene = new Scene(1, relays).valueBytes(1024);
        scene.start().publish(20_000);
        App all = scene.app("all", reader -> reader);
        App topic = scene.app("topic", reader -> way.apply(reader.topics("topic-7")));
        App keys = scene.app("keys", reader -> way.apply(reader.keyShare(3, 100)));

        scene.assertReadAll(all);
        scene.assertRead(topic, 0, sent -> sent.topic().equals("topic-7"));
        scene.assertRead(keys, 0, sent -> Slots.ofRouting(Routing.ofKey(sent.key())) % 100 == 3);
        assertThat(topic.bytesReceived() / (double) all.bytesReceived()).isBetween(0.007, 0.015);
        assertThat(keys.bytesReceived() / (double) all.bytesReceived()).isBetween(0.007, 0.017);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 8, 9, 11})
    void aFilteredReplayTakesRoundTripsOnlyForWhatItWants(int seed) {
        assertThat(replayNs(seed, reader -> reader.keyShare(0, 8).useRelays(true)))
                .isLessThan(Duration.ofMillis(12 * 40).toNanos());
    }

    @Test
    void aFarFilteredReaderKeepsUp() {
        Scene scene = new Scene(9, 48);
        scene.start();
        scene.cluster.world().network().slow(scene.cluster.clientMachine("app"), Duration.ofMillis(60));
        App app = scene.app("app", reader -> reader.topics("topic-7").useRelays(true));

        scene.publish(40_000);
        long behind = scene.end() - app.reader.position();

        assertThat(behind).isLessThan(5_000);
        scene.assertRead(app, 0, sent -> sent.topic().equals("topic-7"));
    }

    @Test
    void allRelaysShareTheReadersOfTheWholeLog() {
        Scene scene = new Scene(4, 6).valueBytes(1024);
        scene.start();
        List<App> apps = IntStream.range(0, 60)
                .mapToObj(i -> scene.app("app-" + i, reader -> reader))
                .toList();

        scene.publish(500);

        apps.forEach(scene::assertReadAll);
        long logBytes = apps.get(0).bytesReceived();
        assertThat(scene.bytesFromBrokers()).isLessThan(logBytes * 11 / 10);
        assertThat(scene.relays)
                .allSatisfy(relay -> assertThat(
                                scene.cluster.machine(relay).traffic().bytesSent(Service.FEED))
                        .isBetween(3 * logBytes, 25 * logBytes));
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6})
    void relaysDoNotCopyALoneReplay(int seed) {
        Scene scene = new Scene(seed, 6).start();
        scene.publish(40_000);

        scene.assertReadAll(scene.app("replay", reader -> reader));

        assertThat(scene.cluster.metric("weft.relay.pulled.bytes")).isLessThan(scene.bytesFromBrokers() * 1.2);
    }

    @Test
    void relaysTakeInOnlyWhatTheirReadersWant() {
        Scene scene = new Scene(4, 6).start();
        List<App> apps = IntStream.range(0, 6)
                .mapToObj(i -> scene.app(
                        "tail-" + i, reader -> reader.topics("topic-7").useRelays(true)))
                .toList();
        scene.publish(40_000);
        apps.forEach(scene::awaitEnd);

        assertThat(scene.cluster.metric("weft.relay.pulled.bytes")).isPositive().isLessThan(scene.end() * 140 * 0.03);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void longBatchesAreFetchedOnce(int relays) {
        Scene scene = new Scene(2, relays).batchMessages(320).topics(batch -> "topic-3");
        scene.start().publish(20_000);
        scene.cluster.clientMachine("app").actAs(new Limited("topic-3", "mine"));

        scene.assertReadAll(scene.app("app", reader -> reader));

        assertThat(scene.cluster.metric("weft.store.served.bytes") / (scene.end() * 140))
                .isLessThan(1.3);
    }

    @Test
    void aReaderThatHasCaughtUpGetsOnlyHeartbeats() {
        Scene scene = new Scene(9, 1).start();
        scene.publish(20_000);
        App app = scene.app("app", reader -> reader.keyShare(0, 8).useRelays(true));
        scene.awaitEnd(app);
        scene.run(4_000);
        long before = app.bytesReceived();
        scene.run(1_000);
        long heartbeats = (app.bytesReceived() - before) / (Connection.HEADER_BYTES + Chunks.HEADER_BYTES);
        scene.publish(5_000);

        assertThat(heartbeats).isBetween(10L, 45L);
        scene.assertRead(app, 0, sent -> Routing.ofKey(sent.key()) % 8 == 0);
    }

    @ParameterizedTest
    @EnumSource(Compression.class)
    void filtersCompressedBatches(Compression compression) {
        Scene scene = new Scene(2, 1).start(publisher -> publisher.compression(compression));
        scene.publish(2_000);

        scene.assertReadAll(scene.app("all", reader -> reader));
        scene.assertRead(
                scene.app("default", reader -> reader.keyShare(1, 2)), 0, sent -> Routing.ofKey(sent.key()) % 2 == 1);
        scene.assertRead(
                scene.app("half", reader -> reader.keyShare(1, 2).useRelays(true)),
                0,
                sent -> Routing.ofKey(sent.key()) % 2 == 1);
    }

    @Test
    void bytesThatLeaveBrokersStayLevelFromFiveGroupsToThreeHundred() {
        assertThat((double) bytesFromBrokers(300, 3) / bytesFromBrokers(5, 3)).isBetween(0.95, 1.05);
    }

    @Test
    void relaysPullFromEachOther() {
        assertThat((double) bytesFromBrokers(40, 12) / bytesFromBrokers(5, 2)).isBetween(0.95, 1.05);
    }

    @ParameterizedTest
    @ValueSource(strings = {"kill", "pause", "cut off", "slow"})
    void readersMoveOnFromARelay(String fault) {
        Scene scene = new Scene(5, 3).start();
        App all = scene.app("all", reader -> reader.bufferBytes(64 << 10));
        App some = scene.app("some", reader -> reader.keyShare(0, 2).useRelays(true));
        scene.startLoad(Duration.ofMillis(5));
        scene.run(1_000);
        SimMachine relay = senderOf(scene, FrameType.CHUNK, all.machine);
        assertThat(relay.traffic().bytesSent(Service.FEED)).isGreaterThan(10_000);
        switch (fault) {
            case "kill" -> relay.kill();
            case "pause" -> relay.pause();
            case "cut off" ->
                scene.cluster
                        .world()
                        .network()
                        .partition(List.of(relay), scene.cluster.machines().subList(0, 3));
            default -> scene.cluster.world().network().slow(relay, Duration.ofMillis(100));
        }
        scene.run(10_000);
        long behind = scene.end() - all.reader.position();
        scene.stopLoad();

        scene.assertReadAll(all);
        scene.assertRead(some, 0, sent -> Routing.ofKey(sent.key()) % 2 == 0);
        assertThat(behind).isLessThan(2_000);
        assertThat(all.longestStall()).isLessThan(Duration.ofMillis(fault.equals("cut off") ? 3_000 : 500));
    }

    @ParameterizedTest
    @ValueSource(strings = {"kill", "pause", "cut off"})
    void relaysMoveOnFromTheNodeThatGivesThemEntriesAndPlaces(String fault) {
        Scene scene = new Scene(5, 77).start();
        App early = scene.app("early", reader -> reader.keyShare(0, 2).useRelays(true));
        scene.startLoad(Duration.ofMillis(2));
        scene.run(1_000);
        List<SimMachine> children = List.of(senderOf(scene, FrameType.CHUNK, early.machine));
        SimMachine parent = senderOf(scene, FrameType.EPOCHS, children.get(0));
        assertThat(parent).isNotIn(children);
        assertThat(parent.traffic().bytesSent(Service.INDEX)).isPositive();
        switch (fault) {
            case "kill" -> parent.kill();
            case "pause" -> parent.pause();
            default -> scene.cluster.world().network().partition(List.of(parent), children);
        }
        scene.run(4_000);
        scene.stopLoad();
        scene.run(35_000);

        scene.assertRead(early, 0, sent -> Routing.ofKey(sent.key()) % 2 == 0);
        assertThat(early.longestStall()).isLessThan(Duration.ofSeconds(1));
        scene.assertReadAll(scene.app("after the caches have emptied", reader -> reader));
    }

    @Test
    void relaysDoNotAllTakeTheIndexWhenTheRootHasNoLeaderForAWhile() {
        Scene scene = new Scene(5, 77).start();
        scene.run(10_000);
        App app = scene.app("app", reader -> reader.keyShare(0, 2).useRelays(true));
        scene.startLoad(Duration.ofMillis(2));
        scene.run(1_000);
        List<SimMachine> leaves = scene.cluster.machines().subList(Tree.FANOUT, 80);
        LongSupplier epochBytes = () -> leaves.stream()
                .mapToLong(relay -> relay.traffic().bytesReceived(Service.EPOCHS))
                .sum();
        long before = epochBytes.getAsLong();

        List<SimMachine> voters = scene.cluster.machines().subList(0, 3);
        voters.forEach(SimMachine::pause);
        scene.run(1_000);
        voters.forEach(SimMachine::resume);
        scene.run(3_000);
        scene.stopLoad();

        scene.assertRead(app, 0, sent -> Routing.ofKey(sent.key()) % 2 == 0);
        assertThat(epochBytes.getAsLong()).isEqualTo(before);
    }

    @Test
    void readersGoToTheBrokersWhileThereIsNoRelayAndComeBack() {
        Scene scene = new Scene(6, 1).start();
        App app = scene.app("app", reader -> reader);
        int relay = scene.relays.get(0);
        scene.startLoad(Duration.ofMillis(5));
        scene.run(1_000);
        assertThat(app.machine.traffic().bytesReceived(Service.FETCH)).isZero();

        scene.cluster.machine(relay).kill();
        scene.run(6_000);
        assertThat(app.machine.traffic().bytesReceived(Service.FETCH)).isPositive();

        scene.cluster.start(relay);
        scene.run(10_000);
        long fetched = app.machine.traffic().bytesReceived(Service.FETCH);
        scene.run(1_000);
        scene.stopLoad();

        scene.assertReadAll(app);
        assertThat(app.machine.traffic().bytesReceived(Service.FETCH)).isEqualTo(fetched);
    }

    @Test
    void aTinyCacheServesReadersAtManyPlaces() {
        Scene scene = new Scene(7, 1);
        scene.cluster.set("relay.cache.bytes", "4KiB");
        scene.start().publish(6_000);
        List<App> apps = IntStream.range(0, 60)
                .mapToObj(i -> scene.app("app-" + i, reader -> reader.from(i * 93L)))
                .toList();

        for (int i = 0; i < apps.size(); i++) {
            scene.assertRead(apps.get(i), i * 93L, sent -> true);
        }
    }

    @Test
    void aClientGetsOnlyTheTopicsAndGroupsThatItHasTheRightTo() {
        Scene scene = new Scene(8, 0).start();
        scene.publish(3_000);
        for (String name : List.of("any", "named", "other", "grouped", "intruder")) {
            scene.cluster.clientMachine(name).actAs(new Limited("topic-3", "mine"));
        }
        App any = scene.app("any", reader -> reader);
        App other = scene.app("other", reader -> reader.topics("topic-3", "topic-4"));

        for (App app : List.of(
                any,
                scene.app("named", reader -> reader.topics("topic-3")),
                scene.app("grouped", reader -> reader.group("mine")))) {
            scene.assertRead(app, 0, sent -> sent.topic().equals("topic-3"));
        }
        assertThat(any.bytesReceived()).isLessThan(3_000 * 100 / 10);
        assertThat(other.messages).isEmpty();
        assertThat(other.failure.code()).isEqualTo(Failure.Code.DENIED);
        assertThatThrownBy(() -> scene.app("intruder", reader -> reader.group("theirs")))
                .hasMessageContaining("no right to group theirs");
    }

    @Test
    void aMemberWhoseRightsWouldMakeItSkipTheOthersMessagesIsRefused() {
        Scene scene = new Scene(1, 0).start();
        App whole = scene.app("whole", reader -> reader.group("g").sharedByKey());
        scene.cluster.clientMachine("limited").actAs(new Limited("topic-7", "g"));

        assertThatThrownBy(
                        () -> scene.app("limited", reader -> reader.group("g").sharedByKey()))
                .hasMessageContaining("other rights");
        scene.publish(500);
        scene.assertReadAll(whole);

        scene.cluster.await(whole.close());
        App limited = scene.app("limited", reader -> reader.group("g").sharedByKey());
        scene.assertRead(limited, 0, sent -> sent.topic().equals("topic-7"));
    }

    private static SimMachine senderOf(Scene scene, FrameType type, SimMachine to) {
        SimMachine[] server = {null};
        scene.cluster.world().network().intercept(frame -> {
            server[0] = frame.type() == type && frame.to() == to ? frame.from() : server[0];
            return Verdict.DELIVER;
        });
        scene.run(100);
        return server[0];
    }

    /** Simulated time for 40,000 messages over a slow link, with a buffer that holds about a thousand. */
    private static long replayNs(int seed, UnaryOperator<ReaderBuilder> filter) {
        Scene scene = new Scene(seed, 2).start();
        scene.publish(40_000);
        scene.cluster.world().network().slow(scene.cluster.clientMachine("app"), Duration.ofMillis(20));
        App app = scene.app("app", reader -> filter.apply(reader.bufferBytes(200 << 10)));
        scene.awaitEnd(app);
        return scene.cluster.world().nowNs() - app.timesNs.get(0);
    }

    /** For each message. */
    private static long bytesFromBrokers(int groups, int relays) {
        Scene scene = new Scene(3, relays).valueBytes(1024);
        scene.start();
        List<App> apps = IntStream.range(0, groups)
                .mapToObj(i -> scene.app("app-" + i, reader -> reader.group("group-" + i)))
                .toList();
        long before = scene.bytesFromBrokers();
        scene.publish(600);
        apps.forEach(scene::assertReadAll);
        return (scene.bytesFromBrokers() - before) / scene.end();
    }
}
