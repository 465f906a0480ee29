package io.weft.protocol.net.netty;

import static io.weft.protocol.memory.MemoryUse.CONNECTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.weft.protocol.memory.MemoryBudget;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PendingHandshakesTest {
    @AutoClose
    private final Transport transport = new Transport(Credentials.NONE, thrown -> {});

    private final NettyLoop loop = transport.newLoop("port");
    private final ConnectionLimit clients =
            new ConnectionLimit(10, MemoryBudget.unlimited().share(CONNECTIONS), false);
    private final PendingHandshakes handshakes = new PendingHandshakes(loop, new EmbeddedChannel(), clients);

    @Test
    void aSocketLeavesTheCountAsItClosesAndOnlyOnce() {
        CompletableFuture<Void> closed = CompletableFuture.runAsync(
                () -> {
                    EmbeddedChannel socket = new EmbeddedChannel();
                    handshakes.enter(socket);
                    assertThat(clients.sockets()).isOne();

                    socket.close();
                    assertThat(clients.sockets())
                            .as("before the loop's next task")
                            .isZero();
                },
                loop);
        Peer.await(closed);

        assertThat(Peer.await(CompletableFuture.supplyAsync(clients::sockets, loop)))
                .isZero();
    }
}
