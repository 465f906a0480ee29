package io.weft.protocol.net.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps a crowd of publishers from holding up the batches that a loop has taken already. A turn reads every socket that is ready, and a
 * batch needs five turns to be stored, ordered and answered. So after every few of the crowd's sockets, the loop looks at all its other
 * input and does what it would at the end of a turn. Overload then waits once, unread, where a publisher's batches gather into one read.
 */
final class Interludes {
    static final int CROWD_READS = 32;

    private static final EpollIoEvent READABLE = () -> EpollIoOps.EPOLLIN;

    private final Runnable finishWork;
    private final Set<Channel> others = new LinkedHashSet<>();
    private final List<Runnable> polls = new ArrayList<>();
    private int reads;

    Interludes(Runnable finishWork) {
        this.finishWork = finishWork;
    }

    void add(Channel channel) {
        others.add(channel);
        channel.closeFuture().addListener(closed -> others.remove(channel));
    }

    void add(Runnable poll) {
        polls.add(poll);
    }

    void moveToCrowd(Channel channel) {
        others.remove(channel);
        channel.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelReadComplete(ChannelHandlerContext context) {
                context.fireChannelReadComplete();
                onCrowdRead();
            }
        });
    }

    void onTurn() {
        reads = 0;
    }

    private void onCrowdRead() {
        if (++reads == CROWD_READS) {
            reads = 0;
            List.copyOf(others).forEach(Interludes::read);
            polls.forEach(Runnable::run);
            finishWork.run();
        }
    }

    /** Netty's selector cannot be asked about some of its sockets, so each is told that it may have bytes. */
    @SuppressWarnings("NullAway")
    private static void read(Channel channel) {
        if (channel.isActive() && channel.config().isAutoRead() && channel.unsafe() instanceof EpollIoHandle handle) {
            handle.handle(null, READABLE);
        }
    }
}
