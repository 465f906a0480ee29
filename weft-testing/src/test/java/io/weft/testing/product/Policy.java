package io.weft.testing.product;

import java.util.Map;
import java.util.TreeMap;

/** What the manual says that the settings of a topic, or of the log, keep. Times are written in seconds, and sizes in KiB. */
record Policy(Map<String, String> settings) {
    static final Policy NONE = new Policy(Map.of());
    static final String TIME = "retention.time";
    static final String BYTES = "retention.bytes";
    static final String COMPACT = "compact";
    static final String TOMBSTONES = "delete.retention.ms";
    static final String KEYS = "index.keys";
    static final String CONDITIONAL = "conditional";
    static final String CLEANUP = "kafka.cleanup.policy";

    Policy with(Map<String, String> changes) {
        Map<String, String> next = new TreeMap<>(settings);
        next.putAll(changes);
        next.values().removeIf("default"::equals);
        if (!next.containsKey(COMPACT)) {
            next.remove(CLEANUP);
        }
        return new Policy(next);
    }

    boolean compacts() {
        return settings.containsKey(COMPACT);
    }

    boolean outlivesLog() {
        return compacts() || settings.containsKey(TIME) || settings.containsKey(BYTES);
    }

    boolean hasFiles() {
        return outlivesLog() || settings.containsKey(KEYS) || settings.containsKey(CONDITIONAL);
    }

    boolean inheritsTime() {
        return !compacts() && !settings.containsKey(TIME);
    }

    boolean expires(long ageNs) {
        return ageNs >= limit(TIME, "s", 1_000_000_000);
    }

    boolean isFilledBy(long bytes) {
        return bytes >= limit(BYTES, "KiB", 1024);
    }

    boolean dropsTombstone(long ageNs) {
        return compacts() && ageNs / 1_000_000 >= Long.parseLong(settings.getOrDefault(TOMBSTONES, "86400000"));
    }

    private long limit(String key, String unit, long scale) {
        String text = settings.getOrDefault(key, "unlimited");
        return text.equals("unlimited") || COMPACT.equals(settings.get(CLEANUP))
                ? Long.MAX_VALUE
                : scale * Long.parseLong(text.replace(unit, ""));
    }
}
