package io.weft.protocol.net.netty;

import static io.weft.protocol.memory.MemoryUse.CONNECTIONS;
import static io.weft.protocol.net.netty.RawFrames.hello;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real sockets on loopback, and the short cut within a node, which must behave alike. */
class TransportTest {
    private static final String OWN_ADDRESS = "this-node:1";
    private static final int MAX_CLIENTS = 40;

    private final List<Throwable> escaped = new CopyOnWriteArrayList<>();
    private final Transport node = new Transport(new Credentials("ours", "", null), escaped::add);
    private final Transport client = new Transport(Credentials.NONE, escaped::add);
    private final CompletableFuture<Connection> paused = new CompletableFuture<>();
    private final CompletableFuture<Failure> closedAtNode = new CompletableFuture<>();
    private final List<NettyLoop> lanes = List.of(node.newLoop("lane-0"), node.newLoop("lane-1"));
    private final Random random = new Random(1);
    private final MemoryBudget memory = MemoryBudget.unlimited();
    private final ConnectionLimit clients = new ConnectionLimit(MAX_CLIENTS, memory.share(CONNECTIONS), false);
    private Listener listener;

    @BeforeEach
    void listen() throws IOException {
        listener = new Listener(node, options(0));
        List<Listener.Lane> served =
                lanes.stream().map(loop -> new Listener.Lane(loop, routes())).toList();
        listener.serve(Service.BROKER, served);
        listener.serve(Service.STORE, served);
    }

    @AfterEach
    void close() {
        client.close();
        node.close();
        assertThat(escaped).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void framesOfEverySizeArriveWholeAndInOrder(boolean inProcess) throws Exception {
        List<byte[]> bodies = new ArrayList<>();
        for (int i = 0; i < 1500; i++) {
            bodies.add(bytes(random.nextInt(1 << random.nextInt(20))));
        }
        bodies.add(700, bytes(Connection.MAX_FRAME_BYTES - 1));
        Peer peer = peer(inProcess, 0);
        peer.use(connection -> bodies.forEach(body -> {
            int head = Math.min(body.length, random.nextInt(40));
            connection.send(
                    connection.frame(FrameType.BYTES, 0).writeBytes(body, 0, head),
                    Unpooled.wrappedBuffer(body, head, body.length - head));
        }));
        for (byte[] body : bodies) {
            assertThat(Arrays.equals(peer.next(), body)).isTrue();
        }
    }

    @Test
    void aTailWhoseChecksumIsGivenArrivesOnlyIfItFits() throws Exception {
        byte[] body = bytes(70_000);
        int crc = new Records().crc(Unpooled.wrappedBuffer(body), 9, body.length - 9);
        Peer peer = peer(false, 0);
        IntConsumer send = claimed -> peer.use(connection -> connection.send(
                connection.frame(FrameType.BYTES, 0).writeBytes(body, 0, 9),
                Unpooled.wrappedBuffer(body, 9, body.length - 9),
                claimed));

        send.accept(crc);
        assertThat(peer.next()).isEqualTo(body);

        send.accept(crc ^ 1);
        assertThat(peer.failure().message()).contains("damaged on its way");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aConnectionIsServedOnItsLane(boolean inProcess) throws Exception {
        for (int lane = 0; lane < 4; lane++) {
            Peer peer = peer(inProcess, lane);
            peer.send(FrameType.FETCH, new byte[0]);
            assertThat(new String(peer.next(), UTF_8)).isEqualTo("lane-" + lane % 2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReceiverThatStopsReadingPushesBack(boolean inProcess) throws Exception {
        Peer peer = peer(inProcess, 0);
        peer.send(FrameType.EPOCHS, new byte[0]);
        Connection far = Peer.await(paused);
        byte[] body = bytes(1 << 20);
        for (int i = 0; i < 64; i++) {
            peer.send(FrameType.BYTES, body);
        }
        peer.use(connection -> assertThat(connection.isWritable()).isFalse());
        lanes.get(0).execute(() -> far.setReading(true));
        Peer.await(peer.writable);
        for (int i = 0; i < 64; i++) {
            assertThat(Arrays.equals(peer.next(), body)).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefusedFrameEndsBothSidesWithTheReason(boolean inProcess) {
        Peer peer = peer(inProcess, 0);
        peer.send(FrameType.CHUNK, new byte[0]);
        assertThat(peer.failure().code()).isEqualTo(Failure.Code.INVALID);
        assertThat(peer.failure().message()).contains("no chunks here");
        assertThat(Peer.await(closedAtNode).code()).isEqualTo(Failure.Code.INVALID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closingReachesTheOtherSide(boolean inProcess) throws Exception {
        Peer peer = peer(inProcess, 0);
        assertEchoes(peer);
        peer.use(Connection::close);
        assertThat(Peer.await(closedAtNode).code()).isEqualTo(Failure.Code.UNREACHABLE);
    }

    @Test
    void failuresToConnectNameTheirCause() throws IOException {
        NettyLoop loop = client.newLoop("client");
        assertThat(new Peer(loop, new Endpoint(address(), Service.FEED))
                        .failure()
                        .code())
                .isEqualTo(Failure.Code.UNAVAILABLE);
        assertThat(new Peer(loop, new Endpoint("no port", Service.FEED))
                        .failure()
                        .message())
                .contains("HOST:PORT");
        assertThatThrownBy(() -> new Listener(client, options(listener.port()))).hasMessageContaining("in use");
        String address = address();
        node.close();
        assertThat(new Peer(loop, new Endpoint(address, Service.FEED)).failure().message())
                .contains(address, "nothing listens there");
    }

    @Test
    void clientsBeyondTheLimitAreSentElsewhere() throws Exception {
        NettyLoop loop = client.newLoop("client");
        Endpoint endpoint = new Endpoint(address(), Service.BROKER);
        for (int i = 0; i < MAX_CLIENTS; i++) {
            assertEchoes(new Peer(loop, endpoint));
        }
        assertThat(new Peer(loop, endpoint).failure().message()).contains("connections.max");
        assertEchoes(new Peer(node.newLoop("peer"), new Endpoint(address(), Service.STORE)));
    }

    @Test
    void nodesThatAskTheRootAreRefusedWhileFewDescriptorsAreLeft() throws Exception {
        listener.serve(Service.ROOT, List.of(new Listener.Lane(lanes.get(0), routes())));
        clients.nodes().setDescriptors(0);
        NettyLoop loop = node.newLoop("peer");
        Endpoint root = new Endpoint(address(), Service.ROOT);
        List<Peer> peers = new ArrayList<>();
        for (int i = 0; i < 64; i++) {
            peers.add(new Peer(loop, root));
            assertEchoes(peers.get(i));
        }
        assertThat(new Peer(loop, root).failure().message()).contains("ulimit -n");
        assertEchoes(new Peer(loop, new Endpoint(address(), Service.STORE)));

        for (Peer peer : peers) {
            peer.use(Connection::close);
        }
        for (int waits = 0; waits < 3000 && clients.nodes().sockets() > 0; waits++) {
            Thread.sleep(10);
        }
        assertThat(clients.nodes().sockets()).isZero();
        assertEchoes(new Peer(loop, root));
    }

    @Test
    void silentSocketsTakeFewDescriptorsAndKeepNoNodeOut() throws Exception {
        clients.setDescriptors(1);
        NettyLoop loop = client.newLoop("client");
        assertEchoes(new Peer(loop, new Endpoint(address(), Service.BROKER)));
        assertThat(new Peer(loop, new Endpoint(address(), Service.BROKER))
                        .failure()
                        .message())
                .contains("ulimit -n");
        List<Socket> silent = new ArrayList<>();
        for (int i = 0; i < 2 * PendingHandshakes.SPARE_SOCKETS; i++) {
            silent.add(socket());
            assertThat(clients.sockets()).isLessThanOrEqualTo(1 + PendingHandshakes.SPARE_SOCKETS);
        }
        assertEchoes(new Peer(node.newLoop("peer"), new Endpoint(address(), Service.STORE)));
        assertThat(silent.get(0).getInputStream().read())
                .as("closed without a goodbye")
                .isNegative();
        for (Socket socket : silent) {
            socket.close();
        }
    }

    /** Row 20 of the faults to survive. */
    @Test
    void badFramesAndStrangersGetAnErrorAndAffectNobodyElse() throws Exception {
        Peer bystander = peer(false, 0);
        byte[] hello = hello(new Hello("", Service.BROKER, 0, ""));
        assertThat(answerTo("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8)).message()).contains("not Weft's protocol");
        assertThat(answerTo(hello(new Hello("theirs", Service.STORE, 0, ""))).message())
                .contains("another cluster");
        assertThat(answerTo(hello(new Hello("", Service.STORE, 0, ""))).code()).isEqualTo(Failure.Code.DENIED);
        assertThat(answerTo(hello, new byte[] {0x7f, 0, 0, 0, 1}).message()).contains("The limit is");
        assertThat(answerTo(hello, new byte[] {0, 0, 0, 0, 1}).message()).contains("the least is 1");
        assertThat(answerTo(hello, new byte[] {0, 0, 0, 1, -1}).message()).contains("unknown frame type");
        byte[] future = hello.clone();
        future[12] = 99;
        assertThat(answerTo(future).message()).contains("version 99");
        byte[] cutShort = Arrays.copyOf(hello, hello.length - 11);
        cutShort[3] -= 11;
        assertThat(answerTo(cutShort).message()).contains("truncated");
        for (int i = 0; i < 100; i++) {
            assertThat(answerTo(i % 2 == 0 ? hello : new byte[0], bytes(5 + random.nextInt(5000)))
                            .code())
                    .isEqualTo(i % 2 == 0 ? Failure.Code.UNREACHABLE : Failure.Code.INVALID);
            try (Socket socket = socket()) {
                socket.getOutputStream().write(hello, 0, random.nextInt(hello.length));
            }
            assertEchoes(bystander);
        }
    }

    /** A length that has grown a little is noticed only once more bytes have come. */
    @Test
    void aFlippedBitInAHelloIsWorthAnotherAttempt() throws Exception {
        byte[] hello = hello(new Hello("", Service.BROKER, 0, ""));
        for (int bit = 0; bit < Byte.SIZE * hello.length; bit++) {
            byte[] damaged = Arrays.copyOf(hello, 2 * Hello.MAX_BYTES);
            damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertThat(answerTo(damaged).isPassing()).as("bit %d", bit).isTrue();
        }
    }

    private Failure answerTo(byte[]... pieces) throws IOException {
        try (Socket socket = socket()) {
            return RawFrames.goodbyeAfter(socket, pieces);
        }
    }

    private Socket socket() throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), listener.port());
        socket.setSoTimeout((int) Peer.PATIENCE_SECONDS * 1000);
        return socket;
    }

    private void assertEchoes(Peer peer) throws InterruptedException {
        byte[] body = bytes(10);
        peer.send(FrameType.BYTES, body);
        assertThat(peer.next()).isEqualTo(body);
    }

    private Routes routes() {
        return new Routes()
                .onFrame(FrameType.BYTES, (session, body) -> {
                    Connection back = session.connection();
                    back.send(back.frame(FrameType.BYTES, 0), body.retainedSlice());
                })
                .onFrame(FrameType.FETCH, (session, body) -> {
                    Connection back = session.connection();
                    back.send(back.frame(FrameType.BYTES, 0)
                            .writeBytes(Thread.currentThread().getName().getBytes(UTF_8)));
                })
                .onFrame(FrameType.EPOCHS, (session, body) -> {
                    session.connection().setReading(false);
                    paused.complete(session.connection());
                })
                .onFrame(FrameType.CHUNK, (session, body) -> MalformedException.require(false, "no chunks here"))
                .onClose((session, cause) -> closedAtNode.complete(cause));
    }

    private Listener.Options options(int port) {
        InetSocketAddress bind = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
        return new Listener.Options(bind, OWN_ADDRESS, null, Gate.OPEN, clients, memory);
    }

    private String address() {
        return "127.0.0.1:" + listener.port();
    }

    private Peer peer(boolean inProcess, int lane) {
        NettyLoop loop = (inProcess ? node : client).newLoop("peer");
        return new Peer(loop, new Endpoint(inProcess ? OWN_ADDRESS : address(), Service.BROKER, lane));
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
