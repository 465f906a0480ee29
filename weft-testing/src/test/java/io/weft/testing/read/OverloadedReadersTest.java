package io.weft.testing.read;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Internals;
import io.weft.client.Message;
import io.weft.client.Weft;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.index.IndexMessages.FollowSelected;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers on a cluster that is late for reasons that they do not cause. */
class OverloadedReadersTest {
    private static final Duration LATE = Duration.ofMillis(80);
    private static final int MESSAGE_BYTES = 16 << 10;
    /** The links have no limit, so nothing but the brokers' budgets holds the readers back. */
    @Test
    void readersThatAreBehindCatchUpThoughTheDisksAreNoisy() {
        Scene scene = new Scene(1, 0).valueBytes(8_000).batchMessages(1);
        scene.cluster.set("segment.bytes", "1MiB");
        scene.start();
        scene.startLoad(ofMillis(2));
        scene.run(4_000);
        LateReadersTest.stallNowAndThen(scene.cluster);
        List<App> apps = IntStream.range(0, 8)
                .mapToObj(i -> scene.app("late-" + i, reader -> reader.from(0).useRelays(false)))
                .toList();

        long lag = scene.end();
        for (int tenth = 0; tenth < 400 && lag > 250; tenth++) {
            scene.run(100);
            apps.forEach(app -> app.messages.clear());
            lag = scene.end()
                    - apps.stream()
                            .mapToLong(app -> app.reader.position())
                            .min()
                            .orElseThrow();
        }
        assertThat(lag).as("messages behind after 40 s, of 500 a second").isLessThanOrEqualTo(250);
    }

    @Test
    void aCrowdOfFilteredReadersThatAreBehindSharesItsScans() {
        Scene scene = new Scene(1, 0).batchMessages(1).start();
        scene.topics(batch -> "topic-" + batch % 60).publish(3_000);
        scene.run(1_000);
        double before = scene.cluster.metric("weft.index.scanned");
        Loop loop = Objects.requireNonNull(scene.cluster.machine(2).host()).newLoop("crowd");
        List<Session> sessions = new ArrayList<>();
        Set<Session> served = new HashSet<>();
        Routes routes = new Routes().onFrame(FrameType.EPOCHS, (session, frame) -> {
            if (frame.readableBytes() > Long.BYTES) {
                served.add(session);
            }
        });
        Endpoint server = new Endpoint(scene.cluster.machine(1).address(), Service.INDEX);
        loop.execute(() -> IntStream.range(0, 60).forEach(i -> sessions.add(Session.connect(loop, server, routes))));
        scene.run(100);

        scene.cluster.machine(1).pause();
        loop.execute(() -> IntStream.range(0, 60)
                .forEach(i -> sessions.get(i)
                        .tell(new FollowSelected(i, 1 << 20, new Filter(List.of("topic-" + i), Slots.ALL)))));
        scene.run(20);
        scene.cluster.machine(1).resume();
        scene.run(100);

        assertThat(served).hasSize(60);
        assertThat(scene.cluster.metric("weft.index.scanned") - before).isBetween(3_000.0, 10 * 3_000.0);
    }

    @Test
    void soDoThoseThatStandSomeWayApart() {
        Scene scene = new Scene(1, 0).batchMessages(1);
        scene.cluster.set("index.cache.bytes", "4KiB");
        scene.start().publish(6_000);
        scene.run(1_000);
        double before = scene.cluster.metric("weft.index.scanned");
        Loop loop = Objects.requireNonNull(scene.cluster.machine(2).host()).newLoop("crowd");
        Endpoint server = new Endpoint(scene.cluster.machine(1).address(), Service.INDEX);
        Routes routes = new Routes().onFrame(FrameType.EPOCHS, (session, frame) -> {});

        loop.execute(() -> IntStream.range(0, 10)
                .forEach(i -> Session.connect(loop, server, routes)
                        .tell(new FollowSelected(100L * i, 1 << 20, new Filter(List.of("topic-" + i), Slots.ALL)))));
        scene.run(5_000);

        assertThat(scene.cluster.metric("weft.index.scanned") - before).isBetween(6_000.0, 3 * 6_000.0);
    }

    /** The replays have spent the brokers' budgets. One is a subscriber that has not polled for a while. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void subscribersAtTheTailDoNotWaitBehindReplays(boolean theyStumble) {
        Scene scene = new Scene(1, 0).valueBytes(4_000).batchMessages(1).topics(batch -> "t");
        scene.cluster.set("segment.bytes", "512KiB").set("push.readers", "0");
        scene.start().startLoad(ofMillis(1));
        List<App> apps = IntStream.range(0, 4)
                .mapToObj(
                        i -> scene.app("app-" + i, reader -> reader.topics("t").bufferBytes(1 << 20)))
                .toList();
        scene.run(3_000);
        assertThat(apps).allMatch(app -> app.machine.traffic().bytesReceived(Service.FEED) > 1 << 20);
        apps.get(0).polling(false);
        scene.run(6_000);
        LateReadersTest.spendBudgets(scene.cluster);
        apps.get(0).polling(true);
        if (theyStumble) {
            apps.forEach(app -> app.machine.pause());
            scene.run(1_000);
            apps.forEach(app -> app.machine.resume());
        }
        scene.run(2_000);

        assertThat(scene.end() - apps.get(0).reader.position()).isGreaterThan(4_000);
        assertThat(apps.subList(1, 4))
                .allSatisfy(
                        app -> assertThat(scene.end() - app.reader.position()).isLessThan(50));
    }

    @Test
    void aRepairDoesNotWaitBehindReaders() {
        Scene scene = new Scene(1, 0).valueBytes(50_000).batchMessages(4);
        SimCluster cluster = scene.cluster.set("segment.bytes", "512KiB");
        scene.start().publish(100);
        scene.run(3_000);
        LateReadersTest.spendBudgets(cluster);
        cluster.machine(3).kill();
        scene.run(1_000);

        cluster.awaitStatus("repair has ended", report -> report.ready() && report.underReplicatedSegments() == 0);
        assertThat(cluster.metric("weft.store.repaired.bytes")).isGreaterThan(200_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aGroupThatSharesKeysMissesNothingAndKeepsEachKeysOrderWhileAllAreStarved(long seed) {
        Scene scene = new Scene(seed, 0).start();
        List<App> members = new ArrayList<>();
        scene.startLoad(ofMillis(5));
        scene.cluster.ids().forEach(id -> scene.cluster.machine(id).starve(ofMillis(10), ofMillis(60 + 13 * id)));
        for (int i = 0; i < 6; i++) {
            App member = scene.app(
                            "member-" + i,
                            reader -> reader.group("shared").sharedByKey().fromStart())
                    .committing();
            member.machine.starve(ofMillis(10), ofMillis(100 + 70 * i));
            members.add(member);
            scene.run(1_000);
        }
        members.get(0).machine.kill();
        scene.run(1_000);
        scene.stopLoad();
        scene.runUntil("the group has read everything", () -> {
            Set<Long> read = new HashSet<>();
            if (members.stream().mapToInt(member -> member.messages.size()).sum() >= scene.log.size()
                    && members.stream().skip(1).allMatch(member -> member.reader.position() == scene.end())) {
                members.forEach(member -> read.addAll(member.positions()));
            }
            return read.size() == scene.log.size();
        });

        members.forEach(scene::assertUnchanged);
        record Delivery(long ns, Message message) {}
        Set<Long> seen = new HashSet<>();
        Map<ByteBuffer, Long> lastOfKey = new HashMap<>();
        members.stream()
                .flatMap(member -> IntStream.range(0, member.messages.size())
                        .mapToObj(i -> new Delivery(member.timesNs.get(i), member.messages.get(i))))
                .sorted(Comparator.comparingLong(Delivery::ns))
                .map(Delivery::message)
                .filter(message -> seen.add(message.position()))
                .forEach(message -> {
                    Long before = lastOfKey.put(ByteBuffer.wrap(message.key()), message.position());
                    assertThat(before == null ? -1 : before).isLessThan(message.position());
                });
    }

    /** A reader that is behind fetches from many brokers at once, of which some are always late. */
    @Test
    void aClientWithOneLoopReadsOnWhileAFewFetchesAreLate() {
        Scene scene = new Scene(1, 0).valueBytes(MESSAGE_BYTES);
        for (int i = 0; i < 9; i++) {
            scene.cluster.addNode("broker");
        }
        scene.cluster.set("segment.bytes", "1MiB").set("index.cache.bytes", "1MiB");
        scene.start().publish(8_000);
        scene.run(3_000);
        SimMachine machine = scene.cluster.clientMachine("app");
        scene.cluster.world().network().cap(machine, 1_000_000_000);
        scene.cluster
                .world()
                .network()
                .intercept(frame -> frame.type() == FrameType.BYTES
                                && frame.to() == machine
                                && scene.cluster.world().random().nextInt(20) == 0
                        ? Verdict.delay(LATE)
                        : Verdict.DELIVER);
        Weft weft = Internals.on(
                List.of(machine.newLoop()), List.of(scene.cluster.machine(2).address()));

        App app = new App(
                scene.cluster.world(),
                machine,
                scene.cluster.await(weft.reader().openAsync()));
        scene.assertReadAll(app);

        long tookNs = app.timesNs.get(app.timesNs.size() - 1) - app.timesNs.get(2_000);
        double bytesPerS = (scene.end() - 2_000.0) * MESSAGE_BYTES / tookNs * 1e9;
        assertThat(bytesPerS).isGreaterThan(2.7e8);
    }
}
