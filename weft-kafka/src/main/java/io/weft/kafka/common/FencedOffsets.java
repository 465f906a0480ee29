package io.weft.kafka.common;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.client.GroupInfo;
import io.weft.client.GroupInfo.Offset;
import io.weft.client.Groups;
import io.weft.client.WeftException;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.transaction.HoldOffsets;
import io.weft.protocol.transaction.HoldOffsets.Held;
import io.weft.protocol.transaction.TransactionId;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The right to write one Weft group's named offsets, which lasts until another listener takes it.
 *
 * <p>A fence is a term (23 bits), a node id (16) and a count of writes (24). Taking the register stores a fence of a
 * higher term and only then reads, so it sees every write of an earlier holder that will ever succeed. Writes go one at
 * a time, merged, each under a higher fence than the last, so a delayed copy of one cannot undo a later one.
 */
public final class FencedOffsets {
    private static final int WRITE_BITS = 24;
    private static final int TERM_SHIFT = WRITE_BITS + Short.SIZE;
    private static final long LAST_WRITE = (1L << WRITE_BITS) - 1;
    private static final int MERGED_CHARS = 64 << 10;

    private final Groups groups;
    private final String name;
    private final ArrayDeque<Write> writes = new ArrayDeque<>();
    private long fence;

    /** A register, and what it held when it was taken. */
    public record Taken(FencedOffsets register, Map<String, Offset> offsets) {}

    /** It has offsets to store, or else some to hold. */
    private record Part(
            Map<String, Offset> offsets, @Nullable Held held, CompletableFuture<Void> done) {}

    private static final class Write {
        final List<Part> parts = new ArrayList<>();
        int chars;

        boolean holds() {
            return parts.get(0).held != null;
        }
    }

    private FencedOffsets(Groups groups, String name, long fence) {
        this.groups = groups;
        this.name = name;
        this.fence = fence;
    }

    /** Reads a group as it stands, without taking it. */
    public static CompletableFuture<Optional<GroupInfo>> read(Groups groups, String name) {
        return groups.describeAsync(name)
                .thenApply(Optional::of)
                .exceptionallyCompose(thrown -> Futures.is(thrown, Failure.Code.NOT_FOUND)
                        ? completedFuture(Optional.empty())
                        : failedFuture(thrown));
    }

    /** Fails as {@code FENCED} if another listener is quicker. A node takes one name only once at a time. */
    public static CompletableFuture<Taken> take(Groups groups, String name, int nodeId) {
        // This fence also covers earlier groups of the name, which were deleted or have expired.
        return groups.fenceAsync(name).thenCompose(fence -> take(groups, name, nodeId, (fence >>> TERM_SHIFT) + 1));
    }

    private static CompletableFuture<Taken> take(Groups groups, String name, int nodeId, long term) {
        FencedOffsets register = new FencedOffsets(groups, name, term << TERM_SHIFT | (long) nodeId << WRITE_BITS);
        return register.write(Map.of())
                .thenCompose(fenced -> register.read())
                .thenApply(offsets -> new Taken(register, offsets));
    }

    /** What the group has now, whoever holds the register. */
    public CompletableFuture<Map<String, Offset>> read() {
        return groups.describeAsync(name).thenApply(GroupInfo::offsets);
    }

    /** Writes take effect in order. One that fails as {@code FENCED} means that the register is no longer held. */
    public CompletableFuture<Void> write(Map<String, Offset> offsets) {
        return add(new Part(new HashMap<>(offsets), null, new CompletableFuture<>()), offsets);
    }

    /** The same for offsets that take effect only if a transaction is committed with their ticket. */
    public CompletableFuture<Void> hold(
            TransactionId transaction, long principal, long ticket, Map<String, Offset> offsets) {
        List<GroupMessages.Offset> named = offsets.entrySet().stream()
                .map(each -> new GroupMessages.Offset(
                        each.getKey(), each.getValue().offset(), each.getValue().note()))
                .toList();
        return add(
                new Part(Map.of(), new Held(transaction, principal, ticket, named), new CompletableFuture<>()),
                offsets);
    }

    private CompletableFuture<Void> add(Part part, Map<String, Offset> offsets) {
        int chars = offsets.entrySet().stream()
                .mapToInt(entry ->
                        16 + entry.getKey().length() + entry.getValue().note().length())
                .sum();
        if (writes.size() < 2
                || writes.getLast().chars + chars > MERGED_CHARS
                || writes.getLast().holds() != (part.held != null)) {
            writes.add(new Write());
        }
        Write write = writes.getLast();
        write.parts.add(part);
        write.chars += chars;
        if (writes.size() == 1) {
            send(write);
        }
        return part.done.copy();
    }

    /** Deletes the group, or fails as {@code FENCED} if anyone has written to it since this register's last write began. */
    public CompletableFuture<Void> delete() {
        return groups.deleteAsync(name, fence);
    }

    private void send(Write write) {
        CompletableFuture<Void> stored = (fence & LAST_WRITE) == LAST_WRITE
                ? failedFuture(new WeftException(Failure.Code.FENCED, "the term is used up"))
                : store(write, ++fence);
        stored.whenComplete((done, thrown) -> {
            if (thrown != null && Futures.is(thrown, Failure.Code.FULL) && write.parts.size() > 1) {
                split(writes.remove());
            } else {
                write.parts.forEach(part -> Futures.pipe(stored, part.done));
                writes.remove();
            }
            if (!writes.isEmpty()) {
                send(writes.element());
            }
        });
    }

    private CompletableFuture<Void> store(Write write, long under) {
        if (write.holds()) {
            return groups.holdOffsetsAsync(new HoldOffsets(
                    name, under, write.parts.stream().map(Part::held).toList()));
        }
        Map<String, Offset> offsets = new HashMap<>();
        write.parts.forEach(part -> offsets.putAll(part.offsets));
        return groups.commitOffsetsAsync(name, under, offsets);
    }

    /** Nothing of it was stored, and some parts may fit. They go next, one at a time. */
    private void split(Write refused) {
        for (int i = refused.parts.size() - 1; i >= 0; i--) {
            Write single = new Write();
            single.parts.add(refused.parts.get(i));
            single.chars = MERGED_CHARS;
            writes.addFirst(single);
        }
    }
}
