package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.cli.local.LocalNode;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Backups, restores and recoveries of real nodes. */
@Isolated
class RecoveryCommandsTest {
    @TempDir
    private Path folder;

    @Test
    void aBackupUnderLoadRestoresAtOtherAddressesWhileTheOldClusterRuns() throws Exception {
        Path backup = folder.resolve("backup");
        try (LocalCluster cluster =
                        LocalCluster.temporary(folder, new Layout().nodes(3).faults(1));
                LocalCluster copy =
                        LocalCluster.temporary(folder, new Layout().nodes(3).faults(1));
                Weft weft = cluster.connect();
                Publisher publisher = weft.publisher().name("counter").open()) {
            AtomicBoolean running = new AtomicBoolean(true);
            AtomicLong acknowledged = new AtomicLong();
            Future<?> load = CompletableFuture.runAsync(
                    () -> {
                        for (long i = 0; running.get(); i++) {
                            acknowledged.set(publisher
                                    .publish("t", String.valueOf(i).getBytes(UTF_8))
                                    .join());
                        }
                    },
                    task -> new Thread(task).start());
            Cli old = Cli.at(cluster.servers());
            old.run("groups reset g --to 0").expect(0);
            old.run("admin backup", backup).expect(0);
            assertThat(Files.getPosixFilePermissions(backup)).isEqualTo(PosixFilePermissions.fromString("rwx------"));
            try (FileChannel other = FileChannel.open(backup.resolve("lock"), StandardOpenOption.WRITE)) {
                other.lock();
                assertThat(old.run("admin backup", backup).expect(1).err()).contains("another backup");
            }
            long confirmed = acknowledged.get();
            old.run("admin backup", backup).expect(0);

            for (LocalNode node : copy.nodes()) {
                node.kill();
                node.wipe();
                old.run("restore --config", node.settingsFile(), backup).expect(0);
            }
            copy.up();
            running.set(false);
            load.get();

            Cli restored = Cli.at(copy.servers());
            List<String> lines = restored.run("read --group g").expect(0).lines();
            assertThat(lines)
                    .hasSizeGreaterThan((int) confirmed)
                    .isEqualTo(IntStream.range(0, lines.size())
                            .mapToObj(String::valueOf)
                            .toList());
            try (Weft after = copy.connect();
                    Publisher resumed = after.publisher().name("counter").open()) {
                assertThat(after.history()).isNotEqualTo(weft.history());
                assertThat(resumed.orderedBefore()).isEqualTo(lines.size());
                long holeEnd = after.log().bounds().end();
                assertThat(after.admin().status().join().messages()).isEqualTo(lines.size());
                assertThat(resumed.publish("t", new byte[1]).join()).isEqualTo(holeEnd);
            }
        }
    }

    @Test
    void withEveryDiskLostThePlanNamesTheLossAndATrimOfAllGoesOn() throws Exception {
        int port = Layout.freePorts(10);
        Layout layout = new Layout().nodes(5).faults(1).port(port).set("kafka.port", String.valueOf(port + 5));
        IntStream.rangeClosed(1, 5).forEach(node -> layout.set(node, "roles", node <= 3 ? "root,sequencer" : "broker"));
        try (LocalCluster cluster = LocalCluster.temporary(folder, layout)) {
            Cli weft = Cli.at(cluster.node(1).address());
            weft.feed("a\nb\nc\n", "publish").expect(0);
            assertThat(weft.run("admin recover").expect(1).err()).contains("nothing to recover");

            loseDisks(cluster);
            weft.run("admin recover").expect(2);
            assertThat(weft.run("admin trim 3").expect(0).err()).contains("refused until you confirm");
            assertThat(weft.feed("e\n", "publish --acks").expect(0).lines()).containsExactly("3");
            assertThat(weft.run("admin recover").expect(2).out()).contains("confirms the loss");
            weft.run("admin recover --accept-data-loss").expect(0);
            assertThat(weft.feed("", "publish --name n").expect(1).err()).contains("may have lost this name's count");
            assertThat(weft.feed("f\n", "publish --acks --name n --trust-input")
                            .expect(0)
                            .lines())
                    .containsExactly("4");

            loseDisks(cluster);
            Cli.Ran plan = weft.run("admin recover").expect(2);
            assertThat(plan.out()).contains("gives up 2 of the messages from position 3 to 5", "positions 3 to 4");
            assertThat(weft.run("admin recover --accept-data-loss --plan 0")
                            .expect(1)
                            .err())
                    .contains("no longer that of plan");
            weft.run("admin recover --accept-data-loss").expect(0);
            weft.feed("d\n", "publish").expect(0);
            assertThat(weft.run("read").expect(0).lines()).containsExactly("d");
            assertThat(firstForKafka(port + 5).offset()).isEqualTo(5);
        }
    }

    @Test
    void oneCommandGivesBothConsents() throws Exception {
        Layout layout = new Layout().nodes(5).faults(1);
        IntStream.rangeClosed(1, 5).forEach(node -> layout.set(node, "roles", node <= 3 ? "root,sequencer" : "broker"));
        try (LocalCluster cluster = LocalCluster.temporary(folder, layout)) {
            Cli weft = Cli.at(cluster.node(1).address());
            weft.feed("a\nb\n", "publish --name n").expect(0);
            String history;
            try (Weft before = cluster.connect()) {
                history = before.history();
            }
            loseDisks(cluster);

            Cli.Ran recovery = weft.run("admin recover --accept-data-loss --accept-repeats --history-id", history);

            assertThat(recovery.expect(0).err()).contains("in a new history", "Every name can be opened");
            weft.feed("c\n", "publish --name n").expect(0);
        }
    }

    @Test
    void aTokenThatCannotBeCheckedIsToldWhatWorks() throws Exception {
        try (LocalCluster cluster =
                LocalCluster.temporary(folder, new Layout().nodes(3).faults(1).secure(true))) {
            for (LocalNode node : cluster.nodes()) {
                node.kill();
            }
            cluster.node(1).start();
            cluster.node(2).start();
            Cli secure = Cli.at(cluster.node(1).address())
                    .with("WEFT_CA_FILE", cluster.folder().resolve("ca.pem"));
            Cli token = secure.with("WEFT_TOKEN_FILE", cluster.folder().resolve("admin.token"));
            Cli node = secure.with("WEFT_CERT_FILE", cluster.folder().resolve("node-1.pem"))
                    .with("WEFT_KEY_FILE", cluster.folder().resolve("node-1.key"));
            for (int tries = 0; !node.run("status").err().contains("run `weft admin recover`"); tries++) {
                assertThat(tries).isLessThan(60);
            }

            assertThat(token.run("status").expect(1).err()).contains("--tls-cert node-1.pem");
            assertThat(token.run("admin recover").expect(1).err()).contains("--tls-cert node-1.pem");
            assertThat(node.run("admin recover --accept-data-loss --accept-repeats")
                            .expect(1)
                            .err())
                    .contains("--accept-repeats needs a leader");
            assertThat(node.run("admin recover --accept-data-loss").expect(0).out())
                    .contains("ends at position 0");
            token.feed("a\n", "publish").expect(0);
        }
    }

    private static ConsumerRecord<String, String> firstForKafka(int port) {
        Map<String, Object> settings = Map.of("bootstrap.servers", "127.0.0.1:" + port);
        try (KafkaConsumer<String, String> consumer =
                new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            TopicPartition partition = new TopicPartition("default", 0);
            consumer.assign(List.of(partition));
            consumer.seek(partition, 3);
            return consumer.poll(Duration.ofSeconds(30)).iterator().next();
        }
    }

    private static void loseDisks(LocalCluster cluster) throws IOException {
        for (LocalNode node : cluster.nodes()) {
            node.kill();
        }
        cluster.node(4).wipe();
        cluster.node(5).wipe();
        for (LocalNode node : cluster.nodes()) {
            node.start();
        }
        Cli weft = Cli.at(cluster.node(1).address());
        for (int tries = 0; !weft.run("status").out().contains("lost all their copies"); tries++) {
            assertThat(tries).isLessThan(60);
        }
    }
}
