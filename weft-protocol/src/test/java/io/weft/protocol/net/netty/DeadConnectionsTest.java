package io.weft.protocol.net.netty;

import static io.weft.protocol.memory.MemoryUse.CONNECTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client behind a firewall that can forget its connections. */
class DeadConnectionsTest {
    private static final long SLOW_NS = 3_000_000_000L;
    private static final byte[] BODY = {1};

    private final List<Throwable> escaped = new CopyOnWriteArrayList<>();
    private final Transport node = new Transport(new Credentials("ours", "", null), escaped::add);
    private final Transport client = new Transport(Credentials.NONE, escaped::add);
    private final NettyLoop lane = node.newLoop("lane");
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final AtomicInteger dials = new AtomicInteger();
    private volatile int forgottenDials;
    private ServerSocket firewall;
    private Peer peer;

    @BeforeEach
    void connect() throws Exception {
        MemoryBudget memory = MemoryBudget.unlimited();
        InetAddress loopback = InetAddress.getLoopbackAddress();
        ConnectionLimit clients = new ConnectionLimit(10, memory.share(CONNECTIONS), false);
        Listener listener = new Listener(
                node,
                new Listener.Options(new InetSocketAddress(loopback, 0), "node:1", null, Gate.OPEN, clients, memory));
        listener.serve(Service.FETCH, List.of(new Listener.Lane(lane, routes())));
        firewall = new ServerSocket(0, 10, loopback);
        inBackground(() -> {
            while (true) {
                Socket near = firewall.accept();
                Socket far = new Socket(loopback, listener.port());
                sockets.addAll(List.of(near, far));
                int dial = dials.incrementAndGet();
                inBackground(() -> pass(near, far, dial));
                inBackground(() -> pass(far, near, dial));
            }
        });
        peer = new Peer(client.newLoop("client"), new Endpoint("127.0.0.1:" + firewall.getLocalPort(), Service.FETCH));
        peer.send(FrameType.BYTES, BODY);
        peer.next();
    }

    @AfterEach
    void close() throws IOException {
        client.close();
        node.close();
        firewall.close();
        for (Socket socket : sockets) {
            socket.close();
        }
        assertThat(escaped).isEmpty();
    }

    @Test
    void oneThatWasForgottenFailsOnceANewOneGetsThrough() {
        forgottenDials = 1;

        peer.send(FrameType.BYTES, BODY);

        assertThat(peer.failure().code()).isEqualTo(Failure.Code.UNREACHABLE);
        assertThat(peer.failure().message()).contains("a new one got through");
    }

    @Test
    void aSlowAnswerIsAwaitedAndSignsOfLifeAreNotCounted() throws Exception {
        long before = receivedBytes();

        peer.send(FrameType.FETCH, BODY);

        assertThat(peer.next()).isEmpty();
        assertThat(receivedBytes() - before).isEqualTo(Connection.HEADER_BYTES + Checksums.TRAILER_BYTES);
    }

    @Test
    void soIsANodeThatHangsForAWhile() throws Exception {
        lane.execute(() -> new CompletableFuture<Void>()
                .completeOnTimeout(null, SLOW_NS, TimeUnit.NANOSECONDS)
                .join());

        peer.send(FrameType.BYTES, BODY);

        assertThat(peer.next()).isEqualTo(BODY);
    }

    private long receivedBytes() {
        long[] bytes = {0};
        peer.use(connection -> bytes[0] = connection.receivedBytes());
        return bytes[0];
    }

    private Routes routes() {
        return new Routes()
                .onFrame(FrameType.BYTES, (session, body) -> {
                    Connection connection = session.connection();
                    connection.send(connection.frame(FrameType.BYTES, 1).writeBytes(body));
                })
                .onFrame(FrameType.FETCH, (session, body) -> {
                    Connection connection = session.connection();
                    lane.schedule(SLOW_NS, () -> connection.send(connection.frame(FrameType.BYTES, 0)));
                });
    }

    private void pass(Socket from, Socket to, int dial) throws IOException {
        byte[] buffer = new byte[4096];
        for (int read = 0; read >= 0; read = from.getInputStream().read(buffer)) {
            if (dial > forgottenDials) {
                to.getOutputStream().write(buffer, 0, read);
            }
        }
    }

    private interface Work {
        void run() throws IOException;
    }

    private static void inBackground(Work work) {
        Thread thread = new Thread(() -> {
            try {
                work.run();
            } catch (IOException closed) {
                // The test has ended.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }
}
