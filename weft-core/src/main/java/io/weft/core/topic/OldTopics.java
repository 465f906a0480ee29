package io.weft.core.topic;

import static io.weft.client.KafkaGroups.PARTITION_COUNTS;

import io.weft.core.context.ShardRouter;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.group.GroupMessages.DescribeGroup;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicSettings;
import io.weft.protocol.wire.Failure;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Topics as they were stored before format 4. The root listed their names. Those that Kafka's clients had used also had an entry
 * in a reserved group: the offset is the number of partitions, and the note may have the largest batch.
 */
final class OldTopics {
    private static final Pattern LIMIT = Pattern.compile("max\\.message\\.bytes=(\\d{1,9})");

    /** The name of the entry that a deletion left, with a hash of the topic's name. */
    private static final Pattern TRACE = Pattern.compile("#gone(\\d{1,4})");

    private OldTopics() {}

    static void readEntries(ShardRouter shards, Consumer<List<Offset>> onRead, Consumer<Failure> onFailure) {
        shards.ask(
                Buckets.ofName(PARTITION_COUNTS),
                new DescribeGroup(PARTITION_COUNTS),
                group -> onRead.accept(group.offsets()),
                failure -> {
                    if (failure.code() == Failure.Code.NOT_FOUND) {
                        onRead.accept(List.of());
                    } else {
                        onFailure.accept(failure);
                    }
                });
    }

    /** A topic whose deletion was left half done stays as it was. */
    static List<Topic> of(Collection<String> listed, List<Offset> entries, int defaultPartitions, long base) {
        SortedMap<String, Topic> topics = new TreeMap<>();
        long inUse = 0;
        for (Offset entry : entries) {
            if (Topics.isValid(entry.name()) && entry.offset() >= 1 && entry.offset() <= Topic.MAX_PARTITIONS) {
                Matcher limit = LIMIT.matcher(entry.note());
                TopicSettings settings = limit.find()
                        ? TopicSettings.of(Map.of(TopicSettings.MAX_BATCH_BYTES, limit.group(1)))
                        : TopicSettings.NONE;
                topics.put(entry.name(), Topic.of(entry.name(), 0, base, (int) entry.offset(), settings));
                inUse += entry.offset();
            }
        }
        for (String name : listed) {
            if (!topics.containsKey(name)) {
                int partitions = TopicEditor.presumedPartitions(defaultPartitions, inUse);
                topics.put(name, Topic.of(name, 0, base, partitions, TopicSettings.NONE));
                inUse += partitions;
            }
        }
        return List.copyOf(topics.values());
    }

    static IntStream deletedHashes(List<Offset> entries) {
        return entries.stream()
                .map(entry -> TRACE.matcher(entry.name()))
                .filter(Matcher::matches)
                .mapToInt(trace -> Integer.parseInt(trace.group(1)));
    }
}
