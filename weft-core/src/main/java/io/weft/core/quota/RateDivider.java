package io.weft.core.quota;

import io.weft.core.quota.ShareMessages.Claim;
import io.weft.protocol.memory.Pace;
import java.util.HashMap;
import java.util.Map;

/**
 * Divides one rate of one user among the nodes, in constant time for each report.
 *
 * <p>A node's share follows its demand: what it has used, and more if that was too little. Shares are always a
 * period old, so together they miss the quota. A balance of what was due and not used corrects that, which makes the mean exact.
 */
final class RateDivider {
    /** The balance is spread over so many periods. */
    private static final int SETTLING_PERIODS = 4;

    private static final int MOST_SAVED_PERIODS = 2;
    private static final int MOST_OWED_PERIODS = 40;

    /** A node that misses so many reports no longer counts. */
    private static final int SILENT_PERIODS = 3;

    /** A user in debt still gets this part of its quota, so that its clients do not time out. */
    private static final double LEAST_PART = 0.25;

    /** A node that was never short still asks for this part of an even share more. */
    private static final double HEADROOM = 1.0 / 16;

    private final long bytesPerS;
    private final Map<Integer, Demand> demands = new HashMap<>();
    private double demandedBytesPerS;
    private double givenBytesPerS;
    /** How many nodes are short, counting each by the part of the time. */
    private double throttled;

    private double balanceBytes;
    private long balancedNs;

    private record Demand(double bytesPerS, double givenBytesPerS, double throttled, long heardNs) {}

    RateDivider(long bytesPerS, long nowNs) {
        this.bytesPerS = bytesPerS;
        this.balancedNs = nowNs;
    }

    long bytesPerS() {
        return bytesPerS;
    }

    int nodes() {
        return demands.size();
    }

    /** Takes a node's report, and returns its rate until the next. */
    double share(int node, Claim claim, int members, long periodNs, long nowNs) {
        settle(claim.paidBytes(), periodNs, nowNs);
        Demand last = demands.remove(node);
        if (last != null) {
            count(last, -1);
        }
        int nodes = demands.size() + 1;
        if (claim.isIdle()) {
            return (double) bytesPerS / members;
        }
        double usedBytesPerS = Math.max(0, claim.paidBytes()) * 1e9 / Math.max(Pace.TICK_NS, claim.elapsedNs());
        double demand = usedBytesPerS * (1 + claim.throttled())
                + bytesPerS * Math.max(claim.throttled() / (throttled + 1), HEADROOM / nodes);

        double correction = balanceBytes * 1e9 / (SETTLING_PERIODS * periodNs);
        double divided = Math.max(LEAST_PART * bytesPerS, bytesPerS + correction);
        // A user within its quota has room at every node, for load that moves there.
        double room = Math.max(0, correction);
        double due = divided * demand / (demandedBytesPerS + demand) + room / nodes;
        // Others give up their part only at their next reports. Without waiting for that, a crowd that wakes would get
        // many quotas.
        double free =
                Math.max(divided + room - givenBytesPerS, bytesPerS * Math.max(1.0 / members, LEAST_PART / nodes));
        double given = Math.min(due, free);
        Demand next = new Demand(demand, given, claim.throttled(), nowNs);
        demands.put(node, next);
        count(next, 1);
        return given;
    }

    /** Forgets silent nodes. Returns whether nothing is left to remember. */
    boolean expire(long periodNs, long nowNs) {
        demands.values().removeIf(demand -> nowNs - demand.heardNs > SILENT_PERIODS * periodNs);
        demandedBytesPerS = 0;
        givenBytesPerS = 0;
        throttled = 0;
        demands.values().forEach(demand -> count(demand, 1));
        return demands.isEmpty() && balanceBytes + dueBytes(nowNs - balancedNs) >= 0;
    }

    private void count(Demand demand, int sign) {
        demandedBytesPerS += sign * demand.bytesPerS;
        givenBytesPerS += sign * demand.givenBytesPerS;
        throttled += sign * demand.throttled;
    }

    private void settle(long paidBytes, long periodNs, long nowNs) {
        double balance = balanceBytes + dueBytes(nowNs - balancedNs) - paidBytes;
        balanceBytes = Math.max(
                -dueBytes(MOST_OWED_PERIODS * periodNs), Math.min(dueBytes(MOST_SAVED_PERIODS * periodNs), balance));
        balancedNs = nowNs;
    }

    private double dueBytes(long timeNs) {
        return timeNs / 1e9 * bytesPerS;
    }
}
