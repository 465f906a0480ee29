package io.weft.protocol.publish;

import io.weft.protocol.admin.AccessMessages;
import io.weft.protocol.batch.Topics;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The names of publishers that write to one of Kafka's partitions. Each ends with its topic, or a long one's hash, and the partition. */
public final class PartitionNames {
    private static final int LONGEST_TOPIC = 128;
    private static final String HASHED = "#";
    private static final Pattern FORM = Pattern.compile(".*/([^/]+)/(\\d{1,9})");

    public record Partition(String topic, int number) {}

    private PartitionNames() {}

    /** {@code prefix} ends with a slash. */
    public static String of(String prefix, String topic, int partition) {
        return prefix + shortened(topic) + "/" + partition;
    }

    /** It is empty if the name has another form, or the hash of none of the {@code known} topics. */
    public static Optional<Partition> parse(String name, Stream<String> known) {
        Matcher parts = FORM.matcher(name);
        if (!parts.matches()) {
            return Optional.empty();
        }
        String part = parts.group(1);
        return (part.startsWith(HASHED) ? known.filter(topic -> shortened(topic).equals(part)) : Stream.of(part))
                .filter(Topics::isValid)
                .findAny()
                .map(topic -> new Partition(topic, Integer.parseInt(parts.group(2))));
    }

    private static String shortened(String topic) {
        return topic.length() <= LONGEST_TOPIC ? topic : HASHED + AccessMessages.hash(topic);
    }
}
