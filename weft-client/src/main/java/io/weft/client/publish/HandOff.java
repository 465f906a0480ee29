package io.weft.client.publish;

import io.weft.protocol.net.Loop;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;

/**
 * Brings callers' work to a loop. A crowd is spread over several turns, so that the loop's sockets are not kept waiting. While calls come
 * thick and fast, the loop comes for them at short intervals instead of being woken for each, so they share a wake-up and a write.
 * Large batches would only wait for that.
 *
 * @param <T> the work, whose amount the callers bound
 */
public final class HandOff<T> {
    private static final int TAKEN_IN_A_TURN = 1024;
    private static final long LONGEST_PAUSE_NS = 1_000_000L;

    private final Loop loop;
    private final Brokers brokers;
    private final Consumer<T> taker;
    private final Queue<T> queue = new MpscUnboundedAtomicArrayQueue<>(TAKEN_IN_A_TURN);
    private final AtomicBoolean willBeTaken = new AtomicBoolean();
    private final Runnable take = this::take;
    private long takenNs;

    /** The usual time between two calls. */
    private long callGapNs = LONGEST_PAUSE_NS;

    HandOff(Brokers brokers, Consumer<T> taker) {
        this.loop = brokers.loop;
        this.brokers = brokers;
        this.taker = taker;
        this.takenNs = loop.nowNs();
    }

    /** From any thread. */
    public void add(T work) {
        queue.add(work);
        if (!willBeTaken.get() && !willBeTaken.getAndSet(true)) {
            loop.execute(take);
        }
    }

    private void take() {
        long nowNs = loop.nowNs();
        int taken = 0;
        for (; taken < TAKEN_IN_A_TURN && queue.peek() != null; taken++) {
            taker.accept(queue.remove());
        }
        long pauseNs = Math.min(2 * brokers.latency.paceNs(), LONGEST_PAUSE_NS);
        callGapNs += (Math.min(nowNs - takenNs, 2 * LONGEST_PAUSE_NS) / Math.max(1, taken) - callGapNs) / 8;
        takenNs = nowNs;
        if (taken == TAKEN_IN_A_TURN) {
            loop.afterTurn(() -> loop.execute(take));
        } else if (taken > 0 && callGapNs < pauseNs / 2 && Uplink.gainsByCompany(brokers.usualBatchBytes)) {
            loop.schedule(pauseNs, take);
        } else {
            willBeTaken.set(false);
            if (queue.peek() != null && !willBeTaken.getAndSet(true)) {
                loop.execute(take);
            }
        }
    }
}
