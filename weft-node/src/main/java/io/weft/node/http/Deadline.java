package io.weft.node.http;

import io.netty.channel.Channel;
import io.weft.protocol.net.Loop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A connection's one timer, and the loop that the connection has now. */
final class Deadline {
    /** How long a client may keep the node waiting. The other times of HTTP are multiples of it. */
    static final Duration PATIENCE = Duration.ofSeconds(10);

    private final Channel channel;
    private volatile Loop loop;
    private Loop.@Nullable Timer timer;

    Deadline(Channel channel, Loop loop) {
        this.channel = channel;
        this.loop = loop;
    }

    Loop loop() {
        return loop;
    }

    void moveTo(Loop next) {
        loop = next;
    }

    /** Replaces the one before. What the task throws ends only this connection. */
    void set(Duration delay, Runnable task) {
        clear();
        if (channel.isOpen()) {
            timer = loop.schedule(delay.toNanos(), () -> {
                try {
                    task.run();
                } catch (RuntimeException e) {
                    channel.pipeline().fireExceptionCaught(e);
                }
            });
        }
    }

    void closeAfter(Duration delay) {
        set(delay, channel::close);
    }

    void clear() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
