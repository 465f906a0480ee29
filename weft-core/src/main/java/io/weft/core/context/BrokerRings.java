package io.weft.core.context;

import io.weft.core.view.Member;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The orders in which some brokers stand, each of which alternates racks and machines. They depend on no broker's state, so they outlast
 * deaths and returns, of which every writer in the cluster hears.
 */
final class BrokerRings {
    private final List<Member> brokers;
    private final Set<String> racks;
    private final Map<Integer, int[]> byPermutation = new HashMap<>();

    BrokerRings(List<Member> brokers) {
        this.brokers = brokers;
        this.racks = brokers.stream().map(Member::rack).collect(Collectors.toSet());
    }

    /** Whether these are the same brokers in the same places. */
    boolean areOf(List<Member> others) {
        boolean same = others.size() == brokers.size();
        for (int i = 0; same && i < others.size(); i++) {
            Member own = brokers.get(i);
            Member other = others.get(i);
            same = own.id() == other.id()
                    && own.machine().equals(other.machine())
                    && own.rack().equals(other.rack());
        }
        return same;
    }

    Set<String> racks() {
        return racks;
    }

    /** The brokers' indexes. Permutation 0 goes by the names of racks and machines. */
    int[] order(int permutation) {
        return byPermutation.computeIfAbsent(permutation, this::arrange);
    }

    private int[] arrange(int permutation) {
        boolean byName = permutation == 0;
        List<Integer> shuffled = IntStream.range(0, brokers.size())
                .boxed()
                .sorted(Comparator.comparingLong(index -> byName
                        ? 0
                        : HashCommon.murmurHash3((long) permutation << Integer.SIZE
                                | brokers.get(index).id())))
                .toList();
        return alternate(alternate(shuffled, Member::machine, byName), Member::rack, byName).stream()
                .mapToInt(Integer::intValue)
                .toArray();
    }

    /** Takes one broker of each group in turn. */
    private List<Integer> alternate(List<Integer> indexes, Function<Member, String> group, boolean byName) {
        Map<String, List<Integer>> groups = byName ? new TreeMap<>() : new LinkedHashMap<>();
        for (Integer index : indexes) {
            groups.computeIfAbsent(group.apply(brokers.get(index)), key -> new ArrayList<>())
                    .add(index);
        }
        List<Integer> result = new ArrayList<>();
        for (int round = 0; result.size() < indexes.size(); round++) {
            for (List<Integer> each : groups.values()) {
                if (round < each.size()) {
                    result.add(each.get(round));
                }
            }
        }
        return result;
    }
}
