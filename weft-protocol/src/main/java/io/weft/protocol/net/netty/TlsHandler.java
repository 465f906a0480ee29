package io.weft.protocol.net.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Netty's TLS, with two copies fewer. It encrypts each written buffer where it is. With BoringSSL, whose engine takes and
 * gives any number of bytes, it also decrypts straight into the buffers that a plain socket would be read into.
 *
 * <p>That path writes nothing, so it needs none of Netty's bound on replies to a peer's requests for key updates. BoringSSL keeps one
 * such reply however many were asked for, and sends it with the next write. Every other path is Netty's own, with its bound.
 */
final class TlsHandler extends SslHandler {
    private final ByteBuffer[] plain = new ByteBuffer[1];
    private @Nullable Supplier<ByteBuf> targets;

    /** Takes over a new handler's engine. One from {@code newEngine} would keep the JDK's rule of whole records only. */
    TlsHandler(SslHandler unused) {
        super(unused.engine());
        setWrapDataSize(0);
        // After a peer's close_notify Netty leaves the socket open, and keeps whatever else arrives, without a bound.
        sslCloseFuture().addListener(done -> {
            if (done.isSuccess()) {
                sslCloseFuture().getNow().close();
            }
        });
    }

    void decryptInto(@Nullable Supplier<ByteBuf> targets) {
        this.targets = targets;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws SSLException {
        if (targets == null
                || !handshakeFuture().isSuccess()
                || !(engine() instanceof ReferenceCountedOpenSslEngine engine)) {
            super.decode(context, in, out);
            return;
        }
        ByteBuffer[] records = in.nioBuffers();
        SSLEngineResult result;
        do {
            ByteBuf target = targets.get();
            try {
                plain[0] = target.nioBuffer(target.writerIndex(), target.writableBytes());
                result = engine.unwrap(records, plain);
                in.skipBytes(result.bytesConsumed());
                if (result.bytesProduced() > 0) {
                    context.fireChannelRead(target.writerIndex(target.writerIndex() + result.bytesProduced())
                            .retain());
                }
            } finally {
                target.release();
            }
            if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
                in.skipBytes(in.readableBytes());
                context.close();
                return;
            }
        } while (result.bytesConsumed() + result.bytesProduced() > 0 && (in.isReadable() || !plain[0].hasRemaining()));
    }

    /** Netty reads on from a paused socket until it has decrypted something itself, which would be never. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        if (targets == null || context.channel().config().isAutoRead()) {
            super.channelReadComplete(context);
        }
    }
}
