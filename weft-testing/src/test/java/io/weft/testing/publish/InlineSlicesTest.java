package io.weft.testing.publish;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of 64 shards orders about half of its part of what a small cluster takes inline. */
class InlineSlicesTest {
    @ParameterizedTest
    @CsvSource({"20, false", "260, true"})
    void aLargeClusterStoresItsSlicesSooner(int nodes, boolean stores) {
        SimCluster cluster = new SimCluster(1, 1).set("shards", "64").set("shard.gather.batches", "0");
        cluster.ids().forEach(voter -> cluster.set(voter, "roles", "root"));
        cluster.addNode("sequencer");
        cluster.addNode("sequencer");
        while (cluster.ids().size() < nodes) {
            cluster.addNode("broker");
        }
        Sender sender = Sender.open(cluster, cluster.start().client("app").publisher());

        sender.sendFor(ofSeconds(2), 3_000, 1);
        cluster.world().run(ofSeconds(2));

        Sender.assertAllOrdered(cluster, List.of(sender));
        double stored = cluster.machines().stream()
                .flatMap(node ->
                        requireNonNull(node.host())
                                .metrics()
                                .find("weft.shard.slices")
                                .tag("form", "stored")
                                .counters()
                                .stream())
                .mapToDouble(Counter::count)
                .sum();
        assertThat(stored > 0).as("%.0f stored", stored).isEqualTo(stores);
    }
}
