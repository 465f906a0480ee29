package io.weft.core.repair;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.Tally;
import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.EpochSource;
import io.weft.core.epoch.Granted;
import io.weft.core.epoch.SliceEntries;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.index.OrderedBatch;
import io.weft.protocol.net.Loop;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** The records of one closed segment that have got positions, as the epochs say. */
final class OrderedPlaces {
    /** No record is shorter than 16 bytes, so no two begin within the same bit. */
    private static final int BIT_SHIFT = 4;

    final Closed segment;
    final Tally tally;
    private final BitSet starts = new BitSet();
    private long foundBytes;

    OrderedPlaces(Closed segment, Tally tally) {
        this.segment = segment;
        this.tally = tally;
    }

    /**
     * Reads the epochs for the first of some segments, and for all that overlap with it. Call it on the loop, where it also answers.
     *
     * @param wanted in the order of their first epochs
     * @param onEnd gets those that it has read for, which it may not have got to the end of
     */
    static void find(EpochSource epochs, Loop loop, List<OrderedPlaces> wanted, Consumer<List<OrderedPlaces>> onEnd) {
        new Search(epochs, loop, wanted, onEnd);
    }

    /** Whether the epochs have named as many bytes as the shards told the root. Nothing is dropped on the word of one alone. */
    boolean isComplete() {
        return foundBytes == tally.bytes();
    }

    boolean has(int offset) {
        return starts.get(offset >>> BIT_SHIFT);
    }

    private void add(OrderedBatch batch) {
        starts.set(batch.offset >>> BIT_SHIFT);
        starts.set((batch.offset - batch.digest.rowsBytes()) >>> BIT_SHIFT);
        foundBytes += batch.storedBytes();
    }

    private static final class Search implements EpochSource.Listener {
        private final Queue<OrderedPlaces> waiting;
        private final Long2ObjectLinkedOpenHashMap<OrderedPlaces> begun = new Long2ObjectLinkedOpenHashMap<>();
        private final Consumer<List<OrderedPlaces>> onEnd;
        private final Granted slice = new Granted();
        private final EpochSource.Subscription subscription;
        private long lastPosition;

        Search(EpochSource epochs, Loop loop, List<OrderedPlaces> wanted, Consumer<List<OrderedPlaces>> onEnd) {
            this.waiting = new ArrayDeque<>(wanted);
            this.onEnd = onEnd;
            long firstEpoch = wanted.get(0).tally.firstEpoch();
            begin(firstEpoch);
            this.subscription = epochs.follow(loop, firstEpoch, 0, Buckets.COUNT, this);
        }

        @Override
        public void onEpoch(Epoch epoch) {
            begin(epoch.number());
            slice.start(epoch);
            while (slice.nextWithBatches()) {
                add(slice.entries());
            }
            if (epoch.endPosition() > lastPosition) {
                end();
            }
        }

        @Override
        public void onTrimmed() {
            end();
        }

        private void begin(long epoch) {
            while (!waiting.isEmpty() && waiting.element().tally.firstEpoch() <= epoch) {
                OrderedPlaces next = waiting.remove();
                begun.put(next.segment.id(), next);
                lastPosition = Math.max(lastPosition, next.segment.mark());
            }
        }

        private void add(SliceEntries entries) {
            while (entries.next()) {
                OrderedPlaces places = begun.get(entries.segment);
                if (places != null) {
                    places.add(entries);
                }
            }
        }

        private void end() {
            subscription.cancel();
            onEnd.accept(List.copyOf(begun.values()));
        }
    }
}
