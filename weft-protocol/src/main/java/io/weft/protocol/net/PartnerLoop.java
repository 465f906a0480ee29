package io.weft.protocol.net;

import io.netty.buffer.ByteBufAllocator;
import java.util.random.RandomGenerator;

/** A node's loop whose connections go to the other cluster of a pair, with the credentials for that. */
public record PartnerLoop(Loop loop) implements Loop {
    @Override
    public Connection connect(Endpoint to, Receiver receiver) {
        return loop.connectToPartner(to, receiver);
    }

    @Override
    public long nowNs() {
        return loop.nowNs();
    }

    @Override
    public long wallMs() {
        return loop.wallMs();
    }

    @Override
    public RandomGenerator random() {
        return loop.random();
    }

    @Override
    public ByteBufAllocator allocator() {
        return loop.allocator();
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public void afterTurn(Runnable task) {
        loop.afterTurn(task);
    }

    @Override
    public Timer schedule(long delayNs, Runnable task) {
        return loop.schedule(delayNs, task);
    }
}
