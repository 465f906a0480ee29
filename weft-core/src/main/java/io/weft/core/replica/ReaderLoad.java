package io.weft.core.replica;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.weft.protocol.time.Times;
import java.util.concurrent.atomic.LongAdder;

/**
 * What readers add to the cost of a broker's batches. Gathering a light load on few brokers saves syncs, but the broker that takes a
 * batch also sends it to every reader. So a broker that is read much must not draw more than its share. Any loop may call it.
 */
public final class ReaderLoad {
    public static final String SERVED_BYTES = "weft.store.served.bytes";
    public static final String FED_BYTES = "weft.relay.sent.bytes";

    /** So much beyond one reading is too little to be worth spreading, on any link. */
    private static final double HARMLESS_BYTES_PER_NS = 0.016;

    /** Subscribers take the same wherever batches go. Beside so many times as much for them, a broker's own batches do not matter. */
    private static final int DWARFED = 12;

    private final Counter served;
    private final Counter fed;
    private final LongAdder published = new LongAdder();
    private long sampledNs = Long.MIN_VALUE;
    private double servedBefore;
    private double fedBefore;
    private double room = Double.POSITIVE_INFINITY;

    ReaderLoad(MeterRegistry metrics) {
        this.served = metrics.counter(SERVED_BYTES);
        this.fed = metrics.counter(FED_BYTES);
    }

    void onPublished(int bytes) {
        published.add(bytes);
    }

    /** By what factor the broker's part of the batches may grow. Below 1 it should shrink. */
    public synchronized double room(long nowNs) {
        if (nowNs >= sampledNs + Times.TICK_NS) {
            double servedNow = served.count();
            double fedNow = fed.count();
            double taken = published.sumThenReset();
            double toSubscribers = fedNow - fedBefore;
            double extra = servedNow - servedBefore - taken + (toSubscribers < DWARFED * taken ? toSubscribers : 0);
            room = HARMLESS_BYTES_PER_NS * ((double) nowNs - sampledNs) / Math.max(1, extra);
            servedBefore = servedNow;
            fedBefore = fedNow;
            sampledNs = nowNs;
        }
        return room;
    }
}
