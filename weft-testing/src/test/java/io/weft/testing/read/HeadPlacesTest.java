package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.Service;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five topics have three groups of four members each, and there are five relays. */
class HeadPlacesTest {
    private static final int TOPICS = 5;
    private static final int READERS = TOPICS * 12;
    private static final int BYTES = 1024;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void everyByteIsGatheredOnceAndNoRelayDoesMuchMoreThanItsShare(int seed) {
        Scene scene = scene(seed);
        List<App> apps = follow(scene);
        scene.run(15_000);

        long from = scene.end();
        double served = scene.cluster.metric("weft.store.served.bytes");
        long[] before = sent(scene);
        scene.run(4_000);
        double published = (scene.end() - from) * BYTES;

        assertThat((scene.cluster.metric("weft.store.served.bytes") - served) / published)
                .isBetween(0.9, 1.2);
        long[] after = sent(scene);
        for (int relay = 0; relay < after.length; relay++) {
            assertThat((after[relay] - before[relay]) / (3 * published / after.length))
                    .isLessThan(1.5);
        }
        scene.stopLoad();
        apps.forEach(scene::awaitEnd);
    }

    /** Its link has room for half of what it is first given. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void readersLeaveAWeakRelayUntilAllKeepUp(int seed) {
        Scene scene = scene(seed);
        List<App> apps = follow(scene);
        scene.run(8_000);
        long[] before = sent(scene);
        scene.run(1_000);
        long[] after = sent(scene);
        int busiest = IntStream.range(0, after.length)
                .reduce((a, b) -> after[a] - before[a] > after[b] - before[b] ? a : b)
                .orElseThrow();
        scene.cluster
                .world()
                .network()
                .cap(scene.cluster.machine(scene.relays.get(busiest)), (after[busiest] - before[busiest]) / 2);
        scene.run(20_000);

        // That is for longer than a reader keeps away from a server by itself.
        for (int second = 0; second < 70; second++) {
            long end = scene.end();
            scene.run(300);
            assertThat(apps).allSatisfy(app -> assertThat(app.reader.position()).isGreaterThanOrEqualTo(end));
            scene.run(700);
        }
    }

    private static Scene scene(int seed) {
        return new Scene(seed, 5)
                .topics(batch -> "topic-" + batch % TOPICS)
                .valueBytes(BYTES)
                .batchMessages(8)
                .start();
    }

    private static List<App> follow(Scene scene) {
        List<App> apps = IntStream.range(0, READERS)
                .mapToObj(i -> scene.app(
                        "app-" + i,
                        reader -> reader.topics("topic-" + i % TOPICS).keyShare(i / TOPICS % 4, 4)))
                .toList();
        scene.startLoad(Duration.ofMillis(5));
        return apps;
    }

    private static long[] sent(Scene scene) {
        return scene.relays.stream()
                .mapToLong(relay -> scene.cluster.machine(relay).traffic().bytesSent(Service.FEED))
                .toArray();
    }
}
