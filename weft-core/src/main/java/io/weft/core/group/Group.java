package io.weft.core.group;

import static io.weft.core.group.SlotTables.packed;
import static io.weft.core.group.SlotTables.whole;

import io.netty.buffer.ByteBufUtil;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.group.GroupMessages.Assignment;
import io.weft.protocol.group.GroupMessages.CommitOffsets;
import io.weft.protocol.group.GroupMessages.CommitPassing;
import io.weft.protocol.group.GroupMessages.CommitSlots;
import io.weft.protocol.group.GroupMessages.CountHandout;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.group.GroupMessages.JoinGroup;
import io.weft.protocol.group.GroupMessages.NoteDelivery;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.group.GroupMessages.Progress;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.group.SlotMarks;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One group: its {@link Roster}, its topics, every slot's committed position, and its named offsets. All that is built from records,
 * the same way in every replay.
 *
 * <p>While it has no members, a table whose slots all have the same value is packed to that one value.
 */
final class Group {
    static final long NOBODY = 0;

    /** Covers the slots' tables and the most members that there can be. */
    private static final int FIXED_BYTES = 16 << 10;

    // What it takes on the heap.
    private static final int OBJECT_BYTES = 576;
    private static final int TABLES_BYTES = 4 * Slots.COUNT * Long.BYTES;
    private static final int MEMBER_BYTES = 640;
    private static final int OFFSET_BYTES = 200;
    private static final int TOPIC_BYTES = 48;

    final Roster roster;
    final Restarts restarts = new Restarts();
    final Uncommitted uncommitted = new Uncommitted();

    private final SortedMap<String, Offset> offsets = new TreeMap<>();
    /** For each offset, the revision that stored it. */
    private final SortedMap<String, Long> storedAt = new TreeMap<>();

    private long[] positions;
    private List<String> topics = List.of();
    private long readScope;
    private long fence;
    private long changedAt;
    /** No offset has been removed after this revision, not even with an earlier group of this name. */
    private long removedAt;

    /** It has not been reset or deleted after this revision. A checkpoint has only a bound for it. */
    private long resetAt;

    /** The same for a member's leave. */
    private long leftAt;

    private int variableBytes;

    /** The user that it counts for, or 0. */
    long user;

    /** Whether a transaction has ever committed for it, or tried to. */
    boolean hasTransacted;

    Group(long fence, long deletedAt) {
        this.fence = fence;
        changedAt = deletedAt;
        removedAt = deletedAt;
        resetAt = deletedAt;
        roster = new Roster();
        positions = new long[] {GroupMessages.NO_POSITION};
    }

    Group(Saved saved) {
        GroupState state = saved.state;
        roster = new Roster(saved);
        positions = state.positions();
        readScope = saved.readScope;
        fence = state.fence();
        setTopics(state.topics());
        changedAt = saved.changedAt;
        resetAt = saved.changedAt;
        removedAt = saved.removedAt;
        for (int i = 0; i < saved.storedAt.length; i++) {
            setOffset(state.offsets().get(i), saved.storedAt[i]);
        }
        reshape();
    }

    Saved save(String name) {
        int[] timeoutsMs =
                members().stream().mapToInt(member -> member.timeoutMs).toArray();
        long[] sequences =
                members().stream().mapToLong(member -> member.sequence).toArray();
        long[] revisions = storedAt.values().stream().mapToLong(at -> at).toArray();
        return new Saved(
                name,
                state(List.copyOf(offsets.values()), SlotTables::packed),
                roster.packedTargets(),
                roster.packedSince(),
                timeoutsMs,
                sequences,
                readScope,
                changedAt,
                removedAt,
                revisions);
    }

    GroupState state() {
        return state(
                offsets.values().stream()
                        .filter(offset -> !Dropped.isMark(offset))
                        .toList(),
                table -> whole(table).clone());
    }

    private GroupState state(List<Offset> named, UnaryOperator<long[]> shape) {
        return new GroupState(
                roster.isShared(),
                topics,
                generation(),
                roster.ids(),
                shape.apply(roster.owners()),
                shape.apply(positions),
                fence,
                named);
    }

    /** At least its size when it is saved. */
    int bytes() {
        return FIXED_BYTES + variableBytes + uncommitted.bytes();
    }

    /** How much it would grow, at most. */
    int growthBytes(List<String> newTopics, List<Offset> newOffsets) {
        int bytes = newTopics.isEmpty() ? 0 : bytes(newTopics) - bytes(topics);
        for (Offset offset : newOffsets) {
            bytes += Math.max(0, bytes(offset) - bytes(offsets.get(offset.name())));
        }
        return bytes;
    }

    /** About what it takes on the heap. Only joins, and changes that store named offsets, marks, skips or counts, make that grow. */
    int memoryBytes() {
        int tables = roster.tableBytes() + positions.length * Long.BYTES;
        return OBJECT_BYTES
                + tables
                + MEMBER_BYTES * members().size()
                + OFFSET_BYTES * offsets.size()
                + TOPIC_BYTES * topics.size()
                + Character.BYTES * (variableBytes + uncommitted.bytes());
    }

    /** How much {@link #memoryBytes} would grow, at most. */
    int memoryGrowthBytes(boolean join, List<String> newTopics, List<Offset> newOffsets) {
        int bytes = Character.BYTES * Math.max(0, growthBytes(newTopics, newOffsets))
                + TOPIC_BYTES * Math.max(0, newTopics.size() - topics.size());
        for (Offset offset : newOffsets) {
            bytes += offset.offset() < 0 || offsets.containsKey(offset.name()) ? 0 : OFFSET_BYTES;
        }
        return bytes + (join ? MEMBER_BYTES + (members().isEmpty() ? TABLES_BYTES : 0) : 0);
    }

    List<String> topics() {
        return topics;
    }

    long readScope() {
        return readScope;
    }

    long generation() {
        return roster.generation();
    }

    long fence() {
        return fence;
    }

    /** The revision of its last change of any kind. */
    long changedAt() {
        return changedAt;
    }

    /** The last revision that may have changed any of these offsets. */
    long changedAt(List<Offset> named) {
        return named.stream()
                .mapToLong(offset -> storedAt.getOrDefault(offset.name(), removedAt))
                .max()
                .orElse(removedAt);
    }

    /** The lowest revision that a join must name. One on the present terms overwrites nothing that other members have done. */
    long joinableFrom(JoinGroup join) {
        return roster.isShared() == join.shared() && !changesTopics(join) ? resetAt : Math.max(resetAt, leftAt);
    }

    long resetAt() {
        return resetAt;
    }

    /** Comes before every change. */
    void beginChange(long revision) {
        changedAt = revision;
    }

    boolean has(String offset) {
        return offsets.containsKey(offset);
    }

    /** Whether storing an offset would replace or remove one, other than by the steps that delete a Kafka topic. */
    boolean wouldChange(Offset offset) {
        return KafkaUse.changes(offsets.getOrDefault(offset.name(), offset), offset);
    }

    Collection<GroupMember> members() {
        return roster.members();
    }

    @Nullable
    GroupMember member(long id) {
        return roster.member(id);
    }

    /** Members that read different topics would skip each other's messages, so all must agree. */
    boolean admits(JoinGroup join) {
        return members().isEmpty() || (roster.isShared() == join.shared() && topics.equals(join.topics()));
    }

    /** So would members that name no topics and have different rights. */
    boolean admitsRights(JoinGroup join) {
        return members().isEmpty() || readScope == join.readScope();
    }

    /** Whether a member with these rights reads what the group reads. */
    boolean readsAs(long scope) {
        return !topics.isEmpty() || readScope == scope;
    }

    /** The earliest mark of a dropped topic that this join would take back, if the group has gone on since. */
    Optional<Offset> gap(JoinGroup join) {
        long highest = Arrays.stream(positions).max().orElseThrow();
        return takenBack(join).stream()
                .filter(mark -> mark.offset() < highest)
                .min(Comparator.comparingLong(Offset::offset));
    }

    /** The marks that this join would add. */
    List<Offset> dropped(JoinGroup join) {
        return changesTopics(join) ? Dropped.by(join, topics, lowestPosition()) : List.of();
    }

    long lowestPosition() {
        return Arrays.stream(positions).min().orElseThrow();
    }

    Assignment assignment(long member) {
        return roster.assignment(member, positions.clone());
    }

    boolean isCurrent(CommitSlots commit) {
        return commit.slots()
                .without(roster.ownedSince(commit.member(), commit.generation()))
                .isEmpty();
    }

    void join(JoinGroup join) {
        if (changesTopics(join)) {
            uncommitted.onTopicsChanged();
        }
        takenBack(join).stream().filter(mark -> Dropped.clears(join, mark)).forEach(this::remove);
        dropped(join).stream()
                .filter(mark -> !offsets.containsKey(mark.name()))
                .forEach(mark -> setOffset(mark, changedAt));
        readScope = join.readScope();
        setTopics(join.topics());
        if (positions[0] == GroupMessages.NO_POSITION) {
            reset(join.start(), List.of());
        }
        forgetPassedFloors(lowestPosition());
        roster.join(join);
        reshape();
    }

    /** Only the shard's owner calls this, before it records a leave. */
    void noteLeaving(long member, long nowNs) {
        long lowest = lowestPosition();
        if (roster.ownedSince(member, generation()).stream().anyMatch(slot -> positions[slot] == lowest)) {
            restarts.onLeft(lowest, nowNs);
        }
    }

    void leave(long member) {
        roster.leave(member);
        forgetPassedFloors(lowestPosition());
        leftAt = changedAt;
        reshape();
    }

    void commit(CommitSlots commit) {
        GroupMember member = roster.onStep(commit.member(), commit.sequence());
        if (commit.progress().stream()
                .anyMatch(part -> part.slots().stream().anyMatch(slot -> positions[slot] < part.position()))) {
            member.ticksSinceProgress = 0;
        }
        Progress.copy(commit.progress(), positions);
        int skips = uncommitted.skipped().length;
        uncommitted.onCommitted(positions);
        if (uncommitted.skipped().length < skips) {
            roster.announce();
        }
    }

    void count(CountHandout count) {
        roster.onStep(count.member(), count.sequence());
        if (count.takesBack()) {
            uncommitted.takeBack(count.handout());
        } else {
            uncommitted.count(count.handout());
        }
    }

    void skip(long position) {
        uncommitted.skip(position);
        roster.announce();
    }

    void commit(CommitPassing passing) {
        setMarks(marksAfter(passing));
        commit(passing.commit());
    }

    void note(NoteDelivery note) {
        setMarks(marksAfter(note));
        roster.onStep(note.member(), note.sequence());
    }

    List<Offset> marksAfter(CommitPassing passing) {
        return OlderMarks.vouchedFor(SlotMarks.in(offsets.values()).after(passing, whole(positions)));
    }

    List<Offset> marksAfter(NoteDelivery note) {
        Slots owned = roster.ownedSince(note.member(), note.generation());
        return OlderMarks.vouchedFor(SlotMarks.in(offsets.values()).after(note, owned, positions));
    }

    List<Offset> marksOfTombstones() {
        return PassedFloors.ofTombstones(offsets.values());
    }

    boolean hasBegun() {
        return positions[0] != GroupMessages.NO_POSITION && !has(PassedFloors.PENDING.name());
    }

    void reset(long position, List<Offset> passed) {
        setMarks(passed);
        Arrays.fill(positions, position);
        resetAt = changedAt;
        uncommitted.cutAt(0);
        List.copyOf(offsets.values()).stream()
                .filter(Dropped::isMark)
                .forEach(mark -> setOffset(Dropped.afterReset(mark, position), changedAt));
    }

    boolean hasCommitIn(long from, long to) {
        return LongStream.concat(
                        Arrays.stream(positions), offsets.values().stream().mapToLong(Offset::offset))
                .anyMatch(commit -> commit >= from && commit < to);
    }

    /** Whether a program has stored offsets of which only it knows the meaning. */
    boolean hasOwnOffsets() {
        return LogOffsets.hasOthers(offsets);
    }

    /** Brings back to a position all that is beyond it, and Kafka's offsets to the highest of their topics. */
    void cutAt(long position, ToLongFunction<String> highestOffset) {
        uncommitted.cutAt(position);
        Arrays.setAll(positions, slot -> Math.min(position, positions[slot]));
        LogOffsets.lowered(offsets.values(), position, highestOffset).forEach(offset -> setOffset(offset, changedAt));
    }

    /** Brings each slot back to a position, and each of Kafka's offsets to what is given for it and the revision that stored it. */
    void goBack(long[] slotPositions, BiFunction<Offset, Long, Offset> highest) {
        positions = whole(positions);
        Arrays.setAll(positions, slot -> Math.min(slotPositions[slot], positions[slot]));
        reshape();
        for (Offset offset : LogOffsets.ofPartitions(offsets.values())) {
            Offset most = highest.apply(offset, storedAt.getOrDefault(offset.name(), changedAt));
            if (offset.offset() > most.offset()) {
                setOffset(most, changedAt);
            }
        }
    }

    void commit(CommitOffsets commit) {
        fence = commit.fence();
        commit.offsets().forEach(offset -> setOffset(offset, changedAt));
    }

    private boolean changesTopics(JoinGroup join) {
        return generation() > 0 && (readScope != join.readScope() || !topics.equals(join.topics()));
    }

    private List<Offset> takenBack(JoinGroup join) {
        return changesTopics(join) ? Dropped.takenBack(join, topics, offsets.values()) : List.of();
    }

    private void setMarks(List<Offset> marks) {
        forgetPassedFloors(Long.MAX_VALUE);
        marks.forEach(mark -> setOffset(mark, changedAt));
    }

    private void forgetPassedFloors(long upTo) {
        List.copyOf(offsets.values()).stream()
                .filter(offset -> PassedFloors.isMark(offset) && offset.offset() <= upTo)
                .forEach(this::remove);
    }

    private void remove(Offset offset) {
        setOffset(new Offset(offset.name(), -1, ""), changedAt);
    }

    private void reshape() {
        positions = members().isEmpty() ? packed(positions) : whole(positions);
    }

    private void setTopics(List<String> newTopics) {
        variableBytes += bytes(newTopics) - bytes(topics);
        topics = newTopics;
    }

    private void setOffset(Offset offset, long revision) {
        variableBytes += bytes(offset) - bytes(offsets.get(offset.name()));
        if (offset.offset() < 0) {
            offsets.remove(offset.name());
            storedAt.remove(offset.name());
            removedAt = revision;
        } else {
            offsets.put(offset.name(), offset);
            storedAt.put(offset.name(), revision);
        }
    }

    private static int bytes(List<String> names) {
        return names.stream().mapToInt(name -> Integer.BYTES + name.length()).sum();
    }

    private static int bytes(@Nullable Offset offset) {
        return offset == null || offset.offset() < 0
                ? 0
                : 24 + ByteBufUtil.utf8Bytes(offset.name()) + ByteBufUtil.utf8Bytes(offset.note());
    }

    /** A group in a checkpoint. From version 2 on, its tables may be packed. */
    record Saved(
            String name,
            GroupState state,
            long[] targets,
            long[] since,
            int[] timeoutsMs,
            long[] sequences,
            long readScope,
            long changedAt,
            long removedAt,
            long[] storedAt) {}
}
