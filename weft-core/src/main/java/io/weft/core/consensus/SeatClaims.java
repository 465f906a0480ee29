package io.weft.core.consensus;

import io.weft.protocol.net.Loop;
import java.util.HashMap;
import java.util.Map;

/**
 * At which address each node has lately asked how things stand. A cold start gives a process its seat's old identity on the strength
 * of the answers, so only one process of a node may get them. Another one joins through a leader, which gives it a new identity.
 */
final class SeatClaims {
    /** Ample for the others to elect a leader. It is also how long a node that has moved may have to wait. */
    private static final int TICKS = 40 * RaftContext.TIMEOUT_TICKS;

    private record Claim(String address, long sinceNs) {}

    private final Loop loop;
    private final long lastingNs;
    private final Map<Integer, Claim> claims = new HashMap<>();

    SeatClaims(RaftContext context) {
        this.loop = context.loop();
        this.lastingNs = TICKS * context.tickNs();
    }

    /** False if the node has one at another address. */
    boolean claim(int node, String address) {
        Claim known = claims.get(node);
        if (known != null && !known.address.equals(address) && loop.nowNs() - known.sinceNs < lastingNs) {
            return false;
        }
        claims.put(node, new Claim(address, loop.nowNs()));
        return true;
    }

    /** A leader has been elected. */
    void clear() {
        claims.clear();
    }
}
