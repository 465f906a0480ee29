package io.weft.cli.bench;

import io.weft.cli.check.History;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Draws the sizes, keys and topics of a workload's messages. Immutable. */
final class Mix {
    static final String TOPIC_PREFIX = "bench-";

    /** More than this falls due together, but goes out as several batches. */
    private static final int BATCH_BYTES = 1 << 20;

    /** What a batch counts for against the limit on bytes in flight, beyond its values. */
    static final int BATCH_OVERHEAD_BYTES = 1024;

    private static final int MESSAGE_OVERHEAD_BYTES = 96;

    private final int[] bytes;
    private final Weighted sizes;
    private final @Nullable Weighted keys;
    private final int topics;
    private final int mostInBatch;
    private final double meanBytes;

    Mix(Workload workload) {
        List<Workload.Size> mix = workload.get(Workload.SIZE);
        bytes = mix.stream().mapToInt(Workload.Size::bytes).toArray();
        sizes = new Weighted(mix.stream().mapToDouble(Workload.Size::weight).toArray());
        int keyCount = workload.get(Workload.KEYS);
        keys = keyCount == 0 ? null : new Weighted(Weighted.zipf(keyCount, workload.get(Workload.KEY_SKEW)));
        topics = workload.get(Workload.TOPICS);
        meanBytes =
                mix.stream().mapToDouble(size -> size.bytes() * size.weight()).sum()
                        / mix.stream().mapToDouble(Workload.Size::weight).sum();
        mostInBatch = Math.max(1, BATCH_BYTES / (workload.largestBytes() + MESSAGE_OVERHEAD_BYTES));
    }

    /** A bit for the tag of each topic that a reader asks for. */
    static long tagsOf(Workload workload, int reader) {
        int wanted = workload.get(Workload.READ_TOPICS) / (workload.get(Workload.TOPICS) / workload.tags());
        long tags = wanted == 0 ? History.ALL_TAGS : 0;
        for (int i = 0; i < wanted; i++) {
            tags |= 1L << (reader * wanted + i) % workload.tags();
        }
        return tags;
    }

    /** Drivers and payloads name a topic by its index here. */
    static List<String> topics(Workload workload) {
        int first = workload.get(Workload.FIRST_TOPIC);
        return IntStream.range(first, first + Math.max(Long.SIZE, workload.get(Workload.TOPICS)))
                .mapToObj(number -> TOPIC_PREFIX + number)
                .toList();
    }

    int mostInBatch() {
        return mostInBatch;
    }

    /** About how many messages count for this many bytes in flight. */
    long messagesIn(double inFlightBytes, double meanBatch) {
        return (long) (inFlightBytes / (meanBytes + BATCH_OVERHEAD_BYTES / meanBatch));
    }

    int drawBytes(SplittableRandom random) {
        return bytes[sizes.draw(random)];
    }

    int drawKey(SplittableRandom random) {
        return keys == null ? Payloads.NO_KEY : keys.draw(random);
    }

    int drawTopic(SplittableRandom random) {
        return topics == 1 ? 0 : random.nextInt(topics);
    }
}
