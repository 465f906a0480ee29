package io.weft.testing.store;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.core.host.Disk;
import io.weft.core.store.StoredCopies;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk.Operation;
import io.weft.testing.sim.SimHost;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dead disk costs all its copies, and a bad file costs only itself. */
class DiskErrorsTest {
    @Test
    void theCopiesOfADeadDiskAreMadeAgain() {
        FilledCluster filled = filled(3).settle();

        filled.disk(4).failWhere((operation, path) -> true);
        filled.settle().settle();

        filled.destroy(5);
        filled.readAll();
    }

    @Test
    void theCopiesOfADiskThatHangsAreMadeAgain() {
        FilledCluster filled = filled(3).settle();

        filled.disk(4).stall(ofSeconds(3600));
        filled.run(40);
        filled.settle();

        List.of(4, 5).forEach(filled::destroy);
        filled.readAll();
    }

    @Test
    void disksThatAllFailForAWhileCountAgainWithNothingCopied() {
        FilledCluster filled = filled(2).settle();

        List.of(4, 5).forEach(node -> filled.disk(node).failWhere((operation, path) -> true));
        filled.run(15);
        assertThat(filled.cluster.status().underReplicatedSegments()).isPositive();
        assertThat(filled.cluster.status().ready()).isFalse();
        List.of(4, 5).forEach(node -> filled.disk(node).failWhere((operation, path) -> false));

        filled.settle().readAll();
        assertThat(filled.cluster.metric("weft.store.repaired.bytes")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatCanBeNeitherOpenedNorRenamedNorDeletedIsMadeAgain(boolean restarts) {
        FilledCluster filled = filled(2).settle();
        List<String> bad = filled.files(4, ".segment").subList(0, 5);

        filled.disk(4).failWhere((operation, path) -> bad.contains(path));
        if (restarts) {
            filled.cluster.stop(4);
            filled.cluster.start(4);
        }
        filled.settle().settle();

        filled.destroy(5);
        filled.readAll();
    }

    @ParameterizedTest
    @ValueSource(strings = {".part", ".extent"})
    void aBadBlockKeepsNoNodeFromStartingOrFromUsingItsLog(String suffix) {
        FilledCluster filled = filled(2);
        filled.cluster.machines().forEach(machine -> machine.kill());

        assertThat(filled.files(4, suffix)).isNotEmpty();
        filled.files(4, suffix).forEach(path -> filled.disk(4).spoilBlock(path, 0));
        filled.cluster.ids().forEach(filled.cluster::start);
        filled.settle();

        assertUsesItsLog(filled);
        filled.destroy(5);
        filled.readAll();
    }

    @Test
    void aBrokerThatCanRenameNothingCountsItsCopiesAndFreesWhatIsTrimmed() {
        FilledCluster filled = filled(2);
        filled.cluster.machine(4).kill();

        filled.disk(4).failWhere((operation, path) -> operation == Operation.RENAME);
        filled.cluster.start(4);
        filled.settle();
        assertThat(filled.cluster.metric("weft.store.repaired.bytes")).isZero();
        filled.cluster.await(filled.weft.admin().trim(filled.cluster.status().end()));
        filled.run(10);

        assertThat(filled.disk(4).usedBytes()).isLessThan(filled.disk(5).usedBytes() + (64 << 10));
    }

    @Test
    void deletedExtentsAreMadeAgainAndCostOneCopy() throws IOException {
        FilledCluster filled = filled(2);

        deleteExtents(filled, 4);
        filled.publish(40).run(2);

        assertThat(filled.files(4, ".extent")).isNotEmpty();
        assertUsesItsLog(filled);
        filled.settle().settle().destroy(5);
        filled.cluster.machine(4).cutPower();
        filled.cluster.start(4);
        filled.readAll();
    }

    @Test
    void andTheirBrokerThenTakesTheLoadOfANodeThatDies() throws IOException {
        FilledCluster filled = new FilledCluster(new SimCluster(1, 1).set("segment.bytes", "128MiB")).publish(250);
        deleteExtents(filled, 2);
        publishSteadily(filled);
        filled.cluster.awaitHealthy();

        filled.cluster.machine(3).kill();
        Set<Long> before = StoredCopies.on(filled.disk(1)).keySet();
        publishSteadily(filled);

        assertThat(StoredCopies.on(filled.disk(1)).keySet())
                .filteredOn(segment -> !before.contains(segment))
                .hasSizeBetween(1, 40);
        filled.publish(1).readAll();
    }

    @Test
    void aBrokerThatRestartsOftenStillScrubsItsLaterCopies() {
        FilledCluster filled = new FilledCluster(FilledCluster.withBrokers(2).set("scrub.rate", "64KiB"))
                .publish(200)
                .settle();
        List<String> files = filled.files(4, ".segment").stream()
                .sorted((a, b) -> a.length() != b.length() ? a.length() - b.length() : a.compareTo(b))
                .toList();
        filled.cluster.stop(4);
        files.subList(files.size() * 3 / 4, files.size())
                .forEach(path -> filled.disk(4).flipBit(path, 50));

        double found = 0;
        for (int i = 0; i < 20; i++) {
            filled.cluster.start(4);
            filled.run(5);
            SimHost host = Objects.requireNonNull(filled.cluster.machine(4).host());
            filled.cluster.stop(4);
            found += host.metrics().counter("weft.store.damaged").count();
        }
        assertThat(found).isPositive();
    }

    private static void deleteExtents(FilledCluster filled, int node) throws IOException {
        Disk folder = filled.disk(node).folder("data/segments");
        assertThat(filled.files(node, ".extent")).isNotEmpty();
        for (String name : folder.list()) {
            if (name.endsWith(".extent")) {
                folder.delete(name);
            }
        }
    }

    /** Eight publishers send 100 messages a second each for 20 s, and all are acknowledged. */
    private static void publishSteadily(FilledCluster filled) {
        List<Publisher> publishers = Stream.generate(
                        () -> filled.cluster.await(filled.weft.publisher().openAsync()))
                .limit(8)
                .toList();
        List<CompletableFuture<Long>> outcomes = new ArrayList<>();
        for (int i = 0; i < 2000; i++) {
            publishers.forEach(publisher -> outcomes.add(publisher.publish("t", new byte[1000])));
            filled.cluster.world().run(Duration.ofMillis(10));
        }
        outcomes.forEach(filled.cluster::await);
    }

    private static void assertUsesItsLog(FilledCluster filled) {
        int[] commits = {0};
        filled.disk(4).failWhere((operation, path) -> {
            commits[0] += operation == Operation.WRITE && path.endsWith(".extent") ? 1 : 0;
            return false;
        });
        filled.publish(20);
        assertThat(commits[0]).isPositive();
    }

    private static FilledCluster filled(int brokers) {
        return new FilledCluster(FilledCluster.withBrokers(brokers)).publish(200);
    }
}
