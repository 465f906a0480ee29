package io.weft.core.catalog;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.CatalogMessages.RetireSegments;
import io.weft.core.catalog.CopyOrders.Order;
import io.weft.core.catalog.RepairTargets.Need;
import io.weft.core.context.Absences;
import io.weft.core.context.ReplicaPlacement;
import io.weft.core.context.SettingsInForce;
import io.weft.core.host.Settings;
import io.weft.core.membership.BrokerRoom;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.segment.StoreMessages;
import io.weft.core.segment.StoreSettings;
import io.weft.core.view.Member;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's work of getting every closed segment back to enough copies on brokers that are staying.
 *
 * <p>It only gives orders: the broker that makes a copy paces itself, and reports the copy to the catalog. The leader keeps the {@link RepairQueues}
 * filled. Segments with the fewest copies go first. Among equals, those go first whose holders have the least to send, and then
 * the largest group's, so that all holders send until the end. Planning looks at groups, and at no more segments than it has ordered.
 *
 * <p>Epochs and beats wait while it plans, so it does only so much in a tick. A round through the groups in need may take several.
 */
final class Repairs {
    private static final Logger LOG = LoggerFactory.getLogger(Repairs.class);
    static final long PLAN_NS = 200_000_000;

    /** A broker that has returned begins to take its copies back within this time. */
    private static final long SETTLE_NS = 5_000_000_000L;

    /** How often a tick may look at a broker or a group. The search for one copy's target looks at every broker. */
    private static final int LOOKS_IN_A_TICK = 1 << 15;

    private final Leadership leadership;
    private final RootState root;
    private final ClosedSegments closed;
    private final Copies copies;
    private final Sessions sessions;
    private final SettingsInForce.Follower settings;
    /** A member is away while it drains or its copies do not count. */
    private final Absences absences = new Absences();

    private final CopyOrders orders;
    private final RepairQueues queues;
    private final RepairTargets targets;
    private final OncePerTurn planning;
    private final Map<Holders, Need> needs = new HashMap<>();

    /** The segments that commits wait for. They go before all others, and do not wait for a holder to come back. */
    private final Supplier<long[]> awaited;

    /** A group stays in the round for as long as its turns give orders. */
    private final PriorityQueue<Turn> round = new PriorityQueue<>(Comparator.comparingInt(Turn::copies)
            .thenComparingLong(Turn::spread)
            .thenComparingInt(Turn::sourceOrders)
            .thenComparingInt(turn -> -turn.unordered));

    /** Those of this round that have fewer copies than others in it. */
    private final ArrayDeque<Need> urgent = new ArrayDeque<>();

    private long looksLeft;
    private Object standing = new Object();
    private Map<Integer, Member> members = Map.of();
    private long usualDelayNs;
    private long delayNs;
    private long takenBack;
    private long settledNs;
    private boolean lossReported;

    /** All that decides whether a group lacks a copy. */
    private record Standing(
            Map<Integer, Member> members, Set<Integer> present, Set<Integer> staying, boolean twoRacks, int faults) {}

    private record Turn(Need need, int copies, long spread, int sourceOrders, int unordered) {}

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
        this.settledNs = leadership.loop().nowNs();
        this.takenBack = copies.takenBack();
        this.sessions = new Sessions(leadership.loop(), new Routes());
        this.settings = new SettingsInForce.Follower(
                settings, inForce -> usualDelayNs = inForce.get(StoreSettings.REPAIR_DELAY));
        this.orders = new CopyOrders(leadership.loop(), settings, this::storeOf);
        this.queues = new RepairQueues(leadership.loop(), orders);
        this.targets = new RepairTargets(closed, copies, retention, orders, queues, () -> looksLeft -= members.size());
        this.planning = new OncePerTurn(leadership.loop(), this::plan);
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
        delayNs = usualDelayNs + leadership.heldBackNs();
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
                needs.clear();
            }
            takenBack = copies.takenBack();
            settledNs = leadership.loop().nowNs() + SETTLE_NS;
        }
    }

    private void plan() {
        if (!leadership.isActive() || looksLeft <= 0) {
            return;
        }
        followStanding();
        queues.follow(members, root.view().hasFormat(7));
        if (round.isEmpty()) {
            beginRound();
        } else {
            repeatUrgent();
        }
        int turns = round.size();
        giveAwaited();
        while (looksLeft > 0 && !round.isEmpty()) {
            Turn turn = round.remove();
            looksLeft -= turn.copies;
            if (sourceOrders(turn.need) > turn.sourceOrders || giveOne(turn.need)) {
                round.add(turnOf(turn.need));
            }
        }
        looksLeft -= members.size() + turns;
    }

    private void beginRound() {
        needs.keySet().removeIf(group -> group.size() == 0);
        List<Need> found = new ArrayList<>();
        for (Holders group : closed.groups()) {
            Need need = group.wholeUnder == standing ? null : needs.computeIfAbsent(group, this::needOf);
            if (need != null) {
                found.add(need);
                round.add(turnOf(need));
            }
        }
        int most = found.stream().mapToInt(need -> need.staying.size()).max().orElse(0);
        urgent.clear();
        found.stream().filter(need -> need.staying.size() < most).forEach(urgent::add);
    }

    private @Nullable Need needOf(Holders group) {
        List<Member> staying = group.nodes
                .intStream()
                .mapToObj(members::get)
                .filter(this::isStaying)
                .toList();
        if (isWanting(staying)) {
            return new Need(group, staying);
        }
        group.wholeUnder = standing;
        return null;
    }

    private Turn turnOf(Need need) {
        return new Turn(
                need,
                need.staying.size(),
                copies.placement().spread(need.staying),
                sourceOrders(need),
                need.group.size() - queues.ordersOf(need.group));
    }

    private int sourceOrders(Need need) {
        return need.staying.stream().mapToInt(queues::ordersFrom).sum();
    }

    /** Last copies must not wait for a long round to come back. The others keep half of the tick, unless these use it to give orders. */
    private void repeatUrgent() {
        urgent.removeIf(need -> need.group.size() == 0);
        for (long left = Math.min(urgent.size(), looksLeft / members.size() / 2); left > 0; left--) {
            round.add(turnOf(urgent.element()));
            urgent.add(urgent.remove());
        }
    }

    private boolean isIdle() {
        return orders.underWay.isEmpty() && round.isEmpty();
    }

    private void giveAwaited() {
        for (long id : awaited.get()) {
            Holders group = closed.groupOf(id);
            if (group != null && looksLeft > 0 && !queues.isOrdered(id)) {
                give(new Need(group, copies.counting(group.nodes)), closed.get(id));
            }
        }
    }

    /** A group that cannot be copied has one order at a time, or it would fill the queues. */
    private boolean giveOne(Need need) {
        int size = need.group.size();
        if (queues.ordersOf(need.group) >= (need.isFailing ? Math.min(1, size) : size)) {
            return false;
        }
        // At random, so that a segment that cannot be copied now does not hold up the others.
        int first = leadership.loop().random().nextInt(size);
        for (int i = 0; i < size; i++, looksLeft--) {
            long id = need.group.segment((first + i) % size);
            if (!queues.isOrdered(id)) {
                return give(need, closed.get(id));
            }
        }
        return false;
    }

    private boolean give(Need need, Closed segment) {
        looksLeft -= RepairTargets.FOR_A_GROUP;
        Member target = targets.choose(need, segment);
        if (target != null) {
            queues.send(new Order(target, need.group, segment, 0), failure -> {
                if (failure == null) {
                    need.isFailing = false;
                    planning.request();
                } else {
                    need.isFailing |= failure.code() != Failure.Code.TRIMMED && !BrokerRoom.isFullOrFailed(failure);
                }
            });
        }
        return target != null;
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
