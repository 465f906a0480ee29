package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.cli.local.LocalNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** The commands that create, start and stop nodes. */
@Isolated
class ClusterCommandsTest {
    private final int port = Layout.freePorts(4);
    private final Cli weft = Cli.at("127.0.0.1:" + port);
    private final List<Process> started = new ArrayList<>();

    @TempDir
    private Path folder;

    ClusterCommandsTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        started.forEach(process -> process.destroyForcibly().onExit().join());
        if (LocalCluster.existsIn(folder)) {
            for (LocalNode node : LocalCluster.open(folder).nodes()) {
                node.kill();
            }
        }
    }

    @Test
    void aClusterKeepsItsLogThroughDownKillsAWipeAndGrowth() throws IOException {
        weft.run("cluster up --nodes 3 --faults 1 --port " + port, "--dir", folder)
                .expect(0);
        assertThat(weft.feed("a\nb\n", "publish --acks").expect(0).lines()).containsExactly("0", "1");

        weft.run("cluster down --dir", folder).expect(0);
        assertThat(json("cluster nodes --json --dir", folder))
                .hasSize(3)
                .allMatch(node -> node.get("pid").isNull());
        assertThat(weft.run("status").expect(1).err())
                .contains("nothing listens")
                .hasLineCount(1);

        weft.run("cluster up --dir", folder).expect(0);
        assertThat(weft.feed("c\n", "publish --acks").expect(0).lines()).containsExactly("2");

        JsonNode before = json("cluster nodes --json --dir", folder);
        LocalCluster.open(folder).node(1).wipe();
        weft.run("cluster up --nodes 4 --roles 4=relay --dir", folder).expect(0);
        JsonNode after = json("cluster nodes --json --dir", folder);
        assertThat(after.get(0).get("pid")).isNotEqualTo(before.get(0).get("pid"));
        assertThat(after.get(1)).isEqualTo(before.get(1));
        assertThat(after.get(3).get("roles").toString()).isEqualTo("[\"relay\"]");
        assertThat(weft.run("read").expect(0).out()).isEqualTo("a\nb\nc\n");

        JsonNode status = json("status --json");
        assertThat(status.get("start").asLong()).isZero();
        assertThat(status.get("end").asLong()).isEqualTo(3);
        assertThat(status.get("root_leader").asInt()).isBetween(1, 3);
        assertThat(status.get("nodes")).hasSize(4).allMatch(node -> node.has("id") && node.has("up"));
        assertThat(status.get("shards")).hasSize(4).allMatch(shard -> shard.has("id") && shard.has("node"));
        assertThat(status.get("under_replicated_segments").isNumber()).isTrue();

        assertThat(weft.run("node --config", folder.resolve("node-2.conf"))
                        .expect(1)
                        .err())
                .contains("in use by another node");
        assertThat(weft.run("cluster up --faults 2 --dir", folder).expect(2).err())
                .contains("cannot change");
    }

    @Test
    void mistakesStartNothing() throws IOException {
        try (ServerSocket taken = new ServerSocket(port + 1, 1, InetAddress.getLoopbackAddress())) {
            assertThat(weft.run("cluster up --nodes 3 --faults 1 --port " + port, "--dir", folder)
                            .expect(1)
                            .err())
                    .contains("port " + taken.getLocalPort() + " is in use");
        }
        String up = "cluster up --port " + port;
        assertThat(weft.run(up, "--nodes 3 --dir", folder).expect(2).err()).contains("--faults 1");
        assertThat(weft.run(up, "--set retention.byts=1GB --dir", folder)
                        .expect(2)
                        .err())
                .contains("Did you mean retention.bytes?");
        assertThat(weft.run("cluster down --dir", folder).expect(1).err()).contains("no local cluster");
        assertThat(folder).isEmptyDirectory();
    }

    /** The steps of docs/getting-started.md for real machines. */
    @Test
    void initMakesASecureClusterWhoseNodesStopCleanly() throws IOException {
        Path files = folder.resolve("files");
        String nodes = "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 1, port + 2);
        weft.run("init --faults 1 --nodes", nodes, "--dir", files).expect(0);
        for (int id = 1; id <= 3; id++) {
            Path config = files.resolve("node-" + id + ".conf");
            weft.run("init --config", config).expect(0);
            started.add(new Cli(Map.of()).start("node --config", config));
        }
        for (Process node : started) {
            assertThat(node.errorReader().lines().anyMatch(line -> line.contains("joined the cluster")))
                    .isTrue();
        }
        Cli admin = weft.with("WEFT_CA_FILE", files.resolve("ca.pem"))
                .with("WEFT_TOKEN_FILE", files.resolve("admin.token"));
        assertThat(admin.feed("a\n", "publish --acks").expect(0).lines()).containsExactly("0");

        started.get(2).toHandle().destroy();
        assertThat(started.get(2).onExit().join().exitValue()).isZero();
        assertThat(admin.run("read").expect(0).out()).isEqualTo("a\n");
        assertThat(weft.run("node --set node.id=9 --config", files.resolve("node-3.conf"))
                        .expect(1)
                        .err())
                .contains("belongs to node 3");
        assertThat(weft.run("node --set listen=127.0.0.1:" + port, "--config", files.resolve("node-3.conf"))
                        .expect(1)
                        .err())
                .contains("the port is in use");
    }

    /** The steps of docs/deployment.md for Kubernetes, with the pods' own command. */
    @Test
    void podsThatLostTheirVolumesDeclareNoNewLog() throws IOException {
        Path files = folder.resolve("files");
        String nodes = "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 1, port + 2);
        weft.run("init --faults 1 --nodes", nodes, "--dir", files).expect(0);
        assertThat(Files.readString(Path.of("../deploy/kubernetes.yaml")))
                .contains("exec weft node --config")
                .doesNotContain("weft init");
        startPods(files, "first");
        Path config = files.resolve("node-1.conf");
        weft.run("init --running --config", config).expect(0);
        awaitEveryLog("joined the cluster");
        Cli admin = weft.with("WEFT_CA_FILE", files.resolve("ca.pem"))
                .with("WEFT_TOKEN_FILE", files.resolve("admin.token"));
        assertThat(admin.feed("a\n", "publish --acks").expect(0).lines()).containsExactly("0");
        assertThat(weft.run("init --running --config", config).expect(1).err()).contains("has formed already");

        startPods(files, "second", "second", "first");
        awaitEveryLog("have lost their logs");
        assertThat(weft.run("init --running --config", config).expect(1).err()).contains("has formed already");

        startPods(files, "third");
        awaitEveryLog("[1, 2, 3] have none");
    }

    /** Kills the nodes, and starts them on the given volumes. The last one named serves for the rest. */
    private void startPods(Path files, String... volumes) throws IOException {
        started.forEach(node -> node.destroyForcibly().onExit().join());
        started.clear();
        for (int id = 1; id <= 3; id++) {
            Cli pod = new Cli(Map.of()).with("WEFT_DATA_DIR", volumes[Math.min(id, volumes.length) - 1] + id);
            started.add(pod.start("node --config", files.resolve("node-" + id + ".conf")));
        }
    }

    private void awaitEveryLog(String words) {
        assertThat(started).allMatch(node -> node.errorReader().lines().anyMatch(line -> line.contains(words)));
    }

    private JsonNode json(Object... arguments) throws IOException {
        return new ObjectMapper().readTree(weft.run(arguments).expect(0).out());
    }
}
