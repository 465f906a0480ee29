package io.weft.client;

import io.weft.protocol.group.PresenceMessages.MemberReport;
import io.weft.protocol.group.PresenceMessages.MemberReports;
import io.weft.protocol.group.PresenceMessages.Presence;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A consumer group as it stands.
 *
 * @param topics what its readers last asked for. None means all
 * @param members in the order in which they joined. Those of a Kafka group are as of its last rebalance
 * @param position the lowest committed position of any key. It is empty if the group has only named offsets
 * @param end the end of the log, just afterwards
 * @param offsets those stored by {@link Groups#commitOffsets}, by name
 * @param fence the highest under which they were stored
 * @param skipped the positions that it {@linkplain Groups#skip skips}, in order
 * @param restarts how many members in a row have lately left it at its present position. A failover forgets that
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
        long fence,
        List<Long> skipped,
        int restarts) {
    public GroupInfo(
            String name,
            boolean sharedByKey,
            List<String> topics,
            long generation,
            List<Member> members,
            OptionalLong position,
            long end,
            Map<String, Offset> offsets,
            long fence) {
        this(name, sharedByKey, topics, generation, members, position, end, offsets, fence, List.of(), 0);
    }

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

    GroupInfo with(MemberReports reports) {
        Map<Long, Activity> byMember = new HashMap<>();
        for (MemberReport report : reports.members()) {
            Presence said = report.presence();
            byMember.put(
                    report.member(),
                    new Activity(
                            said.name(),
                            said.host(),
                            Duration.ofMillis(said.idleMs()),
                            Duration.ofMillis(report.sinceProgressMs()),
                            said.hung()));
        }
        return with(byMember, Arrays.stream(reports.skipped()).boxed().toList(), reports.restarts());
    }

    /** For one that was made of a state alone. */
    GroupInfo withReportsOf(GroupInfo earlier) {
        Map<Long, Activity> byMember = new HashMap<>();
        earlier.members.forEach(one -> one.activity.ifPresent(activity -> byMember.put(one.id, activity)));
        return with(byMember, earlier.skipped, earlier.restarts);
    }

    private GroupInfo with(Map<Long, Activity> byMember, List<Long> skips, int restarted) {
        List<Member> known = members.stream()
                .map(one -> new Member(one.id, one.slots, one.position, Optional.ofNullable(byMember.get(one.id))))
                .toList();
        return new GroupInfo(
                name, sharedByKey, topics, generation, known, position, end, offsets, fence, skips, restarted);
    }

    private OptionalLong lagOf(OptionalLong committed) {
        return committed.stream().map(at -> Math.max(0, end - at)).findAny();
    }

    /**
     * A reader in the group.
     *
     * @param slots how many of the 256 slots of the key space it owns. A standby has none. For a Kafka consumer, its partitions
     * @param position the lowest committed position of those slots
     * @param activity empty for Kafka's consumers and clients of release 0.5, during an upgrade, and for a moment after a failover.
     *     It changes by itself, and so does not count for {@link #equals}
     */
    public record Member(long id, int slots, OptionalLong position, Optional<Activity> activity) {
        public Member(long id, int slots, OptionalLong position) {
            this(id, slots, position, Optional.empty());
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Member member
                    && id == member.id
                    && slots == member.slots
                    && position.equals(member.position);
        }

        @Override
        public int hashCode() {
            return Long.hashCode(id);
        }
    }

    /**
     * Who a member is, and whether it works.
     *
     * @param host the address that its connection comes from
     * @param sinceLastPoll exact to about half a second. See {@link ReaderBuilder#pollTimeout} for what counts as a poll
     * @param sinceProgress since a commit of its last moved a position, or else since it joined or the last failover
     * @param hung whether the first of those is beyond its poll timeout
     */
    public record Activity(String name, String host, Duration sinceLastPoll, Duration sinceProgress, boolean hung) {}

    /** A number that is kept under a name, with any text that goes with it. */
    public record Offset(long offset, String note) {}
}
