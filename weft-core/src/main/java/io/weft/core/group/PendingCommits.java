package io.weft.core.group;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.context.TransactionRequests.AskDecision;
import io.weft.core.root.Refusal;
import io.weft.core.shard.ShardState.Owned;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.group.GroupMessages.CommitPassing;
import io.weft.protocol.group.GroupMessages.CommitSlots;
import io.weft.protocol.time.Times;
import io.weft.protocol.transaction.PrepareCommit;
import io.weft.protocol.transaction.TransactionId;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The commits that one bucket's groups hold for transactions, at most one for each member. spec/transactions.pml models them.
 *
 * <p>It keeps true that such a commit takes effect exactly if its transaction is committed, and that until this is known the member
 * keeps its slots and makes no other commit. So nobody reads a slot from a position that is about to move. The transactor's shard tells of
 * a commit. About anything else this asks: after a second, or at once if a change waits, which also has the transaction aborted if it is open.
 */
final class PendingCommits {
    /** The first byte of its records, where a {@link GroupMessages.Change} has its version. */
    private static final byte KIND = 'T';

    private static final int MAX_BYTES = 1 << 20;
    private static final int OBJECT_BYTES = 256;

    private final Map<Key, Pending> pending = new LinkedHashMap<>();
    private int bytes;

    /** What the {@link GroupTable} stores besides changes of groups. */
    sealed interface Step
            permits Held,
                    Decided,
                    PendingOffsets.OffsetsHeld,
                    PendingOffsets.OffsetsDecided,
                    PendingOffsets.OffsetsEnlisted {
        String group();
    }

    @Tag(0x13C9E07A)
    record Held(PrepareCommit commit) implements Step {
        @Override
        public String group() {
            return commit.group();
        }
    }

    /** If the transaction was committed, an ordinary commit comes just before. */
    @Tag(0x6E47D2B1)
    record Decided(String group, long member) implements Step {}

    private record Key(String group, long member) {}

    private static final class Pending {
        final PrepareCommit commit;
        final int bytes;
        // Soft state.
        int ticks;
        boolean awaited;
        boolean asking;

        Pending(PrepareCommit commit) {
            this.commit = commit;
            this.bytes = OBJECT_BYTES + encode(new Held(commit)).length;
        }
    }

    /** Null for a record of a change to a group. */
    static @Nullable Step decode(byte[] record) {
        return record.length > 0 && record[0] == KIND
                ? Wire.read(Unpooled.wrappedBuffer(record).skipBytes(1), Step.class)
                : null;
    }

    static byte[] encode(Step step) {
        ByteBuf out = Unpooled.buffer().writeByte(KIND);
        Wire.write(out, Step.class, step);
        return ByteBufUtil.getBytes(out);
    }

    int bytes() {
        return bytes;
    }

    List<PrepareCommit> all() {
        return pending.values().stream().map(each -> each.commit).toList();
    }

    void apply(Step step, GroupTable table) {
        if (step instanceof Held held) {
            PrepareCommit commit = held.commit();
            Pending added = new Pending(commit);
            pending.put(new Key(commit.group(), commit.member()), added);
            bytes += added.bytes;
            table.existingOrNew(commit.group()).hasTransacted = true;
            GroupMember member = memberOf(commit, table);
            member.sequence =
                    Math.max(member.sequence, commit.passing().commit().sequence());
        } else if (step instanceof Decided decided) {
            bytes -= Objects.requireNonNull(pending.remove(new Key(decided.group(), decided.member()))).bytes;
        }
    }

    void clear() {
        pending.clear();
        bytes = 0;
    }

    /** Whether a change would hand over slots that a commit is pending for. If so, that is decided soon. */
    boolean holdsBack(GroupMessages.Change change) {
        if (change instanceof GroupMessages.LeaveGroup leave) {
            return isAwaited(leave.group(), leave.member());
        }
        return change instanceof GroupMessages.ReleaseSlots release && isAwaited(release.group(), release.member());
    }

    /** Refuses a member's commit for now if it has one pending. */
    void checkNone(String group, long member) {
        if (isAwaited(group, member)) {
            throw waiting(group);
        }
    }

    static Refusal waiting(String group) {
        return new Refusal(
                Failure.Code.UNAVAILABLE, "group " + group + " waits for the outcome of a member's transaction");
    }

    static Refusal noRoom() {
        return new Refusal(
                Failure.Code.FULL, "there is no room for more commits of open transactions: see `weft transactions`");
    }

    /** For a commit that has been checked. */
    void hold(Owned<GroupTable> bucket, PrepareCommit commit) {
        int more = new Pending(commit).bytes;
        if (bytes + more > MAX_BYTES) {
            throw noRoom();
        }
        bucket.record(encode(new Held(commit)));
    }

    /** Does nothing unless the group holds a commit for the transaction. */
    void decide(Owned<GroupTable> bucket, String group, TransactionId transaction, boolean committed) {
        for (PrepareCommit commit : all()) {
            if (commit.group().equals(group) && commit.transaction().equals(transaction)) {
                if (committed) {
                    store(bucket, commit);
                }
                bucket.record(encode(new Decided(group, commit.member())));
            }
        }
    }

    void onTick(Owned<GroupTable> bucket) {
        for (Pending each : pending.values()) {
            if (!each.asking && (each.awaited || ++each.ticks * Times.TICK_NS > Times.HOUSEKEEPING_NS)) {
                ask(bucket, each);
            }
        }
    }

    private void ask(Owned<GroupTable> bucket, Pending about) {
        PrepareCommit commit = about.commit;
        about.asking = true;
        about.ticks = 0;
        bucket.ask(
                commit.transaction().bucket(),
                new AskDecision(commit.transaction(), commit.principal(), about.awaited),
                status -> {
                    about.asking = false;
                    if (!status.open()) {
                        decide(bucket, commit.group(), commit.transaction(), status.committed());
                    }
                },
                () -> about.asking = false);
    }

    private boolean isAwaited(String group, long member) {
        Pending found = pending.isEmpty() ? null : pending.get(new Key(group, member));
        if (found != null) {
            found.awaited = true;
        }
        return found != null;
    }

    /** A new owner may store it again, if the slice with {@link Decided} was lost. Nothing has moved the positions in between. */
    private static void store(Owned<GroupTable> bucket, PrepareCommit held) {
        CommitPassing passing = held.passing();
        CommitSlots asked = passing.commit();
        GroupMember member = memberOf(held, bucket.state());
        CommitSlots commit =
                new CommitSlots(asked.group(), asked.member(), member.sequence, asked.generation(), asked.progress());
        MemberRequests.store(
                bucket,
                member,
                commit,
                held.hasMarks() ? new CommitPassing(commit, passing.slots(), passing.passed(), 0) : null);
    }

    private static GroupMember memberOf(PrepareCommit commit, GroupTable table) {
        return Objects.requireNonNull(table.existingOrNew(commit.group()).member(commit.member()));
    }
}
