package io.weft.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.weft.kafka.common.Budget;
import io.weft.protocol.memory.FrameQueue;
import io.weft.protocol.memory.Pace;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.netty.SocketBacklog;
import org.jspecify.annotations.Nullable;

/** The responses that one socket has not taken yet. While the lane has no room for others, its client must read at a {@link Pace}. */
final class Responses {
    private final Loop loop;
    private final Channel channel;
    private final Budget memory;
    private final FrameQueue largeRecords;
    private final SocketBacklog backlog;
    private final Runnable onTooSlow;
    private final Pace pace = new Pace();
    private long unsentBytes;
    private int unsentLargeRecords;
    private boolean ticking;

    Responses(Loop loop, Channel channel, Budget memory, FrameQueue largeRecords, Runnable onTooSlow) {
        this.loop = loop;
        this.channel = channel;
        this.memory = memory;
        this.largeRecords = largeRecords;
        this.backlog = new SocketBacklog(channel);
        this.onTooSlow = onTooSlow;
    }

    /** Gives the response's bytes back to the budget once they have left, and then tells {@code onSent}. */
    void write(ByteBuf response, @Nullable Runnable freeRoom, ChannelFutureListener onSent) {
        int bytes = response.readableBytes();
        unsentBytes += bytes;
        unsentLargeRecords += freeRoom == null ? 0 : 1;
        backlog.write(
                response,
                channel.newPromise()
                        .addListener(written -> {
                            unsentBytes -= bytes;
                            memory.giveBack(bytes);
                            if (freeRoom != null) {
                                unsentLargeRecords--;
                                freeRoom.run();
                            }
                        })
                        .addListener(onSent));
    }

    void flush() {
        channel.flush();
        keepTicking();
    }

    boolean isEmpty() {
        return unsentBytes == 0;
    }

    boolean keepOthersWaiting() {
        return unsentBytes > 0 && memory.freeBytes() <= 0;
    }

    private void keepTicking() {
        if (!ticking && unsentBytes > 0) {
            ticking = true;
            loop.schedule(Pace.TICK_NS, () -> {
                ticking = false;
                boolean isWanted = keepOthersWaiting() || (unsentLargeRecords > 0 && largeRecords.isAwaited());
                if (pace.isTooSlow(backlog.sentBytes(), unsentBytes, isWanted)) {
                    onTooSlow.run();
                }
                keepTicking();
            });
        }
    }
}
