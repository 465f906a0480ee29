package io.weft.core.group;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.client.KafkaGroups;
import io.weft.core.shard.ShardState;
import io.weft.protocol.admin.RecoveryMessages.SetBack;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.group.GroupMessages.Change;
import io.weft.protocol.group.GroupMessages.CommitOffsets;
import io.weft.protocol.group.GroupMessages.CommitPassing;
import io.weft.protocol.group.GroupMessages.CommitSlots;
import io.weft.protocol.group.GroupMessages.CountHandout;
import io.weft.protocol.group.GroupMessages.DeleteGroup;
import io.weft.protocol.group.GroupMessages.FinishMember;
import io.weft.protocol.group.GroupMessages.JoinGroup;
import io.weft.protocol.group.GroupMessages.LeaveGroup;
import io.weft.protocol.group.GroupMessages.NoteDelivery;
import io.weft.protocol.group.GroupMessages.OwnGroup;
import io.weft.protocol.group.GroupMessages.ReleaseSlots;
import io.weft.protocol.group.GroupMessages.ResetGroup;
import io.weft.protocol.group.GroupMessages.ShareFences;
import io.weft.protocol.group.GroupMessages.SkipMessage;
import io.weft.protocol.group.GroupMessages.UseRanges;
import io.weft.protocol.time.Times;
import io.weft.protocol.transaction.PrepareCommit;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Wire;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The groups whose names hash to one bucket. A record is a version byte and a {@link Change} that the {@link Coordinator}
 * has already checked, so applying it cannot fail.
 */
public final class GroupTable implements ShardState.State<GroupTable> {
    private static final int VERSION = 1;

    /** Of a checkpoint whose groups may have packed tables. */
    private static final int PACKED_VERSION = 2;

    /** Of a checkpoint that ends with {@link Extras}. Only the records of format 4 lead to one. */
    private static final int EXTRAS_VERSION = 3;

    /** What a name in one of the maps takes on the heap, besides its characters. */
    private static final int ENTRY_BYTES = 96;

    /** Timeouts count the shard's ticks, so a pause of the shard itself drops nobody. */
    static final int TICK_MS = (int) TimeUnit.NANOSECONDS.toMillis(Times.TICK_NS);

    /** A member hears that slots are revoked only at its next heartbeat, and has its whole timeout from then. */
    static final int NOTICE_TICKS = 3;

    /** Deletes nothing, since no group has this name. Like any deletion, it stops earlier requests from creating a group. */
    static final DeleteGroup DELETE_NONE = new DeleteGroup("\0", 0);

    private static final int LEAVE_MARKS = 64;

    private final SortedMap<String, Group> groups = new TreeMap<>();
    private final DeletedFences deleted = new DeletedFences();
    private final PendingCommits pending = new PendingCommits();
    private final PendingOffsets pendingOffsets = new PendingOffsets();
    private final SortedMap<String, Group> withMembers = new TreeMap<>();
    private int groupsMemoryBytes;
    private final Map<Long, Integer> memoryByUser = new HashMap<>();
    /** Counts the changes to all of these groups. */
    private long revision;
    /** The revision that last deleted any group. */
    private long deletedAt;

    /**
     * The revision of the last leave, for members by the hash of their ids. It is made at the first leave, and is in no checkpoint,
     * since a group that is loaded takes no join from before its last change.
     */
    private long @Nullable [] leftAt;

    /** A deleted group in a checkpoint. */
    record Deleted(String name, long fence) {}

    @Sized
    record Extras(
            boolean sharesFences,
            List<FinishMember> finished,
            @Added List<OwnGroup> owned,
            @Added List<Uncommitted.Saved> uncommitted,
            @Added List<PrepareCommit> pending,
            @Added List<Ranges.Saved> ranges,
            @Added List<PendingOffsets.OffsetsHeld> pendingOffsets,
            @Added List<String> transacted) {}

    static byte[] encode(Change change) {
        ByteBuf out = Unpooled.buffer().writeByte(VERSION);
        Wire.write(out, Change.class, change);
        return ByteBufUtil.getBytes(out);
    }

    static Change decode(byte[] record) {
        ByteBuf in = Unpooled.wrappedBuffer(record);
        readVersion(in, VERSION);
        return Wire.read(in, Change.class);
    }

    @Nullable
    Group get(String name) {
        return groups.get(name);
    }

    Set<String> names() {
        return groups.keySet();
    }

    long fence(String name) {
        Group group = groups.get(name);
        return group == null ? deleted.ofNew(name) : group.fence();
    }

    /** A fence that the group accepts, and that no deleted group of its name has gone beyond. */
    long freeFence(String name) {
        return Math.max(fence(name), deleted.ofBucket());
    }

    /** Whether a commit takes an existing group to a fence that its name has never had. No copy of it can then have been stored. */
    boolean raisesFence(CommitOffsets commit) {
        Group group = groups.get(commit.group());
        return group != null
                && commit.mayTakeEffect()
                && commit.fence() > group.fence()
                && (commit.fence() >= deleted.ofBucket() || GroupMessages.isReserved(commit.group()));
    }

    DeletedFences deleted() {
        return deleted;
    }

    PendingCommits pending() {
        return pending;
    }

    PendingOffsets pendingOffsets() {
        return pendingOffsets;
    }

    long revision() {
        return revision;
    }

    /** This member has not left after this revision, which may be that of another's leave. */
    long leftAt(long member) {
        return leftAt == null ? 0 : leftAt[markOf(member)];
    }

    private static int markOf(long member) {
        return Math.floorMod(HashCommon.mix(member), LEAVE_MARKS);
    }

    /** The group, or else an empty one such as a change would create. */
    Group existingOrNew(String name) {
        Group group = groups.get(name);
        return group == null ? new Group(fence(name), deletedAt) : group;
    }

    int bytes() {
        return deleted.bytes() + groups.values().stream().mapToInt(Group::bytes).sum();
    }

    @Override
    public int memoryBytes() {
        return groupsMemoryBytes
                + ENTRY_BYTES * deleted.size()
                + deleted.bytes()
                + pending.bytes()
                + pendingOffsets.bytes();
    }

    int bytesOf(long user) {
        return groups.values().stream()
                .filter(group -> group.user == user)
                .mapToInt(Group::bytes)
                .sum();
    }

    @Override
    public int memoryBytesOf(long user) {
        return memoryByUser.getOrDefault(user, 0);
    }

    static int memoryBytes(String name, @Nullable Group group) {
        return group == null ? 0 : ENTRY_BYTES + ByteBufUtil.utf8Bytes(name) + group.memoryBytes();
    }

    @Override
    public void apply(byte[] record) {
        PendingCommits.Step step = PendingCommits.decode(record);
        if (step == null) {
            Change change = decode(record);
            if (change instanceof CommitOffsets commit) {
                pendingOffsets.onCommit(commit);
            }
            apply(change);
        } else if (!pendingOffsets.apply(step, offsets -> storeHeld(step.group(), offsets))) {
            pending.apply(step, this);
        }
    }

    /** The group is in use, whatever a sweep has found while the offsets were held. */
    private void storeHeld(String name, List<GroupMessages.Offset> offsets) {
        List<GroupMessages.Offset> all = new ArrayList<>(offsets);
        all.add(new GroupMessages.Offset(KafkaGroups.IDLE, 0, ""));
        apply(new CommitOffsets(name, fence(name), all, revision));
        existingOrNew(name).hasTransacted = true;
    }

    private void apply(Change change) {
        if (change instanceof ShareFences) {
            deleted.share();
            return;
        }
        addMemory(change.group(), -1);
        if (change instanceof OwnGroup own) {
            existingOrNew(own.group()).user = own.user();
        } else {
            make(change);
        }
        count(change.group());
    }

    private void addMemory(String name, int sign) {
        Group group = groups.get(name);
        if (group != null) {
            int bytes = sign * memoryBytes(name, group);
            groupsMemoryBytes += bytes;
            memoryByUser.merge(group.user, bytes, (had, more) -> had + more == 0 ? null : had + more);
        }
    }

    private void count(String name) {
        Group group = groups.get(name);
        addMemory(name, 1);
        if (group == null || group.members().isEmpty()) {
            withMembers.remove(name);
        } else {
            withMembers.put(name, group);
        }
    }

    private void make(Change change) {
        Group group = groups.computeIfAbsent(change.group(), this::create);
        group.beginChange(++revision);
        if (change instanceof CommitSlots commit) {
            group.commit(commit);
        } else if (change instanceof CommitPassing passing) {
            group.commit(passing);
        } else if (change instanceof CommitOffsets commit && forgets(commit, group)) {
            groups.remove(change.group());
            deletedAt = revision;
            deleted.raise(commit.fence() + 1);
        } else if (change instanceof CommitOffsets commit) {
            group.commit(commit);
        } else if (change instanceof JoinGroup join) {
            group.join(join);
        } else if (change instanceof ReleaseSlots release) {
            group.roster.release(release);
        } else if (change instanceof FinishMember finish) {
            group.roster.finish(finish);
        } else if (change instanceof NoteDelivery note) {
            group.note(note);
        } else if (change instanceof CountHandout count) {
            group.count(count);
        } else if (change instanceof UseRanges) {
            group.roster.useRanges(List.of());
        } else if (change instanceof SkipMessage skip) {
            group.skip(skip.position());
        } else if (change instanceof LeaveGroup leave) {
            group.leave(leave.member());
            leftAt = leftAt == null ? new long[LEAVE_MARKS] : leftAt;
            leftAt[markOf(leave.member())] = revision;
        } else if (change instanceof ResetGroup reset) {
            group.reset(reset.position(), reset.passed());
        } else if (change instanceof DeleteGroup) {
            groups.remove(change.group());
            deletedAt = revision;
            if (!change.equals(DELETE_NONE)) {
                deleted.onDeleted(change.group(), group.fence());
            }
        }
    }

    @Override
    public Map<String, Long> positions() {
        Map<String, Long> positions = new TreeMap<>();
        groups.forEach((name, group) -> positions.put(
                name, group.lowestPosition() == GroupMessages.NO_POSITION ? SetBack.OFFSETS : group.lowestPosition()));
        return positions;
    }

    @Override
    public List<String> cutAt(long position, ToLongFunction<String> highestOffset) {
        pending.clear();
        pendingOffsets.clear();
        List<String> dropped = new ArrayList<>();
        for (String name : List.copyOf(groups.keySet())) {
            Group group = Objects.requireNonNull(groups.get(name));
            if (GroupMessages.isReserved(name)) {
                continue;
            } else if (group.hasOwnOffsets()) {
                apply(encode(new DeleteGroup(name, revision)));
                dropped.add(name);
            } else {
                changeForRecovery(name, same -> same.cutAt(position, highestOffset));
            }
        }
        return dropped;
    }

    @Override
    public ShardState.Rewind rewind(ShardState.Beginnings beginnings) {
        return new KeptCommits(this, beginnings);
    }

    void changeForRecovery(String name, Consumer<Group> change) {
        Group group = groups.get(name);
        if (group != null) {
            group.beginChange(++revision);
            addMemory(name, -1);
            change.accept(group);
            addMemory(name, 1);
        }
    }

    @Override
    public void save(ByteBuf out) {
        List<FinishMember> finished = new ArrayList<>();
        withMembers.forEach((name, group) -> group.members().stream()
                .filter(GroupMember::isFinished)
                .forEach(
                        member -> finished.add(new FinishMember(name, member.id, member.sequence, member.finishedIn))));
        List<OwnGroup> owned = groups.entrySet().stream()
                .map(entry -> new OwnGroup(entry.getKey(), entry.getValue().user))
                .filter(own -> own.user() != 0)
                .toList();
        List<Uncommitted.Saved> uncommitted = groups.entrySet().stream()
                .filter(entry -> entry.getValue().uncommitted.bytes() > 0)
                .map(entry -> entry.getValue().uncommitted.save(entry.getKey()))
                .toList();
        List<Ranges.Saved> ranges = new ArrayList<>();
        withMembers.forEach((name, group) ->
                Optional.ofNullable(group.roster.ranges()).ifPresent(used -> ranges.add(used.save(name))));
        List<String> transacted = names().stream()
                .filter(name -> existingOrNew(name).hasTransacted)
                .toList();
        boolean hasExtras = !ranges.isEmpty()
                || !transacted.isEmpty()
                || deleted.isShared()
                || !uncommitted.isEmpty()
                || !finished.isEmpty()
                || !owned.isEmpty()
                || pending.bytes() + pendingOffsets.bytes() > 0;
        out.writeByte(hasExtras ? EXTRAS_VERSION : PACKED_VERSION);
        out.writeLong(revision).writeLong(deletedAt).writeInt(groups.size());
        groups.forEach((name, group) -> Wire.write(out, Group.Saved.class, group.save(name)));
        deleted.save(out);
        if (hasExtras) {
            Wire.write(
                    out,
                    Extras.class,
                    new Extras(
                            deleted.isShared(),
                            finished,
                            owned,
                            uncommitted,
                            pending.all(),
                            ranges,
                            pendingOffsets.all(),
                            transacted));
        }
    }

    @Override
    public void load(ByteBuf in) {
        int version = readVersion(in, EXTRAS_VERSION);
        revision = in.readLong();
        deletedAt = in.readLong();
        for (int left = in.readInt(); left > 0; left--) {
            Group.Saved saved = Wire.read(in, Group.Saved.class);
            groups.put(saved.name(), new Group(saved));
            count(saved.name());
        }
        deleted.load(in);
        if (version == EXTRAS_VERSION) {
            Extras extras = Wire.read(in, Extras.class);
            deleted.setShared(extras.sharesFences());
            extras.transacted().forEach(name -> existingOrNew(name).hasTransacted = true);
            extras.owned().forEach(own -> apply(encode(own)));
            for (Uncommitted.Saved saved : extras.uncommitted()) {
                addMemory(saved.group(), -1);
                existingOrNew(saved.group()).uncommitted.load(saved);
                addMemory(saved.group(), 1);
            }
            extras.pending().forEach(commit -> pending.apply(new PendingCommits.Held(commit), this));
            extras.pendingOffsets().forEach(pendingOffsets::apply);
            for (Ranges.Saved saved : extras.ranges()) {
                addMemory(saved.group(), -1);
                existingOrNew(saved.group()).roster.useRanges(saved.vacated());
                addMemory(saved.group(), 1);
            }
            for (FinishMember finish : extras.finished()) {
                GroupMember member = existingOrNew(finish.group()).member(finish.member());
                if (member == null) {
                    throw new MalformedException("a finished member is not in its group");
                }
                member.finishedIn = finish.generation();
            }
        }
    }

    /** Drops members that have gone silent, and takes revoked slots from those that are slow to release them. */
    @Override
    public void onTick(ShardState.Owned<GroupTable> bucket) {
        List<Change> due = new ArrayList<>();
        withMembers.forEach((name, group) -> {
            boolean settled = group.roster.isSettled();
            for (GroupMember member : group.members()) {
                Slots revoked = settled ? Slots.NONE : group.roster.revoked(member.id);
                member.holdingTicks = revoked.isEmpty() ? 0 : member.holdingTicks + 1;
                member.onTick();
                if (member.silentTicks > member.timeoutMs / TICK_MS) {
                    group.noteLeaving(member.id, bucket.loop().nowNs());
                    due.add(new LeaveGroup(name, member.id));
                } else if (member.holdingTicks > member.timeoutMs / TICK_MS + NOTICE_TICKS) {
                    due.add(new ReleaseSlots(name, member.id, member.sequence, revoked));
                }
            }
        });
        due.removeIf(pending::holdsBack);
        due.forEach(change -> bucket.record(encode(change)));
        pending.onTick(bucket);
        pendingOffsets.onTick(bucket);
    }

    private static boolean forgets(CommitOffsets commit, Group group) {
        return asksToForget(commit, group) && commit.fence() < DeletedFences.MAX_SHARED;
    }

    static boolean asksToForget(CommitOffsets commit, Group group) {
        return commit.offsets().stream().anyMatch(offset -> offset.name().equals(GroupMessages.FORGET))
                && group.lowestPosition() == GroupMessages.NO_POSITION
                && !GroupMessages.isReserved(commit.group());
    }

    private Group create(String name) {
        Group group = new Group(deleted.ofNew(name), deletedAt);
        deleted.remove(name);
        return group;
    }

    private static int readVersion(ByteBuf in, int newest) {
        int version = in.readByte();
        MalformedException.require(version >= 1 && version <= newest, "unknown version of a group's state");
        return version;
    }
}
