package io.weft.core.epochlog;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.EpochSource;
import io.weft.core.epoch.Granted;
import io.weft.protocol.net.Loop;
import java.util.function.Predicate;

/** A shard's place in the epochs. It hands a copy of one bounded run at a time from the index's loop to the shard's. */
final class ShardFollower implements EpochSource.Subscription {
    private final Loop indexLoop;
    private final Loop shardLoop;
    private final Predicate<Granted> wanted;
    private final EpochSource.Listener listener;
    private final Granted slice = new Granted();
    /** The shard's loop owns it while a run is being handed over. */
    private final ByteBuf run = Unpooled.buffer();

    private volatile boolean cancelled;
    private long nextEpoch;
    private boolean handing;

    ShardFollower(
            Loop indexLoop,
            Loop shardLoop,
            long firstEpoch,
            int firstBucket,
            int endBucket,
            EpochSource.Listener listener) {
        this.indexLoop = indexLoop;
        this.shardLoop = shardLoop;
        this.nextEpoch = firstEpoch;
        this.wanted = each -> each.overlaps(firstBucket, endBucket);
        this.listener = listener;
    }

    @Override
    public void cancel() {
        cancelled = true;
    }

    boolean isCancelled() {
        return cancelled;
    }

    void pump(Epochs epochs) {
        if (handing || cancelled) {
            return;
        }
        EpochLookup lookup = epochs.read(Key.NUMBER, nextEpoch, wanted);
        handing = lookup != EpochLookup.Missing.NOT_YET;
        if (lookup instanceof EpochLookup.Found found) {
            nextEpoch += found.epochs().size();
            run.clear();
            found.epochs().forEach(epoch -> copy(epoch, epochs));
            shardLoop.execute(() -> deliver(epochs));
        } else if (handing) {
            shardLoop.execute(this::deliverTrimmed);
        }
    }

    private void copy(Epoch epoch, Epochs epochs) {
        Epoch.begin(run, epoch.number(), epoch.firstPosition(), epoch.wallMs(), epoch.slices());
        slice.start(epoch);
        while (slice.next()) {
            if (wanted.test(slice)) {
                epochs.open(slice);
            } else {
                slice.setBody(Unpooled.EMPTY_BUFFER);
            }
            slice.write(run);
        }
    }

    private void deliver(Epochs epochs) {
        while (run.isReadable() && !cancelled) {
            listener.onEpoch(Epoch.read(run));
        }
        indexLoop.execute(() -> {
            handing = false;
            pump(epochs);
        });
    }

    private void deliverTrimmed() {
        if (!cancelled) {
            cancelled = true;
            listener.onTrimmed();
        }
    }
}
