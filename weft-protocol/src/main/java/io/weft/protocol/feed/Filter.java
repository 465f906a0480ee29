package io.weft.protocol.feed;

import io.weft.protocol.batch.Topics;
import io.weft.protocol.net.Principal;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Unsent;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which messages a reader wants.
 *
 * @param topics none means every topic that the reader has the right to read
 * @param partitions none, or those of each topic. Only index servers and replicas are told of them, so messages of others may come too
 */
public record Filter(
        List<String> topics, Slots slots, @Unsent List<Partitions> partitions) {
    public static final int MAX_TOPICS = 1024;

    public static final int MAX_TOPICS_WITH_PARTITIONS = MAX_TOPICS / 2;

    /** Enough for a request or a notice that holds the largest. */
    public static final int MAX_MESSAGE_BYTES = 512 << 10;

    public static final Filter ALL = new Filter(List.of(), Slots.ALL);

    private static final int BYTES_PER_FILTER = 512;
    private static final int BYTES_PER_NAME = 48;

    public Filter {
        topics = checkTopics(topics);
        if (!partitions.isEmpty()
                && (partitions.size() != topics.size() || topics.size() > MAX_TOPICS_WITH_PARTITIONS)) {
            throw new IllegalArgumentException("a filter's partitions do not match its topics");
        }
    }

    public Filter(List<String> topics, Slots slots) {
        this(topics, slots, List.of());
    }

    public Filter with(List<Partitions> ofEachTopic) {
        return new Filter(topics, slots, ofEachTopic);
    }

    /** Returns the names sorted and without repeats, or throws {@link IllegalArgumentException}. */
    public static List<String> checkTopics(List<String> topics) {
        if (topics.size() > MAX_TOPICS) {
            throw new IllegalArgumentException("a reader can name at most " + MAX_TOPICS + " topics");
        }
        return topics.stream().map(Topics::check).sorted().distinct().toList();
    }

    /** Readers with the same one meet at the same feed server: those of a topic, or else those of the same slots. */
    public int rankingKey() {
        return topics.isEmpty()
                ? slots.stream().findFirst().orElse(0)
                : firstTopic().hashCode();
    }

    /** It is empty if no topic is named. */
    public String firstTopic() {
        return topics.isEmpty() ? "" : topics.get(0);
    }

    public boolean isAll() {
        return equals(ALL);
    }

    /** The narrowest filter that passes all that either of two does. */
    public Filter or(Filter other) {
        if (equals(other)) {
            return this;
        }
        List<String> both =
                Stream.concat(topics.stream(), other.topics.stream()).distinct().toList();
        boolean any = topics.isEmpty() || other.topics.isEmpty() || both.size() > MAX_TOPICS;
        return new Filter(any ? List.of() : both, slots.with(other.slots));
    }

    /** Whether it passes all that another does, if neither names partitions. */
    public boolean covers(Filter other) {
        return slots.with(other.slots).equals(slots)
                && (topics.isEmpty()
                        || (!other.topics.isEmpty() && other.topics.stream().allMatch(this::wants)));
    }

    /** How many pairs of a topic and a slot it passes. All topics count as the most that can be named. */
    public long size() {
        return (long) (topics.isEmpty() ? MAX_TOPICS : topics.size()) * slots.size();
    }

    /**
     * A filter passes each of its topics in each of its slots, so a wider one may pass far more than its readers want.
     *
     * @param wantedSize the sum of the sizes of those that it stands for
     */
    public boolean widensWellTo(Filter other, long wantedSize) {
        return 2 * or(other).size() <= 3 * (wantedSize + other.size());
    }

    public boolean wants(String topic) {
        return topics.isEmpty() || Collections.binarySearch(topics, topic) >= 0;
    }

    /** For a topic that it wants. */
    public Partitions partitionsOf(String topic) {
        return partitions.isEmpty() ? Partitions.ALL : partitions.get(Collections.binarySearch(topics, topic));
    }

    /** Why a reader may not use this filter, or null. Without named topics it gets those that it may read. */
    public @Nullable Failure denialFor(Principal reader) {
        for (String topic : topics) {
            if (topic.equals(Topics.HIDDEN)
                    ? !reader.mayAll(Principal.Right.READ)
                    : !reader.may(Principal.Right.READ, topic)) {
                return new Failure(
                        Failure.Code.DENIED, "no right to read topic " + topic + ": use credentials that have it");
            }
        }
        return reader.mayAny(Principal.Right.READ)
                ? null
                : new Failure(Failure.Code.DENIED, "these credentials may read no topic. Ask for some with --read");
    }

    /** What a server spends on keeping it. */
    public long memoryBytes() {
        long bytes = BYTES_PER_FILTER;
        for (String topic : topics) {
            bytes += BYTES_PER_NAME + topic.length();
        }
        for (Partitions ofTopic : partitions) {
            bytes += BYTES_PER_NAME + (long) Long.BYTES * ofTopic.words().length;
        }
        return bytes;
    }
}
