package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.bench.Result;
import io.weft.cli.bench.Workload;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalNode;
import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.ConditionHistory;
import io.weft.testing.cluster.Contender;
import io.weft.testing.process.Saboteur.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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

    @Test
    void contendedConditionsAreLinearizable(@TempDir Path folder) throws IOException {
        try (Saboteur saboteur =
                        new Saboteur(folder, new Layout().faults(1).set("lanes", "1"), 3, Layout.freePorts(6));
                Weft one = saboteur.drill().cluster().connect();
                Weft other = saboteur.drill().cluster().connect()) {
            one.admin()
                    .topics()
                    .create("decided", Map.of("conditional", "true"))
                    .join();
            ConditionHistory history = new ConditionHistory("decided");
            AtomicBoolean healed = new AtomicBoolean();
            List<CompletableFuture<Void>> contenders = IntStream.range(0, 16)
                    .mapToObj(i -> new Contender(
                            i % 2 == 0 ? one : other,
                            history,
                            new SplittableRandom(i),
                            Contender.keys(1000, Buckets.COUNT),
                            Duration.ofMinutes(2)))
                    .map(contender -> CompletableFuture.runAsync(
                            () -> {
                                while (!healed.get()) {
                                    contender
                                            .next()
                                            .exceptionally(counted -> null)
                                            .join();
                                }
                            },
                            task -> new Thread(task).start()))
                    .toList();
            try {
                for (Fault fault : List.of(Fault.KILL, Fault.PAUSE, Fault.PARTITION, Fault.HIDE)) {
                    one.admin().reshard(1 + fault.ordinal()).join();
                    if (fault == Fault.HIDE) {
                        saboteur.stage(fault, saboteur.drill().cluster().nodes());
                        Drill.sleep(Duration.ofSeconds(1));
                        saboteur.heal();
                    } else {
                        surviveWithout(saboteur, fault, 1);
                    }
                }
            } finally {
                healed.set(true);
            }
            contenders.forEach(CompletableFuture::join);

            ConditionHistory.Totals totals = history.check(readAll(one));
            System.out.println(totals);
            assertThat(Math.min(totals.ordered(), totals.conflicts())).isPositive();
            assertThat(totals.lost() + totals.unknown()).isZero();
        }
    }

    private static List<Message> readAll(Weft weft) {
        List<Message> log = new ArrayList<>();
        try (Reader reader = weft.reader().untilEnd().open()) {
            while (!reader.isFinished()) {
                log.addAll(reader.poll(Duration.ofSeconds(1)));
            }
        }
        return log;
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
