package io.weft.core.summary;

import static io.weft.protocol.group.GroupMessages.NO_POSITION;
import static io.weft.protocol.summary.SummaryMessages.MAX_PARTITIONS;
import static io.weft.protocol.summary.SummaryMessages.WHOLE_LOG;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.KafkaGroups;
import io.weft.core.access.ReadableTopics;
import io.weft.core.summary.Backlog.Key;
import io.weft.core.summary.Backlog.Marks;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.net.Principal;
import io.weft.protocol.summary.SummaryMessages.Lag;
import io.weft.protocol.summary.SummaryMessages.NamedCount;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The backlogs that make up one group's lag, and its members' or partitions'. */
final class GroupBacklog {
    final boolean hasMembers;
    final List<Backlog> whole = new ArrayList<>();
    final Map<String, List<Backlog>> shares = new LinkedHashMap<>();

    private final String name;

    /** Those of Kafka's topics whose numbers of partitions are not known, which count whole, from their lowest offsets. */
    private final List<Backlog> unpartitioned = new ArrayList<>();

    /** Whether it is known which topics the group reads. Otherwise all are counted. */
    private final boolean topicsKnown;

    /** Whether it has a position, or an offset for a Kafka partition. */
    private final boolean positioned;

    /**
     * @param readable what its rights allow, if they are limited and it names no topics, or reads Kafka's whole log
     * @param partitionCounts the offsets of {@link KafkaGroups#PARTITION_COUNTS}
     * @param backlogs gives equal keys the same backlog
     */
    GroupBacklog(
            String name,
            GroupState state,
            ReadableTopics.@Nullable Found readable,
            boolean withShares,
            Map<String, Offset> partitionCounts,
            Function<Key, Backlog> backlogs) {
        this.name = name;
        this.topicsKnown = readable == null || readable.known();
        Map<String, Offset> offsets = KafkaGroups.byName(state.offsets());
        hasMembers = state.members().length > 0 || !KafkaGroups.members(offsets).isEmpty();
        List<String> ofWholeLog = readable != null && topicsKnown ? readable.topics() : List.of(WHOLE_LOG);
        if (Arrays.stream(state.positions()).allMatch(position -> position == NO_POSITION)) {
            Map<String, Long> lowest = new TreeMap<>();
            KafkaGroups.partitionOffsets(offsets).forEach((partition, offset) -> {
                String topic = partition.substring(0, partition.indexOf('/'));
                if (topic.equals(KafkaGroups.WHOLE_LOG) || partitionCounts.containsKey(topic)) {
                    addPartition(topic, partition, offset, ofWholeLog, partitionCounts, backlogs);
                } else if (Topics.isValid(topic)) {
                    lowest.merge(topic, offset, Math::min);
                }
            });
            lowest.forEach((topic, offset) ->
                    unpartitioned.add(backlogs.apply(new Key(new Partitioned(topic, 1), 0, Marks.of(offset)))));
            whole.addAll(unpartitioned);
            positioned = !whole.isEmpty() || !shares.isEmpty();
            shares.keySet().removeIf(any -> !withShares);
            return;
        }
        positioned = true;
        List<String> topics = readable != null && topicsKnown
                ? readable.topics()
                : state.topics().isEmpty() ? List.of(WHOLE_LOG) : state.topics();
        Function<Marks, List<Backlog>> ofTopics = marks -> topics.stream()
                .map(topic -> backlogs.apply(new Key(new Partitioned(topic, 1), 0, marks)))
                .toList();
        whole.addAll(ofTopics.apply(Marks.of(state.positions())));
        for (long member : withShares ? state.members() : new long[0]) {
            long[] owned = IntStream.range(0, state.owners().length)
                    .mapToLong(slot -> state.owners()[slot] == member ? state.positions()[slot] : NO_POSITION)
                    .toArray();
            if (Arrays.stream(owned).anyMatch(position -> position != NO_POSITION)) {
                shares.put(Long.toHexString(member), ofTopics.apply(Marks.of(owned)));
            }
        }
    }

    boolean hasLagFor(Principal asker) {
        List<String> topics = whole.stream()
                .map(backlog -> backlog.key.topic().topic())
                .filter(topic -> !topic.equals(WHOLE_LOG))
                .toList();
        return positioned && asker.maySeeLag(name, topics);
    }

    Lag lag() {
        List<NamedCount> counts = new ArrayList<>();
        shares.forEach((share, backlogs) -> counts.add(new NamedCount(share, sum(backlogs))));
        return new Lag(
                name,
                sum(whole),
                whole.stream().allMatch(Backlog::isExact)
                        && (topicsKnown || sum(whole) == 0)
                        && sum(unpartitioned) == 0,
                counts);
    }

    private void addPartition(
            String topic,
            String partition,
            long offset,
            List<String> ofWholeLog,
            Map<String, Offset> counts,
            Function<Key, Backlog> backlogs) {
        int index = Integer.parseInt(partition.substring(topic.length() + 1));
        boolean isWholeLog = topic.equals(KafkaGroups.WHOLE_LOG);
        long count =
                isWholeLog ? 1 : counts.getOrDefault(topic, new Offset(0, "")).offset();
        if (index < count && count <= MAX_PARTITIONS && Topics.isValid(topic)) {
            List<Backlog> own = (isWholeLog ? ofWholeLog : List.of(topic))
                    .stream()
                            .map(each -> backlogs.apply(
                                    new Key(new Partitioned(each, (int) count), index, Marks.of(offset))))
                            .toList();
            whole.addAll(own);
            shares.put(partition, own);
        }
    }

    private static long sum(List<Backlog> backlogs) {
        return backlogs.stream().mapToLong(Backlog::count).sum();
    }
}
