package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.weft.cli.keys.Authority;
import io.weft.protocol.admin.AccessMessages.KeyId;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.netty.ConnectionLimit;
import io.weft.protocol.net.netty.Credentials;
import io.weft.protocol.net.netty.Listener;
import io.weft.protocol.net.netty.NettyLoop;
import io.weft.protocol.net.netty.Pem;
import io.weft.protocol.net.netty.Tls;
import io.weft.protocol.net.netty.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's port, whose TLS handshakes can be made to take for as long as a test likes. */
@Timeout(120)
class HandshakeCrowdTest {
    private static final int THREADS = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    private static final int CROWD = 300;

    private final List<Throwable> escaped = new CopyOnWriteArrayList<>();
    private final List<AutoCloseable> opened = new ArrayList<>();
    private final AtomicInteger begun = new AtomicInteger();
    private final AtomicInteger toHold = new AtomicInteger();
    private final CompletableFuture<Void> released = new CompletableFuture<>();
    private final List<Integer> heard = new CopyOnWriteArrayList<>();
    private final List<Object> shownKeys = new CopyOnWriteArrayList<>();
    private SslContext server;
    private ConnectionLimit limit;
    private int port;

    @TempDir
    private Path folder;

    @AfterEach
    void close() throws Exception {
        released.complete(null);
        for (AutoCloseable each : opened) {
            each.close();
        }
        assertThat(escaped).isEmpty();
    }

    @ParameterizedTest(name = "connections.max = {0}")
    @ValueSource(ints = {10_000, 10})
    void aNodeGetsThroughWhileClientsHaveAllTheirThreads(int mostClients) throws Exception {
        listen(mostClients);
        holdCrowd();

        assertThat(echo(dialer("cluster", "node"), Service.RAFT, 1).get()).isEqualTo(1);
    }

    @Test
    void nothingIsSpentOnClientsThatHaveLeft() throws Exception {
        listen(10_000);
        for (Socket socket : holdCrowd()) {
            socket.close();
        }
        await(() -> limit.sockets() == 0);
        released.complete(null);

        assertThat(echo(dialer("", "user"), Service.FRONT, 1).get()).isEqualTo(1);
        assertThat(begun).hasValue(THREADS + 1);
    }

    @Test
    void aNodesHandshakeOutlivesTheAttemptsThatGaveUpAndCarriesNothingOfThem() throws Exception {
        listen(10_000);
        toHold.set(1);
        NettyLoop loop = dialer("cluster", "node");
        Session first = CompletableFuture.supplyAsync(() -> send(loop, Service.RAFT, 1, new Routes()), loop)
                .get();
        await(() -> begun.get() == 1);
        loop.execute(() -> {
            first.close();
            send(loop, Service.RAFT, 2, new Routes()).close();
        });
        CompletableFuture<Integer> last = echo(loop, Service.FRONT, 3);
        CompletableFuture.runAsync(() -> released.complete(null), loop);

        assertThat(last.get()).isEqualTo(3);
        assertThat(heard).containsExactly(3);
        assertThat(begun).hasValue(1);
    }

    @Test
    void aHandshakeThatEndsForNobodyServesTheNextAttempt() throws Exception {
        listen(10_000);
        toHold.set(1);
        NettyLoop loop = dialer("cluster", "node");
        CompletableFuture<Void> secured = new CompletableFuture<>();
        ((Transport) opened.get(opened.size() - 1)).onSecured(channel -> secured.complete(null));
        Session first = CompletableFuture.supplyAsync(() -> send(loop, Service.RAFT, 1, new Routes()), loop)
                .get();
        await(() -> begun.get() == 1);
        CompletableFuture.runAsync(first::close, loop).get();
        released.complete(null);
        secured.get();

        assertThat(echo(loop, Service.RAFT, 2).get()).isEqualTo(2);
        assertThat(heard).containsExactly(2);
        assertThat(begun).hasValue(1);
    }

    @Test
    void aLaterConnectionNeedsNoSignatureAndBothEndsStillSeeWhoseKeyItIs() throws Exception {
        listen(10_000);
        NettyLoop loop = dialer("", "user");
        List<Object> nodeKeys = new CopyOnWriteArrayList<>();
        ((Transport) opened.get(opened.size() - 1)).onSecured(channel -> nodeKeys.add(keyOf(Tls.sessionOf(channel))));
        for (int i = 0; i < 3; i++) {
            echo(loop, Service.FRONT, i).get();
        }

        assertThat(((OpenSslSessionContext) server.sessionContext()).stats().ticketKeyResume())
                .isEqualTo(2);
        assertThat(shownKeys).hasSize(3).containsOnly(KeyId.of(folder.resolve("user.pem")));
        assertThat(nodeKeys).hasSize(3).containsOnly(KeyId.of(folder.resolve("node.pem")));
    }

    @Test
    void aTicketDoesNotOutlastItsCertificate() throws Exception {
        listen(10_000);
        NettyLoop loop;
        long endMs;
        long lifeMs = 1_000;
        do {
            lifeMs *= 2;
            endMs = System.currentTimeMillis() + lifeMs;
            endUsersCertificate(endMs);
            loop = dialer("", "user");
        } while (echo(loop, Service.FRONT, 1).exceptionally(tooSlow -> 0).get() == 0);
        Thread.sleep(Math.max(0, endMs + 1 - System.currentTimeMillis()));

        assertThatThrownBy(echo(loop, Service.FRONT, 2)::get).hasCauseInstanceOf(IOException.class);
        assertThat(heard).containsExactly(1);
    }

    private void endUsersCertificate(long endMs) throws Exception {
        X509Certificate old = KeyId.read(folder.resolve("user.pem"));
        byte[] next = new JcaX509v3CertificateBuilder(
                        old.getIssuerX500Principal(),
                        old.getSerialNumber(),
                        old.getNotBefore(),
                        new Date(endMs),
                        old.getSubjectX500Principal(),
                        old.getPublicKey())
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(Pem.key(folder.resolve("ca.key"))))
                .getEncoded();
        Files.writeString(
                folder.resolve("user.pem"),
                "-----BEGIN CERTIFICATE-----\n" + Base64.getMimeEncoder().encodeToString(next)
                        + "\n-----END CERTIFICATE-----\n");
    }

    /** Sockets that have sent their first record, of which one is on each of the clients' threads. */
    private List<Socket> holdCrowd() throws Exception {
        toHold.set(THREADS);
        SSLEngine engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(true);
        ByteBuffer hello = ByteBuffer.allocate(32 << 10);
        engine.wrap(ByteBuffer.allocate(0), hello);
        List<Socket> crowd = new ArrayList<>();
        for (int i = 0; i < CROWD; i++) {
            Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
            crowd.add(socket);
            opened.add(socket);
            socket.getOutputStream().write(hello.array(), 0, hello.position());
        }
        await(() -> begun.get() >= THREADS && limit.sockets() >= Math.min(CROWD, limit.limit()));
        return crowd;
    }

    private void listen(int mostClients) throws IOException {
        Authority authority = Authority.create(folder, "cluster");
        authority.issueNode("node", List.of("127.0.0.1"));
        authority.issueClient("user");
        server = Tls.server(folder.resolve("ca.pem"), folder.resolve("node.pem"), folder.resolve("node.key"));
        SslContext slow = new DelegatingSslContext(server) {
            @Override
            protected void initEngine(SSLEngine engine) {
                if (begun.incrementAndGet() <= toHold.get()) {
                    released.join();
                }
            }
        };
        Transport node = new Transport(new Credentials("cluster", "", null), escaped::add);
        opened.add(node);
        MemoryBudget memory = MemoryBudget.unlimited();
        limit = new ConnectionLimit(mostClients, memory.share(MemoryUse.CONNECTIONS), true);
        Listener listener = new Listener(
                node,
                new Listener.Options(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        "",
                        slow,
                        (hello, tls, visitor) -> {
                            shownKeys.add(keyOf(tls));
                            visitor.admit(Principal.TRUSTED);
                        },
                        limit,
                        memory));
        Routes echo = new Routes().onFrame(FrameType.BYTES, (session, body) -> {
            heard.add(body.getInt(body.readerIndex()));
            session.connection().send(session.connection().frame(FrameType.BYTES, 0), body.retainedSlice());
        });
        List<Listener.Lane> lanes = List.of(new Listener.Lane(node.newLoop("lane"), echo));
        listener.serve(Service.RAFT, lanes);
        listener.serve(Service.FRONT, lanes);
        port = listener.port();
    }

    private static Object keyOf(SSLSession tls) {
        try {
            return KeyId.of(tls.getPeerCertificates()[0]);
        } catch (SSLPeerUnverifiedException e) {
            return e;
        }
    }

    private NettyLoop dialer(String clusterId, String name) throws IOException {
        SslContext tls =
                Tls.client(folder.resolve("ca.pem"), folder.resolve(name + ".pem"), folder.resolve(name + ".key"));
        Transport transport = new Transport(new Credentials(clusterId, "", tls), escaped::add);
        opened.add(transport);
        return transport.newLoop(name);
    }

    private CompletableFuture<Integer> echo(NettyLoop loop, Service service, int number) {
        CompletableFuture<Integer> answer = new CompletableFuture<>();
        Routes routes = new Routes()
                .onFrame(FrameType.BYTES, (session, body) -> answer.complete(body.readInt()))
                .onClose((session, cause) -> answer.completeExceptionally(new IOException(cause.message())));
        loop.execute(() -> send(loop, service, number, routes));
        return answer;
    }

    private Session send(NettyLoop loop, Service service, int number, Routes routes) {
        Session session = Session.connect(loop, new Endpoint("127.0.0.1:" + port, service), routes);
        session.connection().send(session.connection().frame(FrameType.BYTES, 4).writeInt(number));
        return session;
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(1);
        }
    }
}
