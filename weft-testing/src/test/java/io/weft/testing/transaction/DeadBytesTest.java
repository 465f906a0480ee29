package io.weft.testing.transaction;

import static io.weft.testing.transaction.Desk.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Decision;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Transaction;
import io.weft.client.TransactionAbortedException;
import io.weft.testing.formats.StoredCluster;
import io.weft.testing.recovery.Site;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches that never get a position, beside plain ones: they trim nothing, and their room comes back. */
class DeadBytesTest {
    private final List<String> orders = new ArrayList<>();
    private Desk desk = new Desk();
    private Publisher publisher;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAbortTrimsNothing(boolean restarts) {
        desk.cluster.set("retention.bytes", "512KiB");
        Transaction open = start().begin("import");
        stageBeside(open, 300, 10_000);
        if (restarts) {
            desk.restartAll();
        }

        desk.await(open.abortAsync());
        desk.run(20_000);

        assertThat(desk.texts()).isEqualTo(orders);
        assertThat(desk.storedBatchBytes()).isLessThan(400_000);
    }

    @Test
    void aCommitCountsWhatItOrdersAndNotAnAbortedNeighbour() {
        desk.cluster.set("retention.bytes", "512KiB");
        Transaction aborted = start().begin("aborted");
        Transaction committed = begin("committed");
        for (int turn = 0; turn < 100; turn++) {
            committed.publish("out", new byte[1_000]);
            stageBeside(aborted, 3, 5_000);
        }

        desk.await(aborted.abortAsync());
        desk.await(committed.commitAsync());
        desk.run(20_000);

        assertThat(desk.log(0)).hasSize(400);
        assertThat(desk.storedBatchBytes()).isLessThan(500_000);
        desk.publishKilobytes(2_000);
        desk.cluster.awaitStatus("ordered bytes still trim", report -> report.start() > 0);
    }

    /** Small ones leave no whole block free. */
    @ParameterizedTest
    @CsvSource({"300, 100", "20, 5000"})
    void conflictsTrimNothingAndAreThinnedOut(int keys, int valueBytes) {
        desk.cluster.set("retention.bytes", "512KiB").set("lanes", "1");

        start().compete(keys, valueBytes);
        desk.run(30_000);

        assertAllRead(keys);
        assertThat(desk.storedBatchBytes()).isLessThan(300_000);
    }

    /** With a trim, the first segments have batches that no epoch names any more. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatFormat6StoredIsCountedAgainAndThinnedOut(boolean trims) throws IOException {
        desk = new Desk(StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("0beb6ea7.zip"))));
        desk.cluster.set("segment.bytes", "128KiB");
        desk.cluster.machines().forEach(node -> node.speakRelease(6));
        desk.restartAll();
        desk.reconnect();
        long end = desk.cluster.status().end();
        prepare().compete(30, 5_000);
        Transaction aborted = begin("aborted");
        Transaction committed = begin("committed");
        for (int turn = 0; turn < 100; turn++) {
            committed.publish("out", new byte[100]);
            stageBeside(aborted, 1, 20_000);
        }
        desk.run(30_000);
        long start = trims
                ? desk.await(desk.weft.admin().trim(end + 21))
                : desk.cluster.status().start();
        desk.run(30_000);
        assertThat(desk.cluster.node(1).format()).isEqualTo(6);

        desk.cluster.machines().forEach(node -> node.speakRelease(7));
        desk.restartAll();
        desk.run(10_000);
        desk.await(desk.weft.admin().changeSettings(Map.of("retention.bytes", "768KiB")));
        desk.await(aborted.abortAsync());
        desk.await(committed.commitAsync());
        desk.run(20_000);

        assertThat(desk.cluster.node(1).format()).isEqualTo(7);
        assertThat(desk.log(start)).hasSize((int) (end + 260 - start));
        assertThat(desk.storedBatchBytes()).isLessThan(800_000);
    }

    @Test
    void conflictsOfSeveralDisksDoNotFillThem() {
        startWithSmallDisks(32);

        compete(100, 50_000);

        assertAllRead(100);
    }

    @Test
    void thinCopiesAreRepairedBackedUpAndRestoredThin() {
        desk.cluster.set("segment.bytes", "128KiB");
        start().compete(30, 5_000);
        desk.restartAll();
        desk.run(20_000);
        for (int node : desk.cluster.ids()) {
            desk.cluster.machine(node).cutPower();
            desk.cluster.machine(node).disk().wipe();
            desk.cluster.start(node);
            desk.run(10_000);
            desk.cluster.awaitHealthy();
        }
        assertAllRead(30);

        Site site = new Site(desk.cluster);
        site.backUp("backup");
        site.wipeAll();
        site.restore("backup", 1, 2, 3);
        assertThat(desk.storedBatchBytes()).isLessThan(1_000_000);
        site.restartAll();
        desk.reconnect();

        assertAllRead(30);
    }

    @Test
    void aDamagedThinCopyIsFoundAndMadeAgain() {
        desk.cluster.set("segment.bytes", "128KiB");
        start().compete(30, 5_000);
        desk.run(20_000);

        for (SimMachine node : desk.cluster.machines()) {
            List<String> thin = thinFiles(node);
            for (int i = 0; i < thin.size(); i++) {
                node.disk().flipBit(thin.get(i), i % 2 == 0 ? 28 : 40);
            }
            desk.run(40_000);
            desk.cluster.awaitHealthy();
            assertThat(thinFiles(node)).noneMatch(thin::contains);
        }

        assertAllRead(30);
    }

    @Test
    void powerCutsAmidThinningLoseNothing() {
        desk.cluster.set("segment.bytes", "128KiB");
        Transaction open = start().begin("import");
        stageBeside(open, 300, 10_000);
        desk.await(open.abortAsync());

        for (int changes = 1; changes < 80; changes += 3) {
            SimMachine node = desk.cluster.machine(1 + changes % 2);
            desk.cluster.awaitHealthy();
            node.disk().cutPowerAfter(changes);
            desk.cluster.world().runUntil("the power is cut", Duration.ofMinutes(5), () -> !node.isRunning());
            desk.cluster.start(1 + changes % 2);
            desk.run(300);
        }
        desk.run(30_000);

        assertThat(desk.texts()).isEqualTo(orders);
        assertThat(desk.storedBatchBytes()).isLessThan(400_000);
    }

    @Test
    void aRunawayBesidePlainBatchesIsAbortedAloneAndItsRoomComesBack() {
        startWithSmallDisks(32);
        Transaction innocent = begin("innocent");
        stageBeside(innocent, 100, 10);
        desk.publishKilobytes(3_000);
        Transaction runaway = begin("runaway");

        assertThatThrownBy(() -> stageBeside(runaway, 2_000, 50_000))
                .isInstanceOf(TransactionAbortedException.class)
                .hasMessageContaining("free space");
        desk.run(30_000);

        assertThat(desk.await(innocent.commitAsync()).messages()).isEqualTo(100);
        assertThat(desk.storedBatchBytes()).isLessThan(12 << 20);
        assertThat(read("orders")).isEqualTo(orders);
    }

    /** What it pins is less than an eighth of the disks. */
    @Test
    void oneThatKeepsDisksFullUnderAHighLimitIsAborted() {
        desk.cluster.set("retention.bytes", "48MiB").set("shards", "1");
        startWithSmallDisks(128);
        List<String> large = List.of("x".repeat(200_000));
        while (desk.cluster.status().start() == 0) {
            desk.publish("plain", large);
        }
        Transaction open = begin("small");
        for (int turn = 0; turn < 60; turn++) {
            desk.publish("plain", List.of("x".repeat(40_000)));
            stageBeside(open, 1, 10);
        }
        Transaction idle = begin("idle");
        stageBeside(idle, 40, 100_000);
        desk.run(20_000);
        assertThat(desk.open()).hasSize(2);

        desk.cluster.machines().forEach(DeadBytesTest::leaveOnlyTheReserve);
        desk.run(60_000);

        desk.assertAborted(idle.commitAsync(), "free space");
        desk.publish("plain", large);
    }

    private static void leaveOnlyTheReserve(SimMachine node) {
        node.disk().setCapacity(node.disk().usedBytes() + (16 << 20) - (1 << 19));
    }

    private DeadBytesTest start() {
        desk.start();
        return prepare();
    }

    private DeadBytesTest prepare() {
        publisher = desk.await(desk.weft.publisher().openAsync());
        desk.await(desk.weft.admin().topics().create("claims", Map.of("conditional", "true")));
        return this;
    }

    private void startWithSmallDisks(int mebibytes) {
        desk.cluster.set("segment.bytes", "1MiB").set("disk.reserved.bytes", "16MiB");
        start().order();
        desk.cluster
                .machines()
                .forEach(node -> node.disk().setCapacity(node.disk().usedBytes() + ((16L + mebibytes) << 20)));
    }

    /** The timeout is short enough for batches to leave every 100 ms. */
    private Transaction begin(String name) {
        return desk.await(desk.await(desk.weft
                        .transactor(name)
                        .batchBytes(8 << 10)
                        .timeout(Duration.ofMinutes(14))
                        .openAsync())
                .beginAsync());
    }

    private void stageBeside(Transaction open, int turns, int valueBytes) {
        for (int turn = 0; turn < turns; turn++) {
            open.publish("out", new byte[valueBytes]);
            order();
            desk.run(20);
        }
    }

    /** Twenty calls compete for each key. */
    private void compete(int keys, int valueBytes) {
        for (int key = 0; key < keys; key++) {
            byte[] name = bytes("key-" + key);
            List<CompletableFuture<Decision>> calls = IntStream.range(0, 20)
                    .mapToObj(call -> desk.weft.publishIf("claims", name, 0, bytes("v".repeat(valueBytes))))
                    .toList();
            order();
            assertThat(calls).filteredOn(call -> !desk.await(call).isConflict()).hasSize(1);
            desk.run(100);
        }
    }

    private void order() {
        orders.add("order-" + orders.size());
        desk.await(publisher.publish("orders", bytes(orders.get(orders.size() - 1))));
    }

    private void assertAllRead(int keys) {
        assertThat(desk.log(0)).hasSize(keys + orders.size());
        assertThat(read("orders")).isEqualTo(orders);
        assertThat(read("claims")).hasSize(keys);
    }

    private List<String> read(String topic) {
        Reader reader = desk.await(desk.weft.reader().topics(topic).from(0).openAsync());
        List<String> texts = new ArrayList<>(desk.poll(reader));
        texts.addAll(desk.poll(reader));
        return texts;
    }

    private static List<String> thinFiles(SimMachine node) {
        return node.disk().paths().stream()
                .filter(path -> path.endsWith(".thin"))
                .toList();
    }
}
