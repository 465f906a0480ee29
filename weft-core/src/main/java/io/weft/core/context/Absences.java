package io.weft.core.context;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * For how long each of some nodes has been away, in all. That is forgotten only once a node has stayed for a whole delay, so the
 * absences of one that keeps restarting add up.
 */
public final class Absences {
    private final Map<Integer, Absence> absences = new HashMap<>();
    private long followedNs;

    /** How long a node has been away in all, and for how long that has been over. */
    private record Absence(long totalNs, long overNs) {}

    /** Notes which of the nodes are present now, and forgets all other nodes. */
    public void follow(long nowNs, Collection<Integer> nodes, IntPredicate isPresent, long delayNs) {
        long passedNs = nowNs - followedNs;
        followedNs = nowNs;
        absences.keySet().retainAll(nodes);
        for (int node : nodes) {
            Absence last = absences.get(node);
            if (!isPresent.test(node)) {
                absences.put(node, new Absence(last == null ? 0 : last.totalNs + passedNs, 0));
            } else if (last != null && last.overNs < delayNs) {
                absences.put(node, new Absence(last.totalNs, last.overNs + passedNs));
            } else {
                absences.remove(node);
            }
        }
    }

    /** Whether a node's absences come to the delay. It may be present again. */
    public boolean reach(int node, long delayNs) {
        Absence absence = absences.get(node);
        return absence != null && absence.totalNs >= delayNs;
    }
}
