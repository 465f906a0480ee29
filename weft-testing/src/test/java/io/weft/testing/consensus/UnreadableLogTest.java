package io.weft.testing.consensus;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimDisk.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads of a voter's log fail as it starts, from some block on. No byte is harmed. */
class UnreadableLogTest {
    private final Group group = Group.running(1, 3, 0, 8192);
    private final Group.Node reader = group.nodes.get(0);
    private final Group.Node loser = group.nodes.get(1);
    private final Group.Node laggard = group.nodes.get(2);

    @ParameterizedTest
    @CsvSource({"0, 2", "0, 40", "4, 2", "4, 40"})
    void theOnlyWholeLogIsReadAgain(int readableBlocks, int seconds) {
        commitWithoutTheLaggardAndStop();
        loser.machine.disk().wipe();

        startWithReadErrors(readableBlocks, seconds);

        group.awaitHealth();
    }

    @Test
    void errorsThatPassSoonDoNotCountBesideAnOldDisk() {
        SimDisk.Backup old = loser.machine.disk().backUp();
        commitWithoutTheLaggardAndStop();
        loser.machine.disk().restore(old);

        startWithReadErrors(4, 2);

        group.awaitHealth();
    }

    @Test
    void aLogThatIsReplacedUnreadIsKept() {
        commitWithoutTheLaggardAndStop();

        startWithReadErrors(4, 20);

        assertThat(reader.votes()).isTrue();
        assertThat(reader.machine.disk().paths()).contains("root/raft/unread");
    }

    private void commitWithoutTheLaggardAndStop() {
        laggard.machine.kill();
        for (int i = 0; i < 10; i++) {
            group.awaitProgress();
        }
        reader.machine.kill();
        loser.machine.kill();
    }

    private void startWithReadErrors(int readableBlocks, int seconds) {
        SimDisk disk = reader.machine.disk();
        List<String> files = disk.paths();
        int[] reads = {0};
        disk.failWhere((operation, path) -> {
            reads[0] = operation == Operation.READ ? reads[0] + 1 : 0;
            return files.contains(path) && reads[0] > readableBlocks;
        });
        group.nodes.forEach(Group.Node::start);
        group.world.run(ofSeconds(seconds));
        disk.failWhere((operation, path) -> false);
    }
}
