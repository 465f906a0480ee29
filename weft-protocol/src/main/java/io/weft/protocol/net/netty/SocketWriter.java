package io.weft.protocol.net.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import io.weft.protocol.net.FlowControl;
import org.jspecify.annotations.Nullable;

/**
 * Writes to one socket. Small buffers of one turn are copied together, large ones are passed on as they are, and all leave in
 * one gathered write. Once it is closed, it releases what it is given.
 */
final class SocketWriter {
    private static final int SMALL_BYTES = 2 << 10;
    private static final int GATHER_BYTES = 16 << 10;

    /** Where a client's streams pause and go on while clients have left much unread. */
    private static final WriteBufferWaterMark LOW_MARK = new WriteBufferWaterMark(8 << 10, 16 << 10);

    private final NettyLoop loop;
    private final Channel channel;
    private final SocketBacklog backlog;
    private final Runnable flush = this::flush;
    private @Nullable ByteBuf gathered;
    private @Nullable FlowControl flow;
    private boolean flushRequested;
    private boolean open = true;

    SocketWriter(NettyLoop loop, Channel channel) {
        this.loop = loop;
        this.channel = channel;
        this.backlog = new SocketBacklog(channel);
    }

    void chargeTo(FlowControl control) {
        flow = control;
        Sockets.showProgress(channel);
    }

    SocketBacklog backlog() {
        return backlog;
    }

    /** Runs a task once the socket has taken all that is written so far, or has closed with some of it. */
    void whenSent(Runnable task) {
        passGathered();
        if (open) {
            backlog.write(Unpooled.EMPTY_BUFFER, channel.newPromise().addListener(sent -> task.run()));
            requestFlush();
        }
    }

    /** A frame is not copied if it is large or comes first, and what follows is gathered in its spare room. */
    void writeFrame(ByteBuf frame) {
        if (frame.readableBytes() > SMALL_BYTES) {
            passGathered();
        }
        if (open && gathered == null && frame.readableBytes() <= GATHER_BYTES) {
            gathered = frame;
            requestFlush();
        } else {
            write(frame);
        }
    }

    void write(ByteBuf bytes) {
        writeAhead(bytes, 0);
    }

    /** The same, for bytes that so many more will follow at once. */
    void writeAhead(ByteBuf bytes, int nextBytes) {
        int length = bytes.readableBytes();
        if (length == 0) {
            bytes.release();
            return;
        }
        if (gathered != null && (length > SMALL_BYTES || gathered.readableBytes() + length > GATHER_BYTES)) {
            passGathered();
        }
        if (!open) {
            bytes.release();
            return;
        }
        requestFlush();
        if (length > SMALL_BYTES) {
            pass(bytes);
            return;
        }
        if (gathered == null) {
            gathered =
                    Transport.ALLOCATOR.directBuffer(Math.max(256, length + (nextBytes > SMALL_BYTES ? 0 : nextBytes)));
        }
        if (gathered.maxFastWritableBytes() < length) {
            gathered.capacity(GATHER_BYTES);
        }
        gathered.writeBytes(bytes, bytes.readerIndex(), length);
        bytes.release();
    }

    void passGathered() {
        ByteBuf bytes = gathered;
        if (bytes != null) {
            gathered = null;
            pass(bytes);
        }
    }

    private void pass(Object message) {
        if (flow != null && flow.isBacklogged()) {
            channel.config().setWriteBufferWaterMark(LOW_MARK);
        }
        backlog.write(message, channel.voidPromise());
        if (flow != null && !flow.chargeUnsent()) {
            channel.flush();
            flow.enforceUnsent();
        }
    }

    void requestFlush() {
        if (!flushRequested) {
            flushRequested = true;
            loop.flushLater(flush);
        }
    }

    void flush() {
        flushRequested = false;
        if (open && channel.isActive()) {
            passGathered();
            channel.flush();
            if (flow != null) {
                flow.chargeUnsent();
                boolean low = flow.isBacklogged() && backlog.memoryBytes() > 0;
                channel.config().setWriteBufferWaterMark(low ? LOW_MARK : Sockets.WATER_MARK);
            }
        }
    }

    void close() {
        open = false;
        if (gathered != null) {
            gathered.release();
            gathered = null;
        }
    }
}
