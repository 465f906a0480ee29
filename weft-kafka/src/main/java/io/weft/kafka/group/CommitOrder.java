package io.weft.kafka.group;

import io.weft.client.GroupInfo.Offset;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a member's commit that was left on an abandoned connection from undoing a later one. An offset moves back only
 * through the connection that last set it or a newer one. If another coordinator set it, the connection must be newer than
 * the takeover. It has an entry for each partition at most, and a new generation needs none.
 */
final class CommitOrder {
    private final Map<String, Latest> latest = new HashMap<>();

    private record Latest(long offset, long connectedNs) {}

    /** Notes the offsets and returns true, unless one of them may be stale. Times are {@link System#nanoTime}. */
    boolean admit(Map<String, Offset> offsets, long connectedNs) {
        for (Map.Entry<String, Offset> entry : offsets.entrySet()) {
            Latest known = latest.get(entry.getKey());
            if (known != null && entry.getValue().offset() < known.offset && connectedNs - known.connectedNs < 0) {
                return false;
            }
        }
        offsets.forEach((name, offset) -> latest.merge(
                name,
                new Latest(offset.offset(), connectedNs),
                (old, next) -> connectedNs - old.connectedNs < 0 ? new Latest(next.offset, old.connectedNs) : next));
        return true;
    }

    void clear() {
        latest.clear();
    }
}
