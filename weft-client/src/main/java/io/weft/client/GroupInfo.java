package io.weft.client;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * A consumer group as it stands.
 *
 * @param topics what its readers last asked for. None means all
 * @param members in the order in which they joined. Those of a Kafka group are as of its last rebalance
 * @param position the lowest committed position of any key. It is empty if the group has only named offsets
 * @param end the end of the log, just afterwards
 * @param offsets those stored by {@link Groups#commitOffsets}, by name
 * @param fence the highest under which they were stored
 */
public record GroupInfo(
        String name,
        boolean sharedByKey,
        List<String> topics,
        long generation,
        List<Member> members,
        OptionalLong position,
        long end,
        Map<String, Offset> offsets,
        long fence) {
    /**
     * How many positions lie after the committed one, those of other topics included. A Kafka group commits offsets, so for it
     * this is only an upper bound. {@link Groups#lag} counts the unread messages of either kind.
     */
    public OptionalLong lag() {
        return lagOf(
                position.isPresent()
                        ? position
                        : partitionOffsets().values().stream()
                                .mapToLong(offset -> offset)
                                .min());
    }

    /** {@code shared} by key, {@code exclusive}, or {@code offsets} for one that has only named offsets, as Kafka's do. */
    public String mode() {
        return position.isEmpty() ? "offsets" : sharedByKey ? "shared" : "exclusive";
    }

    /** Its topics, or for a Kafka group those in which it has offsets. */
    public List<String> topicsRead() {
        return position.isPresent()
                ? topics
                : partitionOffsets().keySet().stream()
                        .map(name -> name.substring(0, name.indexOf('/')))
                        .distinct()
                        .toList();
    }

    /** What Kafka's consumers have committed, by {@code TOPIC/PARTITION}. */
    public Map<String, Long> partitionOffsets() {
        return KafkaGroups.partitionOffsets(offsets);
    }

    public OptionalLong lag(Member member) {
        return lagOf(member.position());
    }

    private OptionalLong lagOf(OptionalLong committed) {
        return committed.stream().map(at -> Math.max(0, end - at)).findAny();
    }

    /**
     * A reader in the group.
     *
     * @param slots how many of the 256 slots of the key space it owns. A standby has none. For a Kafka consumer, its partitions
     * @param position the lowest committed position of those slots
     */
    public record Member(long id, int slots, OptionalLong position) {}

    /** A number that is kept under a name, with any text that goes with it. */
    public record Offset(long offset, String note) {}
}
