package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.host.Disk;
import io.weft.core.store.SegmentFiles;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Somebody deletes files in the folder of a broker that runs, and with them the mark that says whose the folder is. */
class DeletedFilesTest {
    private final FilledCluster filled =
            new FilledCluster(FilledCluster.withBrokers(2)).publish(60).settle();

    @Test
    void aFolderThatRepairHasFilledAgainIsAcceptedAtTheNextStart() throws IOException {
        delete("");
        filled.cluster
                .world()
                .runUntil(
                        "a copy is back",
                        Duration.ofMinutes(5),
                        () -> !filled.files(4, ".segment").isEmpty());
        restart();
    }

    @Test
    void soIsOneThatLostOnlyItsMark() throws IOException {
        delete("origin.");
        filled.run(6);
        restart();
    }

    /** The other cluster's folder has a mark that sorts last, or is from a release that made none. */
    @ParameterizedTest
    @ValueSource(strings = {"origin.ffffffffffffffff.ffffffffffffffff.00000000", "write-test"})
    void aFolderThatWasSwappedInIsNotMarkedAndStopsTheNextStart(String other) throws IOException {
        String foreign = "800000.segment";
        delete("");
        Disk folder = filled.disk(4).folder("data/segments");
        folder.open(other).close();
        folder.open(foreign).close();
        filled.run(6);
        assertThat(folder.list()).filteredOn(name -> name.startsWith("origin.")).isSubsetOf(other);

        SimMachine machine = filled.cluster.machine(4);
        machine.kill();
        machine.expectHalt();
        filled.cluster.start(4);
        filled.run(5);
        assertThat(machine.host().haltReason()).contains("its segments are of");
        assertThat(folder.list()).contains(foreign);
    }

    @Test
    void norIsOneThatHasOnlyOpenSegments() throws IOException {
        delete("");
        Disk folder = filled.disk(4).folder("data/segments");
        try (Disk.File file = folder.open("900000.open")) {
            file.write(0, SegmentFiles.header(800_000));
        }

        filled.run(6);

        assertThat(folder.list()).noneMatch(name -> name.startsWith("origin."));
    }

    private void delete(String prefix) throws IOException {
        Disk folder = filled.disk(4).folder("data/segments");
        assertThat(folder.list()).anyMatch(name -> name.startsWith("origin."));
        for (String name : folder.list()) {
            if (name.startsWith(prefix)) {
                folder.delete(name);
            }
        }
    }

    private void restart() {
        filled.cluster.machine(4).kill();
        filled.cluster.start(4);
        filled.settle().destroy(5);
        filled.readAll();
    }
}
