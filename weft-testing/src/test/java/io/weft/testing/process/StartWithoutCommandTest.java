package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.bench.Result;
import io.weft.cli.bench.Workload;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.cli.local.LocalNode;
import io.weft.testing.process.Saboteur.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Five real nodes are killed under load, and the root's leader stays down until the others have gone on without it. */
@EnabledOnOs(OS.LINUX)
@Timeout(300)
@Isolated
class StartWithoutCommandTest {
    private static final Workload LOAD = Workload.defaults()
            .with("rate", 1000)
            .with("publishers", 20)
            .with("batch", 4)
            .with("warmup", 1)
            .with("seconds", 20)
            .with("drain", 120);

    @ParameterizedTest(name = "TLS: {0}, another voter: {1}, the missing one: {2}")
    @CsvSource({"false, KILL, WIPE", "true, OLD_COPY, KILL"})
    void theSameClientsGoOnInTheSameHistory(boolean secure, Fault toOther, Fault toDead, @TempDir Path folder)
            throws IOException {
        Layout layout = new Layout().faults(2).secure(secure).set("lanes", "1").set("segment.bytes", "1MiB");
        try (Saboteur saboteur = new Saboteur(folder, layout, 5, Layout.freePorts(10))) {
            Drill drill = saboteur.drill();
            LocalCluster cluster = drill.cluster();
            LocalNode dead = cluster.node(drill.awaitWhole().rootLeader());
            LocalNode other = cluster.node(dead.id() % 5 + 1);
            Cli weft = secure ? asNode(cluster, other) : Cli.at(cluster.servers());
            String history = history(weft);
            saboteur.backUp(other);

            Result result = drill.underLoad(LOAD, () -> {
                cluster.nodes().forEach(node -> node.process().ifPresent(ProcessHandle::destroyForcibly));
                saboteur.stage(toOther, List.of(other));
                saboteur.stage(toDead, List.of(dead));
                for (LocalNode node : cluster.nodes()) {
                    node.kill();
                    if (node.id() != dead.id()) {
                        node.start();
                    }
                }
                String step = "admin start-without " + dead.id();
                while (!weft.run("status").expect(1).out().contains("`weft " + step + "`")) {
                    assertThat(other.isRunning()).as(other.lastWords()).isTrue();
                }

                if (secure) {
                    Cli withToken = Cli.at(cluster.servers())
                            .with("WEFT_CA_FILE", cluster.folder().resolve("ca.pem"))
                            .with("WEFT_TOKEN_FILE", cluster.folder().resolve("admin.token"));
                    assertThat(withToken.run(step).expect(1).err()).contains("with a node's certificate");
                }
                weft.run(step).expect(0);

                drill.awaitStatus("publishing resumes", report -> report.ready());
                dead.start();
                drill.awaitWhole();
            });

            assertThat(result.violations()).as(result.summary()).isZero();
            assertThat(result.isComplete()).as(result.summary()).isTrue();
            assertThat(drill.replay().messages().delivered())
                    .isPositive()
                    .isEqualTo(result.messages().acknowledged());
            drill.check().expect(0);
            assertThat(history(weft)).isEqualTo(history);
        }
    }

    /** No token works while the root has no leader. */
    private static Cli asNode(LocalCluster cluster, LocalNode node) {
        return Cli.at(cluster.servers())
                .with("WEFT_CA_FILE", cluster.folder().resolve("ca.pem"))
                .with("WEFT_CERT_FILE", cluster.folder().resolve("node-" + node.id() + ".pem"))
                .with("WEFT_KEY_FILE", cluster.folder().resolve("node-" + node.id() + ".key"));
    }

    private static String history(Cli weft) throws IOException {
        return weft.run("status").expect(0).lines().stream()
                .filter(line -> line.startsWith("History "))
                .findAny()
                .orElseThrow();
    }
}
