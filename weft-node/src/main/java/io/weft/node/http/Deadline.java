package io.weft.node.http;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A connection's one timer. */
final class Deadline {
    /** How long a client may keep the node waiting. The other times of HTTP are multiples of it. */
    static final Duration PATIENCE = Duration.ofSeconds(10);

    private final Channel channel;
    private @Nullable Future<?> timer;

    Deadline(Channel channel) {
        this.channel = channel;
    }

    /** Replaces the one before. The task runs on the loop that the connection has now. */
    void set(Duration delay, Runnable task) {
        clear();
        if (channel.isOpen()) {
            timer = channel.eventLoop().schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    void closeAfter(Duration delay) {
        set(delay, channel::close);
    }

    void clear() {
        if (timer != null) {
            timer.cancel(false);
            timer = null;
        }
    }
}
