package io.weft.client.publish;

import java.util.Iterator;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Reads the state of the next few dozen publishers ahead of its use. With thousands of publishers, nearly every object
 * that a batch needs is a cache miss, and each leads to the next. Here each loop follows one step for all of them, so
 * that their misses overlap. It changes nothing.
 */
final class PipelinePrefetcher {
    static final int RUN = 32;

    private final @Nullable Pipeline[] pipelines = new Pipeline[RUN];
    /** For each publisher, the batch that it will work on, and one that it will only look at. */
    private final @Nullable Batch[] batches = new Batch[2 * RUN];

    private final long[] sequences = new long[RUN];
    private int count;

    /** Keeps the compiler from dropping the reads. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    /** Notes a report that is about to be handled. */
    void add(@Nullable Pipeline pipeline, long sequence) {
        if (pipeline != null) {
            sequences[count] = sequence;
            pipelines[count++] = pipeline;
        }
    }

    /** Reads what the reports that were added need, and forgets them. */
    void readForReports() {
        long sum = readPublishers();
        for (int i = 0; i < count; i++) {
            InFlight inFlight = pipeline(i).inFlight();
            int index = inFlight.guessIndex(sequences[i]);
            batches[2 * i] = inFlight.peek(index);
            batches[2 * i + 1] = inFlight.peek(index + 1);
        }
        sink = sum + readBatches();
        count = 0;
    }

    /** Reads what the first publishers of a queue need to send, and returns how many they are. */
    int readForRuns(Queue<Pipeline> queue) {
        for (Iterator<Pipeline> each = queue.iterator(); count < RUN && each.hasNext(); ) {
            pipelines[count++] = each.next();
        }
        long sum = readPublishers();
        for (int i = 0; i < count; i++) {
            batches[2 * i] = pipeline(i).outbox().peek();
            batches[2 * i + 1] = pipeline(i).inFlight().peek(0);
        }
        sink = sum + readBatches();
        int read = count;
        count = 0;
        return read;
    }

    private long readPublishers() {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += pipeline(i).touch();
        }
        for (int i = 0; i < count; i++) {
            sum += pipeline(i).touchParts();
        }
        return sum;
    }

    private long readBatches() {
        long sum = 0;
        for (int i = 0; i < 2 * count; i++) {
            Batch batch = batches[i];
            sum += batch == null ? 0 : batch.touch();
        }
        for (int i = 0; i < 2 * count; i++) {
            Batch batch = batches[i];
            sum += batch == null || i % 2 == 1 ? 0 : batch.touchBytes();
            batches[i] = null;
        }
        return sum;
    }

    private Pipeline pipeline(int index) {
        return Objects.requireNonNull(pipelines[index]);
    }
}
