package io.weft.core.group;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/** Spreads slots evenly over members, and moves as few as that allows. */
final class Balancer {
    private Balancer() {}

    /** Chooses which slots move. Replays follow it too, so a rule never changes once it is released. */
    interface Rule {
        void balance(long[] slots, long[] members, Set<Long> finished);
    }

    /**
     * Decides who should own each slot. A member that has finished may never poll again, so it is left with slots that it has not
     * read only if all have finished. The first of them that polls then gets those of the others too.
     *
     * @param members the oldest first
     */
    static void retarget(
            long[] slots,
            Collection<GroupMember> members,
            boolean shared,
            BiPredicate<GroupMember, Integer> hasRead,
            Rule rule) {
        long[] all = members.stream().mapToLong(member -> member.id).toArray();
        Map<Long, GroupMember> finished = members.stream()
                .filter(GroupMember::isFinished)
                .collect(Collectors.toMap(member -> member.id, member -> member));
        long[] readers =
                Arrays.stream(all).filter(id -> !finished.containsKey(id)).toArray();
        for (int slot = 0; slot < slots.length && readers.length > 0; slot++) {
            GroupMember target = finished.get(slots[slot]);
            if (target != null && !hasRead.test(target, slot)) {
                slots[slot] = Group.NOBODY;
            }
        }
        if (all.length == 0 || (shared && readers.length > 0)) {
            rule.balance(slots, all, finished.keySet());
        } else {
            Set<Long> present = Arrays.stream(all).boxed().collect(Collectors.toSet());
            long heir = readers.length > 0 ? readers[0] : all[0];
            Arrays.setAll(
                    slots,
                    slot -> present.contains(slots[slot]) ? slots[slot] : shared ? all[slot % all.length] : heir);
        }
    }

    /**
     * The rule of formats before 6. It rewrites each slot's member. With no members, every slot goes to nobody.
     *
     * @param finished those that gain no slot. If there are members, at least one is not among them
     */
    static void balance(long[] slots, long[] members, Set<Long> finished) {
        Map<Long, Integer> room = quotas(slots, members, finished);
        for (int slot = 0; slot < slots.length; slot++) {
            if (room.getOrDefault(slots[slot], 0) > 0) {
                room.merge(slots[slot], -1, Integer::sum);
            } else {
                slots[slot] = Group.NOBODY;
            }
        }
        int free = 0;
        for (Map.Entry<Long, Integer> member : room.entrySet()) {
            for (int left = member.getValue(); left > 0; free++) {
                if (slots[free] == Group.NOBODY) {
                    slots[free] = member.getKey();
                    left--;
                }
            }
        }
    }

    /** The slots that do not divide evenly stay with those who have the most. */
    static Map<Long, Integer> quotas(long[] slots, long[] members, Set<Long> finished) {
        Map<Long, Integer> counts = new LinkedHashMap<>();
        Arrays.stream(slots).forEach(member -> counts.merge(member, 1, Integer::sum));
        List<Long> mostFirst = Arrays.stream(members)
                .boxed()
                .sorted(Comparator.comparingInt(member -> -counts.getOrDefault(member, 0)))
                .toList();
        Map<Long, Integer> quotas = new LinkedHashMap<>();
        int left = slots.length;
        for (int rank = 0; rank < members.length; rank++) {
            long member = mostFirst.get(rank);
            if (finished.contains(member)) {
                int kept = Math.min(counts.getOrDefault(member, 0), share(slots.length, members.length, rank));
                quotas.put(member, kept);
                left -= kept;
            }
        }
        List<Long> readers =
                mostFirst.stream().filter(member -> !finished.contains(member)).toList();
        for (int rank = 0; rank < readers.size(); rank++) {
            quotas.put(readers.get(rank), share(left, readers.size(), rank));
        }
        return quotas;
    }

    private static int share(int slots, int members, int rank) {
        return slots / members + (rank < slots % members ? 1 : 0);
    }
}
