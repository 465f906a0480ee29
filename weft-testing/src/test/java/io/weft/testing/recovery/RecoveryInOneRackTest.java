package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.archive.KeptLog;
import io.weft.testing.cluster.SimCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** With {@code racks.min=2} and one rack left, a recovery puts lost batches back from a topic's files. */
class RecoveryInOneRackTest {
    private static final List<Integer> FAR = List.of(4, 5);

    private final KeptLog log = new KeptLog(twoRacks());

    @Test
    void itEnds() throws IOException {
        assertThat(recover()).isCompleted();
        log.reconnect();
        assertThat(log.read("orders")).isEqualTo(log.sent("orders"));
        assertThat(log.cluster.status().waitingFor()).contains("racks.min");
    }

    @Test
    void itEndsOnceTheSettingIsLowered() throws IOException {
        CompletableFuture<?> recovery = recover();

        log.cluster.await(log.cluster.client("operator").admin().changeSettings(Map.of("racks.min", "1")));

        log.cluster.await(recovery);
        log.reconnect();
        assertThat(log.read("orders")).isEqualTo(log.sent("orders"));
    }

    private CompletableFuture<?> recover() throws IOException {
        DamagedArchive damaged = new DamagedArchive(log);
        log.create("orders", Map.of("retention.time", "unlimited", "index.keys", "true"));
        log.publish("plain", 1);
        damaged.restartWithout(List.of());
        log.publish("orders", 100);
        log.world.run(ofSeconds(20));
        damaged.lose(damaged.batchesOf(log.sent().get(50)));
        FAR.forEach(node -> log.cluster.machine(node).kill());
        log.world.run(ofSeconds(20));
        CompletableFuture<?> recovery = damaged.plan().accept();
        log.world.run(ofSeconds(60));
        return recovery;
    }

    private static SimCluster twoRacks() {
        SimCluster cluster = KeptLog.clusterOf(1, false).set("racks.min", "2").set("rack", "near");
        FAR.forEach(node -> cluster.set(cluster.addNode("broker"), "rack", "far"));
        return cluster;
    }
}
