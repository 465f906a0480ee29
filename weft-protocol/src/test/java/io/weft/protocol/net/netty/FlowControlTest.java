package io.weft.protocol.net.netty;

import static io.weft.protocol.memory.MemoryUse.CONNECTIONS;
import static io.weft.protocol.memory.MemoryUse.UNFINISHED_FRAMES;
import static io.weft.protocol.memory.MemoryUse.UNSENT_FRAMES;
import static io.weft.protocol.memory.MemoryUse.UNSENT_READS;
import static io.weft.protocol.net.netty.RawFrames.announcement;
import static io.weft.protocol.net.netty.RawFrames.hello;
import static io.weft.protocol.net.netty.RawFrames.sealed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.Reservation;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Failure;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How clients on real sockets take turns for a node's memory. */
@Timeout(Peer.PATIENCE_SECONDS)
class FlowControlTest {
    private static final String OWN_ADDRESS = "this-node:1";

    private final List<Throwable> escaped = new CopyOnWriteArrayList<>();
    private final Transport node = new Transport(new Credentials("ours", "", null), escaped::add);
    private final Transport client = new Transport(Credentials.NONE, escaped::add);
    private final CompletableFuture<Connection> paused = new CompletableFuture<>();
    private final CompletableFuture<Failure> closedAtNode = new CompletableFuture<>();
    private final NettyLoop lane = node.newLoop("lane");
    private final Random random = new Random(1);
    private final MemoryBudget memory = MemoryBudget.unlimited();
    private Listener listener;

    @AfterEach
    void close() {
        client.close();
        node.close();
        assertThat(escaped).isEmpty();
    }

    @Test
    void aFrameWithNoRoomWaitsUnreadAndIsToldSoWhileSmallOnesPass() throws Exception {
        int frameBytes = 8 << 20;
        MemoryShare share = memory.with(UNFINISHED_FRAMES, frameBytes * 3 / 2).share(UNFINISHED_FRAMES);
        serve(routes());
        Peer late = peer(false);
        byte[] body = bytes(frameBytes);
        try (Socket slow = socket()) {
            DataOutputStream out = begin(slow, frameBytes);
            out.write(new byte[8 << 10]);
            while (share.usedBytes() == 0) {
                Thread.sleep(1);
            }
            late.send(FrameType.BYTES, body);
            AtomicBoolean told = new AtomicBoolean();
            while (!told.get()) {
                out.write(new byte[8 << 10]);
                Thread.sleep(10);
                late.use(connection -> told.set(connection.isKeptWaiting()));
            }
            assertThat(share.usedBytes()).isLessThanOrEqualTo(frameBytes);
            Peer small = peer(false);
            small.send(FrameType.BYTES, bytes(100_000));
            assertThat(small.next()).hasSize(100_000);
            assertThat(closedAtNode).isNotDone();
        }
        assertThat(late.next()).isEqualTo(body);
        while (share.usedBytes() > 0) {
            Thread.sleep(1);
        }
    }

    @Test
    void aFrameThatTricklesLosesItsRoomToOneThatWaits() throws Exception {
        int frameBytes = 8 << 20;
        MemoryShare share = memory.with(UNFINISHED_FRAMES, frameBytes).share(UNFINISHED_FRAMES);
        serve(routes());
        try (Socket trickling = socket()) {
            DataOutputStream out = begin(trickling, frameBytes);
            out.write(new byte[8 << 10]);
            while (share.usedBytes() == 0) {
                Thread.sleep(1);
            }
            Peer next = peer(false);
            next.send(FrameType.BYTES, bytes(frameBytes));
            while (!closedAtNode.isDone() && catchIOException(() -> out.write(0)) == null) {
                Thread.sleep(20);
            }
            assertThat(Peer.await(closedAtNode).message()).contains("too slowly");
            assertThat(next.next()).hasSize(frameBytes);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFrameThatMayNotBeginHoldsBackThoseBehindItUntilReadingResumes(boolean inProcess) throws Exception {
        AtomicBoolean admits = new AtomicBoolean();
        Routes routes = routes().onBegin(FrameType.BYTES, (session, bodyBytes) -> {
            boolean passes = admits.get() || bodyBytes == 10;
            if (!passes) {
                paused.complete(session.connection());
            }
            return passes;
        });
        serve(routes);
        Peer peer = peer(inProcess);
        List<byte[]> bodies = List.of(bytes(10), bytes(20), bytes(1 << 20), bytes(10));
        bodies.forEach(body -> peer.send(FrameType.BYTES, body));
        assertThat(peer.next()).isEqualTo(bodies.get(0));
        Connection far = Peer.await(paused);
        assertThat(memory.share(UNFINISHED_FRAMES).usedBytes()).isZero();
        admits.set(true);
        lane.execute(() -> far.setReading(true));
        for (byte[] body : bodies.subList(1, bodies.size())) {
            assertThat(peer.next()).isEqualTo(body);
        }
    }

    @Test
    void readersTakeTurnsForRoomAndOneThatReadsSlowlyKeepsItsTurn() throws Exception {
        int answerBytes = 12 << 20;
        MemoryShare share = memory.with(UNSENT_READS, answerBytes).share(UNSENT_READS);
        memory.with(UNSENT_FRAMES, 1 << 20);
        Routes routes = routes().onFrame(FrameType.BATCHES, (session, body) -> {
            Connection back = session.connection();
            Reservation[] room = new Reservation[1];
            Runnable answer = () -> {
                back.send(back.frame(FrameType.BYTES, answerBytes).writeZero(answerBytes));
                back.releaseWhenSent(room[0]);
            };
            room[0] = back.reserve(answerBytes, answer);
            if (room[0].isGranted()) {
                answer.run();
            }
        });
        serve(routes);
        try (Socket slow = socket()) {
            DataOutputStream out = new DataOutputStream(slow.getOutputStream());
            out.write(hello(new Hello("", Service.BROKER, 0, "")));
            out.write(sealed(Frames.start(FrameType.BATCHES, 0)));
            slow.getInputStream().readNBytes(1 << 10);
            Peer next = peer(false);
            next.send(FrameType.BATCHES, new byte[0]);
            for (int step = 0; step < 100; step++) {
                assertThat(slow.getInputStream().readNBytes(32 << 10)).hasSize(32 << 10);
                Thread.sleep(50);
            }
            next.use(connection -> assertThat(connection.isKeptWaiting()).isTrue());
            assertThat(closedAtNode).isNotDone();

            assertThat(Peer.await(closedAtNode).message()).contains("does not read");
            assertThat(next.next()).hasSize(answerBytes);
        }
        while (share.usedBytes() > 0) {
            Thread.sleep(1);
        }
    }

    @Test
    void aFrameThatStandsStillLosesItsRoomWhileOverHalfIsSpent() throws Exception {
        int frameBytes = 8 << 20;
        memory.with(UNFINISHED_FRAMES, frameBytes * 3 / 2);
        serve(routes());
        try (Socket paused = socket()) {
            DataOutputStream out = new DataOutputStream(paused.getOutputStream());
            out.write(hello(new Hello("", Service.BROKER, 0, "")));
            out.write(announcement(frameBytes));
            out.writeInt(frameBytes);
            out.write(FrameType.BYTES.ordinal());
            out.write(new byte[frameBytes - 2]);
            assertThat(Peer.await(closedAtNode).message()).contains("stood still");

            Peer next = peer(false);
            next.send(FrameType.BYTES, bytes(frameBytes));
            assertThat(next.next()).hasSize(frameBytes);
        }
    }

    @Test
    void aClientThatKeepsAskingAndNeverReadsIsCutOff() throws Exception {
        serve(routes());
        byte[] body = bytes(1 << 20);
        try (Socket deaf = socket()) {
            DataOutputStream out = new DataOutputStream(deaf.getOutputStream());
            out.write(hello(new Hello("", Service.BROKER, 0, "")));
            assertThat(deaf.getInputStream().read()).as("the welcome").isZero();
            assertThatThrownBy(() -> {
                        for (int i = 0; i < 256; i++) {
                            out.write(announcement(1 + body.length + Checksums.TRAILER_BYTES));
                            out.write(sealed(Frames.start(FrameType.BYTES, 0).writeBytes(body)));
                        }
                    })
                    .isInstanceOf(IOException.class);
        }
        assertThat(Peer.await(closedAtNode).message()).contains("does not read");
        assertEchoes(peer(false));
    }

    @Test
    void clientsThatDoNotReadShareABudgetAndAreCutOffUntilHalfOfItIsFree() throws Exception {
        int budget = 16 << 20;
        int answerBytes = 12 << 20;
        MemoryShare share = memory.with(UNSENT_FRAMES, budget).share(UNSENT_FRAMES);
        AtomicLong leastLeft = new AtomicLong(budget);
        AtomicInteger answered = new AtomicInteger();
        Routes routes = routes().onFrame(FrameType.BATCHES, (session, body) -> {
            Connection back = session.connection();
            back.send(back.frame(FrameType.BYTES, answerBytes).writeZero(answerBytes));
            leastLeft.accumulateAndGet(budget - share.usedBytes(), Math::min);
            answered.incrementAndGet();
        });
        serve(routes);
        List<Socket> deaf = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            deaf.add(socket());
            DataOutputStream out = new DataOutputStream(deaf.get(i).getOutputStream());
            out.write(hello(new Hello("", Service.BROKER, 0, "")));
            out.write(sealed(Frames.start(FrameType.BATCHES, 0)));
        }
        while (answered.get() < deaf.size()) {
            Thread.sleep(1);
        }
        assertThat(leastLeft.get()).isBetween(0L, budget / 2L);
        assertThat(Peer.await(closedAtNode).message()).contains("does not read");
        assertEchoes(peer(false));
        while (share.usedBytes() > 0) {
            Thread.sleep(1);
        }
        Peer listening = peer(false);
        listening.send(FrameType.BATCHES, new byte[0]);
        assertThat(listening.next()).hasSize(answerBytes);
        for (Socket socket : deaf) {
            socket.close();
        }
    }

    private static DataOutputStream begin(Socket socket, int frameBytes) throws IOException {
        DataOutputStream out = new DataOutputStream(socket.getOutputStream());
        out.write(hello(new Hello("", Service.BROKER, 0, "")));
        out.write(announcement(frameBytes));
        out.writeInt(frameBytes);
        out.write(FrameType.BYTES.ordinal());
        return out;
    }

    private void serve(Routes routes) throws IOException {
        InetSocketAddress bind = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        ConnectionLimit clients = new ConnectionLimit(100, memory.share(CONNECTIONS), false);
        listener = new Listener(node, new Listener.Options(bind, OWN_ADDRESS, null, Gate.OPEN, clients, memory));
        listener.serve(Service.BROKER, List.of(new Listener.Lane(lane, routes)));
    }

    private Routes routes() {
        return new Routes()
                .onFrame(FrameType.BYTES, (session, body) -> {
                    Connection back = session.connection();
                    back.send(back.frame(FrameType.BYTES, 0), body.retainedSlice());
                })
                .onClose((session, cause) -> closedAtNode.complete(cause));
    }

    private Socket socket() throws IOException {
        return new Socket(InetAddress.getLoopbackAddress(), listener.port());
    }

    private Peer peer(boolean inProcess) {
        String address = inProcess ? OWN_ADDRESS : "127.0.0.1:" + listener.port();
        return new Peer((inProcess ? node : client).newLoop("peer"), new Endpoint(address, Service.BROKER));
    }

    private void assertEchoes(Peer peer) throws InterruptedException {
        peer.send(FrameType.BYTES, bytes(10));
        assertThat(peer.next()).hasSize(10);
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
