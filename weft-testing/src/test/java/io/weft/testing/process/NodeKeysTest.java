package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.cli.keys.Authority;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.cli.local.LocalNode;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.core.host.NodeSettings;
import io.weft.protocol.admin.AccessMessages.KeyId;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.netty.Credentials;
import io.weft.protocol.net.netty.Tls;
import io.weft.protocol.net.netty.Transport;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** The keys of real nodes end with the node, with their replacement, and with their CA. */
@Timeout(300)
@Isolated
class NodeKeysTest {
    private static final byte[] VALUE = {1};

    @TempDir
    private Path folder;

    private LocalCluster cluster;
    private Cli admin;

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aKeyEndsWhenItsNodeIsRemovedOrGetsAnother() throws Exception {
        start(new Layout().nodes(4).set(4, "roles", "relay"));
        try (Transport removed = asNode("node-4");
                Transport replaced = asNode("node-3");
                Weft weft = client("node-4");
                Reader reader = weft.reader().open()) {
            CompletableFuture<Failure> ofRemoved = connect(removed, Service.RAFT);
            CompletableFuture<Failure> ofReplaced = connect(replaced, Service.STORE);
            assertThat(admin.run("admin revoke", file("node-4.pem")).status())
                    .as("revoking the key of a running node")
                    .isOne();

            cluster.node(4).stop(Duration.ofSeconds(20));
            await(() ->
                    cluster.status().nodes().stream().filter(Status.Node::up).count() == 3);
            assertThat(ofRemoved).isNotDone();
            admin.run("admin remove 4").expect(0);
            assertThat(ofRemoved.get(30, TimeUnit.SECONDS).message()).contains("revoked");
            assertThatThrownBy(() -> reader.poll(Duration.ofMinutes(1))).hasMessageContaining("revoked");
            assertThat(ofReplaced).isNotDone();

            Authority.open(cluster.folder()).issueNode("node-3b", List.of("127.0.0.1"));
            restart(cluster.node(3), Map.of("tls.cert", "node-3b.pem", "tls.key", "node-3b.key"));
            assertThat(ofReplaced.get(30, TimeUnit.SECONDS).message()).contains("revoked");
        }
        Authority.open(cluster.folder()).issueNode("spare", List.of("127.0.0.1"));
        client("spare").close();
        admin.run("admin revoke", file("spare.pem")).expect(0);
        await(() -> isRevoked("spare"));
        assertThat(admin.feed("a\n", "publish --acks").expect(0).lines()).containsExactly("0");

        cluster.node(4).start();
        await(() -> Files.readString(cluster.node(4).log()).contains("revoked"));
        assertThat(cluster.status().nodes()).hasSize(3);

        // Alone, a node has no view. It dials the removed node, which is now among its seeds.
        for (int id = 1; id <= 3; id++) {
            cluster.node(id).kill();
        }
        cluster.node(1).set(Map.of("seeds", String.join(",", address(1), address(2), address(4))));
        cluster.node(1).start();
        await(() -> isRevoked("node-4"));
        assertThat(List.of("node-3", "spare")).allMatch(this::isRevoked);
        await(() -> Files.readString(cluster.node(1).log()).contains(address(4) + " failed: its key was revoked"));
    }

    @Test
    void aRestoredVoterMayBringTheKeyOfOneThatJoinedWithANewOne() throws Exception {
        start(new Layout().nodes(3));
        Path backup = folder.resolve("backup");
        admin.feed("a\n", "publish").expect(0);
        admin.run("admin backup", backup).expect(0);
        Authority.open(cluster.folder()).issueNode("new-host", List.of("127.0.0.1"));
        for (LocalNode node : cluster.nodes()) {
            node.kill();
            node.wipe();
            admin.run("restore --config", node.settingsFile(), backup).expect(0);
        }
        cluster.node(1).set(Map.of("tls.cert", "new-host.pem", "tls.key", "new-host.key"));
        cluster.node(2).set(Map.of("tls.cert", "node-1.pem", "tls.key", "node-1.key"));
        cluster.node(3).set(Map.of("tls.cert", "node-2.pem", "tls.key", "node-2.key"));
        cluster.up();

        admin.feed("b\n", "publish").expect(0);
        assertThat(List.of("node-1", "node-2")).noneMatch(this::isRevoked);
        await(() -> isRevoked("node-3"));
        assertThat(cluster.nodes()).allMatch(LocalNode::isRunning);
        assertThat(admin.run("read").expect(0).lines()).containsExactly("a", "b");
    }

    @Test
    void theOperatorSaysWhichKeysStayForARestoredNodeThatIsAway() throws Exception {
        start(new Layout().nodes(4).set(4, "roles", "broker"));
        Path backup = folder.resolve("backup");
        admin.run("admin backup", backup).expect(0);
        for (LocalNode node : cluster.nodes()) {
            node.kill();
            node.wipe();
            admin.run("restore --config", node.settingsFile(), backup).expect(0);
        }
        for (int node : List.of(1, 2)) {
            Authority.open(cluster.folder()).issueNode("new-" + node, List.of("127.0.0.1"));
            cluster.node(node).set(Map.of("tls.cert", "new-" + node + ".pem", "tls.key", "new-" + node + ".key"));
        }
        for (int node : List.of(1, 2, 3)) {
            cluster.node(node).start();
        }
        await(() -> admin.run("status")
                .out()
                .contains("left 2 keys that no node uses. They stay good while nodes [4] are away"));

        assertThat(admin.run("admin keys --revoke --keep", file("node-1.pem"))
                        .expect(0)
                        .lines())
                .containsExactlyInAnyOrder(
                        KeyId.of(file("node-1.pem")).hex() + " stays good",
                        KeyId.of(file("node-2.pem")).hex() + " is revoked");

        await(() -> isRevoked("node-2"));
        cluster.node(4).set(Map.of("tls.cert", "node-1.pem", "tls.key", "node-1.key"));
        cluster.node(4).start();
        await(() -> isRevoked("node-4"));
        assertThat(isRevoked("node-1")).isFalse();
    }

    /** The steps of docs/security.md. */
    @Test
    void theCaCanBeChangedWhileClientsCarryOn() throws Exception {
        start(new Layout().nodes(3));
        Path next = folder.resolve("next");
        admin.run("certificate --new-ca --dir", next).expect(0);
        Path both = Files.writeString(
                folder.resolve("both.pem"),
                Files.readString(file("ca.pem")) + Files.readString(next.resolve("ca.pem")));
        Authority.open(cluster.folder()).issueNode("spare", List.of("127.0.0.1"));
        for (int id = 1; id <= 3; id++) {
            admin.run("certificate node-" + id + " --node-host 127.0.0.1 --dir", next)
                    .expect(0);
        }
        List<IntFunction<Map<String, String>>> rounds = List.of(
                id -> Map.of("tls.ca", both.toString()),
                id -> Map.of("tls.cert", next + "/node-" + id + ".pem", "tls.key", next + "/node-" + id + ".key"),
                id -> Map.of("tls.ca", next + "/ca.pem"));
        String token = Files.readString(file("admin.token")).strip();
        long published = 0;
        try (Weft weft = Weft.builder(cluster.servers()).token(both, token).connect();
                Publisher publisher = weft.publisher().open()) {
            for (IntFunction<Map<String, String>> round : rounds) {
                for (LocalNode node : cluster.nodes()) {
                    node.stop(Duration.ofSeconds(20));
                    node.set(round.apply(node.id()));
                    assertThat(publisher.publish("t", VALUE).join()).isEqualTo(published++);
                    node.start();
                    await(() -> isWhole(weft.admin().status().join()));
                }
            }
        }
        assertThatThrownBy(() -> Weft.builder(cluster.servers())
                        .certificate(both, file("spare.pem"), file("spare.key"))
                        .connect())
                .hasMessageContaining("certificate");
        assertThat(admin.with("WEFT_CA_FILE", next.resolve("ca.pem"))
                        .run("read")
                        .expect(0)
                        .lines())
                .hasSize(9);
    }

    private static boolean isWhole(Status.Report report) {
        return report.ready()
                && report.absentVoters().isEmpty()
                && report.underReplicatedSegments() == 0
                && report.nodes().stream().allMatch(node -> node.up() && !node.draining());
    }

    private void start(Layout layout) throws IOException {
        cluster = LocalCluster.temporary(folder, layout.faults(1).secure(true));
        admin = Cli.at(cluster.servers())
                .with("WEFT_CA_FILE", file("ca.pem"))
                .with("WEFT_TOKEN_FILE", file("admin.token"));
    }

    private void restart(LocalNode node, Map<String, String> changes) throws IOException {
        node.stop(Duration.ofSeconds(20));
        node.set(changes);
        node.start();
        cluster.awaitReady();
    }

    private boolean isRevoked(String name) {
        try (Transport transport = asNode(name)) {
            return connect(transport, Service.ROOT)
                    .thenApply(failure -> failure.message().contains("revoked"))
                    .completeOnTimeout(false, 5, TimeUnit.SECONDS)
                    .join();
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    /** Opens a connection to node 1, and gives the reason for which it ends. */
    private CompletableFuture<Failure> connect(Transport transport, Service service) {
        CompletableFuture<Failure> ended = new CompletableFuture<>();
        Loop loop = transport.newLoop("test");
        Endpoint node = new Endpoint(address(1), service);
        loop.execute(() -> Session.connect(loop, node, new Routes().onClose((session, why) -> ended.complete(why))));
        return ended;
    }

    private Transport asNode(String name) throws IOException {
        String id = cluster.node(1).configuration().settings().get(NodeSettings.CLUSTER_ID);
        return new Transport(
                new Credentials(id, "", Tls.client(file("ca.pem"), file(name + ".pem"), file(name + ".key"))),
                Throwable::printStackTrace);
    }

    private Weft client(String name) {
        return Weft.builder(cluster.servers())
                .certificate(file("ca.pem"), file(name + ".pem"), file(name + ".key"))
                .connect();
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(50);
        }
    }

    private String address(int node) {
        return cluster.node(node).address();
    }

    private Path file(String name) {
        return cluster.folder().resolve(name);
    }
}
