package io.weft.protocol.net.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Receiver;
import io.weft.protocol.wire.Failure;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The connecting end of a connection, for a test's own thread. */
final class Peer implements Receiver {
    static final long PATIENCE_SECONDS = 60;

    final CompletableFuture<Void> writable = new CompletableFuture<>();

    private final NettyLoop loop;
    private final Connection connection;
    private final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    private final CompletableFuture<Failure> closed = new CompletableFuture<>();

    Peer(NettyLoop loop, Endpoint endpoint) {
        this.loop = loop;
        connection = await(CompletableFuture.supplyAsync(() -> loop.connect(endpoint, this), loop));
    }

    static <T> T await(CompletableFuture<T> future) {
        return future.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).join();
    }

    void use(Consumer<Connection> action) {
        await(CompletableFuture.runAsync(() -> action.accept(connection), loop));
    }

    void send(FrameType type, byte[] body) {
        use(c -> c.send(c.frame(type, body.length).writeBytes(body)));
    }

    byte[] next() throws InterruptedException {
        byte[] frame = frames.poll(PATIENCE_SECONDS, TimeUnit.SECONDS);
        assertThat(frame)
                .as("a frame, on a connection closed by %s", closed.getNow(null))
                .isNotNull();
        return frame;
    }

    boolean isClosed() {
        return closed.isDone();
    }

    Failure failure() {
        return await(closed);
    }

    @Override
    public void onFrame(FrameType type, ByteBuf body) {
        frames.add(ByteBufUtil.getBytes(body));
    }

    @Override
    public void onWritable() {
        writable.complete(null);
    }

    @Override
    public void onClose(Failure cause) {
        closed.complete(cause);
    }
}
