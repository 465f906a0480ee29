package io.weft.kafka.group;

import io.weft.client.GroupInfo;
import io.weft.client.GroupInfo.Offset;
import io.weft.client.KafkaGroups;
import io.weft.protocol.group.GroupMessages;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * For how many seconds sweeps have found a group empty and unused. The count is stored with the group, so it outlives
 * coordinators, and neither a stopped cluster nor a step of a clock adds to it. Its note is the sum of the offsets that
 * were found, by which a later sweep notices that another program has been committing.
 *
 * <p>Release 0.2 counted sweeps, of a second at least, and put no unit in the note. It leaves a group with that unit alone.
 */
final class Idleness {
    private static final String NAME = KafkaGroups.IDLE;

    /** Its offset is the longest time, in milliseconds, for which a commit has asked to be kept. */
    private static final String RETENTION = "#retention";

    private static final String UNIT = " s";

    private long seconds;
    private long retentionMs;
    /** Whether a sweep has found it since its last use. */
    private boolean swept;

    private boolean committed;
    private boolean hasOffsets;

    /** Whether it held offsets for a transaction when it was taken. Each sweep takes it anew. */
    private final boolean holds;
    /** Empty once the group has been used here. */
    private String sum;

    Idleness(Map<String, Offset> stored) {
        Offset idle = stored.getOrDefault(NAME, new Offset(0, ""));
        seconds = idle.offset();
        retentionMs = stored.getOrDefault(RETENTION, new Offset(0, "")).offset();
        swept = seconds > 0 || !idle.note().isEmpty();
        holds = stored.containsKey(KafkaGroups.PENDING);
        sum = sum(stored) + UNIT;
        note(stored);
    }

    /** Whether only Kafka's clients use a group. Weft's own never expire. */
    static boolean applies(GroupInfo group) {
        Offset idle = group.offsets().get(NAME);
        return group.position().isEmpty()
                && (idle == null
                        ? group.offsets().containsKey(GroupRoster.NAME)
                        : idle.note().isEmpty() || idle.note().replace(UNIT, "").equals(sum(group.offsets())));
    }

    /** From the next write on, the group outlasts the cluster's expiry time if this is longer. */
    void onCommit(long askedMs) {
        committed = true;
        retentionMs = Math.max(retentionMs, askedMs);
    }

    /** The shard stores that the group is in use, if these offsets take effect. */
    void onHold(Map<String, Offset> offsets) {
        committed = true;
        onUse(offsets);
    }

    /** The first sweep after a commit leaves the group alone. Loading it anew would forget which connection sets which offset. */
    boolean skipsSweep() {
        boolean skips = committed;
        committed = false;
        return skips;
    }

    /** Adds to a write that the group is in use. */
    Map<String, Offset> onUse(Map<String, Offset> write) {
        seconds = 0;
        swept = false;
        sum = "";
        note(write);
        Map<String, Offset> all = new HashMap<>(write);
        all.put(NAME, new Offset(0, ""));
        if (retentionMs > 0) {
            all.put(RETENTION, new Offset(retentionMs, ""));
        }
        return all;
    }

    /** The write that counts a sweep, or ends the group. One with no offsets has nothing to keep, and lasts for one. */
    Map<String, Offset> onSweep(long passedNs, long expiryNs) {
        seconds += swept ? TimeUnit.NANOSECONDS.toSeconds(passedNs) : 0;
        long keptNs = Math.max(expiryNs, TimeUnit.MILLISECONDS.toNanos(retentionMs));
        boolean ends = swept && !holds && (!hasOffsets || TimeUnit.SECONDS.toNanos(seconds) >= keptNs);
        swept = true;
        return Map.of(ends ? GroupMessages.FORGET : NAME, new Offset(seconds, sum));
    }

    private void note(Map<String, Offset> offsets) {
        hasOffsets |= committed(offsets).findAny().isPresent();
    }

    private static String sum(Map<String, Offset> offsets) {
        return Long.toString(committed(offsets).sum());
    }

    private static LongStream committed(Map<String, Offset> offsets) {
        return offsets.entrySet().stream()
                .filter(entry -> !entry.getKey().startsWith("#"))
                .mapToLong(entry -> entry.getValue().offset());
    }
}
