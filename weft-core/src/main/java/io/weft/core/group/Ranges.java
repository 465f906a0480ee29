package io.weft.core.group;

import static io.weft.core.group.Group.NOBODY;

import io.weft.protocol.feed.Slots;
import io.weft.protocol.wire.Sized;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Balancer.Rule} of format 6. Like the one before, it keeps shares even, and moves only the slots of whoever comes or goes.
 * Within that it keeps shares in few ranges, and the same in groups of one size, so that servers can send their members the same frames.
 *
 * <p>Its choices depend on the table's shape alone, so groups that grow to a size all reach that size's <i>usual</i> shares. A join
 * undoes the latest leave that is not undone. So a member that restarts gets its slots back, and a group has the usual shares
 * whenever it is as large as it has ever been. journal/ranges-of-slots.md has the figures.
 */
final class Ranges {
    private static final int VACATED_BYTES = 80;

    /** The shares of the members that have left and are not replaced, the latest last. With the members, there are at most 256. */
    private final List<Slots> vacated;

    @Sized
    record Saved(String group, List<Slots> vacated) {}

    /** Some neighbouring slots that may pass to a member. The lower its cost, the fewer ranges there will be. */
    private record Piece(int from, int to, long taker, int cost) {}

    /** The usual table for each number of members. It takes half a MiB, and is made at the first leave. */
    private static final class Usual {
        static final long[][] TABLES = new long[Slots.COUNT + 1][];

        static {
            TABLES[0] = new long[Slots.COUNT];
            for (int size = 1; size <= Slots.COUNT; size++) {
                TABLES[size] = TABLES[size - 1].clone();
                balance(TABLES[size], LongStream.rangeClosed(1, size).toArray(), Set.of());
            }
        }

        private Usual() {}
    }

    Ranges(List<Slots> vacated) {
        this.vacated = new ArrayList<>(vacated);
    }

    Saved save(String group) {
        return new Saved(group, List.copyOf(vacated));
    }

    int memoryBytes() {
        return VACATED_BYTES * vacated.size();
    }

    /** Comes before {@link #balance}, which then has nothing left to move. {@code even} is false if any member has finished. */
    void onJoin(long[] slots, long member, boolean even) {
        if (!even) {
            vacated.clear();
        } else if (!vacated.isEmpty()) {
            vacated.remove(vacated.size() - 1).stream().forEach(slot -> slots[slot] = member);
        }
    }

    /** The same. If the member was the last to split the others' shares, they get back what they gave. */
    void onLeave(long[] slots, long member, int remaining, boolean even) {
        Slots share = Slots.where(slot -> slots[slot] == member);
        if (!even) {
            vacated.clear();
        } else if (!vacated.isEmpty()
                || !share.equals(Slots.where(slot -> Usual.TABLES[remaining + 1][slot] == remaining + 1))
                || !shrinkTo(Usual.TABLES[remaining], slots, member)) {
            vacated.add(share);
        }
    }

    /** Gives the shares of a table to the members, if that moves only the leaver's slots. */
    private static boolean shrinkTo(long[] table, long[] slots, long leaver) {
        Map<Long, Long> holders = new HashMap<>();
        for (int slot = 0; slot < slots.length; slot++) {
            if (slots[slot] != leaver) {
                Long other = holders.put(table[slot], slots[slot]);
                if (other != null && other != slots[slot]) {
                    return false;
                }
            }
        }
        if (Set.copyOf(holders.values()).size()
                != Arrays.stream(table).distinct().count()) {
            return false;
        }
        Arrays.setAll(slots, slot -> holders.getOrDefault(table[slot], NOBODY));
        return true;
    }

    /** Moves the cheapest piece from those with too many slots to those with too few, until all have their quotas. */
    static void balance(long[] slots, long[] members, Set<Long> finished) {
        // By their lowest slots, since neither ids nor the order of joins may matter.
        Set<Long> present = Set.copyOf(Arrays.stream(members).boxed().toList());
        long[] inOrder = LongStream.concat(Arrays.stream(slots).filter(present::contains), Arrays.stream(members))
                .distinct()
                .toArray();
        Long2IntMap lack = new Long2IntLinkedOpenHashMap(Balancer.quotas(slots, inOrder, finished));
        Arrays.stream(slots).forEach(member -> lack.mergeInt(member, -1, Integer::sum));
        for (Piece piece = cheapest(slots, lack); piece != null; piece = cheapest(slots, lack)) {
            lack.mergeInt(slots[piece.from], piece.to - piece.from, Integer::sum);
            lack.mergeInt(piece.taker, piece.from - piece.to, Integer::sum);
            Arrays.fill(slots, piece.from, piece.to, piece.taker);
        }
    }

    /** It weighs both ends of each range that may shrink, for the neighbour there, or else for the first member that lacks slots. */
    private static @Nullable Piece cheapest(long[] slots, Long2IntMap lack) {
        long first = lack.keySet()
                .longStream()
                .filter(member -> lack.get(member) > 0)
                .findFirst()
                .orElse(NOBODY);
        Piece best = null;
        for (int from = 0, to = 1; first != NOBODY && to <= slots.length; to++) {
            if (to < slots.length && slots[to] == slots[from]) {
                continue;
            }
            for (int beside : lack.get(slots[from]) < 0 ? new int[] {to, from - 1} : new int[0]) {
                long taker = lack.get(at(slots, beside)) > 0 ? slots[beside] : first;
                int length = Math.min(to - from, Math.min(-lack.get(slots[from]), lack.get(taker)));
                int start = beside == to ? to - length : from;
                // A piece beside another giver's range lets that one's next piece join it.
                int cost = 2 * addedRanges(slots, start, start + length, taker)
                        + (lack.get(at(slots, beside)) < 0 ? 0 : 1);
                best = best == null || cost < best.cost ? new Piece(start, start + length, taker, cost) : best;
            }
            from = to;
        }
        return best;
    }

    private static int addedRanges(long[] slots, int from, int to, long taker) {
        int added = 0;
        for (long beside : new long[] {at(slots, from - 1), at(slots, to)}) {
            added += (beside == slots[from] ? 1 : 0) - (beside == taker ? 1 : 0);
        }
        return added;
    }

    private static long at(long[] slots, int slot) {
        return slot >= 0 && slot < slots.length ? slots[slot] : NOBODY;
    }
}
