package io.weft.core.catalog;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.CatalogMessages.RetireSegments;
import io.weft.core.catalog.CopyOrders.Order;
import io.weft.core.context.Absences;
import io.weft.core.context.ReplicaPlacement;
import io.weft.core.context.SettingsInForce;
import io.weft.core.host.Settings;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.segment.RepairLoad;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.StoreMessages;
import io.weft.core.segment.StoreSettings;
import io.weft.core.view.Member;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.Sessions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's work of getting every closed segment back to enough copies on brokers that are staying.
 *
 * <p>It only gives orders: the broker that makes a copy reports it to the catalog itself. A broker has one order at a
 * time and paces itself. So has a group of holders, whose new copies go to a few brokers anywhere on the ring. Once repair has
 * gone on for a while, each may have as many as a {@link RepairLoad} takes. Segments with the fewest copies go first. Planning looks at groups, never at segments.
 *
 * <p>Epochs and beats wait while it plans, so it does only so much in a tick. A round through the groups in need may take several.
 */
final class Repairs {
    private static final Logger LOG = LoggerFactory.getLogger(Repairs.class);
    static final long PLAN_NS = 200_000_000;
    /** A group's copies go to this many brokers. More would spread the load further, and make more groups. */
    private static final int TARGETS_FOR_A_GROUP = 8;

    /** A short repair disturbs publishers least with one order at a time. A long one must end. */
    private static final long PATIENCE_NS = 10_000_000_000L;

    /** How often a tick may look at a broker or a group. The search for one copy's target looks at every broker. */
    private static final int LOOKS_IN_A_TICK = 1 << 15;

    private final Leadership leadership;
    private final RootState root;
    private final ClosedSegments closed;
    private final Copies copies;
    private final Retention retention;
    private final Sessions sessions;
    private final SettingsInForce.Follower settings;
    /** A member is away while it drains or its copies do not count. */
    private final Absences absences = new Absences();

    private final CopyOrders orders;

    /** The segments that commits wait for. They go before all others, and do not wait for a holder to come back. */
    private final Supplier<long[]> awaited;

    /** Those that have not had their turn in this round. */
    private final ArrayDeque<Need> round = new ArrayDeque<>();

    /** Those of this round that have fewer copies than others in it. */
    private final ArrayDeque<Need> urgent = new ArrayDeque<>();

    private long looksLeft;
    private Object standing = new Object();
    private Map<Integer, Member> members = Map.of();
    private long delayNs;
    /** When there was last no order to give or wait for. */
    private long idleNs;

    private long takenBack;
    private long settledNs;
    private boolean lossReported;

    /** All that decides whether a group lacks a copy. */
    private record Standing(
            Map<Integer, Member> members, Set<Integer> present, Set<Integer> staying, boolean twoRacks, int faults) {}

    /** A group that lacks a copy, and those of its holders that will do. */
    private record Need(Holders group, List<Member> staying) {}

    Repairs(
            Leadership leadership,
            Settings settings,
            RootState root,
            ClosedSegments closed,
            Copies copies,
            Retention retention,
            Supplier<long[]> awaited) {
        this.awaited = awaited;
        this.leadership = leadership;
        this.root = root;
        this.closed = closed;
        this.copies = copies;
        this.retention = retention;
        this.idleNs = leadership.loop().nowNs();
        this.settledNs = idleNs;
        this.takenBack = copies.takenBack();
        this.sessions = new Sessions(leadership.loop(), new Routes());
        this.settings =
                new SettingsInForce.Follower(settings, inForce -> delayNs = inForce.get(StoreSettings.REPAIR_DELAY));
        this.orders = new CopyOrders(leadership.loop(), settings, this::storeOf);
    }

    void start(Supplier<String> lossMessage, Runnable afterPlan) {
        leadership.every(PLAN_NS, () -> {
            followMembers();
            closeMisplaced();
            if (closed.orphans() > 0 && !lossReported) {
                LOG.error("Data is missing: {}", lossMessage.get());
            }
            lossReported = closed.orphans() > 0;
            looksLeft = LOOKS_IN_A_TICK;
            plan();
            askUncounted();
            afterPlan.run();
        });
        copies.observe((holder, segment) -> {
            if (copies.serves(holder.id())) {
                storeOf(holder).tell(new StoreMessages.CopyReplaced(segment));
            }
        });
        leadership.onEnd(() -> {
            copies.observe((holder, segment) -> {});
            sessions.close();
        });
    }

    /** Once a broker has refused a copy, it matters whether those that do not count are starting or have lost their disks. */
    private void askUncounted() {
        if (members.values().stream().anyMatch(member -> isPresent(member) && orders.refuses(member))) {
            members.values().stream()
                    .filter(member -> copies.serves(member.id()) && !copies.counts(member.id()))
                    .forEach(orders::askForRoom);
        }
    }

    boolean refusesCopies(Member broker) {
        return orders.refuses(broker);
    }

    /** Only closed segments are repaired. */
    private void closeMisplaced() {
        if (copies.placement().needsTwoRacks() || members.values().stream().anyMatch(Member::draining)) {
            SoundHolders sound =
                    new SoundHolders(members.values(), idsWhere(member -> !member.draining())::contains, 0);
            long[] segments = root.view().unclosedSegments().values().stream()
                    .filter(segment ->
                            !segment.closing() && !sound.includeReplicas(segment.replicas()) && isMisplaced(segment))
                    .mapToLong(SegmentInfo::id)
                    .toArray();
            if (segments.length > 0) {
                leadership.submit(new RetireSegments(segments));
            }
        }
    }

    private boolean isMisplaced(SegmentInfo segment) {
        List<Member> holders = copies.membersOf(segment.replicas());
        return holders.stream().anyMatch(Member::draining)
                || !copies.placement().hasRacks(holders);
    }

    private void followMembers() {
        settings.onView(root.view());
        members = root.view().members();
        absences.follow(leadership.loop().nowNs(), members.keySet(), idsWhere(this::isPresent)::contains, delayNs);
    }

    private Set<Integer> idsWhere(Predicate<Member> test) {
        return members.values().stream().filter(test).map(Member::id).collect(Collectors.toSet());
    }

    private void followStanding() {
        members = root.view().members();
        Standing now = new Standing(
                members,
                idsWhere(this::isPresent),
                idsWhere(this::isStaying),
                copies.placement().needsTwoRacks(),
                root.faults());
        if (!now.equals(standing) || takenBack != copies.takenBack()) {
            if (!now.equals(standing)) {
                standing = now;
                round.clear();
            }
            takenBack = copies.takenBack();
            settledNs = leadership.loop().nowNs() + PATIENCE_NS / 2;
        }
    }

    private void plan() {
        if (!leadership.isActive() || looksLeft <= 0) {
            return;
        }
        followStanding();
        boolean several = leadership.loop().nowNs() - idleNs > PATIENCE_NS;
        if (round.isEmpty()) {
            beginRound();
        } else {
            repeatUrgent();
        }
        int turns = round.size();
        give(several);
        looksLeft -= members.size() + turns;
        idleNs = isIdle() ? leadership.loop().nowNs() : idleNs;
    }

    private void beginRound() {
        round.addAll(needs());
        urgent.clear();
        round.stream()
                .takeWhile(need -> need.staying.size() < round.getLast().staying.size())
                .forEach(urgent::add);
    }

    /** A turn gives one order, so last copies must not wait for a long round to come back. The others keep half of the tick. */
    private void repeatUrgent() {
        urgent.removeIf(need -> need.group.size() == 0);
        for (long left = Math.min(urgent.size(), looksLeft / members.size() / 2); left > 0; left--) {
            round.addFirst(urgent.element());
            urgent.add(urgent.remove());
        }
    }

    private boolean isIdle() {
        return orders.underWay.isEmpty() && round.isEmpty();
    }

    private List<Need> needs() {
        List<Need> needs = new ArrayList<>();
        for (Holders group : closed.groups()) {
            if (group.wholeUnder == standing) {
                continue;
            }
            List<Member> staying = group.nodes
                    .intStream()
                    .mapToObj(members::get)
                    .filter(this::isStaying)
                    .toList();
            if (isWanting(staying)) {
                needs.add(new Need(group, staying));
            } else {
                group.wholeUnder = standing;
            }
        }
        needs.sort(Comparator.<Need>comparingInt(need -> need.staying.size())
                .thenComparingLong(need -> copies.placement().spread(need.staying)));
        return needs;
    }

    /** Gives each group one more order, where it and a broker have room. */
    private void give(boolean several) {
        Map<Member, RepairLoad> ofTargets = new HashMap<>();
        Map<Holders, RepairLoad> ofGroups = new HashMap<>();
        Set<Long> segments = new HashSet<>();
        Consumer<Order> count = order -> {
            ofTargets
                    .computeIfAbsent(order.target(), key -> new RepairLoad())
                    .add(order.segment().length());
            if (order.target().equals(members.get(order.target().id()))) {
                ofGroups.computeIfAbsent(order.group(), key -> new RepairLoad())
                        .add(order.segment().length());
                segments.add(order.segment().id());
            }
        };
        orders.underWay.forEach(count);
        for (long id : awaited.get()) {
            Holders group = closed.groupOf(id);
            if (group == null || looksLeft <= 0 || segments.contains(id)) {
                continue;
            }
            looksLeft -= members.size();
            Closed segment = closed.get(id);
            Member target = target(new Need(group, copies.counting(group.nodes)), segment);
            if (target != null
                    && ofTargets.getOrDefault(target, new RepairLoad()).hasRoomFor(segment.length())) {
                Order order = new Order(target, group, segment, 0);
                count.accept(order);
                orders.send(order, this::plan);
            }
        }
        while (looksLeft > 0 && !round.isEmpty()) {
            Need need = round.remove();
            if (need.group.size() == 0 || (!several && ofGroups.containsKey(need.group))) {
                continue;
            }
            // At random, so that a segment that cannot be copied now does not hold up the others.
            int index = leadership.loop().random().nextInt(need.group.size());
            Closed segment = closed.get(need.group.segment(index));
            Predicate<@Nullable RepairLoad> hasRoom =
                    load -> load == null || (several && load.hasRoomFor(segment.length()));
            if (segments.contains(segment.id()) || !hasRoom.test(ofGroups.get(need.group))) {
                continue;
            }
            looksLeft -= members.size();
            Member target = target(need, segment);
            if (target != null && hasRoom.test(ofTargets.get(target))) {
                Order order = new Order(target, need.group, segment, 0);
                count.accept(order);
                orders.send(order, this::plan);
            }
        }
    }

    /** A broker is taken beyond its {@code retention.bytes} only if no other will do, and beyond twice that as a last resort. */
    private @Nullable Member target(Need need, Closed segment) {
        int from = ReplicaPlacement.anywhere(need.group.nodes.hashCode() * TARGETS_FOR_A_GROUP
                + leadership.loop().random().nextInt(TARGETS_FOR_A_GROUP));
        Predicate<Member> usable = member -> copies.counts(member.id()) && !orders.isResting(member);
        Member any = copies.placement().next(need.staying, from, usable);
        if (any == null || isWithin(1, any, segment)) {
            return any;
        }
        Predicate<Member> asGood =
                usable.and(member -> adds(need, member, any, Member::machine) && adds(need, member, any, Member::rack));
        Member within = copies.placement().next(need.staying, from, asGood.and(member -> isWithin(1, member, segment)));
        if (within == null) {
            within = copies.placement().next(need.staying, from, asGood.and(member -> isWithin(2, member, segment)));
        }
        return within == null ? any : within;
    }

    /** Whether a broker adds a machine or a rack to a group, if its rival does. */
    private static boolean adds(Need need, Member member, Member rival, Function<Member, String> place) {
        List<String> taken = need.staying.stream().map(place).toList();
        return !taken.contains(place.apply(member)) || taken.contains(place.apply(rival));
    }

    private boolean isWithin(int limits, Member member, Closed segment) {
        long bytes = closed.batchBytesOn(member.id())
                + closed.uncountedBytesOn(member.id())
                + closed.keptBytes(segment.id());
        return segment.kind() != Kind.BATCHES || bytes / limits <= retention.limitOf(member.id());
    }

    /** Racks beyond the rule can wait until no holder is restarting. */
    private boolean isWanting(List<Member> staying) {
        ReplicaPlacement placement = copies.placement();
        return !placement.isEnough(staying)
                || (!placement.isInEnoughRacks(staying) && staying.stream().allMatch(this::isPresent));
    }

    private boolean isPresent(Member member) {
        return copies.counts(member.id()) && !member.draining();
    }

    private boolean isStaying(Member member) {
        return isPresent(member) || !absences.reach(member.id(), delayNs);
    }

    /** Whether no repair runs, and no broker that has returned may still be taking its copies back. */
    boolean isSettled() {
        followStanding();
        return isIdle() && leadership.loop().nowNs() - settledNs >= 0;
    }

    Session storeOf(Member broker) {
        return sessions.to(new Endpoint(broker.address(), Service.STORE, StoreMessages.SYSTEM_LANE));
    }
}
