package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.weft.cli.keys.Authority;
import io.weft.cli.local.Jvm;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.cli.local.LocalNode;
import io.weft.client.Lag;
import io.weft.client.LostException;
import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.client.WeftBuilder;
import io.weft.client.WeftException;
import io.weft.core.host.NodeSettings;
import io.weft.protocol.index.IndexMessages.FollowEntries;
import io.weft.protocol.index.IndexMessages.FollowFailed;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.netty.Addresses;
import io.weft.protocol.net.netty.Credentials;
import io.weft.protocol.net.netty.Tls;
import io.weft.protocol.net.netty.Transport;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.Locate;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Each way into a secure cluster of three real nodes and a relay. */
@Timeout(300)
@Isolated
class SecurityTest {
    private static final byte[] VALUE = "value".getBytes(UTF_8);

    private static LocalCluster cluster;
    private static Path ca;
    private static Cli admin;
    private static String ordersToken;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = LocalCluster.temporary(
                folder, new Layout().nodes(4).faults(1).set(4, "roles", "relay").secure(true));
        ca = file("ca.pem");
        admin = Cli.at(cluster.servers()).with("WEFT_CA_FILE", ca).with("WEFT_TOKEN_FILE", file("admin.token"));
        ordersToken = token("shop --publish orders.* --read orders.* --group shop");
        admin.feed("secret\n", "publish --topic payroll").expect(0);
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void noCredentialsAndWrongOnesAreTurnedAway() throws IOException {
        assertDenied(() -> builder().connect(), "needs TLS");
        Credentials none = new Credentials("", "", Tls.client(ca, null, null));
        assertDenied(() -> builder().credentials(none).connect(), "needs credentials");
        assertDenied(() -> builder().token(ca, "weft_wrong").connect(), "not known");
        assertThat(Cli.at(cluster.servers())
                        .with("WEFT_TOKEN", ordersToken)
                        .run("status")
                        .expect(2)
                        .err())
                .contains("only over TLS");
    }

    @Test
    void aRefusalIsShownThoughTheFirstServerIsDown() throws IOException {
        Cli stranger = Cli.at("127.0.0.1:" + Layout.freePorts(1) + "," + cluster.servers())
                .with("WEFT_CA_FILE", ca)
                .with("WEFT_TOKEN", "weft_wrong");

        assertThat(stranger.run("status").err()).contains("not known here");
    }

    @Test
    void largeMessagesComeBackWholeUnderTls() throws IOException {
        String text = IntStream.range(0, 20)
                .mapToObj(i -> (i + " ").repeat(300_000) + "\n")
                .collect(Collectors.joining());
        long first = Long.parseLong(admin.feed(text, "publish --topic bulk --acks")
                .expect(0)
                .lines()
                .get(0));
        assertThat(admin.run("read --count 20 --from " + first).expect(0).out().equals(text))
                .isTrue();
    }

    @Test
    void aHostThatTheCertificateDoesNotNameIsRefused() {
        String sameNode = cluster.node(1).address().replace("127.0.0.1", "localhost");
        assertDenied(() -> Weft.builder(sameNode).token(ca, ordersToken).connect(), "name that host");
    }

    @Test
    void aServerThatCannotProveItselfIsPassedOver() {
        String unproven = cluster.node(1).address().replace("127.0.0.1", "localhost");
        try (Weft weft = Weft.builder(unproven + "," + cluster.servers())
                .token(ca, ordersToken)
                .connect()) {
            assertThat(weft.log().bounds().end()).isPositive();
        }
    }

    @Test
    void anotherClustersCertificatesCountForNothing(@TempDir Path other) throws IOException {
        // Even under this cluster's id, so that only the signature tells them apart.
        Authority.create(other, clusterId()).issueNode("node-1", List.of("127.0.0.1"));
        assertDenied(() -> builder().token(other.resolve("ca.pem"), ordersToken).connect(), "TLS with");
        assertDenied(
                () -> builder()
                        .certificate(ca, other.resolve("node-1.pem"), other.resolve("node-1.key"))
                        .connect(),
                "certificate");
    }

    @Test
    void aCertificateHasTheRightsOfItsUser() throws IOException {
        admin.run("certificate meter --dir", cluster.folder()).expect(0);
        WeftBuilder meter = builder().certificate(ca, file("meter.pem"), file("meter.key"));
        assertDenied(meter::connect, "not known");
        admin.run("tokens create meter --certificate --publish readings").expect(0);
        try (Weft weft = meter.connect();
                Publisher publisher = weft.publisher().open()) {
            assertThat(publisher.publish("readings", VALUE).join()).isPositive();
            assertThatThrownBy(() -> publisher.publish("payroll", VALUE).join())
                    .hasCauseInstanceOf(LostException.class);
        }
        Credentials asNode = new Credentials(clusterId(), "", Tls.client(ca, file("meter.pem"), file("meter.key")));
        assertThat(refusalOf(asNode, Service.STORE).message()).contains("is for nodes");
    }

    @Test
    void aUserReachesItsOwnTopicsAndGroupsOnly() throws IOException {
        try (Weft weft = builder().token(ca, ordersToken).connect();
                Publisher publisher = weft.publisher().open()) {
            publisher.publish("orders.eu", VALUE).join();
            assertThatThrownBy(() -> publisher.publish("payroll", VALUE).join())
                    .hasCauseInstanceOf(LostException.class);
            for (boolean throughRelay : new boolean[] {true, false}) {
                assertThat(readAll(
                                weft.reader().useRelays(throughRelay).untilEnd().open()))
                        .extracting(Message::topic)
                        .containsOnly("orders.eu");
            }
            assertThat(readAll(weft.reader().group("shop").untilEnd().open())).isNotEmpty();
            assertDenied(
                    () -> readAll(weft.reader().topics("payroll").untilEnd().open()), "payroll");
            assertDenied(() -> weft.reader().group("billing").open(), "billing");
            assertThat(weft.topics()).doesNotContain("payroll");
            assertThatThrownBy(() -> weft.admin().trim(1).join())
                    .hasMessageContaining("admin right")
                    .cause()
                    .isInstanceOfSatisfying(
                            WeftException.class, e -> assertThat(e.code()).isEqualTo(Failure.Code.DENIED));
        }
        Cli shop = Cli.at(cluster.servers()).with("WEFT_CA_FILE", ca).with("WEFT_TOKEN", ordersToken);
        assertThat(shop.run("tokens create mine --admin").expect(1).err()).contains("admin right");
        assertThat(admin.run("read --topic payroll").expect(0).out()).isEqualTo("secret\n");
    }

    /** A dry run would otherwise leave out the groups that the user may not see. */
    @Test
    void adminCommandsThatChangeNothingNeedTheRightToo() throws IOException {
        Cli shop = Cli.at(cluster.servers()).with("WEFT_CA_FILE", ca).with("WEFT_TOKEN", ordersToken);
        for (String command : List.of("admin settings", "admin trim 1 --dry-run", "admin add 127.0.0.1:1")) {
            assertThat(shop.run(command).expect(1).err()).contains("admin right");
            admin.run(command).expect(0);
        }
        assertThat(shop.run("status").expect(0).out()).contains("retention.time");
    }

    @Test
    void aGroupThatNamesNoTopicsLagsOnlyByThoseThatItMayRead() throws IOException {
        try (Weft weft = builder()
                .token(ca, token("narrow --read narrow.* --group narrow"))
                .connect()) {
            weft.reader().group("narrow").open().close();
            assertThat(weft.groups().lag("narrow").orElseThrow().messages()).isZero();
            for (String topic : List.of("narrow.a", "wide", "narrow.b")) {
                admin.feed("1\n2\n", "publish --topic " + topic).expect(0);
            }
            assertThat(weft.groups().lag("narrow")).hasValue(new Lag(4, true, Map.of()));
            admin.run("tokens revoke narrow").expect(0);
        }
        assertThat(admin.run("groups describe narrow --json").expect(0).out()).contains("\"lag_is_exact\":false");
    }

    @Test
    void aWatcherSeesGroupsAndChangesNothing() throws IOException {
        admin.run("groups reset seen.eu --to start").expect(0);
        admin.run("groups reset unseen --to start").expect(0);
        try (Weft weft = builder().token(ca, token("watcher --watch seen.*")).connect()) {
            assertThat(weft.groups().list()).containsExactly("seen.eu");
            assertThat(weft.groups().describe("seen.eu").lag().orElseThrow()).isPositive();
            assertThat(weft.groups().lag("seen.eu").orElseThrow().messages()).isPositive();
            assertThat(weft.log().topicTotalsAsync().join()).isEmpty();
            assertDenied(() -> weft.groups().describe("unseen"), "unseen");
            assertDenied(() -> weft.groups().reset("seen.eu", 1), "seen.eu");
            assertDenied(() -> weft.groups().delete("seen.eu"), "seen.eu");
            assertDenied(() -> weft.groups().commitOffsets("seen.eu", 0, Map.of()), "seen.eu");
            assertDenied(() -> weft.reader().group("seen.eu").open(), "");
            assertDenied(() -> readAll(weft.reader().untilEnd().open()), "may read no topic");
        }
        assertThat(admin.run("tokens list").expect(0).out()).containsPattern("watcher +token +no +- +- +- +seen");
    }

    @Test
    void aNodeWithoutTlsLogsWhyItCannotJoin(@TempDir Path folder) throws IOException, InterruptedException {
        List<String> settings = admin.run("admin add 127.0.0.1:" + Layout.freePorts(1))
                .expect(0)
                .lines();
        assertThat(settings).contains("tls.ca=ca.pem", "tls.cert=node-5.pem", "tls.key=node-5.key");
        Path file = Files.write(
                folder.resolve("node.conf"),
                settings.stream().filter(line -> !line.startsWith("tls.")).toList());
        Process node = new ProcessBuilder(Jvm.weft(List.of(), List.of("node", "--config", file.toString()))).start();
        try {
            assertThat(node.errorReader()
                            .lines()
                            .filter(line -> line.contains("turned away"))
                            .findFirst())
                    .hasValueSatisfying(line -> assertThat(line).contains("needs TLS"));
        } finally {
            node.destroyForcibly().waitFor();
        }
    }

    @Test
    void aPeerThatEndsTlsButKeepsItsSocketIsClosedAtOnce() throws IOException {
        SSLContext tls = ((JdkSslContext) SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .trustManager(ca.toFile())
                        .build())
                .context();
        InetSocketAddress node =
                Addresses.resolve(Addresses.parse(cluster.node(1).address()));
        try (Socket plain = new Socket(node.getAddress(), node.getPort());
                SSLSocket secure = (SSLSocket)
                        tls.getSocketFactory().createSocket(plain, node.getHostString(), node.getPort(), false)) {
            secure.startHandshake();
            secure.shutdownOutput();
            assertThat(secure.getInputStream().readAllBytes())
                    .as("the handshake's timeout would say goodbye")
                    .isEmpty();
            plain.getInputStream().readAllBytes();
        }
    }

    @Test
    void rawSegmentsAndTheIndexNeedTheRightToReadEverything() throws IOException {
        Credentials shop = new Credentials("", ordersToken, Tls.client(ca, null, null));
        String broker = cluster.node(1).address();
        Failure fetch = failureOf(
                shop,
                (loop, onFailure) -> new Fetcher(
                                loop,
                                (locate, onReply, unused) ->
                                        loop.execute(() -> onReply.accept(new Locate.Replicas(List.of(broker)))))
                        .fetch(1, 0, 100, bytes -> {}, onFailure));
        assertThat(fetch.code()).isEqualTo(Failure.Code.DENIED);
        Failure follow = failureOf(
                shop,
                (loop, onFailure) -> Session.connect(
                                loop,
                                new Endpoint(broker, Service.INDEX),
                                new Routes()
                                        .onNotice(
                                                FollowFailed.class,
                                                (session, failed) -> onFailure.accept(failed.failure())))
                        .tell(new FollowEntries(0, 1 << 20)));
        assertThat(follow.code()).isEqualTo(Failure.Code.DENIED);
    }

    @Test
    void evenAnAdminsTokenCannotSpeakTheProtocolsOfNodes() throws IOException {
        String token = Files.readString(file("admin.token")).strip();
        Credentials asNode = new Credentials(clusterId(), token, Tls.client(ca, null, null));
        for (Service service : Service.values()) {
            if (!service.isOpenToClients()) {
                assertThat(refusalOf(asNode, service).message()).contains(service + " is for nodes");
            }
        }
    }

    @Test
    void aPublishersNameBelongsToItsUser() throws IOException {
        try (Weft owner = builder().token(ca, ordersToken).connect();
                Weft rival =
                        builder().token(ca, token("rival --publish orders.*")).connect();
                Publisher named = owner.publisher().name("till-7").open()) {
            assertDenied(() -> rival.publisher().name("till-7").open(), "");
            assertDenied(() -> rival.deletePublisherName("till-7"), "");
            assertThat(named.publish("orders.eu", VALUE).join()).isPositive();
        }
    }

    @Test
    void aResumeLooksUpLinesOnlyInATopicThatItsUserMayRead() throws IOException {
        String token = token("till --publish sales.* --read sales.open");
        try (Weft till = builder().token(ca, token).connect()) {
            for (String name : List.of("sales.open", "sales.closed")) {
                try (Publisher named = till.publisher().name(name).open()) {
                    named.publish(name, VALUE);
                }
            }
        }
        Cli weft = Cli.at(cluster.servers()).with("WEFT_CA_FILE", ca).with("WEFT_TOKEN", token);
        String closed = "publish --resume --name sales.closed --topic sales.closed";

        weft.feed("value\n", "publish --resume --name sales.open --topic sales.open")
                .expect(0);
        assertThat(weft.feed("value\n", closed).expect(1).err()).contains("--trust-input");
        weft.feed("value\n", closed + " --trust-input").expect(0);
    }

    @Test
    void revokingATokenEndsItsOpenConnections() throws IOException {
        String token = token("visitor --publish visits --read visits");
        try (Weft weft = builder().token(ca, token).connect();
                Reader reader = weft.reader().topics("visits").open()) {
            admin.feed("a\n", "publish --topic visits").expect(0);
            assertThat(reader.poll(Duration.ofMinutes(1))).hasSize(1);
            admin.run("tokens revoke visitor").expect(0);
            assertDenied(() -> reader.poll(Duration.ofMinutes(1)), "revoked");
        }
        assertThat(admin.run("tokens list").expect(0).out()).contains("shop").doesNotContain("visitor");

        cluster.down();
        cluster.up();
        assertDenied(() -> builder().token(ca, token).connect(), "revoked");
        builder().token(ca, ordersToken).connect().close();
    }

    @Test
    void secretsStayInTheirFiles() throws IOException {
        String first = Files.readString(file("admin.token")).strip();
        for (LocalNode node : cluster.nodes()) {
            String seen = Files.readString(node.log())
                    + Files.readString(node.settingsFile())
                    + node.process().orElseThrow().info().commandLine();
            assertThat(seen).doesNotContain(first).doesNotContain(ordersToken).doesNotContain("PRIVATE KEY");
        }
        for (String secret : List.of("ca.key", "node-1.key", "admin.token")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file(secret))))
                    .isEqualTo("rw-------");
        }
    }

    private static void assertDenied(ThrowingCallable attempt, String words) {
        assertThatThrownBy(attempt)
                .hasMessageContaining(words)
                .isInstanceOfSatisfying(
                        WeftException.class, e -> assertThat(e.code()).isEqualTo(Failure.Code.DENIED));
    }

    private static Failure refusalOf(Credentials credentials, Service service) {
        return failureOf(
                credentials,
                (loop, onFailure) -> Session.connect(
                        loop,
                        new Endpoint(cluster.node(1).address(), service),
                        new Routes().onClose((session, cause) -> onFailure.accept(cause))));
    }

    private static Failure failureOf(Credentials credentials, BiConsumer<Loop, Consumer<Failure>> attempt) {
        CompletableFuture<Failure> failure = new CompletableFuture<>();
        try (Transport transport = new Transport(credentials, failure::completeExceptionally)) {
            Loop loop = transport.newLoop("test");
            loop.execute(() -> attempt.accept(loop, failure::complete));
            return failure.orTimeout(1, TimeUnit.MINUTES).join();
        }
    }

    private static List<Message> readAll(Reader reader) {
        try (reader) {
            List<Message> messages = new ArrayList<>();
            while (!reader.isFinished()) {
                messages.addAll(reader.poll(Duration.ofSeconds(1)));
            }
            return messages;
        }
    }

    private static String token(String nameAndRights) throws IOException {
        return admin.run("tokens create " + nameAndRights).expect(0).out().strip();
    }

    private static WeftBuilder builder() {
        return Weft.builder(cluster.servers()).threads(1).connectTimeout(Duration.ofSeconds(60));
    }

    private static String clusterId() {
        return cluster.node(1).configuration().settings().get(NodeSettings.CLUSTER_ID);
    }

    private static Path file(String name) {
        return cluster.folder().resolve(name);
    }
}
