package io.weft.protocol.net;

import io.weft.protocol.time.Times;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Which servers a client has found silent, on whichever of its loops and connections. All its choices of a server ask here, so that it waits
 * for one silence and not for each in turn. A rack often fails whole, so the others in a silent server's rack are doubted too, unless one
 * of them has been heard meanwhile. It affects only speed. Any thread may use it.
 */
public final class Silences {
    /** By then a client has learnt the cluster's own verdict. */
    private static final long DOUBTED_NS = Times.LONG_RETRY_NS;

    private static final long NEVER = Long.MIN_VALUE;

    /** From the best choice to the worst. */
    public enum Doubt {
        NONE,
        ITS_RACK,
        ITSELF
    }

    /** A server or a rack. */
    private static final class Signs {
        volatile long heardNs = NEVER;
        /** What is heard after this ends the doubt. */
        volatile long silentNs = NEVER;

        volatile long doubtedUntilNs = NEVER;

        void doubt(long sinceNs, long nowNs) {
            silentNs = Math.max(silentNs, sinceNs);
            doubtedUntilNs = nowNs + DOUBTED_NS;
        }

        boolean isDoubted(long nowNs) {
            return nowNs < doubtedUntilNs && heardNs <= silentNs;
        }
    }

    private final Map<String, Signs> servers = new ConcurrentHashMap<>();
    private volatile Map<String, Signs> rackByServer = Map.of();
    private Map<String, Signs> racks = Map.of();

    /** Names the rack of each server that is up, or of none if they do not differ. */
    public synchronized void setRacks(Map<String, String> byServer) {
        Map<String, Signs> named = new HashMap<>();
        Map<String, Signs> next = new HashMap<>();
        byServer.forEach((server, rack) ->
                next.put(server, named.computeIfAbsent(rack, unused -> racks.getOrDefault(rack, new Signs()))));
        racks = named;
        rackByServer = next;
    }

    public void onHeard(String server, long nowNs) {
        signsOf(server).heardNs = nowNs;
        Signs rack = rackByServer.get(server);
        if (rack != null) {
            rack.heardNs = nowNs;
        }
    }

    /** The caller has waited for it in vain, or has lost its connection. */
    public void onSilent(String server, long nowNs) {
        Signs signs = signsOf(server);
        long lastWordNs = Math.max(signs.heardNs, nowNs - Times.TICK_NS);
        signs.doubt(nowNs, nowNs);
        Signs rack = rackByServer.get(server);
        if (rack != null) {
            // The last frames of a rack that has failed arrive at slightly different times.
            rack.doubt(nowNs - (nowNs - lastWordNs) / 2, nowNs);
        }
    }

    public Doubt doubt(String server, long nowNs) {
        Signs own = servers.get(server);
        if (own != null && own.isDoubted(nowNs)) {
            return Doubt.ITSELF;
        }
        Signs rack = rackByServer.get(server);
        return rack != null && rack.isDoubted(nowNs) ? Doubt.ITS_RACK : Doubt.NONE;
    }

    /** Goes round a list from some index, and gives that of the first of the least doubted. It takes a tried one only if all are. */
    public int next(List<String> choices, int from, Predicate<String> isTried, long nowNs) {
        int best = Math.floorMod(from, choices.size());
        int leastDoubt = Integer.MAX_VALUE;
        for (int i = 0; i < choices.size() && leastDoubt > 0; i++) {
            int index = Math.floorMod(from + i, choices.size());
            int doubt = doubt(choices.get(index), nowNs).ordinal();
            if (doubt < leastDoubt && !isTried.test(choices.get(index))) {
                best = index;
                leastDoubt = doubt;
            }
        }
        return best;
    }

    private Signs signsOf(String server) {
        Signs known = servers.get(server);
        return known != null ? known : servers.computeIfAbsent(server, unused -> new Signs());
    }
}
