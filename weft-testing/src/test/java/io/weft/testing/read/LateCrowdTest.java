package io.weft.testing.read;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.Service;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Many clients begin late together, and want far more than the links of three brokers carry. Times are simulated.
 *
 * <p>A simulated link sends whole frames in turn, and here one takes milliseconds. So the bounds are wider than those of {@code bench/late-crowd}.
 */
class LateCrowdTest {
    private static final int BATCH_MESSAGES = 8;
    private static final int SECONDS = 10;

    /** One fetch serves them all, so it is what they are sent that must be charged. */
    @Test
    void subscribersOfABrokerAreChargedToo() {
        Scene scene = new Scene(1, 0).valueBytes(1_000).batchMessages(BATCH_MESSAGES);
        scene.start().startLoad(ofMillis(10));
        scene.run(10_000);
        List<App> apps = IntStream.range(0, 30)
                .mapToObj(i ->
                        scene.app("late-" + i, reader -> reader.keyShare(0, 2).from(0)))
                .toList();
        scene.cluster
                .machines()
                .forEach(broker -> scene.cluster.world().network().cap(broker, 6_000_000));
        scene.ackLatenciesNs.clear();

        scene.run(6_000);

        long fed = apps.stream()
                .mapToLong(app -> app.machine.traffic().bytesReceived(Service.FEED))
                .sum();
        double p99 = scene.takeAckP99Ms();
        assertThat(fed).isGreaterThan(5_000_000);
        assertThat(p99).isLessThan(100);
    }

    /** {@code load} is what is published, as a part of one link. There are two copies, so brokers send that once. */
    @ParameterizedTest
    @CsvSource({"40, 12e6, 0.1, 0", "8, 12e6, 0.3, 2"})
    void theyShareWhatPublishersLeave(int clients, double linkBytesPerS, double load, int delayMs) {
        assertShared(clients, linkBytesPerS, load, delayMs, 3, 0.25);
    }

    @Test
    @ExpectedToFail("journal/bugs/read-late-crowd-starves-publishers.md")
    void theyTakeHalfOfItWithinTwiceTheUsualTail() {
        assertShared(40, 12e6, 0.1, 0, 2, 0.5);
    }

    private static void assertShared(
            int clients, double linkBytesPerS, double load, int delayMs, double mostRise, double leastShare) {
        Scene scene = new Scene(1, 0).valueBytes(1_000).batchMessages(BATCH_MESSAGES);
        scene.start();
        if (delayMs > 0) {
            scene.cluster.world().network().setDelay(ofMillis(delayMs));
        }
        scene.cluster.machines().forEach(broker -> {
            scene.cluster.world().network().cap(broker, (long) linkBytesPerS);
            broker.disk().setSyncTime(ofMillis(1));
        });
        scene.startLoad(ofNanos((long) (BATCH_MESSAGES * 1e12 / (load * linkBytesPerS))));
        scene.run(2_000);
        scene.takeAckP99Ms();
        scene.run(6_000);
        double usualMs = scene.takeAckP99Ms();

        List<App> apps = IntStream.range(0, clients)
                .mapToObj(i ->
                        scene.app("late-" + i, reader -> reader.useRelays(false).from(0)))
                .toList();
        for (int tenth = 0; tenth < 10 * SECONDS; tenth++) {
            scene.run(100);
            apps.forEach(app -> app.messages.clear());
        }

        double duringMs = scene.takeAckP99Ms();
        LongSummaryStatistics read =
                apps.stream().mapToLong(app -> 1_000 * app.reader.position()).summaryStatistics();
        long fetched = apps.stream()
                .mapToLong(app -> app.machine.traffic().bytesReceived(Service.FETCH))
                .sum();
        double ofLeft = read.getSum() / ((3 - load) * linkBytesPerS * SECONDS);
        System.out.printf(
                "%d late clients: p99 %.1f ms and then %.1f, %.2f of what is left, %.2f fetched a byte, least %.2f of the mean (simulated)%n",
                clients,
                usualMs,
                duringMs,
                ofLeft,
                (double) fetched / read.getSum(),
                read.getMin() / read.getAverage());
        assertThat(duringMs).isLessThan(mostRise * usualMs);
        assertThat(ofLeft).isGreaterThan(leastShare);
        assertThat((double) fetched).isLessThan(1.5 * read.getSum());
        assertThat((double) read.getMin()).isGreaterThan(read.getAverage() / 3);
    }
}
