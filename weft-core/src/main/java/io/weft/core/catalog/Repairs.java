package io.weft.core.catalog;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.CatalogMessages.RetireSegments;
import io.weft.core.cluster.Absences;
import io.weft.core.cluster.ReplicaPlacement;
import io.weft.core.cluster.SettingsInForce;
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
import io.weft.protocol.wire.Failure;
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
 */
final class Repairs {
    private static final Logger LOG = LoggerFactory.getLogger(Repairs.class);
    private static final long PLAN_NS = 200_000_000;
    /** A group's copies go to this many brokers. More would spread the load further, and make more groups. */
    private static final int TARGETS_FOR_A_GROUP = 8;

    private static final long REST_NS = 1_000_000_000;
    private static final long ORDER_SLACK_NS = 20_000_000_000L;
    /** Repair yields to appends, so on a busy broker it may copy only this many bytes a second. */
    private static final long YIELDING_RATE = 4 << 20;

    /** A short repair disturbs publishers least with one order at a time. A long one must end. */
    private static final long PATIENCE_NS = 10_000_000_000L;

    private final Leadership leadership;
    private final RootState root;
    private final ClosedSegments closed;
    private final Copies copies;
    private final Retention retention;
    private final Sessions sessions;
    private final SettingsInForce.Follower settings;
    private final long bytesPerSecond;
    /** A member is away while it drains or its copies do not count. */
    private final Absences absences = new Absences();

    private final List<Order> orders = new ArrayList<>();

    /** Brokers whose last order failed, and which are passed over for a while. */
    private final Set<Member> resting = new HashSet<>();

    private Map<Integer, Member> members = Map.of();
    private long delayNs;
    /** When there was last no order to give or wait for. */
    private long idleNs;

    private boolean lossReported;

    private record Order(Member target, Holders group, Closed segment) {}

    /** A group that lacks a copy, and those of its holders that will do. */
    private record Need(Holders group, List<Member> staying) {}

    Repairs(
            Leadership leadership,
            Settings settings,
            RootState root,
            ClosedSegments closed,
            Copies copies,
            Retention retention) {
        this.leadership = leadership;
        this.root = root;
        this.closed = closed;
        this.copies = copies;
        this.retention = retention;
        this.idleNs = leadership.loop().nowNs();
        this.sessions = new Sessions(leadership.loop(), new Routes());
        this.settings =
                new SettingsInForce.Follower(settings, inForce -> delayNs = inForce.get(StoreSettings.REPAIR_DELAY));
        this.bytesPerSecond = settings.get(StoreSettings.REPAIR_RATE);
    }

    void start(Supplier<String> lossMessage) {
        leadership.every(PLAN_NS, () -> {
            followMembers();
            closeOnDraining();
            if (closed.orphans() > 0 && !lossReported) {
                LOG.error("Data is missing: {}", lossMessage.get());
            }
            lossReported = closed.orphans() > 0;
            plan();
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

    private void closeOnDraining() {
        if (members.values().stream().anyMatch(Member::draining)) {
            long[] segments = root.view().unclosedSegments().values().stream()
                    .filter(segment -> !segment.closing() && isOnDraining(segment))
                    .mapToLong(SegmentInfo::id)
                    .toArray();
            if (segments.length > 0) {
                leadership.submit(new RetireSegments(segments));
            }
        }
    }

    private boolean isOnDraining(SegmentInfo segment) {
        return segment.replicas().stream()
                .map(replica -> members.get(replica.node()))
                .anyMatch(member -> member != null && member.draining());
    }

    private void followMembers() {
        settings.onView(root.view());
        members = root.view().members();
        Set<Integer> present = members.values().stream()
                .filter(this::isPresent)
                .map(Member::id)
                .collect(Collectors.toSet());
        absences.follow(leadership.loop().nowNs(), members.keySet(), present::contains, delayNs);
    }

    private void plan() {
        if (!leadership.isActive()) {
            return;
        }
        members = root.view().members();
        List<Need> needs = new ArrayList<>();
        for (Holders group : closed.groups()) {
            List<Member> staying = group.nodes
                    .intStream()
                    .mapToObj(members::get)
                    .filter(this::isStaying)
                    .toList();
            if (isWanting(staying)) {
                needs.add(new Need(group, staying));
            }
        }
        needs.sort(Comparator.<Need>comparingInt(need -> need.staying.size())
                .thenComparingLong(need -> copies.placement().spread(need.staying)));
        boolean several = leadership.loop().nowNs() - idleNs > PATIENCE_NS;
        give(needs, several);
        idleNs = orders.isEmpty() ? leadership.loop().nowNs() : idleNs;
    }

    /** Gives each group one more order, where it and a broker have room. */
    private void give(List<Need> needs, boolean several) {
        Map<Member, RepairLoad> ofTargets = new HashMap<>();
        Map<Holders, RepairLoad> ofGroups = new HashMap<>();
        Set<Long> segments = new HashSet<>();
        Consumer<Order> count = order -> {
            ofTargets.computeIfAbsent(order.target, key -> new RepairLoad()).add(order.segment.length());
            if (order.target.equals(members.get(order.target.id()))) {
                ofGroups.computeIfAbsent(order.group, key -> new RepairLoad()).add(order.segment.length());
                segments.add(order.segment.id());
            }
        };
        orders.forEach(count);
        for (Need need : needs) {
            if (!several && ofGroups.containsKey(need.group)) {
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
            Member target = target(need, segment);
            if (target != null && hasRoom.test(ofTargets.get(target))) {
                Order order = new Order(target, need.group, segment);
                count.accept(order);
                send(order);
            }
        }
    }

    /** A broker is taken beyond its {@code retention.bytes} only if no other will do, and beyond twice that as a last resort. */
    private @Nullable Member target(Need need, Closed segment) {
        int from = ReplicaPlacement.anywhere(need.group.nodes.hashCode() * TARGETS_FOR_A_GROUP
                + leadership.loop().random().nextInt(TARGETS_FOR_A_GROUP));
        Predicate<Member> usable = member -> copies.counts(member.id()) && !resting.contains(member);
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
        long bytes = closed.batchBytesOn(member.id()) + closed.uncountedBytesOn(member.id()) + segment.length();
        return segment.kind() != Kind.BATCHES || bytes / limits <= retention.limitOf(member.id());
    }

    /** Racks can wait until no holder is restarting. */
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

    private Session storeOf(Member broker) {
        return sessions.to(new Endpoint(broker.address(), Service.STORE, StoreMessages.SYSTEM_LANE));
    }

    private void send(Order order) {
        Member target = order.target;
        Closed segment = order.segment;
        orders.add(order);
        long timeoutNs = ORDER_SLACK_NS + 4_000_000_000L * segment.length() / Math.min(bytesPerSecond, YIELDING_RATE);
        storeOf(target)
                .call(
                        new StoreMessages.Repair(segment.id(), segment.kind(), segment.length(), segment.mark()),
                        timeoutNs,
                        done -> {
                            orders.remove(order);
                            plan();
                        },
                        failure -> {
                            orders.remove(order);
                            if (failure.code() != Failure.Code.TRIMMED && resting.add(target)) {
                                LOG.info(
                                        "Node {} did not copy segment {}: {}",
                                        target.id(),
                                        segment.id(),
                                        failure.message());
                                leadership.loop().schedule(REST_NS, () -> resting.remove(target));
                            }
                        });
    }
}
