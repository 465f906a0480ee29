package io.weft.client.publish;

import java.util.concurrent.atomic.AtomicLong;

/** What one loop's publishers have sent. That loop writes, and any thread reads. */
public final class Counts {
    private final AtomicLong batches = new AtomicLong();
    private final AtomicLong heldBatches = new AtomicLong();
    private final AtomicLong resends = new AtomicLong();
    private final AtomicLong refusedHedges = new AtomicLong();
    private final AtomicLong brokersLeft = new AtomicLong();

    Counts() {}

    public long batches() {
        return batches.get();
    }

    public long heldBatches() {
        return heldBatches.get();
    }

    public long resends() {
        return resends.get();
    }

    public long refusedHedges() {
        return refusedHedges.get();
    }

    public long brokersLeft() {
        return brokersLeft.get();
    }

    void onHedgeRefused() {
        increment(refusedHedges);
    }

    void onBrokerLeft() {
        increment(brokersLeft);
    }

    void onSend(boolean again) {
        increment(again ? resends : batches);
    }

    void onHeld() {
        increment(heldBatches);
    }

    private static void increment(AtomicLong count) {
        count.setRelease(count.getPlain() + 1);
    }
}
