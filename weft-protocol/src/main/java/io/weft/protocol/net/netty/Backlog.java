package io.weft.protocol.net.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.WriteBufferWaterMark;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Loop;

/**
 * The memory that waits to be sent to one client, charged to a budget that all of a node's clients share. Only what the
 * socket will not take counts, so a client that reads is served even when others have spent the budget.
 *
 * <p>A client is cut off when its backlog passes its own limit, grows beyond the budget, or stands still for a second while
 * over half of the budget is spent. From that half on, streams also pause at a far smaller backlog.
 */
final class Backlog {
    /** Streams pause far below this. Only a client that asks and asks without reading the answers gets here. */
    private static final long MAX_BYTES = 2L * Connection.MAX_FRAME_BYTES;

    private static final long PATIENCE_NS = 1_000_000_000;

    private static final WriteBufferWaterMark LOW_MARK = new WriteBufferWaterMark(32 << 10, 64 << 10);

    private final Loop loop;
    private final Channel channel;
    private final FrameBudget budget;
    private final Runnable cutOff;
    private long fileBytes;
    private int chargedBytes;
    private boolean shrank;
    private boolean watching;

    Backlog(Loop loop, Channel channel, MemoryShare share, Runnable cutOff) {
        this.loop = loop;
        this.channel = channel;
        this.budget = new FrameBudget(share);
        this.cutOff = cutOff;
        channel.closeFuture().addListener(closed -> settle());
    }

    /** Netty counts the file ranges that wait, but they take no memory. */
    void addFileBytes(long change) {
        fileBytes += change;
    }

    void afterWrite() {
        if (!settle() || chargedBytes > MAX_BYTES) {
            channel.flush();
            settle();
            if (chargedBytes > MAX_BYTES || !budget.fits()) {
                budget.share().noteShortage();
                cutOff.run();
            }
        }
    }

    /** Netty does not tell when it sends the rest, so a backlog is looked at until it is gone. */
    void afterFlush() {
        settle();
        if (chargedBytes > FrameBudget.FREE_BYTES) {
            channel.config().setWriteBufferWaterMark(budget.share().isHalfSpent() ? LOW_MARK : Sockets.WATER_MARK);
        } else if (channel.config().getWriteBufferWaterMark() == LOW_MARK
                && !budget.share().isHalfSpent()) {
            channel.config().setWriteBufferWaterMark(Sockets.WATER_MARK);
        }
        if (chargedBytes > FrameBudget.FREE_BYTES && !watching) {
            watching = true;
            shrank = false;
            loop.schedule(PATIENCE_NS, this::look);
        }
    }

    private void look() {
        watching = false;
        settle();
        if (!shrank && chargedBytes > FrameBudget.FREE_BYTES && budget.share().isHalfSpent()) {
            budget.share().noteShortage();
            cutOff.run();
        } else {
            afterFlush();
        }
    }

    private boolean settle() {
        ChannelOutboundBuffer waiting = channel.unsafe().outboundBuffer();
        int before = chargedBytes;
        chargedBytes = waiting == null ? 0 : (int) Math.max(0, waiting.totalPendingWriteBytes() - fileBytes);
        shrank |= chargedBytes < before;
        return budget.hold(chargedBytes);
    }
}
