package io.weft.core.epochlog;

import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.Granted;
import io.weft.core.epoch.SliceEntries;
import io.weft.protocol.index.DigestHeader;
import io.weft.protocol.index.Entries;
import io.weft.protocol.net.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * The half of a {@link DigestFeed} that runs on the index server's loop. Each time that it is asked, it picks the feed's
 * batches out of one bounded run of epochs. Unless it is hurried it looks at new epochs only once a heartbeat, so that the
 * feed fetches rows in bulk.
 */
final class DigestScan {
    private static final long HURRY_NS = 4 * EpochLog.HEARTBEAT_NS;
    private static final long NO_EPOCH = -1;

    private final Loop loop;
    private final long from;
    private final TopicBuckets buckets;
    private final Listener listener;
    private final Granted slice = new Granted();
    private final List<Digest> digests = new ArrayList<>();
    private final Queue<Digest> spares = new ArrayDeque<>();

    private volatile long hurriedUntilNs;
    private volatile boolean cancelled;
    private long position;
    private long nextEpoch = NO_EPOCH;
    private long dueEpoch;
    private long recoveries;
    private boolean asked = true;
    private boolean resting;

    /** Is called on the index server's loop. */
    interface Listener {
        /** With these, nothing below {@code endPosition} is left to come. The next step waits for {@link #askForMore}. */
        void onStep(List<Digest> digests, long endPosition);

        /** Ends the scan. */
        void onTrimmed();

        /** Ends the scan, since batches that it has named may now be holes. */
        void onRecovery();
    }

    DigestScan(Loop indexLoop, long from, TopicBuckets buckets, Listener listener) {
        this.loop = indexLoop;
        this.from = from;
        this.position = from;
        this.buckets = buckets;
        this.listener = listener;
        this.hurriedUntilNs = indexLoop.nowNs();
    }

    /** For any thread. Returns whether it was at rest. */
    boolean hurry() {
        boolean wasAtRest = !isHurried();
        hurriedUntilNs = loop.nowNs() + HURRY_NS;
        return wasAtRest;
    }

    boolean isHurried() {
        return hurriedUntilNs - loop.nowNs() > 0;
    }

    /** For any thread. */
    void cancel() {
        cancelled = true;
    }

    boolean isCancelled() {
        return cancelled;
    }

    /** Takes over digests that nothing refers to any more. New ones for all batches would be most of a node's garbage. */
    void askForMore(List<Digest> passed) {
        asked = true;
        spares.addAll(passed);
    }

    void pump(Epochs epochs) {
        if (cancelled) {
            return;
        }
        if (nextEpoch != NO_EPOCH && recoveries != epochs.recoveries()) {
            cancel();
            listener.onRecovery();
        } else if (asked && position < epochs.startPosition()) {
            cancel();
            listener.onTrimmed();
        } else if (asked && (nextEpoch < dueEpoch || isHurried())) {
            if (read(epochs) instanceof EpochLookup.Found found) {
                step(found.epochs(), epochs);
            }
        } else if (!resting && epochs.endEpoch() > dueEpoch) {
            resting = true;
            loop.schedule(EpochLog.HEARTBEAT_NS, () -> {
                resting = false;
                dueEpoch = epochs.endEpoch();
                pump(epochs);
            });
        }
    }

    /** Epochs without positions may be trimmed while the log's start stays. Looking by position then makes a marker for them. */
    private EpochLookup read(Epochs epochs) {
        EpochLookup byNumber =
                nextEpoch == NO_EPOCH ? EpochLookup.Missing.TRIMMED : epochs.readMessages(Key.NUMBER, nextEpoch);
        return byNumber == EpochLookup.Missing.TRIMMED ? epochs.readMessages(position) : byNumber;
    }

    private void step(List<Epoch> run, Epochs epochs) {
        digests.clear();
        Epoch first = run.get(0);
        if (first.number() != nextEpoch) {
            digests.add(spare().reset(first.number() - 1, position, 0));
            dueEpoch = epochs.endEpoch();
        }
        for (Epoch epoch : run) {
            if (epoch.slices() == 0) {
                digests.add(spare().reset(epoch.number(), epoch.endPosition(), 0));
            }
            slice.start(epoch);
            while (slice.next()) {
                if (slice.messages() > 0 && slice.endPosition() > from) {
                    pick(epoch, epochs.entries(slice));
                }
            }
            nextEpoch = epoch.number() + 1;
            position = epoch.endPosition();
        }
        recoveries = epochs.recoveries();
        asked = false;
        listener.onStep(new ArrayList<>(digests), position);
    }

    private Digest spare() {
        return spares.isEmpty() ? new Digest() : spares.remove();
    }

    private void pick(Epoch epoch, SliceEntries batch) {
        DigestHeader header = batch.digest;
        while (batch.next()) {
            long first = batch.firstPosition();
            boolean hole = batch.segment == Entries.HOLE;
            boolean wanted = hole || (header.isKnown() ? buckets.mayWant(header) : buckets.mayWant(batch.tag, first));
            if (wanted && batch.endPosition() > from) {
                int passed = hole ? (int) Math.max(0, from - first) : 0;
                Digest digest = spare().reset(epoch.number(), first + passed, batch.messages - passed);
                if (!hole) {
                    digest.header().copyFrom(header);
                    digest.segment = batch.segment;
                    digest.offset = batch.offset - header.rowsBytes();
                    digest.length = header.isKnown() ? header.rowsBytes() : batch.length;
                }
                digests.add(digest);
            }
        }
    }
}
