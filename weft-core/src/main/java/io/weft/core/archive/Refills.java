package io.weft.core.archive;

import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * On the leader: the lost files of the whole log that a recovery's plan waits to have copied again from the brokers. That loses nothing, so
 * it needs no consent. After a few failures the plan goes on without it.
 */
final class Refills {
    private static final int MOST_FAILURES = 3;

    private final Map<Task, Integer> failures = new HashMap<>();
    private final Set<Task> done = new HashSet<>();
    private List<Task> wanted = List.of();

    /** Returns whether any is worth waiting for. */
    boolean want(List<PositionRange> ranges) {
        wanted = ranges.stream()
                .map(range -> new Task(Task.Kind.REFILL, FileEntry.WHOLE_LOG, range.first(), range.end()))
                .toList();
        failures.keySet().retainAll(wanted);
        done.retainAll(wanted);
        return due().findAny().isPresent();
    }

    /** The plan keeps no file beyond the first that stays lost, so later ones are not worth waiting for. */
    Stream<Task> due() {
        return wanted.stream()
                .sorted(Comparator.comparingLong(Task::from))
                .filter(task -> !done.contains(task))
                .takeWhile(task -> failures.getOrDefault(task, 0) < MOST_FAILURES);
    }

    void onDone(Task task) {
        if (wanted.contains(task)) {
            done.add(task);
        }
    }

    void onFailed(Task task) {
        if (wanted.contains(task)) {
            failures.merge(task, 1, Integer::sum);
        }
    }
}
