package io.weft.core.group;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.shard.Tenant;
import io.weft.protocol.admin.RecoveryMessages.SetBack;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.group.GroupMessages.Change;
import io.weft.protocol.group.GroupMessages.CommitOffsets;
import io.weft.protocol.group.GroupMessages.CommitSlots;
import io.weft.protocol.group.GroupMessages.DeleteGroup;
import io.weft.protocol.group.GroupMessages.JoinGroup;
import io.weft.protocol.group.GroupMessages.LeaveGroup;
import io.weft.protocol.group.GroupMessages.ReleaseSlots;
import io.weft.protocol.group.GroupMessages.ResetGroup;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Wire;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The groups whose names hash to one bucket. A record is a version byte and a {@link Change} that the {@link Coordinator}
 * has already checked, so applying it cannot fail.
 */
public final class GroupTable implements Tenant.State<GroupTable> {
    private static final int VERSION = 1;

    /** Of a checkpoint whose groups may have packed tables. */
    private static final int PACKED_VERSION = 2;

    /** What a name in one of the maps takes on the heap, besides its characters. */
    private static final int ENTRY_BYTES = 96;

    /** Timeouts count the shard's ticks, so a pause of the shard itself drops nobody. */
    private static final int TICK_MS = 100;

    /** A member hears that slots are revoked only at its next heartbeat, and has its whole timeout from then. */
    private static final int NOTICE_TICKS = 3;

    /** No group has this name. All forgotten groups keep one fence under it. */
    private static final String FORGOTTEN = "";

    /** Deletes nothing, since no group has this name. Like any deletion, it stops earlier requests from creating a group. */
    static final DeleteGroup DELETE_NONE = new DeleteGroup("\0", 0);

    /** That is 4,096 terms of Kafka's coordinators, and a thousandth of the fences that can be shared. */
    private static final long MAX_FENCE_LEAP = 1L << 52;

    private static final int LEAVE_MARKS = 64;

    private final SortedMap<String, Group> groups = new TreeMap<>();
    /** The lowest fence that each deleted group accepts. These count towards the bucket's quota, and are never dropped. */
    private final SortedMap<String, Long> deleted = new TreeMap<>();

    private final SortedMap<String, Group> withMembers = new TreeMap<>();
    private int deletedBytes;
    private int groupsMemoryBytes;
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

    static byte[] encode(Change change) {
        ByteBuf out = Unpooled.buffer().writeByte(VERSION);
        Wire.write(out, Change.class, change);
        return ByteBufUtil.getBytes(out);
    }

    static Change decode(byte[] record) {
        return Wire.read(checkVersion(Unpooled.wrappedBuffer(record), VERSION), Change.class);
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
        return group == null ? deleted.getOrDefault(name, 0L) : group.fence();
    }

    /** A fence that the group accepts, and that no forgotten group of its name has gone beyond. */
    long freeFence(String name) {
        return Math.max(fence(name), fence(FORGOTTEN));
    }

    /** Whether a commit takes an existing group to a fence that its name has never had. No copy of it can then have been stored. */
    boolean raisesFence(CommitOffsets commit) {
        Group group = groups.get(commit.group());
        return group != null
                && commit.mayTakeEffect()
                && commit.fence() > group.fence()
                && (commit.fence() >= fence(FORGOTTEN) || GroupMessages.isReserved(commit.group()));
    }

    int deletedGroups() {
        return deleted.size();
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
        return deletedBytes + groups.values().stream().mapToInt(Group::bytes).sum();
    }

    @Override
    public int memoryBytes() {
        return groupsMemoryBytes + ENTRY_BYTES * deleted.size() + deletedBytes;
    }

    static int memoryBytes(String name, @Nullable Group group) {
        return group == null ? 0 : ENTRY_BYTES + ByteBufUtil.utf8Bytes(name) + group.memoryBytes();
    }

    @Override
    public void apply(byte[] record) {
        Change change = decode(record);
        groupsMemoryBytes -= memoryBytes(change.group(), groups.get(change.group()));
        make(change);
        count(change.group());
    }

    private void count(String name) {
        Group group = groups.get(name);
        groupsMemoryBytes += memoryBytes(name, group);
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
        } else if (change instanceof CommitOffsets commit && forgets(commit, group)) {
            groups.remove(change.group());
            deletedAt = revision;
            keep(new Deleted(FORGOTTEN, Math.max(fence(FORGOTTEN), commit.fence() + 1)));
        } else if (change instanceof CommitOffsets commit) {
            group.commit(commit);
        } else if (change instanceof JoinGroup join) {
            group.join(join);
        } else if (change instanceof ReleaseSlots release) {
            group.release(release);
        } else if (change instanceof LeaveGroup leave) {
            group.leave(leave.member());
            leftAt = leftAt == null ? new long[LEAVE_MARKS] : leftAt;
            leftAt[markOf(leave.member())] = revision;
        } else if (change instanceof ResetGroup reset) {
            group.reset(reset.position());
        } else if (change instanceof DeleteGroup) {
            groups.remove(change.group());
            deletedAt = revision;
            if (group.fence() > 0) {
                keep(new Deleted(change.group(), Math.min(group.fence(), Long.MAX_VALUE - 1) + 1));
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
    public List<String> cutAt(long position) {
        List<String> dropped = new ArrayList<>();
        for (String name : List.copyOf(groups.keySet())) {
            Group group = Objects.requireNonNull(groups.get(name));
            if (GroupMessages.isReserved(name)) {
                continue;
            } else if (group.hasOwnOffsets()) {
                apply(encode(new DeleteGroup(name, revision)));
                dropped.add(name);
            } else {
                group.beginChange(++revision);
                group.cutAt(position);
            }
        }
        return dropped;
    }

    @Override
    public void save(ByteBuf out) {
        out.writeByte(PACKED_VERSION).writeLong(revision).writeLong(deletedAt).writeInt(groups.size());
        groups.forEach((name, group) -> Wire.write(out, Group.Saved.class, group.save(name)));
        out.writeInt(deleted.size());
        deleted.forEach((name, fence) -> Wire.write(out, Deleted.class, new Deleted(name, fence)));
    }

    @Override
    public void load(ByteBuf in) {
        revision = checkVersion(in, PACKED_VERSION).readLong();
        deletedAt = in.readLong();
        for (int left = in.readInt(); left > 0; left--) {
            Group.Saved saved = Wire.read(in, Group.Saved.class);
            groups.put(saved.name(), new Group(saved));
            count(saved.name());
        }
        for (int left = in.readInt(); left > 0; left--) {
            keep(Wire.read(in, Deleted.class));
        }
    }

    /** Drops members that have gone silent, and takes revoked slots from those that are slow to release them. */
    @Override
    public void onTick(Tenant.Owned<GroupTable> bucket) {
        List<Change> due = new ArrayList<>();
        withMembers.forEach((name, group) -> {
            boolean settled = group.isSettled();
            for (Group.Member member : group.members()) {
                Slots revoked = settled ? Slots.NONE : group.revoked(member.id);
                member.holdingTicks = revoked.isEmpty() ? 0 : member.holdingTicks + 1;
                if (++member.silentTicks > member.timeoutMs / TICK_MS) {
                    due.add(new LeaveGroup(name, member.id));
                } else if (member.holdingTicks > member.timeoutMs / TICK_MS + NOTICE_TICKS) {
                    due.add(new ReleaseSlots(name, member.id, member.sequence, revoked));
                }
            }
        });
        due.forEach(change -> bucket.record(encode(change)));
    }

    /** A fence near the top would leave none for the bucket's other groups. */
    private static boolean forgets(CommitOffsets commit, Group group) {
        return asksToForget(commit, group) && commit.fence() < Long.MAX_VALUE / 2;
    }

    /** Whether a group can be forgotten without using up much of the fences that the bucket's later groups need. */
    boolean mayShareFence(CommitOffsets commit, Group group) {
        return forgets(commit, group) && commit.fence() - fence(FORGOTTEN) <= MAX_FENCE_LEAP;
    }

    static boolean asksToForget(CommitOffsets commit, Group group) {
        return commit.offsets().stream().anyMatch(offset -> offset.name().equals(GroupMessages.FORGET))
                && group.lowestPosition() == GroupMessages.NO_POSITION
                && !GroupMessages.isReserved(commit.group());
    }

    private Group create(String name) {
        Long fence = deleted.remove(name);
        deletedBytes -= fence == null ? 0 : deletedBytes(name);
        return new Group(fence == null ? 0 : fence, deletedAt);
    }

    private void keep(Deleted group) {
        deletedBytes += deleted.put(group.name, group.fence) == null ? deletedBytes(group.name) : 0;
    }

    private static int deletedBytes(String name) {
        return Integer.BYTES + ByteBufUtil.utf8Bytes(name) + Long.BYTES;
    }

    private static ByteBuf checkVersion(ByteBuf in, int newest) {
        int version = in.readByte();
        MalformedException.require(version >= 1 && version <= newest, "unknown version of a group's state");
        return in;
    }
}
