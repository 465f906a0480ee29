package io.weft.protocol.net.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Releases 0.1 to 0.4 are refused at the greeting, whichever side dials. */
class OldPeersTest {
    private final List<Throwable> escaped = new CopyOnWriteArrayList<>();
    private final Transport transport = new Transport(Credentials.NONE, escaped::add);

    @AfterEach
    void close() {
        transport.close();
        assertThat(escaped).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aPeerOfAnOldReleaseIsRefusedWithTheStepToTake(int release) throws IOException {
        MemoryBudget memory = MemoryBudget.unlimited();
        Listener listener = new Listener(
                transport,
                new Listener.Options(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        "own:1",
                        null,
                        Gate.OPEN,
                        new ConnectionLimit(1, memory.share(MemoryUse.CONNECTIONS), false),
                        memory));
        Failure refusal;
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), listener.port())) {
            refusal = RawFrames.goodbyeAfter(
                    socket,
                    RawFrames.greetingOf(
                            release, new Hello("", Service.BROKER, 0, "").write(Frames.start(FrameType.HELLO, 0))));
        }

        assertThat(refusal.isPassing()).isFalse();
        assertThat(refusal.message()).contains("runs Weft 0." + release, "Upgrade clients", "stop all its nodes");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void soIsANodeThatAnswersAsOne(int release) throws Exception {
        CompletableFuture<Failure> refusal = new CompletableFuture<>();
        try (ServerSocket old = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            NettyLoop loop = transport.newLoop("dialing");
            Endpoint endpoint = new Endpoint("127.0.0.1:" + old.getLocalPort(), Service.FRONT);
            loop.execute(() ->
                    Session.connect(loop, endpoint, new Routes().onClose((session, why) -> refusal.complete(why))));
            try (Socket socket = old.accept()) {
                socket.getOutputStream()
                        .write(RawFrames.greetingOf(release, Hello.writePreamble(Frames.start(FrameType.WELCOME, 0))));

                assertThat(Peer.await(refusal).isPassing()).isFalse();
                assertThat(Peer.await(refusal).message()).contains(endpoint.address() + " runs Weft 0." + release);
            }
        }
    }
}
