package io.weft.core.catalog;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.CatalogMessages.RetireSegments;
import io.weft.core.cluster.Member;
import io.weft.core.cluster.SettingsInForce;
import io.weft.core.host.Settings;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.segment.StoreMessages;
import io.weft.core.segment.StoreSettings;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's work of getting every closed segment back to f+1 copies on brokers that are staying.
 *
 * <p>It only gives orders: the broker that makes a copy reports it to the catalog itself. A broker has one order at a
 * time and paces itself. So has a group of holders, whose new copies go to a few brokers anywhere on the ring. Segments with
 * the fewest copies go first. Planning looks at groups, never at segments.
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

    private final Leadership leadership;
    private final RootState root;
    private final ClosedSegments closed;
    private final Supplier<String> lossMessage;
    private final Sessions sessions;
    private final SettingsInForce.Follower settings;
    private final long bytesPerSecond;
    /** Since when members have been down or draining. One that is only restarting is both, for a moment. */
    private final Map<Integer, Long> leavingSinceNs = new HashMap<>();

    /** The brokers that have an order, and the group that each copies from. */
    private final Map<Member, Holders> busy = new HashMap<>();

    /** Brokers whose last order failed, and which are passed over for a while. */
    private final Set<Member> resting = new HashSet<>();

    private Map<Integer, Member> members = Map.of();
    private ReplicaPlacement placement = new ReplicaPlacement(List.of(), 1);
    private long delayNs;
    private boolean lossReported;

    /** A group that lacks a copy, and those of its holders that will do. */
    private record Need(Holders group, List<Member> staying) {}

    private Repairs(
            Leadership leadership, Settings settings, RootState root, ClosedSegments closed, Supplier<String> loss) {
        this.leadership = leadership;
        this.root = root;
        this.closed = closed;
        this.lossMessage = loss;
        this.sessions = new Sessions(leadership.loop(), new Routes());
        this.settings =
                new SettingsInForce.Follower(settings, inForce -> delayNs = inForce.get(StoreSettings.REPAIR_DELAY));
        this.bytesPerSecond = settings.get(StoreSettings.REPAIR_RATE);
    }

    static void lead(
            Leadership leadership, Settings settings, RootState root, ClosedSegments closed, Supplier<String> loss) {
        Repairs repairs = new Repairs(leadership, settings, root, closed, loss);
        leadership.every(PLAN_NS, () -> {
            repairs.closeOnDraining();
            repairs.plan();
        });
        leadership.onEnd(repairs.sessions::close);
    }

    private void closeOnDraining() {
        followMembers();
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
        if (members != root.view().members()) {
            members = root.view().members();
            placement = new ReplicaPlacement(members.values(), root.faults() + 1);
            for (Member member : members.values()) {
                if (member.up() && !member.draining()) {
                    leavingSinceNs.remove(member.id());
                } else {
                    leavingSinceNs.putIfAbsent(member.id(), leadership.loop().nowNs());
                }
            }
        }
    }

    private void plan() {
        if (!leadership.isActive()) {
            return;
        }
        settings.onView(root.view());
        followMembers();
        if (closed.orphans() > 0 && !lossReported) {
            LOG.error("Data is missing: {}", lossMessage.get());
        }
        lossReported = closed.orphans() > 0;
        List<Need> needs = new ArrayList<>();
        for (Holders group : closed.groups()) {
            List<Member> staying = group.nodes
                    .intStream()
                    .mapToObj(members::get)
                    .filter(this::isStaying)
                    .toList();
            if (staying.size() <= root.faults()) {
                needs.add(new Need(group, staying));
            }
        }
        needs.sort(Comparator.comparingInt(need -> need.staying.size()));
        Set<Holders> copying = new HashSet<>();
        busy.forEach((target, group) -> {
            if (target.equals(members.get(target.id()))) {
                copying.add(group);
            }
        });
        for (Need need : needs) {
            if (copying.contains(need.group)) {
                continue;
            }
            int from = ReplicaPlacement.anywhere(need.group.nodes.hashCode() * TARGETS_FOR_A_GROUP
                    + leadership.loop().random().nextInt(TARGETS_FOR_A_GROUP));
            List<Member> chosen = placement.extend(need.staying, from, member -> !resting.contains(member));
            if (chosen.size() > need.staying.size()
                    && busy.putIfAbsent(chosen.get(need.staying.size()), need.group) == null) {
                // At random, so that a segment that cannot be copied now does not hold up the others.
                int index = leadership.loop().random().nextInt(need.group.size());
                order(chosen.get(need.staying.size()), closed.get(need.group.segment(index)));
            }
        }
    }

    private boolean isStaying(Member member) {
        long nowNs = leadership.loop().nowNs();
        return nowNs - leavingSinceNs.getOrDefault(member.id(), nowNs) < delayNs;
    }

    private void order(Member target, Closed segment) {
        long timeoutNs = ORDER_SLACK_NS + 4_000_000_000L * segment.length() / Math.min(bytesPerSecond, YIELDING_RATE);
        sessions.to(new Endpoint(target.address(), Service.STORE, StoreMessages.SYSTEM_LANE))
                .call(
                        new StoreMessages.Repair(segment.id(), segment.kind(), segment.length(), segment.mark()),
                        timeoutNs,
                        done -> {
                            busy.remove(target);
                            plan();
                        },
                        failure -> {
                            busy.remove(target);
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
