package io.weft.cli.bench;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * How many of this run's acknowledged messages its slowest reader has yet to get or to pass over. A run with no rate waits
 * for that reader, so that it finds a rate which is delivered too. Readers that replay, start late or crash are not waited for.
 */
final class ReaderLag {
    private final AtomicLongArray acknowledged;
    private final AtomicLongArray passed;
    private final long[] tags;
    private final int wantedTopics;

    ReaderLag(Workload workload) {
        int readers = workload.get(Workload.READERS);
        acknowledged = new AtomicLongArray(workload.tags());
        passed = new AtomicLongArray(readers);
        tags = IntStream.range(0, workload.get(Workload.REPLAY) ? 0 : readers)
                .mapToLong(reader -> reader < workload.laggards() ? 0 : Mix.tagsOf(workload, reader))
                .toArray();
        wantedTopics = Math.min(workload.tags(), Long.bitCount(Mix.tagsOf(workload, 0)));
    }

    void onPassed(int reader, long messages) {
        passed.addAndGet(reader, messages);
    }

    /** Takes the counts of newly acknowledged messages for each topic, zeroes them, and returns the lag. */
    long after(long[] messages) {
        for (int tag = 0; tag < messages.length; tag++) {
            if (messages[tag] > 0) {
                acknowledged.addAndGet(tag, messages[tag]);
                messages[tag] = 0;
            }
        }
        long lag = 0;
        for (int reader = 0; reader < tags.length; reader++) {
            long due = 0;
            for (int tag = 0; tag < messages.length; tag++) {
                due += (tags[reader] >>> tag & 1) * acknowledged.get(tag);
            }
            lag = Math.max(lag, due - passed.get(reader));
        }
        return lag * messages.length / wantedTopics;
    }
}
