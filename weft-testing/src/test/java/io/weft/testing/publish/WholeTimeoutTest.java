package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A message is tried for its whole delivery timeout, and for little longer. */
class WholeTimeoutTest {
    private final SimCluster cluster = new SimCluster(1, 1).start();
    private final Weft weft = cluster.client("app");

    @Test
    void anOutageLosesOnlyTheMessagesThatHaveWaitedThatLong() {
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        cluster.await(publisher.publish("t", new byte[1]));
        cluster.ids().forEach(id -> cluster.machine(id).kill());
        cluster.world().run(ofSeconds(1));
        List<Long> lostAfterMs = new ArrayList<>();

        for (int i = 0; i < 350; i++) {
            long sentNs = cluster.world().nowNs();
            publisher.publish("t", new byte[1]).exceptionally(lost -> {
                lostAfterMs.add((cluster.world().nowNs() - sentNs) / 1_000_000);
                return -1L;
            });
            cluster.world().run(ofMillis(100));
        }
        cluster.ids().forEach(cluster::start);
        cluster.await(publisher.flushAsync());

        assertThat(lostAfterMs).isNotEmpty().allMatch(ms -> ms >= 30_000);
        assertThat(lostAfterMs.subList(0, 30)).allMatch(ms -> ms <= 31_000);
    }

    @Test
    void lingeringTakesNothingFromTheTimeout() {
        Publisher publisher = cluster.await(weft.publisher()
                .deliveryTimeout(ofSeconds(2))
                .linger(ofSeconds(3))
                .openAsync());

        CompletableFuture<Long> position = publisher.publish("t", new byte[1]);
        cluster.world().network().partition(List.of(cluster.clientMachine("app")), cluster.machines());
        cluster.world().run(ofMillis(3_500));
        cluster.world().network().heal();

        assertThat(cluster.await(position)).isZero();
    }
}
