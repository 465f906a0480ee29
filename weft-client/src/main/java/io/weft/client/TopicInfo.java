package io.weft.client;

import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.IntStream;

/**
 * A topic as it is now.
 *
 * @param partitions how many Kafka's clients see
 * @param settings those that it has been given, written as in a settings file
 * @param floors for each partition, the position below which its messages are hidden from readers that name the topic
 */
public record TopicInfo(String name, int partitions, Map<String, String> settings, List<Long> floors) {
    private static final List<Map.Entry<String, Duration>> UNITS = List.of(
            Map.entry("d", Duration.ofDays(1)),
            Map.entry("h", Duration.ofHours(1)),
            Map.entry("m", Duration.ofMinutes(1)),
            Map.entry("s", Duration.ofSeconds(1)));

    static TopicInfo of(Topic topic) {
        SortedMap<String, String> settings = topic.settings().toMap();
        settings.replaceAll((key, value) -> text(key, value));
        return new TopicInfo(
                topic.name(),
                topic.partitions(),
                Collections.unmodifiableMap(settings),
                IntStream.range(0, topic.partitions()).mapToObj(topic::floor).toList());
    }

    private static String text(String key, String stored) {
        if (!key.startsWith(TopicSettings.KAFKA_PREFIX) && stored.equals("" + TopicSettings.UNLIMITED)) {
            return "unlimited";
        } else if (!key.equals(TopicSettings.RETENTION_TIME)) {
            return stored;
        }
        long timeMs = Long.parseLong(stored);
        return UNITS.stream()
                .filter(unit -> timeMs % unit.getValue().toMillis() == 0)
                .map(unit -> timeMs / unit.getValue().toMillis() + unit.getKey())
                .findFirst()
                .orElse(timeMs + "ms");
    }
}
