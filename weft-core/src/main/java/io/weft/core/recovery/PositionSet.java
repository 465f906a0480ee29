package io.weft.core.recovery;

import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Positions, as ranges that do not overlap. */
final class PositionSet {
    private final NavigableMap<Long, PositionRange> byFirst = new TreeMap<>();

    /** It must have none of them yet. */
    void add(PositionRange range) {
        byFirst.put(range.first(), range);
    }

    int ranges() {
        return byFirst.size();
    }

    boolean has(long position) {
        Map.Entry<Long, PositionRange> below = byFirst.floorEntry(position);
        return below != null && position < below.getValue().end();
    }

    /** The parts of a range that it has, in order. */
    Stream<PositionRange> within(PositionRange range) {
        long first = Objects.requireNonNullElse(byFirst.floorKey(range.first()), range.first());
        return byFirst.subMap(first, range.end()).values().stream()
                .flatMap(own -> own.within(range.first(), range.end()));
    }

    /** The parts of a range that it lacks, in order. */
    Stream<PositionRange> outside(PositionRange range) {
        List<PositionRange> parts = new ArrayList<>();
        long next = range.first();
        for (PositionRange own : within(range).toList()) {
            range.within(next, own.first()).forEach(parts::add);
            next = own.end();
        }
        return Stream.concat(parts.stream(), range.within(next, range.end()));
    }
}
