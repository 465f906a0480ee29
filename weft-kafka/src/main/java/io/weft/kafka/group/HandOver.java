package io.weft.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.GroupInfo.Offset;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.FencedOffsets;
import io.weft.kafka.common.Software;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Says which members of a group must not hear of their partitions yet, because an earlier owner's transaction with offsets is undecided.
 *
 * <p>Most consumers need no such help: they ask for stable offsets, and wait there for just those partitions. The others would read an
 * offset that is about to move, and Streams restores a task's state before it asks. Streams also waits for {@link OrphanedTasks}.
 */
final class HandOver {
    private static final int NAME_BYTES = 128;

    private final FencedOffsets register;
    private final OrphanedTasks orphans;

    /** Partitions that have changed hands, and have not been seen without held offsets since. */
    private final Set<String> moved;

    private final List<Estate> estates = new ArrayList<>();

    /** What {@link OrphanedTasks#find} has last said of this roster, or null. */
    private @Nullable Set<String> orphaned;

    /** The users of the members that have not been told of any task yet, by their ids. */
    private final Map<String, Long> newcomers = new HashMap<>();

    private GroupRoster last;
    private boolean mayHold;
    private boolean asking;

    /** The partitions of a member that is gone, and those that may have held offsets. Its transaction may have output for all of them. */
    private record Estate(Set<String> partitions, Set<String> held) {}

    /** An earlier coordinator may have been waiting for whatever is held. */
    HandOver(FencedOffsets register, Map<String, Offset> stored, GroupRoster roster, OrphanedTasks orphans) {
        this.orphans = orphans;
        this.register = register;
        this.moved = new HashSet<>(Offsets.pending(stored));
        this.mayHold = !moved.isEmpty();
        setRoster(roster);
    }

    static boolean waitsByItself(Caller member, String protocol) {
        return (member.software() == Software.JAVA || member.software() == Software.PERHAPS_LIBRDKAFKA)
                && !protocol.equals(OrphanedTasks.PROTOCOL);
    }

    void onHold() {
        mayHold = true;
    }

    /** For a roster that has been stored, and so follows all offsets of earlier generations. */
    void onAssigned(GroupRoster next, Collection<ClassicMember> members) {
        newcomers.keySet().retainAll(members.stream().map(member -> member.id).collect(Collectors.toSet()));
        for (ClassicMember member : members) {
            if (member.newcomerOf != null && next.protocol().equals(OrphanedTasks.PROTOCOL)) {
                newcomers.put(member.id, member.newcomerOf);
            }
            member.newcomerOf = null;
        }
        if (mayHold) {
            Map<String, Set<String>> before = new HashMap<>();
            last.seats().forEach(seat -> before.put(seat.id(), last.partitions(seat.assignment())));
            for (GroupRoster.Seat seat : next.seats()) {
                Set<String> gained = new HashSet<>(next.partitions(seat.assignment()));
                gained.removeAll(before.getOrDefault(seat.id(), Set.of()));
                moved.addAll(gained);
                before.remove(seat.id());
            }
            before.values().forEach(left -> estates.add(new Estate(left, new HashSet<>(left))));
        }
        setRoster(next);
    }

    boolean delays(byte[] assignment) {
        if (isDone()) {
            return false;
        }
        Set<String> partitions = last.partitions(assignment);
        return orphaned == null
                || (!orphaned.isEmpty()
                        && partitions.stream().map(OrphanedTasks::numberOf).anyMatch(orphaned::contains))
                || !Collections.disjoint(moved, partitions)
                || estates.stream().anyMatch(estate -> !Collections.disjoint(estate.partitions, partitions));
    }

    /** Asks what the group holds, if that matters and is not being asked. {@code onNews} runs if an answer comes. */
    void check(Runnable onNews) {
        if (asking || isDone()) {
            return;
        }
        asking = true;
        GroupRoster askedIn = last;
        CompletableFuture<Set<String>> tasks =
                Set.of().equals(orphaned) ? completedFuture(Set.of()) : orphans.find(last, newcomers);
        tasks.thenCompose(found -> register.read()).whenComplete((stored, thrown) -> {
            asking = false;
            if (thrown == null && askedIn == last) {
                orphaned = tasks.join();
                newcomers.clear();
                Set<String> held = Offsets.pending(stored);
                moved.retainAll(held);
                estates.forEach(estate -> estate.held.retainAll(held));
                estates.removeIf(estate -> estate.held.isEmpty());
                onNews.run();
            }
        });
    }

    /** About what it takes on the heap. */
    long bytes() {
        return NAME_BYTES
                * (moved.size()
                        + estates.stream()
                                .mapToLong(estate -> estate.partitions.size())
                                .sum());
    }

    private boolean isDone() {
        return moved.isEmpty() && estates.isEmpty() && Set.of().equals(orphaned);
    }

    private void setRoster(GroupRoster roster) {
        last = roster;
        orphaned = roster.protocol().equals(OrphanedTasks.PROTOCOL) ? null : Set.of();
    }
}
