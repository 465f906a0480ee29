package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalNode;
import io.weft.testing.process.Cli;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Kafka's clients that stay running while the cluster begins another history. */
@Isolated
class KafkaHistoryTest {
    @TempDir
    private Path folder;

    @Test
    void row21AProducerAndAMemberThatOutliveARestoreFailAndNewOnesWork() throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, new Layout());
                KafkaProducer<String, String> producer = cluster.producer();
                KafkaConsumer<String, String> member = cluster.consumer("group.id=g", "heartbeat.interval.ms=200")) {
            cluster.create("t", 1);
            Cli weft = Cli.at(cluster.nodes.servers());
            producer.send(new ProducerRecord<>("t", "kept")).get();
            member.subscribe(List.of("t"));
            assertThat(member.poll(Duration.ofSeconds(60))).hasSize(1);
            weft.run("admin backup", folder.resolve("backup")).expect(0);

            LocalNode node = cluster.nodes.node(1);
            node.kill();
            node.wipe();
            weft.run("restore --config", node.settingsFile(), folder.resolve("backup"))
                    .expect(0);
            cluster.nodes.up();

            assertThatThrownBy(() ->
                            producer.send(new ProducerRecord<>("t", "stale")).get())
                    .hasMessageContaining("history");
            assertThatThrownBy(() -> member.poll(Duration.ofSeconds(60))).hasMessageContaining("clusterId");
            try (KafkaProducer<String, String> fresh = cluster.producer()) {
                fresh.send(new ProducerRecord<>("t", "new")).get();
            }
            assertThat(weft.run("read").expect(0).lines()).containsExactly("kept", "new");
        }
    }
}
