package io.weft.protocol.net.netty;

import static io.weft.protocol.memory.MemoryUse.CONNECTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An address that has gone to another cluster is a dead one, and not a verdict on the caller's rights. */
class ReusedAddressTest {
    private final List<Transport> transports = new ArrayList<>();

    private Transport transport(Credentials credentials) {
        Transport transport = new Transport(credentials, Throwable::printStackTrace);
        transports.add(transport);
        return transport;
    }

    private static Endpoint listen(Transport node, Gate gate) throws IOException {
        return listen(node, gate, "own:1");
    }

    private static Endpoint listen(Transport node, Gate gate, String advertised) throws IOException {
        MemoryBudget memory = MemoryBudget.unlimited();
        Listener listener = new Listener(
                node,
                new Listener.Options(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        advertised,
                        null,
                        gate,
                        new ConnectionLimit(10, memory.share(CONNECTIONS), false),
                        memory));
        Routes answering = new Routes()
                .onFrame(
                        FrameType.BYTES,
                        (session, body) ->
                                session.connection().send(session.connection().frame(FrameType.BYTES, 0)));
        listener.serve(Service.FETCH, List.of(new Listener.Lane(node.newLoop("lane"), answering)));
        return new Endpoint("127.0.0.1:" + listener.port(), Service.FETCH);
    }

    @AfterEach
    void close() {
        transports.forEach(Transport::close);
    }

    @Test
    void aNodePassesOverAnotherClustersNode() throws IOException {
        Endpoint stranger = listen(transport(new Credentials("theirs", "", null)), Gate.OPEN);
        Transport node = transport(new Credentials("ours", "", null));
        listen(node, Gate.OPEN);

        Failure failure = new Peer(node.newLoop("peer"), stranger).failure();

        assertThat(failure.isPassing()).isTrue();
        assertThat(failure.message()).contains("another cluster");
    }

    @Test
    void aProcessCanFindOutWhoAnswersAtTheAddressThatItAdvertises() throws Exception {
        Endpoint taken = listen(transport(new Credentials("theirs", "", null)), Gate.OPEN);
        Transport node = transport(new Credentials("ours", "", null));
        listen(node, Gate.OPEN, taken.address());
        NettyLoop loop = node.newLoop("peer");
        Peer itself = new Peer(loop, taken);
        itself.send(FrameType.BYTES, new byte[0]);
        itself.next();

        Failure failure = new Peer(loop, Endpoint.dialed(taken.address(), taken.service())).failure();

        assertThat(failure.message()).contains("another cluster");
    }

    @Test
    void soDoesAClientOnceItHasMetItsOwn() throws Exception {
        Gate wantsCredentials = (hello, tls, visitor) -> visitor.refuse(new Failure(Failure.Code.DENIED, "use TLS"));
        Endpoint stranger = listen(transport(new Credentials("theirs", "", null)), wantsCredentials);
        Endpoint own = listen(transport(new Credentials("ours", "", null)), Gate.OPEN);
        NettyLoop client = transport(Credentials.NONE).newLoop("client");
        assertThat(new Peer(client, stranger).failure().code()).isEqualTo(Failure.Code.DENIED);

        Peer welcomed = new Peer(client, own);
        welcomed.send(FrameType.BYTES, new byte[0]);
        welcomed.next();

        assertThat(new Peer(client, stranger).failure().isPassing()).isTrue();
    }
}
