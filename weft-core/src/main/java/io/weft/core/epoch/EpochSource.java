package io.weft.core.epoch;

import io.weft.protocol.net.Loop;

/** The committed epochs, as a shard or its standby replays them. */
public interface EpochSource {
    /**
     * Delivers every epoch from {@code firstEpoch} on, in order and once, on the given loop, retrying for as long as it
     * takes. Slices whose buckets overlap the given range are all at hand. Others are empty. Call it on that loop.
     */
    Subscription follow(Loop loop, long firstEpoch, int firstBucket, int endBucket, Listener listener);

    /** Gets the epochs of one subscription. */
    interface Listener {
        /** Borrows the epoch, whose bytes are used again after the call. */
        void onEpoch(Epoch epoch);

        /** The next epoch has been trimmed, which ends the subscription. Start again from newer checkpoints. */
        void onTrimmed();
    }

    /** No call to the listener follows {@code cancel}. */
    interface Subscription {
        void cancel();
    }
}
