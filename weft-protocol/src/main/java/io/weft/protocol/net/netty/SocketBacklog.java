package io.weft.protocol.net.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;

/** Measures what one socket has been given and has not sent. Netty counts only whole buffers. */
public final class SocketBacklog {
    private final Channel channel;
    private long lastLeftBytes;
    private long sentBytes;

    public SocketBacklog(Channel channel) {
        this.channel = channel;
    }

    /** Hands a buffer to the channel, which does not send it yet. */
    public void write(Object message, ChannelPromise promise) {
        sentBytes();
        channel.write(message, promise);
        lastLeftBytes = leftBytes();
    }

    /** The memory that waits. A buffer counts until its last byte has gone. */
    public long memoryBytes() {
        ChannelOutboundBuffer waiting = channel.unsafe().outboundBuffer();
        return waiting == null ? 0 : waiting.totalPendingWriteBytes();
    }

    /** About how much the socket has taken so far, counting each byte of a large buffer as it goes. */
    public long sentBytes() {
        long leftBytes = leftBytes();
        sentBytes += Math.max(0, lastLeftBytes - leftBytes);
        lastLeftBytes = leftBytes;
        return sentBytes;
    }

    private long leftBytes() {
        ChannelOutboundBuffer waiting = channel.unsafe().outboundBuffer();
        return waiting == null ? 0 : waiting.totalPendingWriteBytes() - waiting.currentProgress();
    }
}
