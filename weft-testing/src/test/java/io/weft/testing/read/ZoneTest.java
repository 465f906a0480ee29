package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.ReaderBuilder;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Four brokers in two zones, each of which has a copy of everything. */
class ZoneTest {
    private final Map<SimMachine, String> zones = new HashMap<>();

    @ParameterizedTest
    @CsvSource({"0, 1, false", "0, 1, true", "0, 3, true", "4, 3, false", "4, 3, true"})
    void whatIsReadStaysInItsZone(int relays, int readersInAZone, boolean filtered) {
        Scene scene = start(relays);
        List<App> apps = new ArrayList<>();
        for (int i = 0; i < 2 * readersInAZone; i++) {
            apps.add(app(scene, i, reader -> filtered ? reader.topics("topic-1") : reader));
        }
        scene.startLoad(Duration.ofMillis(2));
        scene.run(3_000);
        long[] bytes = {0, 0};
        scene.cluster.world().network().intercept(frame -> {
            if (frame.type() == FrameType.CHUNK || frame.service() == Service.FETCH) {
                bytes[zones.get(frame.from()).equals(zones.get(frame.to())) ? 0 : 1] +=
                        frame.body().readableBytes();
            }
            return Verdict.DELIVER;
        });
        scene.run(2_000);
        scene.stopLoad();

        apps.forEach(scene::assertReadAll);
        assertThat(bytes[1]).isLessThan(bytes[0] / 20);
    }

    @Test
    void aReaderGoesOnInAnotherZoneWhenItCannotReachItsOwn() {
        Scene scene = start(0);
        App app = app(scene, 0, reader -> reader);
        scene.startLoad(Duration.ofMillis(2));
        scene.run(1_000);
        List<SimMachine> own = scene.cluster.machines().stream()
                .filter(node -> zones.get(node).equals("zone-0"))
                .toList();
        scene.cluster.world().network().partition(List.of(app.machine), own);
        scene.run(3_000);
        scene.stopLoad();

        scene.assertReadAll(app);
        assertThat(app.longestStall()).isLessThan(Duration.ofMillis(600));
    }

    private Scene start(int relays) {
        Scene scene = new Scene(1, relays).valueBytes(1024).topics(batch -> "topic-1");
        scene.cluster.addNode("broker");
        for (int node = 1; node <= scene.cluster.machines().size(); node++) {
            scene.cluster.set(node, "rack", "zone-" + node % 2);
            zones.put(scene.cluster.machine(node), "zone-" + node % 2);
        }
        return scene.start();
    }

    private App app(Scene scene, int number, UnaryOperator<ReaderBuilder> settings) {
        App app = scene.rack("zone-" + number % 2).app("app-" + number, settings);
        zones.put(app.machine, "zone-" + number % 2);
        return app;
    }
}
