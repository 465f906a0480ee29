package io.weft.kafka.group;

import io.weft.kafka.common.Caller;
import java.util.LinkedHashMap;
import java.util.Map;

/** When something last happened to each of the latest groups, by {@link System#nanoTime}. */
final class GroupTimes {
    /** Beyond this many, the earliest is forgotten. */
    private static final int MAX_GROUPS = 4096;

    private final Map<String, Long> timesNs = new LinkedHashMap<>();

    void add(String group) {
        timesNs.remove(group);
        timesNs.put(group, System.nanoTime());
        if (timesNs.size() > MAX_GROUPS) {
            timesNs.remove(timesNs.keySet().iterator().next());
        }
    }

    /** Whether that may have been after a request was sent. */
    boolean mayFollow(Caller caller, String group) {
        Long atNs = timesNs.get(group);
        return atNs != null && caller.wasSilentAt(atNs);
    }
}
