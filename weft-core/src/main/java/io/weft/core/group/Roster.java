package io.weft.core.group;

import static io.weft.core.group.Group.NOBODY;
import static io.weft.core.group.SlotTables.packed;

import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.Assignment;
import io.weft.protocol.group.GroupMessages.FinishMember;
import io.weft.protocol.group.GroupMessages.JoinGroup;
import io.weft.protocol.group.GroupMessages.ReleaseSlots;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A group's members, and for every slot its owner and the member that should own it.
 *
 * <p>A slot has at most one owner. It passes to another only when its owner releases it or leaves, and always in a new
 * generation. So a commit made under an assignment is good exactly as long as none of its slots has changed hands.
 */
final class Roster {
    private final Map<Long, GroupMember> members = new LinkedHashMap<>();
    private long[] owners = {NOBODY};
    private long[] targets = {NOBODY};
    private long[] since = {0};
    private boolean shared;
    private long generation;

    /** Null while it follows the rule of formats before 6. */
    private @Nullable Ranges ranges;

    Roster() {}

    Roster(Group.Saved saved) {
        owners = saved.state().owners();
        targets = saved.targets();
        since = saved.since();
        shared = saved.state().shared();
        generation = saved.state().generation();
        long[] ids = saved.state().members();
        for (int i = 0; i < ids.length; i++) {
            GroupMember member = new GroupMember(ids[i], saved.timeoutsMs()[i]);
            member.sequence = saved.sequences()[i];
            members.put(member.id, member);
        }
        reshape(members.isEmpty() ? SlotTables::packed : SlotTables::whole);
    }

    /** The oldest first. */
    Collection<GroupMember> members() {
        return members.values();
    }

    @Nullable
    GroupMember member(long id) {
        return members.get(id);
    }

    long[] ids() {
        return members.keySet().stream().mapToLong(id -> id).toArray();
    }

    boolean isShared() {
        return shared;
    }

    long generation() {
        return generation;
    }

    long[] owners() {
        return owners;
    }

    long[] packedTargets() {
        return packed(targets);
    }

    long[] packedSince() {
        return packed(since);
    }

    @Nullable
    Ranges ranges() {
        return ranges;
    }

    void useRanges(List<Slots> vacated) {
        ranges = new Ranges(vacated);
    }

    int tableBytes() {
        return (owners.length + targets.length + since.length) * Long.BYTES
                + (ranges == null ? 0 : ranges.memoryBytes());
    }

    Assignment assignment(long member, long[] positions) {
        Slots read = Slots.where(slot -> owners[slot] == member && targets[slot] == member);
        long[] told = new long[Slots.COUNT];
        Arrays.setAll(
                told, slot -> owners[slot] != member && targets[slot] == member ? Assignment.COMING : since[slot]);
        return new Assignment(member, generation, read, revoked(member), positions, told);
    }

    Slots revoked(long member) {
        return Slots.where(slot -> owners[slot] == member && targets[slot] != member);
    }

    boolean isSettled() {
        return Arrays.equals(owners, targets);
    }

    Slots ownedSince(long member, long known) {
        return Slots.where(slot -> owners[slot] == member && since[slot] <= known);
    }

    /** Notes a member's step, so that a delayed copy of it changes nothing. */
    GroupMember onStep(long id, long sequence) {
        GroupMember member = Objects.requireNonNull(members.get(id));
        member.sequence = sequence;
        return member;
    }

    void join(JoinGroup join) {
        shared = join.shared();
        members.put(join.member(), new GroupMember(join.member(), join.timeoutMs()));
        if (ranges != null) {
            ranges.onJoin(targets, join.member(), isEven());
        }
        rebalance();
    }

    void leave(long member) {
        members.remove(member);
        ranges = members.isEmpty() ? null : ranges;
        if (ranges != null) {
            ranges.onLeave(targets, member, members.size(), isEven());
        }
        rebalance();
    }

    void release(ReleaseSlots release) {
        onStep(release.member(), release.sequence()).holdingTicks = 0;
        generation++;
        revoked(release.member()).stream().filter(release.slots()::has).forEach(this::handOver);
    }

    void finish(FinishMember finish) {
        onStep(finish.member(), finish.sequence()).finishedIn = finish.generation();
        rebalance();
    }

    /** Has every member get its assignment again. With none, the next join does that. */
    void announce() {
        generation += members.isEmpty() ? 0 : 1;
    }

    private void rebalance() {
        generation++;
        reshape(SlotTables::whole);
        Balancer.retarget(
                targets, members(), shared, this::hasRead, ranges == null ? Balancer::balance : Ranges::balance);
        for (int slot = 0; slot < Slots.COUNT; slot++) {
            if (!members.containsKey(owners[slot])) {
                handOver(slot);
            }
        }
        if (members.isEmpty()) {
            reshape(SlotTables::packed);
        }
    }

    /** A finished member gains no slots, so shares may then differ. */
    private boolean isEven() {
        return members().stream().noneMatch(GroupMember::isFinished);
    }

    /** Whether a finished member has read a slot to its end. */
    private boolean hasRead(GroupMember member, int slot) {
        return owners[slot] == member.id && since[slot] <= member.finishedIn;
    }

    private void reshape(UnaryOperator<long[]> shape) {
        owners = shape.apply(owners);
        targets = shape.apply(targets);
        since = shape.apply(since);
    }

    private void handOver(int slot) {
        owners[slot] = targets[slot];
        since[slot] = generation;
    }
}
