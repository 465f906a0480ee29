package io.weft.protocol.net.netty;

import static io.weft.protocol.memory.MemoryUse.CONNECTIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One loop serves a crowd of publishers and a writer, and finds all their sockets ready at once. */
class InterludesTest {
    private static final int CROWD = 4 * Interludes.CROWD_READS;

    private final List<Throwable> escaped = new CopyOnWriteArrayList<>();
    private final Transport node = new Transport(new Credentials("ours", "", null), escaped::add);
    private final Transport other = new Transport(new Credentials("ours", "", null), escaped::add);
    private final NettyLoop dialer = other.newLoop("dialer");
    private final NettyLoop lane = node.newLoop("lane");
    private final CompletableFuture<Void> thawed = new CompletableFuture<>();
    private final List<String> events = new CopyOnWriteArrayList<>();

    @AfterEach
    void close() {
        thawed.complete(null);
        other.close();
        node.close();
        assertThat(escaped).isEmpty();
    }

    @Test
    void theWriterAndTheEndOfTheTurnDoNotWaitForTheWholeCrowd() throws Exception {
        assumeTrue(Sockets.usesEpoll());
        int port = listen();
        List<Peer> crowd = Stream.generate(() -> connect(port, Service.BROKER))
                .limit(CROWD)
                .toList();
        Peer writer = connect(port, Service.STORE);
        List<Peer> all = Stream.concat(crowd.stream(), Stream.of(writer)).toList();
        all.forEach(InterludesTest::send);
        awaitEchoes(all);
        Peer.await(CompletableFuture.runAsync(() -> {}, lane));
        CompletableFuture<Void> frozen = new CompletableFuture<>();
        lane.execute(() -> {
            events.clear();
            frozen.complete(null);
            thawed.join();
        });
        Peer.await(frozen);

        all.forEach(InterludesTest::send);
        Peer.await(CompletableFuture.runAsync(
                () -> dialer.afterTurn(() -> dialer.afterFrames(() -> thawed.complete(null))), dialer));
        awaitEchoes(all);

        assertThat(events.subList(0, Interludes.CROWD_READS + 2)).contains("STORE", "end");
    }

    private int listen() throws IOException {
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
        for (Service service : List.of(Service.BROKER, Service.STORE)) {
            Routes routes = new Routes().onFrame(FrameType.BYTES, (session, body) -> {
                events.add(service.name());
                lane.afterTurn(() -> events.add("end"));
                Connection connection = session.connection();
                connection.send(connection.frame(FrameType.BYTES, 1).writeBytes(body));
            });
            listener.serve(service, List.of(new Listener.Lane(lane, routes)));
        }
        return listener.port();
    }

    private Peer connect(int port, Service service) {
        return new Peer(dialer, new Endpoint("127.0.0.1:" + port, service));
    }

    private static void send(Peer peer) {
        peer.send(FrameType.BYTES, new byte[] {7});
    }

    private static void awaitEchoes(List<Peer> peers) throws InterruptedException {
        for (Peer peer : peers) {
            assertThat(peer.next()).containsExactly(7);
        }
    }
}
