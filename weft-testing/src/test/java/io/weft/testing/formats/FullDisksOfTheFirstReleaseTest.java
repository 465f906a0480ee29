package io.weft.testing.formats;

import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.util.Arrays;
import java.util.SortedMap;
import org.junit.jupiter.api.Test;

/** Release 0.1 kept its root's log longer than the records, but reserved no room in the spare. */
class FullDisksOfTheFirstReleaseTest {

    /** Its log is made as long as with default settings. Another program takes every byte that is freed. */
    @Test
    void aLeaderIsElectedAtEachStart() throws IOException {
        SortedMap<String, byte[]> files = StoredCluster.files(StoredCluster.FOLDER.resolve("0.1.0.zip"));
        files.replaceAll((path, bytes) -> path.endsWith("/spare") ? new byte[100] : bytes);
        files.replaceAll((path, bytes) -> path.contains("/log-") ? Arrays.copyOf(bytes, 4 << 20) : bytes);
        SimCluster cluster = StoredCluster.load(files);
        cluster.machines().forEach(machine -> machine.disk().takeAllFreeSpace(true));

        for (int start = 0; start < 2; start++) {
            cluster.ids().forEach(cluster::start);
            cluster.awaitStatus("there is a leader", report -> report.rootLeader() != 0 && report.end() == 600);
            cluster.machines().forEach(SimMachine::cutPower);
        }

        cluster.machines().forEach(machine -> {
            machine.disk().takeAllFreeSpace(false);
            machine.disk().setCapacity(Long.MAX_VALUE);
        });
        cluster.ids().forEach(cluster::start);
        StoredCluster.check(cluster);
    }
}
