package io.weft.core.legacy;

import io.weft.core.legacy.SummaryMessages.TopicSummary;
import io.weft.protocol.front.Buckets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What deleted topics had lost to trims. An offset names a topic and an index, and outlives a deletion. So a partition
 * inherits the loss of every earlier one with its name and index, whatever the number of partitions is now.
 *
 * <p>At its bound, the oldest deletions' losses become doubts, which are kept under hashes of the names.
 */
final class DeletedTopics {
    private static final long MAX_BYTES = 4 << 20;
    private static final int ENTRY_BYTES = 128;
    private static final long[] NONE = new long[0];

    /** In the order of their deletions. */
    private final Map<String, long[]> losses = new LinkedHashMap<>();

    private long[] doubtEnds = new long[Buckets.COUNT];
    private long bytes;

    /** {@code ends} has one past each partition's last message. */
    record Loss(String topic, long[] ends) {}

    /** Takes the contents of a topic's partitions at its deletion. */
    void add(String topic, List<Contents> partitions) {
        long[] earlier = remove(topic);
        long[] ends = Arrays.copyOf(earlier, Math.max(earlier.length, partitions.size()));
        for (int index = 0; index < partitions.size(); index++) {
            Contents contents = partitions.get(index);
            ends[index] = Math.max(ends[index], contents.earliest());
            addDoubt(topic, contents.earliest() < contents.endOfLoss() ? contents.endOfLoss() : 0);
        }
        if (highest(ends) > 0) {
            put(topic, ends);
        }
        while (bytes > MAX_BYTES) {
            String oldest = losses.keySet().iterator().next();
            addDoubt(oldest, highest(remove(oldest)));
        }
    }

    void addDoubt(String topic, long end) {
        int hash = Buckets.ofName(topic);
        doubtEnds[hash] = Math.max(doubtEnds[hash], end);
    }

    /** A deleted topic of this name may have had messages below this, which {@link #inherit} does not show. */
    long doubtEnd(String topic) {
        return doubtEnds[Buckets.ofName(topic)];
    }

    /** Adds the last message that each partition's index had lost before to its track. */
    TopicSummary inherit(String topic, TopicSummary own) {
        long[] ends = losses.getOrDefault(topic, NONE);
        if (ends.length == 0) {
            return own;
        }
        List<Track> tracks = IntStream.range(0, own.partitions().size())
                .mapToObj(index -> new TrackBuilder()
                        .add(
                                index < ends.length && ends[index] > 0
                                        ? Track.of(ends[index] - 1, ends[index])
                                        : Track.EMPTY)
                        .add(own.partitions().get(index))
                        .build())
                .toList();
        return new TopicSummary(tracks, own.unknown(), own.blindEnd(), own.edge(), own.partitionsSet());
    }

    long bytes() {
        return bytes;
    }

    long[] doubtEnds() {
        return doubtEnds;
    }

    List<Loss> losses() {
        return losses.entrySet().stream()
                .map(entry -> new Loss(entry.getKey(), entry.getValue()))
                .toList();
    }

    void load(long[] savedDoubtEnds, List<Loss> saved) {
        doubtEnds = savedDoubtEnds;
        losses.clear();
        bytes = 0;
        saved.forEach(loss -> put(loss.topic, loss.ends));
    }

    static long highest(long[] ends) {
        return Arrays.stream(ends).max().orElse(0);
    }

    private void put(String topic, long[] ends) {
        losses.put(topic, ends);
        bytes += bytes(topic, ends);
    }

    private long[] remove(String topic) {
        long[] ends = losses.remove(topic);
        bytes -= ends == null ? 0 : bytes(topic, ends);
        return ends == null ? NONE : ends;
    }

    private static long bytes(String topic, long[] ends) {
        return ENTRY_BYTES + topic.length() + (long) Long.BYTES * ends.length;
    }
}
