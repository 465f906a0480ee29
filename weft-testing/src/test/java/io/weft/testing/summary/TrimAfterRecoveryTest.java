package io.weft.testing.summary;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Trims wait to learn what Kafka's partitions lose, but not for messages that a recovery has given up. */
class TrimAfterRecoveryTest {
    private static final List<Integer> BROKERS = List.of(4, 5, 6);
    private static final List<Partitioned> TOPICS =
            List.of(new Partitioned("orders", 4), new Partitioned("wide", 4096));

    /** The disks are lost before the messages are summarized, or after. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2000})
    void trimsPassWhatWasGivenUp(int beforeLossMs) {
        SimCluster cluster = new SimCluster(1, 1);
        List.of(1, 2, 3).forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        BROKERS.forEach(id -> cluster.addNode("broker"));
        Weft before = cluster.start().client("before");
        cluster.await(before.log().setPartitionsAsync(TOPICS));
        Publisher publisher = cluster.await(before.publisher().openAsync());
        new SplittableRandom(1)
                .ints(3000, 0, 4)
                .mapToObj(partition -> publisher.publish("orders", partition, 0, null, List.of(), null))
                .toList()
                .forEach(cluster::await);
        cluster.world().run(ofMillis(beforeLossMs));
        for (int id : BROKERS) {
            cluster.machine(id).kill();
            cluster.machine(id).disk().wipe();
        }
        BROKERS.forEach(cluster::start);
        cluster.world().run(ofSeconds(10));
        cluster.await(cluster.await(before.admin().planRecovery(work -> {})).accept());
        cluster.awaitHealthy();

        Weft after = cluster.client("after");
        assertThat(cluster.await(after.admin().trim(1500))).isGreaterThanOrEqualTo(1500);
        long last = cluster.await(cluster.await(after.publisher().openAsync()).publish("orders", new byte[1]));
        cluster.await(after.admin().changeSettings(Map.of("retention.time", "1s")));
        cluster.world().run(ofSeconds(5));
        assertThat(cluster.await(after.log().summarizeAsync(TOPICS)).get(0).start())
                .isEqualTo(last + 1);
    }
}
