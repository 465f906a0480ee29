package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.batch.Routing;
import io.weft.protocol.net.Service;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.Traffic;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A relay, or the node that gives a reader its entries, turns slow and stays alive. Neither holds a copy or a vote. */
class SlowSourceTest {
    @ParameterizedTest
    @CsvSource({
        "relay, delay",
        "relay, loss",
        "relay, link",
        "relay, processor",
        "index, delay",
        "index, loss",
        "index, link",
        "index, processor"
    })
    void theReaderLeavesWithinASecondAndStaysAway(String source, String fault) {
        boolean relayed = source.equals("relay");
        Service service = relayed ? Service.FEED : Service.INDEX;
        Scene scene = new Scene(3, 4).valueBytes(1024).start();
        scene.cluster.world().network().setDelay(Duration.ofNanos(500_000));
        App app;
        SimMachine slow;
        int attempt = 0;
        do {
            app = scene.app("app-" + attempt++, reader -> reader.keyShare(0, 2).useRelays(relayed));
            slow = busiestRelay(scene, service);
            if (slow == null) {
                scene.cluster.await(app.close());
            }
        } while (slow == null);
        long usualNs = deliveryP99Ns(scene, app, 2_000);

        slowDown(scene, slow, fault, relayed ? 200_000 : 20_000);
        scene.run(1_000);

        assertThat(deliveryP99Ns(scene, app, 4_000)).isLessThan(usualNs * 3 / 2);
        scene.stopLoad();
        scene.assertRead(app, 0, sent -> Routing.ofKey(sent.key()) % 2 == 0);
    }

    /** A crowd sends few echoes, since the frames show that its relay is well. It must leave a slow one as soon all the same. */
    @ParameterizedTest
    @ValueSource(strings = {"delay", "loss", "link", "processor"})
    void aCrowdThatSparesItsEchoesLeavesAsSoon(String fault) {
        Scene scene = new Scene(3, 4).valueBytes(1024);
        scene.cluster.set("relay.threads", "1");
        scene.start().cluster.world().network().setDelay(Duration.ofNanos(500_000));
        List<App> apps = IntStream.range(0, 6)
                .mapToObj(i ->
                        scene.app("app-" + i, reader -> reader.keyShare(0, 2).useRelays(true)))
                .toList();
        SimMachine slow = busiestRelay(scene, Service.FEED);
        Traffic traffic = scene.cluster.clientMachine("app-0").traffic();
        long bytesBefore = traffic.bytesSent(Service.FEED);
        long usualNs = deliveryP99Ns(scene, apps.get(0), 2_000);
        assertThat(traffic.bytesSent(Service.FEED) - bytesBefore).isLessThan(80);

        slowDown(scene, slow, fault, 6 * 200_000);
        scene.run(1_000);

        for (App app : apps) {
            assertThat(deliveryP99Ns(scene, app, 700)).isLessThan(usualNs * 3 / 2);
        }
        scene.stopLoad();
        apps.forEach(app -> scene.assertRead(app, 0, sent -> Routing.ofKey(sent.key()) % 2 == 0));
    }

    /** Null if the readers take nothing of this service from a relay. */
    private static SimMachine busiestRelay(Scene scene, Service service) {
        long[] before = scene.relays.stream()
                .mapToLong(relay -> scene.cluster.machine(relay).traffic().bytesSent(service))
                .toArray();
        scene.startLoad(Duration.ofMillis(2));
        scene.run(1_000);
        long[] sent = IntStream.range(0, before.length)
                .mapToLong(i ->
                        scene.cluster.machine(scene.relays.get(i)).traffic().bytesSent(service) - before[i])
                .toArray();
        return IntStream.range(0, sent.length)
                .filter(i -> sent[i] > 5_000)
                .boxed()
                .max(Comparator.comparingLong(i -> sent[i]))
                .map(i -> scene.cluster.machine(scene.relays.get(i)))
                .orElse(null);
    }

    static void slowDown(Scene scene, SimMachine slow, String fault, long thinBytesPerS) {
        switch (fault) {
            case "delay" -> scene.cluster.world().network().slow(slow, Duration.ofMillis(30));
            case "loss" -> scene.cluster.world().network().lose(slow, 2);
            case "link" -> scene.cluster.world().network().cap(slow, thinBytesPerS);
            default -> slow.starve(Duration.ofMillis(10), Duration.ofMillis(50));
        }
    }

    static long deliveryP99Ns(Scene scene, App app, long ms) {
        int first = app.messages.size();
        scene.run(ms);
        int end = app.messages.size();
        scene.run(100);
        assertThat(end - first).isGreaterThan((int) ms);
        long[] waitsNs = IntStream.range(first, end)
                .mapToLong(i -> app.timesNs.get(i)
                        - scene.log.get(app.messages.get(i).position()).sentNs())
                .sorted()
                .toArray();
        return waitsNs[waitsNs.length * 99 / 100];
    }
}
