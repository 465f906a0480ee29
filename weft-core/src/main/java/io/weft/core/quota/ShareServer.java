package io.weft.core.quota;

import io.weft.core.host.Setting;
import io.weft.core.quota.ShareMessages.AskShares;
import io.weft.core.quota.ShareMessages.Claim;
import io.weft.core.quota.ShareMessages.Share;
import io.weft.core.quota.ShareMessages.Shares;
import io.weft.protocol.memory.Pace;
import io.weft.protocol.quota.Allowance;
import io.weft.protocol.quota.Direction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.ToLongBiFunction;

/**
 * One leader's division of all the rates that are in use. It is soft state, which the next leader has again after one period. The
 * period grows with the reports, so the leader's work has a bound however many nodes and users there are.
 */
final class ShareServer {
    private static final int REPORTS_IN_TICK = 256;
    private static final int CLAIMS_IN_TICK = 8192;

    private final ToLongBiFunction<String, Direction> quotas;
    private final LongSupplier clockNs;
    private final Map<Key, RateDivider> dividers = new HashMap<>();
    private final Set<Integer> reporters = new HashSet<>();
    private long periodNs = Pace.TICK_NS;
    private long sweptNs;

    private record Key(String user, Direction direction) {}

    ShareServer(ToLongBiFunction<String, Direction> quotas, LongSupplier clockNs) {
        this.quotas = quotas;
        this.clockNs = clockNs;
        this.sweptNs = clockNs.getAsLong();
    }

    Shares answer(AskShares ask, int members) {
        long nowNs = clockNs.getAsLong();
        if (nowNs - sweptNs > 2 * periodNs) {
            sweep(nowNs);
        }
        reporters.add(ask.node());
        return new Shares(
                ask.claims().stream()
                        .map(claim -> new Share(share(ask.node(), claim, members, nowNs)))
                        .toList(),
                periodNs);
    }

    private double share(int node, Claim claim, int members, long nowNs) {
        long quota = quotas.applyAsLong(claim.user(), claim.direction());
        if (quota == Setting.UNLIMITED) {
            return Allowance.UNLIMITED;
        }
        // The first reports are of the period before.
        return dividers.compute(
                        new Key(claim.user(), claim.direction()),
                        (key, known) -> known != null && known.bytesPerS() == quota
                                ? known
                                : new RateDivider(quota, nowNs - periodNs))
                .share(node, claim, members, periodNs, nowNs);
    }

    private void sweep(long nowNs) {
        dividers.values().removeIf(divider -> divider.expire(periodNs, nowNs));
        long claims = dividers.values().stream().mapToLong(RateDivider::nodes).sum();
        periodNs = Pace.TICK_NS * (1 + Math.max(reporters.size() / REPORTS_IN_TICK, claims / CLAIMS_IN_TICK));
        reporters.clear();
        sweptNs = nowNs;
    }
}
