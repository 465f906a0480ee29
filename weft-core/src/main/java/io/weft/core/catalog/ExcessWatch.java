package io.weft.core.catalog;

import io.weft.core.catalog.FreeSpace.Room;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.root.RootState;
import io.weft.core.view.Member;
import io.weft.protocol.time.Times;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * The leader's judgement of which brokers are over their {@code retention.bytes} by an excess that others can take. Nothing is trimmed
 * for those while the {@link Rebalancer} moves it. That ends if the excess stops falling although all brokers are up and repair is done,
 * or grows well beyond what it was.
 */
public final class ExcessWatch {
    /** Room below this fraction of a limit is the usual slack of a log that is being trimmed. */
    private static final int SLACK_SHARE = 8;

    private final RootState root;
    private final ClosedSegments closed;
    private final Retention retention;
    private final FreeSpace freeSpace;
    private final BooleanSupplier movesWait;
    private final Map<Integer, Long> limits = new HashMap<>();
    private final Map<Integer, Excess> excesses = new HashMap<>();

    /** @param isSudden whether it is more than a load brings at once, and so comes from a lowered limit. Only such a one waits out a fault */
    private record Excess(boolean isSudden, long bytes, long mostBytes, long leastBytes, long fellNs) {
        Excess next(long nowBytes, long nowNs, BooleanSupplier movesWait) {
            boolean isExcused = nowBytes < leastBytes
                    || (isSudden
                            && nowNs - fellNs > Times.HOUSEKEEPING_NS
                            && isFalling(nowNs)
                            && movesWait.getAsBoolean());
            return new Excess(
                    isSudden, nowBytes, mostBytes, Math.min(leastBytes, nowBytes), isExcused ? nowNs : fellNs);
        }

        boolean isFalling(long nowNs) {
            return bytes <= mostBytes && nowNs - fellNs < Times.FORGET_NS;
        }
    }

    ExcessWatch(
            RootState root,
            ClosedSegments closed,
            Retention retention,
            FreeSpace freeSpace,
            BooleanSupplier movesWait) {
        this.movesWait = movesWait;
        this.root = root;
        this.closed = closed;
        this.retention = retention;
        this.freeSpace = freeSpace;
    }

    /** Notes the present excesses, and returns the brokers for which nothing should be trimmed. */
    public Set<Integer> spared(long nowNs) {
        limits.keySet().retainAll(root.view().members().keySet());
        excesses.keySet().retainAll(root.view().members().keySet());
        root.view().members().keySet().forEach(node -> note(node, nowNs));
        if (excesses.isEmpty()
                || roomOfOthers()
                        < excesses.values().stream().mapToLong(Excess::bytes).sum()) {
            return Set.of();
        }
        return excesses.entrySet().stream()
                .filter(entry -> entry.getValue().isFalling(nowNs))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private void note(int node, long nowNs) {
        long limit = retention.limitOf(node);
        long bytes = closed.batchBytesOn(node) - limit;
        Long earlierLimit = limits.put(node, limit);
        if (earlierLimit != null && earlierLimit != limit) {
            excesses.remove(node);
        }
        if (bytes <= 0) {
            excesses.remove(node);
        } else {
            // Segments that are open on it still close.
            long openBytes = 2 * (limit / SLACK_SHARE);
            Excess first = new Excess(bytes > openBytes, bytes, 2 * bytes + openBytes, bytes, nowNs);
            excesses.put(node, excesses.getOrDefault(node, first).next(bytes, nowNs, movesWait));
        }
    }

    /** A broker that is away, or has yet to report its disks to this leader, is judged by its limit. */
    private double roomOfOthers() {
        boolean waits = excesses.values().stream().anyMatch(Excess::isSudden);
        List<Member> brokers = root.view().members().values().stream()
                .filter(member -> waits ? member.has(Role.BROKER) : member.takes(Role.BROKER))
                .toList();
        if (brokers.size() <= root.faults() + 1) {
            return 0;
        }
        Map<Member, Long> reported = freeSpace.all().stream().collect(Collectors.toMap(Room::broker, Room::bytes));
        return brokers.stream()
                .mapToDouble(broker -> {
                    long limit = retention.limitOf(broker.id());
                    long byLimit = limit - limit / SLACK_SHARE - closed.batchBytesOn(broker.id());
                    return Math.max(0, Math.min(byLimit, reported.getOrDefault(broker, byLimit)));
                })
                .sum();
    }
}
