package io.weft.kafka.common;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.client.GroupInfo;
import io.weft.client.GroupInfo.Offset;
import io.weft.client.Groups;
import io.weft.client.WeftException;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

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

    private record Part(Map<String, Offset> offsets, CompletableFuture<Void> done) {}

    private static final class Write {
        final List<Part> parts = new ArrayList<>();
        int chars;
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
                .thenCompose(fenced -> groups.describeAsync(name))
                .thenApply(info -> new Taken(register, info.offsets()));
    }

    /** Writes take effect in order. One that fails as {@code FENCED} means that the register is no longer held. */
    public CompletableFuture<Void> write(Map<String, Offset> offsets) {
        int chars = offsets.entrySet().stream()
                .mapToInt(entry ->
                        16 + entry.getKey().length() + entry.getValue().note().length())
                .sum();
        if (writes.size() < 2 || writes.getLast().chars + chars > MERGED_CHARS) {
            writes.add(new Write());
        }
        Write write = writes.getLast();
        Part part = new Part(new HashMap<>(offsets), new CompletableFuture<>());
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
        Map<String, Offset> offsets = new HashMap<>();
        write.parts.forEach(part -> offsets.putAll(part.offsets));
        CompletableFuture<Void> stored = (fence & LAST_WRITE) == LAST_WRITE
                ? failedFuture(new WeftException(Failure.Code.FENCED, "the term is used up"))
                : groups.commitOffsetsAsync(name, ++fence, offsets);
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
