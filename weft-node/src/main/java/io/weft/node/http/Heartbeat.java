package io.weft.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import java.util.function.Supplier;

/** Keeps a stream from looking dead, to its client and to proxies. It adds nothing to what a client has yet to read. */
final class Heartbeat {
    private final Exchange exchange;
    private final Supplier<String> sign;
    private ChannelFuture lastWrite;
    private boolean hasWritten;

    /** A stream is silent for two periods at most. They are longer if only a proxy watches for that, and not the client. */
    Heartbeat(Exchange exchange, boolean isWatched, Supplier<String> sign) {
        this.exchange = exchange;
        this.sign = sign;
        lastWrite = exchange.channel().newSucceededFuture();
        Loop.Timer timer = exchange.loop()
                .every(isWatched ? Times.HOUSEKEEPING_NS : Times.IDLE_NS, () -> exchange.attempt(this::beat));
        exchange.whenEnded(timer::cancel);
    }

    void onWrite(ChannelFuture write) {
        lastWrite = write;
        hasWritten = true;
    }

    private void beat() {
        if (!hasWritten && lastWrite.isDone()) {
            lastWrite = exchange.stream(Unpooled.copiedBuffer(sign.get(), UTF_8));
        }
        hasWritten = false;
    }
}
