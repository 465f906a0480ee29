package io.weft.core.access;

import io.weft.protocol.front.Status;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** When each node's certificate ends, as it has told {@link NodeKeys}. */
final class CertificateEnds {
    private static final Duration NOTICE = Duration.ofDays(30);

    private final SortedMap<Integer, Long> endsMs = new TreeMap<>();

    record End(int node, long endMs) {}

    /** 0 stands for an end that is not known. */
    void set(int node, long endMs) {
        endsMs.compute(node, (key, before) -> endMs == 0 ? null : endMs);
    }

    boolean hasPassed(int node, long wallMs) {
        return endsMs.getOrDefault(node, Long.MAX_VALUE) < wallMs;
    }

    List<End> save() {
        return endsMs.entrySet().stream()
                .map(end -> new End(end.getKey(), end.getValue()))
                .toList();
    }

    void load(List<End> saved) {
        endsMs.clear();
        saved.forEach(end -> set(end.node, end.endMs));
    }

    List<Status.Warning> warnings(long wallMs) {
        return save().stream()
                .filter(end -> end.endMs - wallMs < NOTICE.toMillis())
                .map(end -> new Status.Warning(
                        end.node,
                        "certificate",
                        "its certificate " + (hasPassed(end.node, wallMs) ? "ended" : "ends") + " at "
                                + Instant.ofEpochMilli(end.endMs) + ". Restart it with a new one"))
                .toList();
    }
}
