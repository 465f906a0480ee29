package io.weft.protocol.net.netty;

import static io.weft.protocol.memory.MemoryUse.CONNECTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Failure;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One of a service's two loops is blocked, as by a disk that hangs. */
class StuckLoopTest {
    private static final int MOST_PROBES = 300;

    private final List<Throwable> escaped = new CopyOnWriteArrayList<>();
    private final Transport node = new Transport(new Credentials("ours", "", null), escaped::add);
    private final Transport other = new Transport(new Credentials("ours", "", null), escaped::add);
    private final NettyLoop dialer = other.newLoop("dialer");
    private final CompletableFuture<Void> thawed = new CompletableFuture<>();

    @AfterEach
    void close() {
        thawed.complete(null);
        other.close();
        node.close();
        assertThat(escaped).isEmpty();
    }

    @Test
    void connectionsToItAreTurnedAwayUntilItGoesOn() throws Exception {
        MemoryBudget memory = MemoryBudget.unlimited();
        Listener listener = new Listener(
                node,
                new Listener.Options(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        "this-node:1",
                        null,
                        Gate.OPEN,
                        new ConnectionLimit(1000, memory.share(CONNECTIONS), false),
                        memory));
        List<Listener.Lane> lanes = List.of(echoingLane("stuck"), echoingLane("free"));
        listener.serve(Service.STORE, lanes);
        lanes.get(0).loop().execute(thawed::join);

        List<Peer> probes = new ArrayList<>();
        while (probes.stream().noneMatch(Peer::isClosed)) {
            assertThat(probes).as("sockets that wait").hasSizeLessThan(MOST_PROBES);
            probes.add(connect(listener, 0));
            Thread.sleep(50);
        }

        Failure refusal =
                probes.stream().filter(Peer::isClosed).findFirst().orElseThrow().failure();
        assertThat(refusal.isPassing()).isTrue();
        assertThat(refusal.message()).contains("has taken no connection");
        assertServed(connect(listener, 1));
        thawed.complete(null);
        assertServed(probes.get(0));
        Peer.await(CompletableFuture.runAsync(() -> {}, lanes.get(0).loop()));
        assertServed(connect(listener, 0));
    }

    private Listener.Lane echoingLane(String name) {
        return new Listener.Lane(node.newLoop(name), new Routes().onFrame(FrameType.BYTES, (session, body) -> {
                    var connection = session.connection();
                    connection.send(connection.frame(FrameType.BYTES, 1).writeBytes(body));
                }));
    }

    private Peer connect(Listener listener, int lane) {
        return new Peer(dialer, new Endpoint("127.0.0.1:" + listener.port(), Service.STORE, lane));
    }

    private static void assertServed(Peer peer) throws InterruptedException {
        peer.send(FrameType.BYTES, new byte[] {7});
        assertThat(peer.next()).containsExactly(7);
    }
}
