package io.weft.core.group;

import io.weft.protocol.group.GroupMessages.CommitSlots;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.group.GroupMessages.JoinGroup;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.group.GroupMessages.ResetGroup;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.group.PendingReset;
import io.weft.protocol.group.SlotMarks;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a group's {@linkplain PassedFloors marks} true where its clients cannot: those of release 0.4, and all until an upgrade has ended.
 * Marks of tombstones hold only until the log is read. A commit without marks does not say whether it was, so above the log's start they lapse.
 */
final class OlderMarks {
    /** The note of a mark that came from a member. */
    private static final String COMMITTED = "c";

    private OlderMarks() {}

    /** Marks as a group stores them if they came from a member, which knows whether it has read the log. */
    static List<Offset> vouchedFor(List<Offset> marks) {
        return marks.stream()
                .map(mark -> new Offset(mark.name(), mark.offset(), COMMITTED))
                .toList();
    }

    /** The marks that a commit without any ends. {@code logStart} is from when its member joined. */
    static List<Offset> lapsedBy(CommitSlots commit, Group group, long logStart) {
        List<Offset> marks = group.marksOfTombstones();
        if (marks.isEmpty()) {
            return marks;
        }
        GroupState state = group.state();
        SlotMarks bySlot = SlotMarks.in(state.offsets());
        boolean lapse = commit.progress().stream()
                .filter(some -> some.position() > logStart)
                .anyMatch(some -> some.slots().stream()
                        .filter(slot -> state.positions()[slot] != some.position())
                        .mapToObj(bySlot::of)
                        .distinct()
                        .anyMatch(passed -> passed.passesTombstones(some.position())));
        return lapse || state.topics().isEmpty() ? marks : List.of();
    }

    /** The marks that commits at a shard of release 0.4 should have ended. */
    static List<Offset> lapsedEarlier(Group group, long logStart) {
        List<Offset> marks = group.marksOfTombstones();
        boolean lapse = group.generation() > 0
                && marks.stream().anyMatch(mark -> !mark.note().equals(COMMITTED))
                && Arrays.stream(group.state().positions()).anyMatch(position -> position > logStart);
        return lapse ? marks : List.of();
    }

    /** Release 0.4 gives the log's start for a reset to anything earlier. */
    static ResetGroup asMeant(ResetGroup reset, long logStart) {
        return reset.position() <= logStart && reset.passed().equals(List.of(PassedFloors.PENDING))
                ? new ResetGroup(
                        reset.group(),
                        reset.position(),
                        reset.revision(),
                        List.of(PendingReset.TO_START),
                        reset.onlyIfNew())
                : reset;
    }

    /** Takes the group back to where a member's topics begin, if that member has not completed a pending reset. */
    static Optional<ResetGroup> completion(JoinGroup join, Group group, long revision) {
        GroupState state = group.state();
        List<Offset> marks =
                state.offsets().stream().filter(PassedFloors::isMark).toList();
        return PendingReset.in(state)
                .filter(pending -> !state.topics().equals(join.topics()))
                .map(pending -> pending.positionFor(join.topics(), marks))
                .filter(position -> position < group.lowestPosition())
                .map(position -> new ResetGroup(join.group(), position, revision, marks, false));
    }
}
