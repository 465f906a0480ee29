package io.weft.testing.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.protocol.wire.Failure;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The root forgets messages while an upgrade waits for a relay that is down. A publisher and a reader sleep through it all. */
class RecoveryInAnUpgradeTest {
    private static final List<Integer> VOTERS = List.of(1, 2, 3);
    private static final String TOPIC = "lines";

    /** Both publishers send so many in one batch and then one more, so that their batches have the same numbers. */
    private static final int FIRST_BATCH = 109;

    enum Loss {
        LOGS_OF_TWO_VOTERS,
        ROLLBACK_OF_ALL_VOTERS
    }

    @ParameterizedTest
    @EnumSource
    void neitherGoesOnInTheNewHistory(Loss loss) throws IOException {
        SimCluster cluster = waitingForARelay();
        Weft reading = cluster.client("reader");
        String before = cluster.await(reading.historyAsync());
        long shared = cluster.status().end();
        Reader reader = cluster.await(reading.reader().from(shared).openAsync());
        List<SimDisk.Backup> old = VOTERS.stream()
                .map(node -> cluster.machine(node).disk().backUp())
                .toList();
        if (loss == Loss.LOGS_OF_TWO_VOTERS) {
            cluster.machine(1).kill();
        } else {
            // The broker gets segments with ids that the old disks do not reach by themselves.
            for (int round = 0; round < 3; round++) {
                restart(cluster, List.of(1, 2, 3, 5));
                cluster.awaitStatus("it has restarted", report -> report.ready());
            }
        }
        Publisher sleeper = open(cluster, "publisher");
        List<String> forgotten = publishTwoBatches(cluster, sleeper, "old-", shared);
        assertThat(read(cluster, reader, forgotten.size())).isEqualTo(forgotten);
        List<SimMachine> clients = List.of(cluster.clientMachine("reader"), cluster.clientMachine("publisher"));
        clients.forEach(SimMachine::pause);
        if (loss == Loss.ROLLBACK_OF_ALL_VOTERS) {
            // Only the broker keeps its disk. If it has no copy of these batches, it needs a second to hear of them.
            cluster.world().run(ofSeconds(2));
        }

        lose(cluster, loss, old);
        assertThat(cluster.node(1).format()).as("the upgrade still waits").isEqualTo(5);
        Publisher successor = open(cluster, "successor");
        List<String> log = new ArrayList<>(publishTwoBatches(cluster, successor, "new-", shared));
        for (int i = 0; i < 200; i++) {
            log.add("later-" + i);
            cluster.await(send(successor, "later-" + i));
        }
        clients.forEach(SimMachine::resume);
        cluster.world().run(ofSeconds(3));

        assertEnded(() -> cluster.await(send(sleeper, "late")));
        assertEnded(() -> read(cluster, reader, 1));
        Weft fresh = cluster.client("fresh");
        assertThat(cluster.await(fresh.historyAsync())).isNotEqualTo(before);
        assertThat(cluster.status().end()).isEqualTo(shared + log.size());
        assertThat(read(cluster, cluster.await(fresh.reader().from(shared).openAsync()), log.size()))
                .isEqualTo(log);
    }

    /** Node 4 is the relay, and node 5 a broker. */
    private static SimCluster waitingForARelay() throws IOException {
        SimCluster cluster = StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("c8f3c50e.zip")));
        int relay = cluster.addNode("relay");
        cluster.addNode("broker");
        List.of(3, relay).forEach(node -> cluster.machine(node).speakRelease(5));
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        cluster.stop(relay);
        cluster.stop(3);
        cluster.machine(3).speakRelease(7);
        cluster.start(3);
        cluster.world().run(ofSeconds(5));
        assertThat(cluster.node(1).format()).isEqualTo(5);
        return cluster;
    }

    private static void lose(SimCluster cluster, Loss loss, List<SimDisk.Backup> old) {
        List<Integer> nodes = List.of(1, 2, 3, 5);
        nodes.forEach(node -> cluster.machine(node).kill());
        if (loss == Loss.LOGS_OF_TWO_VOTERS) {
            List.of(2, 3).forEach(node -> cluster.machine(node).disk().deleteFolder("root/raft"));
        } else {
            VOTERS.forEach(node -> cluster.machine(node).disk().restore(old.get(node - 1)));
        }
        for (int node : nodes) {
            cluster.set(node, "accept.root.loss", "true");
            cluster.machine(node).expectHalt();
            cluster.start(node);
        }
        cluster.world().run(ofSeconds(6));
        if (loss == Loss.LOGS_OF_TWO_VOTERS) {
            cluster.await(cluster.client("operator").admin().recover());
        }
        // Nodes may stop once: the voters first, and the broker when it meets them again.
        for (int round = 0; round < 2; round++) {
            cluster.world().run(ofSeconds(15));
            nodes.stream().filter(node -> !cluster.machine(node).isRunning()).forEach(cluster::start);
        }
        cluster.awaitStatus("it has recovered", report -> report.ready());
    }

    private static void restart(SimCluster cluster, List<Integer> nodes) {
        nodes.forEach(node -> cluster.machine(node).kill());
        nodes.forEach(cluster::start);
    }

    private static Publisher open(SimCluster cluster, String machine) {
        return cluster.await(cluster.client(machine).publisher().name("loader").openAsync());
    }

    private static List<String> publishTwoBatches(SimCluster cluster, Publisher publisher, String prefix, long first) {
        List<String> texts =
                IntStream.rangeClosed(0, FIRST_BATCH).mapToObj(i -> prefix + i).toList();
        texts.stream()
                .limit(FIRST_BATCH)
                .map(text -> send(publisher, text))
                .toList()
                .forEach(cluster::await);
        assertThat(cluster.await(send(publisher, texts.get(FIRST_BATCH)))).isEqualTo(first + FIRST_BATCH);
        return texts;
    }

    private static CompletableFuture<Long> send(Publisher publisher, String text) {
        return publisher.publish(TOPIC, text.getBytes(UTF_8));
    }

    private static List<String> read(SimCluster cluster, Reader reader, int count) {
        List<Message> read = new ArrayList<>();
        cluster.world().runUntil("all is read", ofSeconds(10), () -> {
            read.addAll(reader.poll(ZERO));
            return read.size() >= count;
        });
        return read.stream()
                .map(message -> new String(Objects.requireNonNull(message.value()), UTF_8))
                .toList();
    }

    private static void assertEnded(ThrowingCallable call) {
        assertThatThrownBy(call)
                .extracting(thrown -> thrown instanceof WeftException ? thrown : thrown.getCause())
                .isInstanceOfSatisfying(
                        WeftException.class,
                        failure -> assertThat(failure.code()).isEqualTo(Failure.Code.OTHER_HISTORY));
    }
}
