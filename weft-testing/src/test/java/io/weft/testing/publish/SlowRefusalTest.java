package io.weft.testing.publish;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Publisher;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A message that breaks one of the cluster's limits takes longer to upload than the root's word on that limit holds. */
class SlowRefusalTest {
    private static final int BYTES = 500_000;

    @ParameterizedTest
    @CsvSource({"batch.max.bytes, 64KiB, t, batch.max.bytes", "topics.max, 1, other, no room"})
    void itIsRefusedAtItsFirstCopyAndCostsOnlyItself(String setting, String limit, String topic, String cause) {
        SimCluster cluster = new SimCluster(1, 1)
                .set("segment.bytes", "8MiB")
                .set(setting, limit)
                .start();
        Publisher publisher = cluster.await(cluster.client("app").publisher().openAsync());
        cluster.await(publisher.publish("t", new byte[1]));
        cluster.world().run(ofSeconds(2));
        SimMachine app = cluster.clientMachine("app");
        cluster.world()
                .network()
                .intercept(frame -> frame.from() == app && frame.body().readableBytes() >= 1_500
                        ? Verdict.trickle(
                                ofSeconds(3L * frame.body().readableBytes()).dividedBy(BYTES))
                        : Verdict.DELIVER);

        CompletableFuture<Long> large = publisher.publish(topic, new byte[BYTES]);
        // In one batch they would be split, and the large one would go again alone.
        cluster.world().run(ofSeconds(1));
        CompletableFuture<Long> next = publisher.publish("t", new byte[1]);
        cluster.world().run(ofSeconds(4));

        assertThat(large).isDone();
        assertThatThrownBy(() -> cluster.await(large)).hasMessageContaining(cause);
        assertThat(cluster.await(next)).isEqualTo(1);
    }
}
