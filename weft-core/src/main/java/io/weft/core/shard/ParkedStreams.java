package io.weft.core.shard;

import io.weft.protocol.wire.Sized;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What a Kafka producer keeps of its streams once they have given their memory back: each one's next sequence, and whether it has had
 * nothing since an abort. A stream that is open again has the later word.
 */
final class ParkedStreams {
    static final long NONE = -1;

    private static final int TOPIC_BYTES = 160;

    private final Map<String, OfTopic> topics = new TreeMap<>();
    private int bytes;

    /** The partitions are sorted. A state is twice the sequence, plus one if the stream is idle since an abort. */
    @Sized
    record OfTopic(String topic, int[] partitions, long[] states) {
        int bytes() {
            return TOPIC_BYTES + topic.length() + partitions.length * (Integer.BYTES + Long.BYTES);
        }
    }

    /** Or {@link #NONE}. */
    long sequence(String partition) {
        return state(partition) >> 1;
    }

    boolean isIdleSinceAbort(String partition) {
        return state(partition) != NONE && (state(partition) & 1) != 0;
    }

    void add(Collection<KafkaProducer.Stream> streams, Publishers rows) {
        streams.stream()
                .collect(Collectors.groupingBy(stream -> topicOf(stream.partition)))
                .forEach((topic, added) -> {
                    SortedMap<Integer, Long> states = new TreeMap<>();
                    OfTopic had = topics.get(topic);
                    for (int i = 0; had != null && i < had.partitions.length; i++) {
                        states.put(had.partitions[i], had.states[i]);
                    }
                    added.forEach(stream -> states.put(
                            indexOf(stream.partition), 2 * stream.sequence(rows) + (stream.idleSinceAbort ? 1 : 0)));
                    put(new OfTopic(
                            topic,
                            states.keySet().stream().mapToInt(Integer::intValue).toArray(),
                            states.values().stream().mapToLong(Long::longValue).toArray()));
                });
    }

    void onAbort() {
        all().forEach(each -> put(new OfTopic(
                each.topic,
                each.partitions,
                Arrays.stream(each.states).map(state -> state | 1).toArray())));
    }

    void put(OfTopic parked) {
        OfTopic had = topics.put(parked.topic, parked);
        bytes += parked.bytes() - (had == null ? 0 : had.bytes());
    }

    List<OfTopic> all() {
        return List.copyOf(topics.values());
    }

    int memoryBytes() {
        return bytes;
    }

    private long state(String partition) {
        OfTopic parked = topics.isEmpty() ? null : topics.get(topicOf(partition));
        int at = parked == null ? -1 : Arrays.binarySearch(parked.partitions, indexOf(partition));
        return parked == null || at < 0 ? NONE : parked.states[at];
    }

    /** A stream's name is {@code TOPIC/INDEX}. */
    private static String topicOf(String partition) {
        return partition.substring(0, partition.lastIndexOf('/'));
    }

    private static int indexOf(String partition) {
        return Integer.parseInt(partition.substring(partition.lastIndexOf('/') + 1));
    }
}
