package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Jvm;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.cli.local.LocalNode;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.protocol.front.Status;
import java.io.File;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.Isolated;

/** A command does what it was told, or fails and says why. */
@Timeout(300)
@Isolated
@Execution(ExecutionMode.SAME_THREAD)
class CommandFaultsTest {
    private final Cli offline = new Cli(Map.of());

    @TempDir
    private Path folder;

    @AfterEach
    void stop() throws IOException {
        if (LocalCluster.existsIn(folder)) {
            for (LocalNode node : LocalCluster.open(folder).nodes()) {
                node.kill();
            }
        }
    }

    @Test
    void outputThatCannotBeWrittenIsAFailure() throws IOException {
        try (LocalCluster cluster = single(new Layout())) {
            File input = Files.writeString(folder.resolve("input"), "a\nb\n").toFile();
            for (String command : List.of("publish --acks", "status", "topics list", "read")) {
                List<String> words = List.of((command + " --server " + cluster.servers()).split(" "));
                Process process = new ProcessBuilder(Jvm.weft(List.of(), words))
                        .redirectInput(input)
                        .redirectOutput(new File("/dev/full"))
                        .start();

                assertThat(Cli.finish(process).expect(1).err()).as(command).contains("No space left");
            }
        }
    }

    @Test
    void aStandbyStopsWhenItsGroupHasPassedTheEndThatItFound() throws IOException {
        try (LocalCluster cluster = single(new Layout());
                Weft client = cluster.connect();
                Reader active = client.reader().group("g").fromStart().open()) {
            Cli weft = Cli.at(cluster.servers());
            weft.feed("a\nb\n", "publish").expect(0);
            while (active.position() < 2) {
                active.poll(Duration.ofMillis(100));
            }
            Process standby = weft.start("read --group g");
            while (client.groups().describe("g").members().size() < 2) {
                active.poll(Duration.ofMillis(100));
            }

            active.commit();
            while (standby.isAlive()) {
                active.poll(Duration.ofMillis(100));
            }

            assertThat(Cli.finish(standby).expect(0).out()).isEmpty();
        }
    }

    @Test
    void aNodeOfAnotherClusterStopsWithTheCause() throws IOException {
        try (LocalCluster cluster = single(new Layout())) {
            LocalNode stranger = cluster.add(Map.of("cluster.id", "another"));

            assertThat(offline.run("node --config", stranger.settingsFile())
                            .expect(1)
                            .err())
                    .contains("this node stops", "Check cluster.id");
        }
    }

    @Test
    void aTokenFileMayHaveAByteOrderMark() throws IOException {
        try (LocalCluster cluster = single(new Layout().secure(true))) {
            String token =
                    Files.readString(cluster.folder().resolve("admin.token")).strip();
            Cli weft = Cli.at(cluster.servers())
                    .with("WEFT_CA_FILE", cluster.folder().resolve("ca.pem"));
            for (Charset charset : List.of(UTF_8, UTF_16LE)) {
                Path file = Files.writeString(folder.resolve("saved.token"), "\uFEFF" + token + "\r\n", charset);

                assertThat(weft.feed("a\n", "publish --acks --token-file", file)
                                .expect(0)
                                .lines())
                        .hasSize(1);
            }
        }
    }

    @Test
    void eachLocalNodeKeepsItsOwnPartOfTheFoldersThatWereSet(@TempDir Path big) throws IOException {
        int port = Layout.freePorts(2);
        String up = "cluster up --nodes 2 --faults 0 --port " + port + " --dir " + folder + " --set root.dir=" + big
                + "/root --set data.dir=" + big + "/data";
        Cli weft = Cli.at("127.0.0.1:" + port);
        offline.run(up).expect(0);
        weft.feed("a\n", "publish").expect(0);
        offline.run("cluster down --dir", folder).expect(0);

        offline.run("cluster up --set data.dir=" + big + "/empty --dir", folder).expect(2);
        offline.run("cluster up --set machine=one --dir", folder).expect(2);
        offline.run(up).expect(0);

        assertThat(weft.run("read").expect(0).out()).isEqualTo("a\n");
        assertThat(big.resolve("data/node-2")).isNotEmptyDirectory();
        offline.run("cluster down --dir", folder).expect(0);
    }

    @Test
    void aSecureLocalClusterComesUpWithoutTheNodeThatWasRemoved() throws Exception {
        Layout layout = new Layout().nodes(2).faults(0).secure(true).set(2, "roles", "relay");
        try (LocalCluster cluster = LocalCluster.temporary(folder, layout);
                Weft client = cluster.connect()) {
            cluster.node(2).stop(Duration.ofSeconds(20));
            while (cluster.status().nodes().stream().allMatch(Status.Node::up)) {
                Thread.sleep(50);
            }
            client.admin().remove(2).join();

            cluster.up();

            assertThat(cluster.node(2).isRunning()).isFalse();
            assertThat(cluster.status().nodes()).hasSize(1);
        }
    }

    private LocalCluster single(Layout layout) throws IOException {
        return LocalCluster.temporary(folder, layout.nodes(1).faults(0));
    }
}
