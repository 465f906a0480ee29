package io.weft.core.lag;

import static io.weft.protocol.group.GroupMessages.NO_POSITION;
import static java.util.Objects.requireNonNull;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.KafkaGroups;
import io.weft.core.access.ReadableTopics;
import io.weft.core.group.Coordinator.Reading;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.group.TakenBack;
import io.weft.protocol.lag.LagMessages.Lag;
import io.weft.protocol.lag.LagMessages.Loss;
import io.weft.protocol.lag.LagMessages.NamedCount;
import io.weft.protocol.net.Principal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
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

    /** For each commit that is {@link TakenBack} to a first kept record, where it had been. */
    private final Map<Bookmark, Bookmark> asCommitted = new HashMap<>();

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
            Map<String, Offset> offsets = KafkaGroups.byName(state.offsets());
            KafkaGroups.partitionOffsets(offsets)
                    .keySet()
                    .forEach(partition -> markPartition(partition, requireNonNull(offsets.get(partition)), readable));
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
        shares.forEach(
                (share, marks) -> counts.add(new NamedCount(share, sum(marks).unread())));
        Backlog backlog = backlog();
        return new Lag(name, backlog.unread(), backlog.unreadIsExact(), counts);
    }

    /** Where its unread messages begin, or a little before. */
    List<Bookmark> unreadFrom() {
        return whole.stream()
                .filter(mark -> sum(List.of(mark)).unread() > 0)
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
        return topicsKnown ? sum(whole) : sum(whole).asBound();
    }

    private Backlog sum(List<Bookmark> marks) {
        return counter.sum(marks.stream().map(this::orEarlierCommit).toList());
    }

    private Bookmark orEarlierCommit(Bookmark mark) {
        Bookmark commit = asCommitted.get(mark);
        return commit != null
                        && counter.sum(List.of(commit)).lost()
                                > counter.sum(List.of(mark)).lost()
                ? commit
                : mark;
    }

    private void markPartition(String partition, Offset commit, ReadableTopics.@Nullable Found readable) {
        String topic = partition.substring(0, partition.indexOf('/'));
        int index = Integer.parseInt(partition.substring(topic.length() + 1));
        List<Bookmark> marks;
        if (topic.equals(KafkaGroups.WHOLE_LOG) && index == 0) {
            long[] positions = new long[Slots.COUNT];
            Arrays.fill(positions, commit.offset());
            marks = counter.mark(List.of(), readable, positions, null);
        } else {
            TakenBack back = TakenBack.in(commit.note()).orElse(null);
            marks = counter.markOffset(topic, index, back == null ? commit.offset() : back.offset());
            if (marks.isEmpty()) {
                return;
            } else if (back != null) {
                Bookmark firstKept = marks.get(0).from(back.position());
                asCommitted.put(firstKept, marks.get(0));
                marks = counter.mark(firstKept);
            }
            topics.add(topic);
        }
        hasCommitted = true;
        whole.addAll(marks);
        shares.put(partition, marks);
    }
}
