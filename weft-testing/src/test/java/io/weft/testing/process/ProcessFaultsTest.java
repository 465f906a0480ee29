package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.bench.Result;
import io.weft.cli.bench.Workload;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalNode;
import io.weft.protocol.front.Status;
import io.weft.testing.process.Saboteur.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each fault hits the root's leader and f-1 other nodes, under load. Nothing may be lost, and no promise broken. */
@EnabledOnOs(OS.LINUX)
@Isolated
class ProcessFaultsTest {
    private static final Workload LOAD = Workload.defaults()
            .with("rate", 1000)
            .with("publishers", 20)
            .with("batch", 4)
            .with("warmup", 1)
            .with("seconds", 2)
            .with("drain", 120);

    private long acknowledged;

    @ParameterizedTest(name = "f = {0}")
    @ValueSource(ints = {1, 2})
    void rows6To10_killPausePartitionWipeAndOldCopy(int faults, @TempDir Path folder) throws IOException {
        int nodes = 2 * faults + 1;
        Layout layout = new Layout().faults(faults).set("lanes", "1").set("segment.bytes", "1MiB");
        try (Saboteur saboteur = new Saboteur(folder, layout, nodes, Layout.freePorts(2 * nodes))) {
            Drill drill = saboteur.drill();
            for (LocalNode node : drill.cluster().nodes()) {
                saboteur.backUp(node);
            }
            for (Fault fault : List.of(Fault.KILL, Fault.PAUSE, Fault.PARTITION, Fault.OLD_COPY, Fault.WIPE)) {
                record(drill.underLoad(LOAD, () -> surviveWithout(saboteur, fault, faults)));
            }
            record(drill.underLoad(LOAD, () -> {
                saboteur.stage(Fault.KILL, drill.cluster().nodes());
                saboteur.heal();
            }));

            assertThat(drill.replay().messages().delivered()).isEqualTo(acknowledged);
            drill.check().expect(0);
        }
    }

    /** Heals only once the others have noticed, and have made themselves ready again. */
    private static void surviveWithout(Saboteur saboteur, Fault fault, int count) throws IOException {
        Drill drill = saboteur.drill();
        int leader = drill.awaitWhole().rootLeader();
        List<LocalNode> victims = drill.cluster().nodes().stream()
                .sorted(Comparator.comparing(node -> node.id() != leader))
                .limit(count)
                .toList();
        saboteur.stage(fault, victims);
        drill.awaitStatus(
                "the others carry on after " + fault,
                report -> report.ready() && victims.stream().noneMatch(victim -> isUp(report, victim)));
        Drill.sleep(Duration.ofMillis(300));
        saboteur.heal();
    }

    private static boolean isUp(Status.Report report, LocalNode node) {
        return report.nodes().stream().anyMatch(member -> member.id() == node.id() && member.up());
    }

    private void record(Result result) {
        assertThat(result.violations()).as(result.summary()).isZero();
        assertThat(result.isComplete()).as(result.summary()).isTrue();
        assertThat(result.messages().acknowledged()).isPositive();
        acknowledged += result.messages().acknowledged();
    }
}
