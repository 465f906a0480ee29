package io.weft.testing.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.admin.RecoveryMessages.RecoveryPlan;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The trim of a stopped log deletes nothing until it has been read, but what it takes is no longer the log's to lose. */
class RecoveryAfterTrimTest {
    private static final List<Integer> BROKERS = List.of(4, 5);

    @Test
    void trimmedMessagesAreNotGivenUpAndSetNoNameBack() {
        SimCluster cluster = new SimCluster(1, 1);
        cluster.ids().forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        BROKERS.forEach(id -> cluster.addNode("broker"));
        Weft weft = cluster.start().client("client");
        cluster.await(weft.admin().changeSettings(Map.of("kafka.partitions", "2")));
        for (String name : List.of("trimmed", "lost")) {
            Publisher publisher = cluster.await(weft.publisher().name(name).openAsync());
            for (int i = 0; i < 100; i++) {
                cluster.await(publisher.publish("topic", new byte[1]));
            }
        }
        BROKERS.forEach(id -> cluster.machine(id).kill());
        cluster.awaitStatus("the log has stopped", report -> !report.ready());
        cluster.await(weft.admin().trim(130));
        BROKERS.forEach(id -> cluster.machine(id).disk().wipe());
        BROKERS.forEach(cluster::start);
        cluster.awaitStatus("the loss is known", report -> report.waitingFor().contains("weft admin recover"));

        RecoveryPlan plan = LossRecoveryTest.recover(cluster);
        cluster.awaitHealthy();

        assertThat(plan.start()).isEqualTo(130);
        assertThat(plan.lostMessages()).isEqualTo(70);
        Weft after = cluster.client("after");
        assertThat(List.of("trimmed", "lost"))
                .map(name ->
                        cluster.await(after.publisher().name(name).openAsync()).orderedBefore())
                .containsExactly(100L, 30L);
    }
}
