package io.weft.cli.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Counts every violation, and keeps the words for the first few of each promise. */
final class Findings {
    private static final int EXAMPLES_PER_PROMISE = 5;

    private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
    private final Map<Promise, List<String>> examples = new EnumMap<>(Promise.class);
    private final Set<Promise> waived = EnumSet.noneOf(Promise.class);

    void add(Promise promise, String format, Object... arguments) {
        if (!waived.contains(promise) && counts.merge(promise, 1L, Long::sum) <= EXAMPLES_PER_PROMISE) {
            examples.computeIfAbsent(promise, unused -> new ArrayList<>())
                    .add(promise.label() + ": " + String.format(format, arguments));
        }
    }

    void waive(Promise promise) {
        waived.add(promise);
        counts.remove(promise);
        examples.remove(promise);
    }

    Map<Promise, Long> counts() {
        return new EnumMap<>(counts);
    }

    List<String> examples() {
        return examples.values().stream().flatMap(List::stream).toList();
    }

    List<Promise> waived() {
        return List.copyOf(waived);
    }
}
