package io.weft.testing.consensus;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.consensus.Consensus;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimDisk.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @CsvSource({"4, 2", "0, 40", "4, 40"})
    void errorsThatPassDoNotCountBesideAnOldDisk(int readableBlocks, int seconds) {
        SimDisk.Backup old = loser.machine.disk().backUp();
        commitWithoutTheLaggardAndStop();
        loser.machine.disk().restore(old);

        startWithReadErrors(readableBlocks, seconds);

        group.awaitHealth();
    }

    @Test
    void aLogThatIsReplacedUnreadIsKept() {
        commitWithoutTheLaggardAndStop();
        SimDisk disk = reader.machine.disk();
        disk.paths().stream().filter(path -> path.contains("/log-")).forEach(path -> disk.spoilBlock(path, 4 * 4096));

        group.nodes.forEach(Group.Node::start);
        group.world.run(ofSeconds(20));

        assertItVotesAndKeepsTheFile();
    }

    @Test
    void aLeaderReplacesALogThatGivesNoAnswer() {
        group.awaitProgress();
        reader.machine.kill();

        startWithReadErrors(0, 20);

        assertItVotesAndKeepsTheFile();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aColdStartWaitsForSuchALogUntilAVoterIsToldToRecover(int told) {
        commitWithoutTheLaggardAndStop();
        startWithReadErrors(4);
        group.world.run(ofSeconds(20));
        assertThat(reader.consensus().waitingFor()).contains("disk of root voter 1");
        assertThat(loser.consensus().waitingFor()).contains("[1]");

        group.nodes.get(told).tell(Consensus::recover);
        group.world.run(ofSeconds(5));

        assertItVotesAndKeepsTheFile();
    }

    private void assertItVotesAndKeepsTheFile() {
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
        startWithReadErrors(readableBlocks);
        group.world.run(ofSeconds(seconds));
        reader.machine.disk().failWhere((operation, path) -> false);
    }

    private void startWithReadErrors(int readableBlocks) {
        SimDisk disk = reader.machine.disk();
        List<String> files = disk.paths();
        int[] reads = {0};
        disk.failWhere((operation, path) -> {
            reads[0] = operation == Operation.READ ? reads[0] + 1 : 0;
            return files.contains(path) && reads[0] > readableBlocks;
        });
        group.nodes.stream().filter(node -> !node.machine.isRunning()).forEach(Group.Node::start);
    }
}
