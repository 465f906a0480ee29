package io.weft.protocol.net.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelConfig;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells Netty where one socket's reads go, and ends them after a fair share of the turn. */
final class ReadPlan implements RecvByteBufAllocator, RecvByteBufAllocator.ExtendedHandle {
    /** What was read is passed on at the end of the turn, so a long turn leaves the next hop idle. */
    private static final int BYTES_PER_TURN = 512 << 10;

    /** For a socket that no connection reads. */
    static final Supplier<ByteBuf> SMALL = () -> Transport.ALLOCATOR.directBuffer(Hello.MAX_BYTES);

    private Supplier<ByteBuf> targets = SMALL;
    private @Nullable ChannelConfig config;
    private int attemptedBytes;
    private int lastBytes;
    private long turnBytes;

    void readInto(Supplier<ByteBuf> targets) {
        this.targets = targets;
    }

    /** Whether the last run of reads found any. */
    boolean broughtBytes() {
        return turnBytes > 0;
    }

    @Override
    public ExtendedHandle newHandle() {
        return this;
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
        return targets.get();
    }

    @Override
    public int guess() {
        return Hello.MAX_BYTES;
    }

    @Override
    public void reset(ChannelConfig config) {
        this.config = config;
        turnBytes = 0;
    }

    @Override
    public void incMessagesRead(int messages) {}

    @Override
    public void lastBytesRead(int bytes) {
        lastBytes = bytes;
        turnBytes += Math.max(0, bytes);
    }

    @Override
    public int lastBytesRead() {
        return lastBytes;
    }

    @Override
    public void attemptedBytesRead(int bytes) {
        attemptedBytes = bytes;
    }

    @Override
    public int attemptedBytesRead() {
        return attemptedBytes;
    }

    @Override
    public boolean continueReading() {
        return wantsMore() && lastBytes == attemptedBytes;
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier maybeMoreData) {
        return wantsMore() && maybeMoreData.get();
    }

    @Override
    public void readComplete() {}

    private boolean wantsMore() {
        return config != null && config.isAutoRead() && turnBytes < BYTES_PER_TURN;
    }
}
