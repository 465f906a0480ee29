package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.kafka.common.Software;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.recovery.DamagedArchive;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KafkaRollbackTest {
    private static final List<Integer> VOTERS = List.of(1, 2, 3);

    private final KeptLog log = new KeptLog(DamagedArchive.clusterWithOwnVoters(1)
            .set("accept.root.loss", "true")
            .set(1, "kafka.port", "9092"));

    /** The partition's name comes from a later checkpoint, so its last write lies beyond the log's end. */
    @Test
    void aProducerWithoutIdempotenceWritesAfterARollbackOfATrimmedLog() {
        log.create("t", Map.of());
        produce(10);
        log.cluster.await(log.weft.admin().trim(5));
        log.world.run(ofSeconds(12));
        List<SimDisk.Backup> old = VOTERS.stream()
                .map(node -> log.cluster.machine(node).disk().backUp())
                .toList();
        produce(20);
        log.world.run(ofSeconds(90));
        log.cluster.machines().forEach(SimMachine::kill);
        VOTERS.forEach(node -> log.cluster.machine(node).disk().restore(old.get(node - 1)));
        log.cluster.ids().forEach(log.cluster::start);
        log.weft.closeAsync();
        log.world.run(ofSeconds(15));
        new DamagedArchive(log).recover();
        assertThat(log.cluster.withoutHoles(log.cluster.status().end())).isEqualTo(10);

        produce(1);
    }

    private void produce(int records) {
        SimListener.Connection producer = new SimListener(log.cluster, 1).connect(Software.JAVA);
        for (int i = 0; i < records; i++) {
            assertThat(producer.append("t", 0, KafkaRoomTest.batchOf(-1, 0, "v")))
                    .isInstanceOf(Long.class);
        }
    }
}
