package io.weft.core.context;

import io.weft.core.host.NodeSettings.Role;
import io.weft.core.view.Member;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.ObjectArraySet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses replicas. In each permutation the brokers stand in a ring that alternates racks and machines, and a writer's copy set is itself and its
 * successors. So copy sets are few, and every broker is in as many. The first f stand-ins
 * are the next successors, so the ring closes over a lost broker and stays even. Further ones come from a far part of the
 * ring, another for each start, so that load can leave a neighbourhood.
 *
 * <p>Brokers that are down keep their place. Their machines still count, as do those of brokers that are stopping: copies
 * share a machine only in a cluster that has too few, never because some have failed or are being restarted. Whether they may share one rack is
 * for the {@link RackRule} to say.
 */
public final class ReplicaPlacement {
    /** A writer looks for other racks among this many brokers for each copy. */
    private static final int NEAR = 2;

    /** A search counts the places of so few for every broker, where hashing would take most of its time. */
    private static final int FEW = 8;

    private final List<Member> ring;
    private final int copies;
    private final long machinesNeeded;
    private final boolean twoRacks;
    /** The number of racks that writers reach from every place on the ring, or 0 until it is asked for. */
    private long racksReached;

    public ReplicaPlacement(Collection<Member> members, int copies, boolean twoRacks) {
        this(members, copies, twoRacks, 0);
    }

    /** Permutation 0 goes by the names of racks and machines. */
    public ReplicaPlacement(Collection<Member> members, int copies, boolean twoRacks, int permutation) {
        List<Member> brokers =
                members.stream().filter(member -> member.staysAs(Role.BROKER)).toList();
        List<Member> taking = brokers.stream()
                .filter(member -> !member.draining())
                .sorted(Comparator.comparingLong(member -> permutation == 0
                        ? 0
                        : HashCommon.murmurHash3((long) permutation << Integer.SIZE | member.id())))
                .toList();
        this.ring = alternate(alternate(taking, Member::machine, permutation == 0), Member::rack, permutation == 0);
        this.copies = copies;
        this.twoRacks = twoRacks;
        this.machinesNeeded = Math.min(copies, machines(brokers));
    }

    /**
     * Completes a set of replicas with brokers that are up and pass a test.
     *
     * @param from the search starts at this node if it is a broker, and otherwise at a place that the number picks
     * @return those given and then those added, or null if there are not enough
     */
    public @Nullable List<Member> complete(List<Member> given, int from, Predicate<Member> usable) {
        List<Member> chosen = extend(given, from, usable);
        return isEnough(chosen) ? chosen : null;
    }

    /** Whether copies on these brokers are enough, in number, in machines and in racks. */
    public boolean isEnough(List<Member> holders) {
        return holders.size() >= copies && isSpread(holders);
    }

    /** Whether they are f+1, on as many machines if the cluster has them. */
    public boolean hasCopies(List<Member> holders) {
        return holders.size() >= copies && hasMachines(holders);
    }

    public boolean needsTwoRacks() {
        return twoRacks;
    }

    /** Whether they keep the {@link RackRule}. */
    public boolean hasRacks(List<Member> holders) {
        return !twoRacks || racks(holders) > 1;
    }

    /** What the brokers that can take a segment now lack, as a phrase, or nothing if they are enough. */
    public String shortfall() {
        List<Member> up = ring.stream().filter(Member::up).toList();
        if (up.size() < copies) {
            return "more brokers: " + copies + " must be up and not draining, and " + up.size() + " are";
        }
        if (!hasRacks(up)) {
            return "brokers in a second rack, which racks.min asks for";
        }
        return hasMachines(up)
                ? ""
                : "brokers on more machines: copies must be on " + machinesNeeded
                        + " machines, and the brokers that are up and not draining are on " + machines(up);
    }

    /** Whether holders are in as many racks as a writer's copies are while every broker is up. */
    public boolean isInEnoughRacks(List<Member> holders) {
        if (racksReached == 0) {
            racksReached = IntStream.range(0, ring.size())
                    .mapToLong(first -> racks(IntStream.range(first, first + NEAR * copies)
                            .mapToObj(i -> ring.get(i % ring.size()))
                            .toList()))
                    .reduce(Math.max(1, machinesNeeded), Math::min);
        }
        return racks(holders) >= racksReached;
    }

    /**
     * A broker that brings holders closer to being {@link #isEnough enough}, or that adds a rack if they are. It is null if there
     * is none. See {@link #complete}.
     */
    public @Nullable Member next(List<Member> holders, int from, Predicate<Member> usable) {
        List<Member> kept = holders;
        Predicate<Member> helps = usable;
        if (hasCopies(holders)) {
            Predicate<Member> addsRack = member -> isNew(holders, member, Member::rack)
                    && holders.stream().anyMatch(holder -> mayReplace(holders, holder, member));
            return candidates(from, usable.and(addsRack)).stream().findFirst().orElse(null);
        }
        if (holders.size() >= copies) {
            kept = new ArrayList<>();
            for (Member holder : holders) {
                if (isNew(kept, holder, Member::machine)) {
                    kept.add(holder);
                }
            }
            helps = usable.and(member -> isNew(holders, member, Member::machine));
        }
        List<Member> chosen = extend(kept, from, helps);
        return chosen.size() > kept.size() ? chosen.get(kept.size()) : null;
    }

    /** On how many machines holders lie, up to the number that is needed. */
    public long spread(List<Member> holders) {
        return Math.min(machines(holders), machinesNeeded);
    }

    /** Whether a broker can take a holder's place, and leave the copies on as many machines and in as many racks. */
    public static boolean mayReplace(List<Member> holders, Member leaving, Member coming) {
        List<Member> after = holders.stream()
                .map(holder -> holder.id() == leaving.id() ? coming : holder)
                .toList();
        return isNew(holders, coming, Member::id)
                && machines(after) >= machines(holders)
                && racks(after) >= racks(holders);
    }

    /** A start for a search that is no node's id, so that the number alone picks the place. */
    public static int anywhere(int number) {
        return number | Integer.MIN_VALUE;
    }

    /** Whether replicas lie on enough machines and in enough racks. That can end when a node joins the cluster. */
    public boolean isSpread(List<Member> replicas) {
        return hasMachines(replicas) && hasRacks(replicas);
    }

    private boolean hasMachines(List<Member> replicas) {
        return machines(replicas) >= machinesNeeded;
    }

    /** As {@link #complete}, but returns as many as there are, and in one rack if there is no other. */
    public List<Member> extend(List<Member> given, int from, Predicate<Member> usable) {
        List<Member> candidates = candidates(from, usable);
        List<Member> nearest = fill(given, candidates);
        if (hasRacks(nearest) || given.size() >= copies) {
            return nearest;
        }
        for (Member outsider : candidates(from, usable.and(member -> isNew(nearest, member, Member::rack)))) {
            List<Member> chosen =
                    fill(Stream.concat(given.stream(), Stream.of(outsider)).toList(), candidates);
            if (chosen.size() >= nearest.size() && spread(chosen) >= spread(nearest)) {
                return chosen;
            }
        }
        return nearest;
    }

    private List<Member> candidates(int from, Predicate<Member> usable) {
        List<Member> candidates = new ArrayList<>();
        int first = indexOf(from);
        int successors = 0;
        for (int i = 0; i < ring.size(); i++) {
            Member member = ring.get((first + i) % ring.size());
            if (member.up() && usable.test(member)) {
                candidates.add(member);
                successors += i < 2 * copies - 1 ? 1 : 0;
            }
        }
        Collections.rotate(candidates.subList(successors, candidates.size()), HashCommon.murmurHash3(from));
        return candidates;
    }

    private List<Member> fill(List<Member> given, List<Member> candidates) {
        List<Member> chosen = new ArrayList<>(given);
        // Looking far for another rack would send a small rack far more than its share.
        List<Member> near = candidates.subList(0, Math.min(candidates.size(), NEAR * copies));
        add(chosen, near, copies, next -> isNew(chosen, next, Member::rack) && isNew(chosen, next, Member::machine));
        add(chosen, candidates, copies, next -> isNew(chosen, next, Member::machine));
        int sharing = chosen.size() - (int) machines(chosen);
        add(
                chosen,
                candidates,
                Math.min(copies, chosen.size() + copies - (int) machinesNeeded - sharing),
                next -> isNew(chosen, next, Member::id));
        return chosen;
    }

    private int indexOf(int node) {
        for (int i = 0; i < ring.size(); i++) {
            if (ring.get(i).id() == node) {
                return i;
            }
        }
        return ring.isEmpty() ? 0 : Math.floorMod(HashCommon.mix(node), ring.size());
    }

    private static void add(List<Member> chosen, List<Member> candidates, int limit, Predicate<Member> fits) {
        for (int i = 0; i < candidates.size() && chosen.size() < limit; i++) {
            if (fits.test(candidates.get(i))) {
                chosen.add(candidates.get(i));
            }
        }
    }

    private static boolean isNew(List<Member> chosen, Member next, Function<Member, Object> key) {
        Object wanted = key.apply(next);
        for (Member member : chosen) {
            if (key.apply(member).equals(wanted)) {
                return false;
            }
        }
        return true;
    }

    public static long racks(List<Member> members) {
        return places(members, Member::rack);
    }

    private static long machines(List<Member> members) {
        return places(members, Member::machine);
    }

    private static int places(List<Member> members, Function<Member, String> place) {
        Set<String> places = members.size() <= FEW ? new ObjectArraySet<>(members.size()) : new HashSet<>();
        for (Member member : members) {
            places.add(place.apply(member));
        }
        return places.size();
    }

    /** Takes one member of each group in turn. */
    private static List<Member> alternate(List<Member> members, Function<Member, String> group, boolean byName) {
        Map<String, List<Member>> groups = byName ? new TreeMap<>() : new LinkedHashMap<>();
        for (Member member : members) {
            groups.computeIfAbsent(group.apply(member), key -> new ArrayList<>())
                    .add(member);
        }
        List<Member> result = new ArrayList<>();
        for (int round = 0; result.size() < members.size(); round++) {
            for (List<Member> each : groups.values()) {
                if (round < each.size()) {
                    result.add(each.get(round));
                }
            }
        }
        return result;
    }
}
