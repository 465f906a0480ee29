package io.weft.protocol.net.netty;

import static io.weft.protocol.memory.MemoryUse.CONNECTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Without TLS, a proxy flips each bit of a whole exchange in turn: the greetings, a request and its reply. */
class FlippedBitsTest {
    private static final Add ASKED = new Add(10, "to a position");

    /** Only a damaged length uses it up, since the rest of that frame never comes. */
    private static final long STALL_NS = TimeUnit.SECONDS.toNanos(2);

    private final List<Throwable> escaped = new CopyOnWriteArrayList<>();
    private final Transport node = new Transport(new Credentials("ours", "", null), escaped::add);
    private final Transport client = new Transport(Credentials.NONE, escaped::add);
    private final NettyLoop loop = client.newLoop("client");
    private final ExecutorService pumps = Executors.newCachedThreadPool();
    private final List<Add> served = new CopyOnWriteArrayList<>();
    private final AtomicInteger bytesSeen = new AtomicInteger();
    private final Listener listener;

    @Tag(0x0F11BB17)
    public record Add(long number, String note) implements Request<Sum> {}

    public record Sum(long number) {}

    FlippedBitsTest() throws IOException {
        MemoryBudget memory = MemoryBudget.unlimited();
        listener = new Listener(
                node,
                new Listener.Options(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        "own:1",
                        null,
                        Gate.OPEN,
                        new ConnectionLimit(1000, memory.share(CONNECTIONS), false),
                        memory));
        Routes routes = new Routes().onRequest(Add.class, (add, reply) -> {
            served.add(add);
            reply.send(new Sum(add.number + 1));
        });
        listener.serve(Service.FRONT, List.of(new Listener.Lane(node.newLoop("lane"), routes)));
    }

    @AfterEach
    void close() {
        pumps.shutdownNow();
        client.close();
        node.close();
        assertThat(escaped).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eachCostsARetryAtMost(boolean towardsNode) throws Exception {
        assertThat(exchange(towardsNode, -1, TimeUnit.MINUTES.toNanos(1)).get()).isEqualTo(new Sum(11));
        int bytes = bytesSeen.get();
        assertThat(bytes).isGreaterThan(40);

        List<CompletableFuture<Object>> outcomes = new ArrayList<>();
        for (int bit = 0; bit < bytes * Byte.SIZE; bit++) {
            outcomes.add(exchange(towardsNode, bit, STALL_NS));
        }

        for (CompletableFuture<Object> outcome : outcomes) {
            assertThat(outcome.get())
                    .as("bit %d", outcomes.indexOf(outcome))
                    .isInstanceOfSatisfying(
                            Failure.class,
                            why -> assertThat(why.isPassing()).as(why.message()).isTrue());
        }
        assertThat(served).containsOnly(ASKED);
    }

    /** Nothing follows the request, so its length must be found wrong without waiting for that many bytes. */
    @ParameterizedTest
    @ValueSource(ints = {10, 100_000})
    void aLengthThatHasGrownEndsTheConnectionAtOnce(int noteChars) throws Exception {
        Add add = new Add(10, "x".repeat(noteChars));
        long longNs = TimeUnit.SECONDS.toNanos(20);
        assertThat(exchange(add, true, -1, longNs).get()).isEqualTo(new Sum(11));
        int frameBytes = Connection.HEADER_BYTES
                + 2 * Integer.BYTES
                + Wire.toBytes(Add.class, add).length
                + Checksums.TRAILER_BYTES;
        int lengthAt = bytesSeen.get() - frameBytes;

        assertThat(exchange(add, true, (lengthAt + 1) * Byte.SIZE + 7, longNs).get())
                .isInstanceOfSatisfying(
                        Failure.class, why -> assertThat(why.message()).contains("damaged on its way"));
    }

    private CompletableFuture<Object> exchange(boolean towardsNode, int flipped, long timeoutNs) throws IOException {
        return exchange(ASKED, towardsNode, flipped, timeoutNs);
    }

    /** Gives the reply, or the failure. */
    private CompletableFuture<Object> exchange(Add add, boolean towardsNode, int flipped, long timeoutNs)
            throws IOException {
        CompletableFuture<Object> outcome = new CompletableFuture<>();
        try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Endpoint endpoint = new Endpoint("127.0.0.1:" + proxy.getLocalPort(), Service.FRONT);
            loop.execute(() -> {
                Session session = Session.connect(loop, endpoint, new Routes());
                outcome.thenRun(session::close);
                session.call(add, timeoutNs, outcome::complete, outcome::complete);
            });
            Socket ofClient = proxy.accept();
            Socket ofNode = new Socket(InetAddress.getLoopbackAddress(), listener.port());
            pumps.submit(() -> pump(ofClient, ofNode, towardsNode, flipped));
            pumps.submit(() -> pump(ofNode, ofClient, !towardsNode, flipped));
        }
        return outcome;
    }

    private int pump(Socket from, Socket to, boolean watched, int flipped) throws IOException {
        try (from;
                to) {
            byte[] bytes = new byte[1024];
            int done = 0;
            for (int read = from.getInputStream().read(bytes);
                    read > 0;
                    read = from.getInputStream().read(bytes)) {
                int at = flipped / Byte.SIZE - done;
                if (watched && flipped < 0) {
                    bytesSeen.addAndGet(read);
                } else if (watched && at >= 0 && at < read) {
                    bytes[at] ^= (byte) (1 << flipped % Byte.SIZE);
                }
                to.getOutputStream().write(bytes, 0, read);
                done += read;
            }
            return done;
        }
    }
}
