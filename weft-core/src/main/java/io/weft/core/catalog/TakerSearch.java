package io.weft.core.catalog;

import io.weft.core.catalog.FreeSpace.Room;
import io.weft.core.context.ReplicaPlacement;
import io.weft.core.view.Member;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Finds the brokers with room that {@linkplain ReplicaPlacement#mayReplace may replace} a holder, all at once. The leader asks that in every tick, for
 * each group of each broker that is over its limit, so sets of brokers are bits.
 */
final class TakerSearch {
    private static final BitSet NONE = new BitSet();

    private final List<Room> rooms;
    private final Map<Object, BitSet> byNode;
    private final Map<Object, BitSet> byMachine;
    private final Map<Object, BitSet> byRack;

    TakerSearch(List<Room> rooms) {
        this.rooms = rooms;
        this.byNode = by(Member::id);
        this.byMachine = by(Member::machine);
        this.byRack = by(Member::rack);
    }

    private Map<Object, BitSet> by(Function<Member, Object> place) {
        Map<Object, BitSet> sets = new HashMap<>();
        for (int i = 0; i < rooms.size(); i++) {
            sets.computeIfAbsent(place.apply(rooms.get(i).broker()), key -> new BitSet())
                    .set(i);
        }
        return sets;
    }

    BitSet where(Predicate<Member> test) {
        BitSet found = new BitSet();
        for (int i = 0; i < rooms.size(); i++) {
            found.set(i, test.test(rooms.get(i).broker()));
        }
        return found;
    }

    /** Those among some that may take the place of one of the holders. */
    BitSet replacing(Member leaving, List<Member> holders, BitSet among) {
        BitSet found = (BitSet) among.clone();
        for (Member holder : holders) {
            found.andNot(byNode.getOrDefault(holder.id(), NONE));
        }
        keepApart(found, leaving, holders, Member::machine, byMachine);
        keepApart(found, leaving, holders, Member::rack, byRack);
        return found;
    }

    /** A holder that is alone in its place must be followed by one that is too. */
    private static void keepApart(
            BitSet found,
            Member leaving,
            List<Member> holders,
            Function<Member, Object> place,
            Map<Object, BitSet> byPlace) {
        for (Member other : holders) {
            if (other.id() != leaving.id() && place.apply(other).equals(place.apply(leaving))) {
                return;
            }
        }
        for (Member other : holders) {
            if (other.id() != leaving.id()) {
                found.andNot(byPlace.getOrDefault(place.apply(other), NONE));
            }
        }
    }

    double offeredBytes(BitSet some) {
        double bytes = 0;
        for (int i = some.nextSetBit(0); i >= 0; i = some.nextSetBit(i + 1)) {
            bytes += rooms.get(i).offeredBytes();
        }
        return bytes;
    }
}
