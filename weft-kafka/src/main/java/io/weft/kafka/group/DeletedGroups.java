package io.weft.kafka.group;

import io.weft.kafka.common.Caller;
import java.util.LinkedHashMap;
import java.util.Map;

/** When the latest groups were deleted here, by {@link System#nanoTime}. A request that was sent before must not bring one back. */
final class DeletedGroups {
    /** Beyond this many, the earliest is forgotten. */
    private static final int MAX_GROUPS = 4096;

    private final Map<String, Long> deletedNs = new LinkedHashMap<>();

    void add(String group) {
        deletedNs.remove(group);
        deletedNs.put(group, System.nanoTime());
        if (deletedNs.size() > MAX_GROUPS) {
            deletedNs.remove(deletedNs.keySet().iterator().next());
        }
    }

    boolean mayFollow(Caller caller, String group) {
        Long atNs = deletedNs.get(group);
        return atNs != null && caller.silentSinceNs().stream().anyMatch(sinceNs -> sinceNs - atNs < 0);
    }
}
