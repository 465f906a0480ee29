package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.bench.Result;
import io.weft.cli.bench.Workload;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalNode;
import io.weft.protocol.front.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** {@code weft admin faults} on five processes, under load and while nodes are killed. */
@Isolated
class FaultsCommandTest {
    private static final Workload LOAD = Workload.defaults()
            .with("rate", 1000)
            .with("publishers", 20)
            .with("batch", 4)
            .with("warmup", 1)
            .with("seconds", 5)
            .with("drain", 120);

    private long acknowledged;

    @Test
    void fGoesUpAndBackAndTheClusterThenSurvivesWhatItSays(@TempDir Path folder) throws IOException {
        Layout layout = new Layout().nodes(5).faults(1).set("lanes", "1").set("segment.bytes", "1MiB");
        try (Drill drill = new Drill(folder, layout)) {
            Cli weft = Cli.at(drill.cluster().servers());
            assertThat(weft.run("admin faults 3").expect(1).err()).contains("f = 3 takes 7 nodes with the role root");

            for (int faults : List.of(2, 1)) {
                record(drill.underLoad(LOAD, () -> changeAmidKills(drill, weft, faults)));
                Status.Report whole = drill.awaitWhole();
                assertThat(whole.nodes()).filteredOn(Status.Node::voter).hasSize(2 * faults + 1);
                assertThat(weft.run("status --json").expect(0).out())
                        .contains("\"faults\":" + faults, "\"survives\":" + faults, "\"faults_change\":null");

                List<LocalNode> lost = leaderAndVoters(drill, whole, faults);
                record(drill.underLoad(LOAD, () -> destroy(lost)));
                assertThat(drill.replay().messages().delivered()).isEqualTo(acknowledged);
                for (LocalNode node : lost) {
                    node.start();
                }
                drill.awaitWhole();
            }
            drill.check().expect(0);
        }
    }

    private static void changeAmidKills(Drill drill, Cli weft, int faults) throws IOException {
        Process command = weft.start("admin faults", faults);
        Status.Report begun = drill.awaitStatus("the change has begun", report -> report.wantedFaults() == faults);
        for (int id : List.of(begun.rootLeader(), 4)) {
            drill.cluster().node(id).kill();
            Drill.sleep(Duration.ofMillis(500));
            drill.cluster().node(id).start();
            drill.awaitWhole();
        }
        assertThat(Cli.finish(command).expect(0).err()).contains("f is " + faults);
    }

    private static List<LocalNode> leaderAndVoters(Drill drill, Status.Report report, int count) {
        return report.nodes().stream()
                .filter(Status.Node::voter)
                .sorted(Comparator.comparing(node -> node.id() != report.rootLeader()))
                .limit(count)
                .map(node -> drill.cluster().node(node.id()))
                .toList();
    }

    private static void destroy(List<LocalNode> nodes) throws IOException {
        for (LocalNode node : nodes) {
            node.kill();
        }
        for (LocalNode node : nodes) {
            node.wipe();
        }
    }

    private void record(Result result) {
        assertThat(result.violations()).as(result.summary()).isZero();
        assertThat(result.isComplete()).as(result.summary()).isTrue();
        assertThat(result.messages().acknowledged()).isPositive();
        acknowledged += result.messages().acknowledged();
    }
}
