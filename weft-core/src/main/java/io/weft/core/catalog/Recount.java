package io.weft.core.catalog;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.Tallies.SetTallies;
import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.EpochSource;
import io.weft.core.epoch.Granted;
import io.weft.core.epoch.SliceEntries;
import io.weft.core.host.Host;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.view.SegmentHold;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the tallies of segments from before format 7 exact. The leader reads all epochs once, and adds up what they order in those segments.
 * A tally is set only if the last slice that was found for its segment ends at that segment's mark.
 */
public final class Recount {
    private static final int MOST_IN_A_TICK = 1024;

    private final Host host;
    private final EpochSource epochs;
    private final LongSupplier firstEpoch;
    private final Supplier<@Nullable Pairing> pairing;
    private @Nullable Loop reading;

    /** The last two are asked on the root's loop. */
    public Recount(Host host, EpochSource epochs, LongSupplier firstEpoch, Supplier<@Nullable Pairing> pairing) {
        this.host = host;
        this.epochs = epochs;
        this.firstEpoch = firstEpoch;
        this.pairing = pairing;
    }

    void lead(Leadership leadership, RootState root, Tallies tallies) {
        Term term = new Term(leadership, root, tallies);
        leadership.onViewChange(term::startIfNeeded);
        term.startIfNeeded();
        leadership.onEnd(term::endPass);
    }

    /** One leader's work, on the root's loop. */
    private final class Term {
        private final Leadership leadership;
        private final RootState root;
        private final Tallies tallies;
        private final LongArrayFIFOQueue waiting = new LongArrayFIFOQueue();

        /** Those whose epochs do not fit their marks. They stay as they are. */
        private final LongSet unfit = new LongOpenHashSet();

        private @Nullable Pass pass;
        private long beganNs;
        private boolean isStarted;

        /** How many inexact ones there were when none was found to need a pass. */
        private long idleAt;

        Term(Leadership leadership, RootState root, Tallies tallies) {
            this.leadership = leadership;
            this.root = root;
            this.tallies = tallies;
        }

        void startIfNeeded() {
            if (!isStarted && tallies.inexact() > 0) {
                isStarted = true;
                leadership.every(Times.SLOW_TICK_NS, this::tick);
            }
        }

        private void tick() {
            if (!tallies.mayRecount() || (pass != null && (pass.isOver || waiting.isEmpty()))) {
                endPass();
            } else if (pass == null && tallies.inexact() != idleAt) {
                begin();
            } else if (pass != null && (pass.from == 0 || isNothingOlderBeingCopied())) {
                commitSome(pass);
            }
        }

        private void begin() {
            long[] segments =
                    tallies.toRecount().filter(id -> !unfit.contains(id)).toArray();
            idleAt = segments.length == 0 ? tallies.inexact() : 0;
            if (segments.length > 0) {
                for (long segment : segments) {
                    waiting.enqueue(segment);
                }
                reading = reading != null ? reading : host.newLoop("recount");
                beganNs = leadership.loop().nowNs();
                pass = new Pass(reading, firstEpoch.getAsLong(), segments);
            }
        }

        void endPass() {
            if (pass != null) {
                pass.cancel();
            }
            pass = null;
            waiting.clear();
        }

        /** Batches whose epochs had been trimmed are not counted, and so get thinned out. An earlier backup or cut would need them. */
        private boolean isNothingOlderBeingCopied() {
            Pairing pair = pairing.get();
            long passedMs = TimeUnit.NANOSECONDS.toMillis(leadership.loop().nowNs() - beganNs);
            return SegmentHold.in(root.view()).end() == SegmentHold.NONE.end()
                    && (pair == null
                            || pair.role() != Pairing.Role.PRIMARY
                            || (pair.behindMs() >= 0 && pair.behindMs() < passedMs));
        }

        private void commitSome(Pass from) {
            List<Tally> counted = new ArrayList<>();
            for (int left = Math.min(MOST_IN_A_TICK, waiting.size()); left > 0; left--) {
                long id = waiting.dequeueLong();
                if (!tallies.isInexact(id)) {
                    continue;
                }
                waiting.enqueue(id);
                Closed segment = tallies.closedOrNull(id);
                if (segment != null && segment.mark() < from.endPosition) {
                    Tally tally = from.tallyOf(segment);
                    if (tally != null) {
                        counted.add(tally);
                    } else {
                        unfit.add(waiting.dequeueLastLong());
                    }
                }
            }
            if (!counted.isEmpty()) {
                leadership.submit(new SetTallies(counted));
            }
        }
    }

    private static final class Sum {
        long bytes;
        long firstEpoch = Tally.NO_EPOCH;
        long lastPosition = -1;
    }

    /** Follows the epochs on a loop of its own, until it is cancelled or a trim overtakes it. */
    private final class Pass implements EpochSource.Listener {
        final long from;
        volatile long endPosition = Long.MIN_VALUE;
        volatile boolean isOver;
        private final Loop loop;
        private final Long2ObjectOpenHashMap<Sum> sums = new Long2ObjectOpenHashMap<>();
        private final Granted slice = new Granted();
        private EpochSource.Subscription subscription = () -> {};

        Pass(Loop loop, long from, long[] segments) {
            this.loop = loop;
            this.from = from;
            loop.execute(() -> {
                for (long segment : segments) {
                    sums.put(segment, new Sum());
                }
                subscription = epochs.follow(loop, from, 0, Buckets.COUNT, this);
            });
        }

        void cancel() {
            loop.execute(() -> subscription.cancel());
        }

        /** For a segment whose mark it has passed, so that its sum no longer changes. Any loop may call it then. */
        @Nullable
        Tally tallyOf(Closed segment) {
            Sum sum = sums.get(segment.id());
            return sum.lastPosition == segment.mark() && sum.bytes <= segment.length()
                    ? new Tally(segment.id(), (int) sum.bytes, sum.firstEpoch)
                    : null;
        }

        @Override
        public void onEpoch(Epoch epoch) {
            slice.start(epoch);
            while (slice.nextWithBatches()) {
                for (SliceEntries entries = slice.entries(); entries.next(); ) {
                    Sum sum = sums.get(entries.segment);
                    if (sum != null) {
                        sum.bytes += entries.storedBytes();
                        sum.firstEpoch = Math.min(sum.firstEpoch, epoch.number());
                        sum.lastPosition = slice.endPosition() - 1;
                    }
                }
            }
            endPosition = epoch.endPosition();
        }

        @Override
        public void onTrimmed() {
            isOver = true;
        }
    }
}
