package io.weft.cli.check;

import java.util.Map;

/** What a group, or a reader with no group, got in all, against what it should have got. */
final class ConsumerCheck {
    private final String name;
    private final boolean group;
    private final long tags;
    private final int firstTag;
    private final PositionSet delivered = new PositionSet();
    private long from = Long.MAX_VALUE;
    private long firstKept;
    private long reached;

    ConsumerCheck(String name, boolean group, long tags, int firstTag) {
        this.name = name;
        this.group = group;
        this.tags = tags;
        this.firstTag = firstTag;
    }

    long tags() {
        return tags;
    }

    void onOpened(long position) {
        from = Math.min(from, position);
    }

    void onRead(long position, int count) {
        delivered.add(position, position + count);
    }

    void onTrimmed(long position) {
        firstKept = Math.max(firstKept, position);
    }

    void onReached(long position) {
        reached = Math.max(reached, position);
    }

    /** Filters are judged on acknowledged messages, whose tags are known. */
    void check(PositionSet acknowledged, Map<Integer, PositionSet> acknowledgedByTag, Findings findings) {
        long start = Math.max(from, firstKept);
        if (tags == History.ALL_TAGS) {
            requireDelivered(start, reached, group ? Promise.GROUPS_SKIP_NOTHING : Promise.NO_GAPS, findings);
            return;
        }
        long wanted = 0;
        for (Map.Entry<Integer, PositionSet> tagged : acknowledgedByTag.entrySet()) {
            if (wants(tagged.getKey())) {
                wanted += delivered.sharedWith(tagged.getValue());
                requireAllOf(tagged.getValue(), start, findings);
            }
        }
        // A pass for each other tag is what takes the time, so it is made only to name a fault.
        if (delivered.sharedWith(acknowledged) != wanted) {
            acknowledgedByTag.forEach((tag, positions) -> {
                long unwanted = wants(tag) ? 0 : delivered.sharedWith(positions);
                if (unwanted > 0) {
                    findings.add(Promise.EXACT_FILTERS, "%s got %d messages with tag %d", name, unwanted, tag);
                }
            });
        }
    }

    long missed(Map<Integer, PositionSet> acknowledgedByTag) {
        return acknowledgedByTag.entrySet().stream()
                .filter(tagged -> tags == History.ALL_TAGS || wants(tagged.getKey()))
                .map(Map.Entry::getValue)
                .mapToLong(wanted -> wanted.size() - delivered.sharedWith(wanted))
                .sum();
    }

    private boolean wants(int tag) {
        int bit = tag - firstTag;
        return bit >= 0 && bit < Long.SIZE && (tags >>> bit & 1) != 0;
    }

    private void requireAllOf(PositionSet positions, long start, Findings findings) {
        long position = positions.firstPresent(start, reached);
        while (position < reached) {
            long end = positions.firstAbsent(position, reached);
            requireDelivered(position, end, Promise.EXACT_FILTERS, findings);
            position = positions.firstPresent(end, reached);
        }
    }

    private void requireDelivered(long start, long end, Promise promise, Findings findings) {
        long missing = delivered.firstAbsent(start, end);
        while (missing < end) {
            long next = delivered.firstPresent(missing, end);
            findings.add(promise, "%s never got positions %d to %d", name, missing, next - 1);
            missing = delivered.firstAbsent(next, end);
        }
    }
}
