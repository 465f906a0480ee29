package io.weft.core.lag;

import static io.weft.protocol.group.GroupMessages.NO_POSITION;

import io.weft.client.KafkaGroups;
import io.weft.core.access.ReadableTopics;
import io.weft.core.group.Coordinator.Reading;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.lag.LagMessages.Lag;
import io.weft.protocol.lag.LagMessages.Loss;
import io.weft.protocol.lag.LagMessages.NamedCount;
import io.weft.protocol.net.Principal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The bookmarks of one group, and of each of its members or Kafka partitions. Its counts exist once its counter has counted. */
final class GroupBacklog {
    private final String name;
    private final BacklogCounter counter;
    private final long[] owners;
    private final long[] skipped;
    private final List<Bookmark> whole = new ArrayList<>();
    private final Map<String, List<Bookmark>> shares = new LinkedHashMap<>();

    /** Those that it names, has offsets in, or may read with limited rights. */
    private final List<String> topics = new ArrayList<>();

    /** False if no user has its rights any more. Then all topics are counted. */
    private final boolean topicsKnown;

    private boolean hasCommitted;

    /** {@code readable} is what its rights allow, if they are limited and it reads the whole log. */
    GroupBacklog(
            String name,
            Reading reading,
            ReadableTopics.@Nullable Found readable,
            boolean withShares,
            BacklogCounter counter) {
        GroupState state = reading.state();
        this.name = name;
        this.owners = state.owners();
        this.skipped = reading.skipped();
        this.counter = counter;
        this.topicsKnown = readable == null || readable.known();
        topics.addAll(readable == null ? List.of() : readable.topics());
        if (Arrays.stream(state.positions()).allMatch(position -> position == NO_POSITION)) {
            KafkaGroups.partitionOffsets(KafkaGroups.byName(state.offsets()))
                    .forEach((partition, offset) -> markPartition(partition, offset, readable));
            shares.keySet().removeIf(any -> !withShares);
            return;
        }
        hasCommitted = true;
        topics.addAll(state.topics());
        PassedFloors passed = new PassedFloors(state.offsets());
        whole.addAll(counter.mark(state.topics(), readable, state.positions(), passed));
        for (long member : withShares ? state.members() : new long[0]) {
            long[] owned = IntStream.range(0, Slots.COUNT)
                    .mapToLong(slot -> state.owners()[slot] == member ? state.positions()[slot] : NO_POSITION)
                    .toArray();
            if (Arrays.stream(owned).anyMatch(position -> position != NO_POSITION)) {
                shares.put(Long.toHexString(member), counter.mark(state.topics(), readable, owned, passed));
            }
        }
    }

    String name() {
        return name;
    }

    boolean hasLagFor(Principal asker) {
        return hasCommitted && asker.maySeeLag(name, topics);
    }

    Lag lag() {
        List<NamedCount> counts = new ArrayList<>();
        shares.forEach((share, marks) ->
                counts.add(new NamedCount(share, counter.sum(marks).unread())));
        Backlog backlog = backlog();
        return new Lag(name, backlog.unread(), backlog.unreadIsExact(), counts);
    }

    /** Where its unread messages begin, or a little before. */
    List<Bookmark> unreadFrom() {
        return whole.stream()
                .filter(mark -> counter.sum(List.of(mark)).unread() > 0)
                .map(counter::atPosition)
                .toList();
    }

    boolean skips(long position) {
        return Arrays.binarySearch(skipped, position) >= 0;
    }

    long[] ownersOf(Slots slots) {
        return slots.stream()
                .mapToLong(slot -> owners[slot])
                .filter(owner -> owner != 0)
                .distinct()
                .toArray();
    }

    Loss loss() {
        Backlog backlog = backlog();
        return new Loss(name, backlog.lost(), backlog.lostIsExact());
    }

    private Backlog backlog() {
        return topicsKnown ? counter.sum(whole) : counter.sum(whole).asBound();
    }

    private void markPartition(String partition, long offset, ReadableTopics.@Nullable Found readable) {
        String topic = partition.substring(0, partition.indexOf('/'));
        int index = Integer.parseInt(partition.substring(topic.length() + 1));
        List<Bookmark> marks;
        if (topic.equals(KafkaGroups.WHOLE_LOG) && index == 0) {
            long[] positions = new long[Slots.COUNT];
            Arrays.fill(positions, offset);
            marks = counter.mark(List.of(), readable, positions, null);
        } else {
            marks = counter.markOffset(topic, index, offset);
            if (marks.isEmpty()) {
                return;
            }
            topics.add(topic);
        }
        hasCommitted = true;
        whole.addAll(marks);
        shares.put(partition, marks);
    }
}
