package io.weft.core.context;

import io.weft.core.host.NodeSettings.Role;
import io.weft.core.view.Member;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.ObjectArraySet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

    /** Those that are not draining, as {@link #rings} has them. */
    private final List<Member> taking;

    private final BrokerRings rings;
    private final int[] order;
    private final int copies;
    private final long machinesNeeded;
    private final boolean twoRacks;
    /** The number of racks that writers reach from every place on the ring, or 0 until it is asked for. */
    private long racksReached;

    public ReplicaPlacement(Collection<Member> members, int copies, boolean twoRacks) {
        this(members, copies, twoRacks, new BrokerRings(List.of()));
    }

    private ReplicaPlacement(Collection<Member> members, int copies, boolean twoRacks, BrokerRings known) {
        Set<String> machines = new ObjectArraySet<>();
        this.taking = new ArrayList<>(members.size());
        for (Member member : members) {
            if (member.staysAs(Role.BROKER) && machines.size() < copies) {
                machines.add(member.machine());
            }
            if (member.has(Role.BROKER) && !member.draining()) {
                taking.add(member);
            }
        }
        this.rings = known.areOf(taking) ? known : new BrokerRings(taking);
        this.order = rings.order(0);
        this.copies = copies;
        this.twoRacks = twoRacks;
        this.machinesNeeded = machines.size();
    }

    private ReplicaPlacement(ReplicaPlacement same, int permutation) {
        this.taking = same.taking;
        this.rings = same.rings;
        this.order = rings.order(permutation);
        this.copies = same.copies;
        this.twoRacks = same.twoRacks;
        this.machinesNeeded = same.machinesNeeded;
    }

    /** A new one, which costs far less if brokers have only died or returned. */
    public ReplicaPlacement after(Collection<Member> members, int newCopies, boolean newTwoRacks) {
        return new ReplicaPlacement(members, newCopies, newTwoRacks, rings);
    }

    /** The same brokers in another ring. Permutation 0 is the usual one. */
    public ReplicaPlacement permuted(int permutation) {
        return new ReplicaPlacement(this, permutation);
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
        List<Member> up = taking.stream().filter(Member::up).toList();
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
            racksReached = IntStream.range(0, order.length)
                    .mapToLong(first -> racks(IntStream.range(first, first + NEAR * copies)
                            .mapToObj(this::at)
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
            return new Candidates(from, usable.and(addsRack)).get(0);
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
        Candidates candidates = new Candidates(from, usable);
        List<Member> nearest = fill(given, candidates);
        if (hasRacks(nearest) || given.size() >= copies) {
            return nearest;
        }
        for (Member outsider : new Candidates(from, usable.and(member -> isNew(nearest, member, Member::rack))).all()) {
            List<Member> chosen =
                    fill(Stream.concat(given.stream(), Stream.of(outsider)).toList(), candidates);
            if (chosen.size() >= nearest.size() && spread(chosen) >= spread(nearest)) {
                return chosen;
            }
        }
        return nearest;
    }

    /** The usable brokers in the order of a search. Most searches end among the first successors, and so never look at the others. */
    private final class Candidates {
        private final int from;
        private final int first;
        private final Predicate<Member> usable;
        private final List<Member> found = new ArrayList<>();
        private int looked;

        Candidates(int from, Predicate<Member> usable) {
            this.from = from;
            this.first = placeOf(from);
            this.usable = usable;
            lookAt(Math.min(order.length, 2 * copies - 1));
        }

        /** Null beyond the last. */
        @Nullable
        Member get(int index) {
            return index < found.size() || index < all().size() ? found.get(index) : null;
        }

        List<Member> all() {
            if (looked < order.length) {
                int successors = found.size();
                lookAt(order.length);
                Collections.rotate(found.subList(successors, found.size()), HashCommon.murmurHash3(from));
            }
            return found;
        }

        private void lookAt(int places) {
            for (; looked < places; looked++) {
                Member member = at(first + looked);
                if (member.up() && usable.test(member)) {
                    found.add(member);
                }
            }
        }

        /** Adds those among the first so many that fit, until the chosen reach a limit. */
        void addTo(List<Member> chosen, int among, long limit, Predicate<Member> fits) {
            for (int i = 0; i < among && chosen.size() < limit; i++) {
                Member next = get(i);
                if (next == null) {
                    return;
                } else if (fits.test(next)) {
                    chosen.add(next);
                }
            }
        }
    }

    private List<Member> fill(List<Member> given, Candidates candidates) {
        List<Member> chosen = new ArrayList<>(given);
        long unusedRacks = rings.racks().size()
                - racks(given.stream()
                        .filter(member -> rings.racks().contains(member.rack()))
                        .toList());
        // Looking far for another rack would send a small rack far more than its share.
        candidates.addTo(
                chosen,
                NEAR * copies,
                Math.min(copies, given.size() + unusedRacks),
                next -> isNew(chosen, next, Member::rack) && isNew(chosen, next, Member::machine));
        candidates.addTo(chosen, order.length, copies, next -> isNew(chosen, next, Member::machine));
        long sharing = chosen.size() - machines(chosen);
        candidates.addTo(
                chosen,
                order.length,
                Math.min(copies, chosen.size() + copies - machinesNeeded - sharing),
                next -> isNew(chosen, next, Member::id));
        return chosen;
    }

    private Member at(int place) {
        return taking.get(order[place % order.length]);
    }

    private int placeOf(int node) {
        for (int place = 0; place < order.length; place++) {
            if (taking.get(order[place]).id() == node) {
                return place;
            }
        }
        return order.length == 0 ? 0 : Math.floorMod(HashCommon.mix(node), order.length);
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
}
