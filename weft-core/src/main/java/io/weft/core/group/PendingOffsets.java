package io.weft.core.group;

import io.netty.buffer.ByteBufUtil;
import io.weft.client.KafkaGroups;
import io.weft.core.context.TransactionRequests.AskDecision;
import io.weft.core.root.Refusal;
import io.weft.core.shard.ShardState.Owned;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.group.GroupMessages.CommitOffsets;
import io.weft.protocol.group.GroupMessages.DeleteGroup;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.time.Times;
import io.weft.protocol.transaction.HoldOffsets;
import io.weft.protocol.transaction.HoldOffsets.Held;
import io.weft.protocol.transaction.TransactionId;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The named offsets that one bucket's groups hold for the transactions of Kafka's producers, oldest first.
 *
 * <p>It keeps true that they take effect exactly if their transaction is committed with their ticket, in the order in which they and
 * plain commits were written; and that until this is known, they are described as unstable and their group is not deleted. It has no
 * transaction aborted, since Kafka's programs do not expect that.
 */
final class PendingOffsets {
    private static final int MAX_BYTES = 1 << 20;
    private static final int OBJECT_BYTES = 256;
    private static final int OFFSET_BYTES = 64;
    private static final long PATIENCE_TICKS = Times.HOUSEKEEPING_NS / Times.TICK_NS;

    private final List<Pending> pending = new ArrayList<>();
    private int bytes;

    @Sized
    @Tag(0x41D7F29B)
    record OffsetsHeld(String group, Held held) implements PendingCommits.Step {}

    /** Those with one of the tickets take effect, and the transaction's others are dropped. */
    @Sized
    @Tag(0x2A6C85E3)
    record OffsetsDecided(String group, TransactionId transaction, long[] tickets) implements PendingCommits.Step {}

    /** From format 7 on: an open transaction has these tickets. What it holds under them replaces its earlier offsets of the same names. */
    @Sized
    @Tag(0x7D3A9C15)
    record OffsetsEnlisted(String group, TransactionId transaction, long[] tickets) implements PendingCommits.Step {}

    private static final class Pending {
        final String group;
        Held held;

        // Soft state.
        long ticksToAsk = PATIENCE_TICKS;
        boolean asking;

        Pending(String group, Held held) {
            this.group = group;
            this.held = held;
        }

        boolean isOf(String name, TransactionId transaction) {
            return group.equals(name) && held.transaction().equals(transaction);
        }
    }

    int bytes() {
        return bytes;
    }

    List<OffsetsHeld> all() {
        return pending.stream()
                .map(each -> new OffsetsHeld(each.group, each.held))
                .toList();
    }

    void clear() {
        pending.clear();
        bytes = 0;
    }

    /** Whether the step is one of its own. {@code onCommitted} gets the offsets that take effect. */
    boolean apply(PendingCommits.Step step, Consumer<List<Offset>> onCommitted) {
        if (step instanceof OffsetsHeld held) {
            apply(held);
        } else if (step instanceof OffsetsEnlisted enlisted) {
            apply(enlisted);
        } else if (step instanceof OffsetsDecided decided) {
            applyDecision(decided, onCommitted);
        } else {
            return false;
        }
        return true;
    }

    void apply(OffsetsHeld step) {
        Pending added = new Pending(step.group, step.held);
        if (!of(step.group, step.held.transaction()).isEmpty()) {
            // It may make room, once its ticket is known to count.
            added.ticksToAsk = 0;
        }
        pending.add(added);
        bytes += bytes(step.held);
    }

    private void apply(OffsetsEnlisted step) {
        LongSet tickets = new LongOpenHashSet(step.tickets);
        Set<String> later = new HashSet<>();
        List<Pending> own = of(step.group, step.transaction);
        for (int i = own.size() - 1; i >= 0; i--) {
            Pending each = own.get(i);
            takeOut(later, each);
            if (each.held.offsets().isEmpty()) {
                pending.remove(each);
                bytes -= bytes(each.held);
            } else if (tickets.contains(each.held.ticket())) {
                each.held.offsets().forEach(offset -> later.add(offset.name()));
            }
        }
    }

    private void applyDecision(OffsetsDecided step, Consumer<List<Offset>> onCommitted) {
        LongSet tickets = new LongOpenHashSet(step.tickets);
        for (Pending each : List.copyOf(pending)) {
            if (each.isOf(step.group, step.transaction)) {
                if (tickets.contains(each.held.ticket())) {
                    override(step.group, each.held.offsets(), pending.indexOf(each));
                    onCommitted.accept(each.held.offsets());
                }
                pending.remove(each);
                bytes -= bytes(each.held);
            }
        }
    }

    /** A plain commit is later than all that is held. */
    void onCommit(CommitOffsets commit) {
        if (!pending.isEmpty()) {
            override(commit.group(), commit.offsets(), pending.size());
        }
    }

    static Done hold(Owned<GroupTable> bucket, HoldOffsets request) {
        Group group = bucket.state().get(request.group());
        if (group == null || request.fence() < group.fence()) {
            throw new Refusal(Failure.Code.FENCED, "group " + request.group() + " has another coordinator");
        } else if (request.fence() > group.fence()) {
            int more = request.held().stream().mapToInt(PendingOffsets::bytes).sum();
            if (more > MAX_BYTES) {
                throw new Refusal(Failure.Code.INVALID, "a transaction's offsets and their notes may take 1 MiB");
            } else if (bucket.state().pendingOffsets().bytes + more > MAX_BYTES) {
                throw PendingCommits.noRoom();
            }
            CommitOffsets fence = new CommitOffsets(
                    request.group(), request.fence(), List.of(), bucket.state().revision());
            GroupQuota.check(
                    bucket,
                    fence,
                    List.of(),
                    request.held().stream()
                            .flatMap(held -> held.offsets().stream())
                            .toList());
            // The fence comes last, since it tells a repeat that all is there.
            request.held()
                    .forEach(held -> bucket.record(PendingCommits.encode(new OffsetsHeld(request.group(), held))));
            Coordinator.record(bucket, fence);
        }
        return new Done();
    }

    /** Does nothing unless the group holds offsets for the transaction. */
    void decide(Owned<GroupTable> bucket, String group, TransactionId transaction, long[] tickets) {
        if (!of(group, transaction).isEmpty()) {
            bucket.record(PendingCommits.encode(new OffsetsDecided(group, transaction, tickets)));
        }
    }

    /** Adds {@link KafkaGroups#PENDING} to a group's state. Its reader may be waiting for an abort, of which nobody tells the group. */
    GroupState describe(String group, GroupState state) {
        List<Pending> own = of(group);
        if (own.isEmpty()) {
            return state;
        }
        own.forEach(each -> each.ticksToAsk = 0);
        String names = own.stream()
                .flatMap(each -> each.held.offsets().stream())
                .map(Offset::name)
                .distinct()
                .collect(Collectors.joining(" "));
        List<Offset> offsets = new ArrayList<>(state.offsets());
        offsets.add(new Offset(KafkaGroups.PENDING, own.size(), names));
        return new GroupState(
                state.shared(),
                state.topics(),
                state.generation(),
                state.members(),
                state.owners(),
                state.positions(),
                state.fence(),
                offsets);
    }

    /** Whether a change must wait for what its group holds. */
    boolean holdsBack(GroupMessages.Change change) {
        boolean waits = !pending.isEmpty()
                && (change instanceof DeleteGroup
                        || (change instanceof CommitOffsets commit
                                && commit.offsets().stream()
                                        .map(Offset::name)
                                        .anyMatch(name -> name.equals(KafkaGroups.PENDING)
                                                || name.equals(GroupMessages.FORGET))));
        List<Pending> own = waits ? of(change.group()) : List.of();
        own.forEach(each -> each.ticksToAsk = 0);
        return !own.isEmpty();
    }

    void onTick(Owned<GroupTable> bucket) {
        Set<List<?>> asked = new HashSet<>();
        for (Pending each : pending) {
            if (!each.asking && --each.ticksToAsk < 0) {
                each.ticksToAsk = PATIENCE_TICKS;
                if (asked.add(List.of(each.group, each.held.transaction()))) {
                    ask(bucket, each);
                }
            }
        }
    }

    private void ask(Owned<GroupTable> bucket, Pending about) {
        TransactionId transaction = about.held.transaction();
        about.asking = true;
        bucket.ask(
                transaction.bucket(),
                new AskDecision(transaction, about.held.principal(), false),
                status -> {
                    about.asking = false;
                    if (status.open()) {
                        merge(bucket, about.group, transaction, new LongOpenHashSet(status.tickets()));
                    } else {
                        decide(bucket, about.group, transaction, status.tickets());
                    }
                },
                () -> about.asking = false);
    }

    /** Stores nothing unless that makes room. */
    private void merge(Owned<GroupTable> bucket, String group, TransactionId transaction, LongSet enlisted) {
        Set<String> earlier = new HashSet<>();
        LongSet replacing = new LongOpenHashSet();
        for (Pending each : of(group, transaction)) {
            for (Offset offset : each.held.offsets()) {
                if (!earlier.add(offset.name()) && enlisted.contains(each.held.ticket())) {
                    replacing.add(each.held.ticket());
                }
            }
        }
        if (!replacing.isEmpty()) {
            bucket.record(PendingCommits.encode(new OffsetsEnlisted(group, transaction, replacing.toLongArray())));
        }
    }

    /** Takes names out of the first so many that are held. */
    private void override(String group, List<Offset> later, int end) {
        Set<String> names = later.stream().map(Offset::name).collect(Collectors.toSet());
        pending.subList(0, end).stream()
                .filter(each -> each.group.equals(group))
                .forEach(each -> takeOut(names, each));
    }

    private void takeOut(Set<String> names, Pending from) {
        Held held = from.held;
        if (held.offsets().stream().anyMatch(offset -> names.contains(offset.name()))) {
            List<Offset> left = held.offsets().stream()
                    .filter(offset -> !names.contains(offset.name()))
                    .toList();
            from.held = new Held(held.transaction(), held.principal(), held.ticket(), left);
            bytes += bytes(from.held) - bytes(held);
        }
    }

    private List<Pending> of(String group, TransactionId transaction) {
        return pending.stream().filter(each -> each.isOf(group, transaction)).toList();
    }

    private List<Pending> of(String group) {
        return pending.stream().filter(each -> each.group.equals(group)).toList();
    }

    private static int bytes(Held held) {
        return OBJECT_BYTES
                + ByteBufUtil.utf8Bytes(held.transaction().transactor())
                + held.offsets().stream()
                        .mapToInt(
                                offset -> OFFSET_BYTES + offset.name().length() + ByteBufUtil.utf8Bytes(offset.note()))
                        .sum();
    }
}
