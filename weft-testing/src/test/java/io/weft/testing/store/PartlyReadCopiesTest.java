package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.host.Disk;
import io.weft.testing.sim.SimDisk.Operation;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No broker can give the whole of a segment at its start. */
class PartlyReadCopiesTest {
    private final FilledCluster filled = new FilledCluster(FilledCluster.withBrokers(2)).publish(60);

    @ParameterizedTest
    @EnumSource(names = {"READ", "OPEN"})
    void filesAreReadAgainOnceTheErrorsHavePassed(Operation failing) {
        for (int node : List.of(4, 5)) {
            filled.cluster.machine(node).kill();
            List<String> files = filled.files(node, ".extent");
            filled.disk(node).failWhere((operation, path) -> operation == failing && files.contains(path));
            filled.cluster.start(node);
        }
        filled.run(10);
        assertThat(filled.cluster.status().ready()).isFalse();

        List.of(4, 5).forEach(node -> filled.disk(node).failWhere((operation, path) -> false));

        filled.settle().readAll();
        filled.settle().destroy(5);
        filled.cluster.machine(4).cutPower();
        filled.cluster.start(4);
        filled.readAll();
    }

    @Test
    void aCopyThatIsTooShortGivesTheRecordsThatItHas() throws IOException {
        filled.settle();
        List.of(4, 5).forEach(node -> filled.cluster.machine(node).kill());
        int damaged = 0;
        for (String path : filled.files(4, ".segment")) {
            try (Disk.File file =
                    filled.disk(4).folder("data/segments").open(path.substring(path.lastIndexOf('/') + 1))) {
                if (file.size() > 8 * FilledCluster.MESSAGE_BYTES) {
                    file.truncate(file.size() - 5);
                    filled.disk(5).flipBit(path, 50);
                    damaged++;
                }
            }
        }
        assertThat(damaged).isPositive();

        List.of(4, 5).forEach(filled.cluster::start);

        filled.settle().settle().readAll();
    }
}
