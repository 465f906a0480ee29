package io.weft.testing.read;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.ReaderBuilder;
import io.weft.core.store.StoredCopies;
import io.weft.protocol.memory.MemoryUse;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** More readers want large messages over thin links than the nodes have memory for. */
class CrowdedReadersTest {
    private static final int VALUE_BYTES = 1_000_000;
    private static final int MESSAGES = 2;
    private static final int READERS = 12;
    private static final long THIN_BYTES_PER_S = 300_000;

    enum Way {
        DIRECT(0, reader -> reader),
        FILTERED(0, reader -> reader.topics("topic-1")),
        RELAYED(2, reader -> reader),
        SUBSCRIBED(0, reader -> reader.topics("topic-1"));

        final int relays;
        final UnaryOperator<ReaderBuilder> settings;

        Way(int relays, UnaryOperator<ReaderBuilder> settings) {
            this.relays = relays;
            this.settings = settings;
        }
    }

    private Scene scene;

    @ParameterizedTest
    @EnumSource
    void eachFrameCrossesAReadersThinLinkOnceAndNoReaderCallsItAStall(Way way) {
        start(way);
        List<App> apps = appsOnThinLinks(way);

        assertAllReadWithin(apps, 1.05);
    }

    /** TCP does that after a loss. A frame that has hardly begun may still be asked for elsewhere. */
    @ParameterizedTest
    @EnumSource
    void fewCrossItTwiceIfItStandsStillNowAndThen(Way way) {
        start(way);
        List<App> apps = appsOnThinLinks(way);
        for (int stop = 0; stop < 4; stop++) {
            scene.run(1_500);
            scene.cluster
                    .world()
                    .network()
                    .partition(apps.stream().map(app -> app.machine).toList(), scene.cluster.machines());
            scene.run(700);
            scene.cluster.world().network().heal();
        }

        assertAllReadWithin(apps, 1.2);
    }

    @Test
    void andForReadersWithLimitedRights() {
        soItDoesIfTheNodesLinksAreThin(Way.SUBSCRIBED);
    }

    @ParameterizedTest
    @EnumSource(names = "SUBSCRIBED", mode = EnumSource.Mode.EXCLUDE)
    void soItDoesIfTheNodesLinksAreThin(Way way) {
        start(way);
        scene.cluster.machines().forEach(node -> scene.cluster.world().network().shape(node, 4 * THIN_BYTES_PER_S));

        assertAllReadWithin(
                IntStream.range(0, READERS).mapToObj(number -> app(way, number)).toList(), 1.25);
    }

    @ParameterizedTest
    @EnumSource
    void readersThatStopInTheMiddleOfAFrameLoseTheirRoomToOthers(Way way) {
        start(way);
        pauseReadersInAFrame(way);

        App healthy = app(way, READERS);
        scene.assertReadAll(healthy);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void readersForWhoseFiltersNoFeedServerHasRoomKeepUp(boolean relaysDie) {
        scene = new Scene(1, 2).topics(batch -> "topic-" + batch % 6);
        scene.cluster.machines().forEach(node -> node.limitMemory(MemoryUse.FILTERS, 256 << 10));
        scene.start().startLoad(Duration.ofMillis(100));
        List<App> apps = IntStream.range(0, 60)
                .mapToObj(number -> scene.app(
                        "app" + number,
                        reader -> reader.topics("topic-" + number % 6)
                                .keyShare(number / 6 % 2, 2)
                                .useRelays(true)))
                .toList();
        if (relaysDie) {
            scene.relays.forEach(relay -> scene.cluster.machine(relay).kill());
        }

        for (int look = 0; look < 5; look++) {
            long end = scene.end();
            scene.run(3_000);
            assertThat(apps).allMatch(app -> app.reader.position() >= end);
        }
    }

    @Test
    void readersWhoseEntriesFillTheShareAreNotCutOff() {
        scene = new Scene(1, 0).valueBytes(20).batchMessages(1);
        scene.cluster.machines().forEach(node -> node.limitMemory(MemoryUse.UNSENT_FRAMES, 64 << 10));
        scene.start().publish(20_000);
        List<App> apps = appsOnThinLinks(Way.DIRECT);

        apps.forEach(scene::assertReadAll);
        assertThat(scene.cluster.machines())
                .allMatch(node ->
                        node.host().memory().share(MemoryUse.UNSENT_FRAMES).shortages() == 0);
    }

    @Test
    void aReaderThatStopsIsLeftAloneAndKeepsNoTrimmedCopyOnTheDisk() throws IOException {
        start(Way.DIRECT);
        SimMachine machine = scene.cluster.clientMachine("app-0");
        scene.cluster.world().network().shape(machine, THIN_BYTES_PER_S);
        app(Way.DIRECT, 0);
        scene.run(500);
        machine.pause();
        scene.run(30_000);
        assertThat(sendingReplicas(machine)).isPositive();

        scene.cluster.await(scene.cluster.client("admin").admin().trim(scene.end()));

        scene.run(10_000);
        for (SimMachine node : scene.cluster.machines()) {
            assertThat(StoredCopies.on(node.disk()).values()).allMatch(copy -> copy.readableBytes() < VALUE_BYTES);
        }
        assertThat(sendingReplicas(machine)).as("from memory").isPositive();
    }

    private int sendingReplicas(SimMachine reader) {
        return scene.cluster.machines().stream()
                .mapToInt(node -> node.host().stalledSends(reader))
                .sum();
    }

    private void start(Way way) {
        scene = new Scene(1, way.relays)
                .valueBytes(VALUE_BYTES)
                .batchMessages(1)
                .topics(batch -> "topic-1");
        scene.cluster.set("segment.bytes", "8MiB").set("relay.cache.bytes", "16MiB");
        for (SimMachine node : scene.cluster.machines()) {
            node.limitMemory(MemoryUse.UNSENT_READS, 5 * VALUE_BYTES / 2);
            node.limitMemory(MemoryUse.UNSENT_FRAMES, VALUE_BYTES / 2);
        }
        scene.start();
        for (int message = 0; message < MESSAGES; message++) {
            scene.startLoad(ofSeconds(100));
            scene.stopLoad();
        }
    }

    private App app(Way way, int number) {
        if (way == Way.SUBSCRIBED) {
            scene.cluster.clientMachine("app-" + number).actAs(new Limited("topic-1", "none"));
        }
        return scene.app(
                "app-" + number,
                reader -> way.settings.apply(reader).fromStart().stallTimeout(ofSeconds(2)));
    }

    private List<App> appsOnThinLinks(Way way) {
        return IntStream.range(0, READERS)
                .mapToObj(number -> {
                    scene.cluster
                            .world()
                            .network()
                            .shape(scene.cluster.clientMachine("app-" + number), THIN_BYTES_PER_S);
                    return app(way, number);
                })
                .toList();
    }

    private void pauseReadersInAFrame(Way way) {
        List<App> apps = appsOnThinLinks(way);
        scene.run(500);
        apps.forEach(app -> app.machine.pause());
    }

    private void assertAllReadWithin(List<App> apps, double mostCopies) {
        scene.runUntil(
                "all have read all, or one has failed",
                () -> apps.stream().anyMatch(app -> app.failure != null)
                        || apps.stream().allMatch(app -> app.messages.size() == MESSAGES));
        assertThat(apps).allSatisfy(app -> assertThat(app.failure).isNull());
        apps.forEach(scene::assertReadAll);
        assertThat(apps.stream().mapToLong(App::bytesReceived).sum() / (double) (READERS * MESSAGES * VALUE_BYTES))
                .isBetween(1.0, mostCopies);
    }
}
