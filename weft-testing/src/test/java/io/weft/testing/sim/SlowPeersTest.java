package io.weft.testing.sim;

import static io.weft.protocol.memory.MemoryUse.UNFINISHED_FRAMES;
import static io.weft.protocol.memory.MemoryUse.UNSENT_FRAMES;
import static io.weft.protocol.memory.MemoryUse.UNSENT_READS;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.host.Host;
import io.weft.core.host.Settings;
import io.weft.protocol.memory.Reservation;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Clients that are slow or have stopped share a node's memory for frames with quick ones. */
class SlowPeersTest {
    private static final int FRAME_BYTES = 1_000_000;
    private static final int SHARE_BYTES = 8 * FRAME_BYTES;
    private static final long THIN_BYTES_PER_S = 100_000;
    private static final long QUICK_BYTES_PER_S = 5_000_000;

    private final SimWorld world = new SimWorld(1);
    private final SimMachine server = world.machine("server:1");
    private final List<Failure> closings = new ArrayList<>();
    private SimHost host;
    private int peers;

    enum Direction {
        UP,
        DOWN
    }

    @Tag(0x5C1D07A3)
    record Ask(int bytes) implements Request<byte[]> {}

    @BeforeEach
    void serve() {
        List.of(UNFINISHED_FRAMES, UNSENT_READS, UNSENT_FRAMES).forEach(use -> server.limitMemory(use, SHARE_BYTES));
        host = server.start(new Settings(Map.of()));
        Routes routes = new Routes()
                .onRequest(Ask.class, (ask, reply) -> reply.send(new byte[ask.bytes()]))
                .onFrame(FrameType.BATCHES, (session, body) -> send(session.connection(), FrameType.BYTES, 0))
                .onFrame(FrameType.FETCH, (session, body) -> sendInTurn(session.connection()))
                .onClose((session, cause) -> closings.add(cause));
        host.serve(Service.FRONT, List.of(new Host.Lane(host.newLoop("front"), routes)));
    }

    @ParameterizedTest
    @EnumSource
    void aQuickClientKeepsItsSpeedBesideASlowCrowdWhichIsServedToo(Direction direction) {
        Peer quick = new Peer(QUICK_BYTES_PER_S).repeat(direction);
        world.run(ofSeconds(1));
        List<Peer> slow = crowd(40, THIN_BYTES_PER_S, direction);
        int before = quick.frames;
        world.run(ofSeconds(30));

        assertThat(quick.frames - before).isGreaterThan(120);
        quick.session.close();
        closings.clear();
        world.runUntil("each has had a turn", ofMinutes(3), () -> slow.stream().allMatch(peer -> peer.frames > 0));
        assertThat(closings).hasSizeLessThanOrEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource
    void aNewClientDoesNotWaitForAllOfASlowCrowd(Direction direction) {
        crowd(100, THIN_BYTES_PER_S, direction);
        world.run(ofSeconds(1));
        Peer quick = new Peer(QUICK_BYTES_PER_S).repeat(direction);

        world.runUntil("it is served", ofSeconds(20), () -> quick.frames > 20);
    }

    @ParameterizedTest
    @EnumSource
    void hundredsThatWereQuickAndStopMidFrameDelayOthersBySeconds(Direction direction) {
        List<Peer> stopping = crowd(200, QUICK_BYTES_PER_S, direction);
        world.runUntil("all are known", ofMinutes(1), () -> stopping.stream().allMatch(peer -> peer.frames > 0));
        stopping.forEach(peer -> world.network().shape(peer.machine, 1));
        world.run(ofMillis(500));
        Peer quick = new Peer(QUICK_BYTES_PER_S).repeat(direction);

        world.runUntil("it is served", ofSeconds(20), () -> quick.frames > 20);
    }

    @Test
    void clientsThatReadLargeRepliesAreNotCutOffAndNoCallTimesOutWhileItsReplyFlows() {
        List<Peer> askers =
                IntStream.range(0, 40).mapToObj(i -> new Peer(THIN_BYTES_PER_S)).toList();
        askers.forEach(Peer::askUntilAnswered);
        world.runUntil("all are answered", ofMinutes(2), () -> {
            assertThat(host.memory().share(UNSENT_FRAMES).usedBytes()).isLessThanOrEqualTo(SHARE_BYTES);
            return askers.stream().allMatch(peer -> peer.frames > 0);
        });

        assertThat(closings).isEmpty();
        assertThat(askers).allMatch(peer -> peer.session.connection().receivedBytes() < 1.1 * FRAME_BYTES);
    }

    @Test
    void aCallTimesOutIfItsReplyOnlyTrickles() {
        Peer peer = new Peer(THIN_BYTES_PER_S / 20);
        List<Failure> failures = new ArrayList<>();
        peer.session.call(new Ask(FRAME_BYTES), ofSeconds(1).toNanos(), reply -> {}, failures::add);

        world.runUntil("it fails", ofSeconds(10), () -> !failures.isEmpty());
        assertThat(failures.get(0).message()).contains("in time");
    }

    private List<Peer> crowd(int size, long bytesPerS, Direction direction) {
        return IntStream.range(0, size)
                .mapToObj(i -> new Peer(bytesPerS).repeat(direction))
                .toList();
    }

    private static void sendInTurn(Connection connection) {
        Reservation[] room = new Reservation[1];
        Runnable answer = () -> {
            send(connection, FrameType.BYTES, FRAME_BYTES);
            connection.releaseWhenSent(room[0]);
        };
        room[0] = connection.reserve(FRAME_BYTES, answer);
        if (room[0].isGranted()) {
            answer.run();
        }
    }

    private static void send(Connection connection, FrameType type, int bytes) {
        connection.send(connection.frame(type, bytes).writeZero(bytes));
    }

    private final class Peer {
        private final SimMachine machine = world.machine("client-" + peers++ + ":1");
        private final Session session;
        private Direction direction;
        private int frames;

        Peer(long bytesPerS) {
            world.network().shape(machine, bytesPerS);
            Routes routes = new Routes().onFrame(FrameType.BYTES, (from, body) -> {
                frames++;
                repeat(direction);
            });
            session = Session.connect(machine.newLoop(), new Endpoint("server:1", Service.FRONT), routes);
        }

        Peer repeat(Direction way) {
            direction = way;
            boolean up = way == Direction.UP;
            send(session.connection(), up ? FrameType.BATCHES : FrameType.FETCH, up ? FRAME_BYTES : 0);
            return this;
        }

        void askUntilAnswered() {
            session.call(
                    new Ask(FRAME_BYTES),
                    ofSeconds(1).toNanos(),
                    reply -> frames++,
                    failure -> world.after(ofSeconds(1), this::askUntilAnswered));
        }
    }
}
