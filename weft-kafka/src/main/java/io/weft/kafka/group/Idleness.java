package io.weft.kafka.group;

import io.weft.client.GroupInfo;
import io.weft.client.GroupInfo.Offset;
import io.weft.protocol.group.GroupMessages;
import java.util.HashMap;
import java.util.Map;

/**
 * How many sweeps in a row have found a group empty and unused. The count is stored with the group, so it outlives
 * coordinators, and neither a stopped cluster nor a step of a clock adds to it.
 */
final class Idleness {
    private static final String NAME = "#idle";

    private long sweeps;
    private boolean hasOffsets;

    Idleness(Map<String, Offset> stored) {
        sweeps = stored.getOrDefault(NAME, new Offset(0, "")).offset();
        note(stored);
    }

    /** Whether only Kafka's clients use a group. Weft's own never expire. */
    static boolean applies(GroupInfo group) {
        return group.position().isEmpty()
                && (group.offsets().containsKey(NAME) || group.offsets().containsKey(Roster.NAME));
    }

    /** Adds to a write that the group is in use. */
    Map<String, Offset> onUse(Map<String, Offset> write) {
        sweeps = 0;
        note(write);
        Map<String, Offset> all = new HashMap<>(write);
        all.put(NAME, new Offset(0, ""));
        return all;
    }

    /** The write that counts a sweep, or ends the group. One with no offsets has nothing to keep, and lasts for one. */
    Map<String, Offset> onSweep(long limit) {
        boolean ends = ++sweeps > (hasOffsets ? limit : 1);
        return Map.of(ends ? GroupMessages.FORGET : NAME, new Offset(sweeps, ""));
    }

    private void note(Map<String, Offset> offsets) {
        hasOffsets |= offsets.keySet().stream().anyMatch(name -> !name.startsWith("#"));
    }
}
