package io.weft.client.publish;

import io.weft.client.publish.Batch.State;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A publisher's numbered batches whose outcomes are not delivered yet, oldest first. It shrinks when it empties. */
final class InFlight {
    private static final int SMALL = 4;
    private static final int KEPT = 256;
    private static final long[] NO_OUTCOMES = {};

    /** The sequences of the delivered batches whose outcomes the shard is to keep, oldest first, with 0 for none yet. */
    private final long[] keptOutcomes;

    private @Nullable Batch[] batches = new Batch[SMALL];
    private int head;
    private int size;
    private long bytes;
    /** No batch before this index is queued. */
    private int firstQueued;

    private int reach = Outcomes.WINDOW_BATCHES;

    InFlight(int outcomesToKeep) {
        this.keptOutcomes = outcomesToKeep == 0 ? NO_OUTCOMES : new long[outcomesToKeep];
    }

    /** The sequence below which the shard may forget outcomes. */
    long confirmed(long nextSequence) {
        return keptOutcomes.length > 0 ? keptOutcomes[0] : size == 0 ? nextSequence : get(0).sequence;
    }

    void keepOutcome(Batch delivered) {
        if (keptOutcomes.length > 0) {
            System.arraycopy(keptOutcomes, 1, keptOutcomes, 0, keptOutcomes.length - 1);
            keptOutcomes[keptOutcomes.length - 1] = delivered.sequence;
        }
    }

    int size() {
        return size;
    }

    long bytes() {
        return bytes;
    }

    /** How far from the oldest batch sending may go. It is cut when a broker or a shard has no room. */
    int reach() {
        return reach;
    }

    void narrowReach(int most) {
        reach = Math.min(reach, most);
    }

    void widenReach(int more) {
        reach = Math.min(Outcomes.WINDOW_BATCHES, reach + more);
    }

    long touch() {
        return batches[head] == null ? 0 : 1;
    }

    Batch get(int index) {
        return Objects.requireNonNull(batches[(head + index) & (batches.length - 1)]);
    }

    void add(Batch batch) {
        if (size == batches.length) {
            Batch[] larger = new Batch[size * 4];
            for (int i = 0; i < size; i++) {
                larger[i] = get(i);
            }
            batches = larger;
            head = 0;
        }
        batches[(head + size++) & (batches.length - 1)] = batch;
        bytes += batch.bufferedBytes;
    }

    /** Puts queued batches in the place of one. */
    void replace(int index, List<Batch> parts) {
        List<Batch> later = IntStream.range(index + 1, size).mapToObj(this::get).toList();
        while (size > index) {
            bytes -= get(--size).bufferedBytes;
        }
        parts.forEach(this::add);
        later.forEach(this::add);
        firstQueued = Math.min(firstQueued, index);
    }

    Batch removeOldest() {
        Batch oldest = get(0);
        batches[head] = null;
        head = (head + 1) & (batches.length - 1);
        bytes -= oldest.bufferedBytes;
        firstQueued = Math.max(0, firstQueued - 1);
        if (--size == 0 && batches.length > KEPT) {
            batches = new Batch[SMALL];
            head = 0;
        }
        return oldest;
    }

    /** The index of the oldest batch that waits to be sent, or the size if none does. */
    int firstQueued() {
        while (firstQueued < size && get(firstQueued).state != Batch.State.QUEUED) {
            firstQueued++;
        }
        return firstQueued;
    }

    void requeue(int index) {
        get(index).moveTo(Batch.State.QUEUED);
        firstQueued = Math.min(firstQueued, index);
    }

    /** From now on, the request to skip this batch is sent in its place. */
    void giveUp(int index, Failure cause, long nowNs) {
        Batch batch = get(index);
        if (batch.givenUpFor == null) {
            batch.givenUpFor = cause;
            batch.givenUpNs = nowNs;
        }
        requeue(index);
    }

    /** The index of the batch with a sequence, or -1. The first guess is right if the batches are of one size. */
    int indexOf(long sequence) {
        int low = 0;
        int high = size - 1;
        for (int probe = guessIndex(sequence); low <= high; probe = (low + high) >>> 1) {
            long found = get(probe).sequence;
            if (found == sequence) {
                return probe;
            } else if (found < sequence) {
                low = probe + 1;
            } else {
                high = probe - 1;
            }
        }
        return -1;
    }

    @Nullable
    Batch peek(int index) {
        return index < size ? get(index) : null;
    }

    int guessIndex(long sequence) {
        return size < 2 ? 0 : (int) Math.max(0, Math.min((sequence - get(0).sequence) / get(0).messages, size - 1));
    }

    /** Tells every batch that its publisher has ended. */
    void failAll(Failure cause, Outbox outbox) {
        while (size() > 0) {
            Batch batch = removeOldest();
            boolean lost = cause.equals(PublishErrors.STOPPED) || batch.sends == 0 || batch.state == State.LOST;
            batch.moveTo(State.LOST);
            batch.tell(cause, lost);
            outbox.delivered(batch.messages, batch.bufferedBytes);
        }
    }
}
