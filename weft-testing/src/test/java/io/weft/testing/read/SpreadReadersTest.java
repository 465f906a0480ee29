package io.weft.testing.read;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.Service;
import io.weft.testing.sim.SimMachine;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Eight brokers with limited links share what readers take, though the load is light for their disks. Times are simulated. */
class SpreadReadersTest {
    private static final long LINK_BYTES_PER_S = 50_000_000;

    /** 40 MB/s, with a copy and six readers, take most of all links. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noBrokerSendsMuchMoreThanItsShareToSixReaders(boolean maySubscribe) {
        Scene scene = loaded(40);
        List<App> apps = IntStream.range(0, 6)
                .mapToObj(i -> scene.app("reader-" + i, reader -> reader.useRelays(maySubscribe)))
                .toList();
        run(scene, apps, 40);

        LongSummaryStatistics sent = sentIn(scene, apps, 20);

        long lag = scene.end()
                - apps.stream().mapToLong(app -> app.reader.position()).min().orElseThrow();
        System.out.printf(
                "Brokers sent %.0f MB/s on average, and %.0f at most (simulated)%n",
                sent.getAverage() / 2e6, sent.getMax() / 2e6);
        assertThat((double) sent.getMax()).isLessThan(1.5 * sent.getAverage());
        assertThat(lag).as("messages, of which 50 ms have 500").isLessThan(500);
    }

    @Test
    void aLightLoadWithOneReaderStillGathers() {
        Scene scene = loaded(8);
        List<App> apps = List.of(scene.app("reader", reader -> reader));
        run(scene, apps, 40);

        LongSummaryStatistics sent = sentIn(scene, apps, 10);

        assertThat((double) sent.getMax()).isGreaterThan(4 * sent.getAverage());
    }

    private static Scene loaded(int mbPerS) {
        Scene scene = new Scene(1, 0).valueBytes(4_000).batchMessages(mbPerS / 4);
        IntStream.range(3, 8).forEach(i -> scene.cluster.addNode("broker"));
        scene.start(16, publisher -> publisher);
        scene.cluster
                .machines()
                .forEach(broker -> scene.cluster.world().network().cap(broker, LINK_BYTES_PER_S));
        scene.startLoad(ofMillis(1));
        return scene;
    }

    private static LongSummaryStatistics sentIn(Scene scene, List<App> apps, int tenths) {
        List<SimMachine> brokers = scene.cluster.machines();
        long[] before = brokers.stream().mapToLong(SpreadReadersTest::sent).toArray();
        run(scene, apps, tenths);
        return IntStream.range(0, before.length)
                .mapToLong(i -> sent(brokers.get(i)) - before[i])
                .summaryStatistics();
    }

    private static long sent(SimMachine broker) {
        return Arrays.stream(Service.values())
                .mapToLong(broker.traffic()::bytesSent)
                .sum();
    }

    private static void run(Scene scene, List<App> apps, int tenths) {
        for (int tenth = 0; tenth < tenths; tenth++) {
            scene.run(100);
            apps.forEach(app -> app.messages.clear());
            scene.log.headMap(Math.max(0, scene.end() - 1)).clear();
        }
    }
}
