package io.weft.testing.publish;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Publisher;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaleSizeLimitTest {
    private final SimCluster cluster =
            new SimCluster(1, 1).set("batch.max.bytes", "64KiB").start();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aBrokerThatIsCutOffRefusesNothingByALimitThatHasBeenRaised(int node) {
        SimMachine absent = cluster.machine(node);
        List<SimMachine> others =
                cluster.machines().stream().filter(each -> each != absent).toList();
        cluster.world().network().partition(List.of(cluster.clientMachine("app")), others);
        Publisher publisher = cluster.await(cluster.client("app").publisher().openAsync());
        assertThatThrownBy(() -> cluster.await(publisher.publish("t", new byte[100_000])))
                .hasMessageContaining("batch.max.bytes");

        cluster.world().network().partition(List.of(absent), others);
        cluster.world().run(ofSeconds(2));
        cluster.await(cluster.client("admin").admin().changeSettings(Map.of("batch.max.bytes", "16MiB")));
        CompletableFuture<Long> outcome = publisher.publish("t", new byte[100_000]);
        cluster.world().run(ofSeconds(3));
        cluster.world().network().heal();

        assertThat(cluster.await(outcome)).isZero();
    }
}
