package io.weft.testing.product;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.product.Removal.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * All that was acknowledged, and all that has removed any of it. An acknowledgement can come long after its message was read or
 * removed, so checks wait until the ledger is {@linkplain #settle settled}.
 */
final class Ledger {
    /** The end of each hole that a promotion or a restore has made, by its first position. */
    private final Map<Long, Long> holes = new TreeMap<>();

    final NavigableMap<Long, Sent> messages = new TreeMap<>();
    private final List<Removal> removals = new ArrayList<>();
    private final List<Runnable> checks = new ArrayList<>();
    private final Map<String, Set<Policy>> everInForce = new HashMap<>();
    private final Map<Long, List<Removal>> removalsByPosition = new HashMap<>();
    private final Map<String, NavigableMap<Long, Boolean>> compaction = new HashMap<>();
    private Map<List<String>, List<Sent>> byKey = Map.of();

    void add(Sent sent) {
        Sent other = messages.put(sent.position(), sent);
        checkLater(() ->
                assertThat(other).as("another at the position of %s", sent).isNull());
    }

    void add(Removal removal) {
        removals.add(removal);
    }

    void addHole(long first, long end) {
        holes.replaceAll((earlier, last) -> last == first ? end : last);
        holes.put(first, end);
    }

    void withdraw(Removal removal) {
        removals.remove(removal);
    }

    void notePolicy(String topic, Policy policy) {
        everInForce.computeIfAbsent(topic, name -> new HashSet<>()).add(policy);
    }

    void noteCompaction(String topic, long atNs, boolean isOn) {
        compaction.computeIfAbsent(topic, name -> new TreeMap<>()).put(atNs, isOn);
    }

    boolean wasCompactedThroughout(String topic, long fromNs, long toNs) {
        NavigableMap<Long, Boolean> changes = compaction.get(topic);
        Long before = changes.floorKey(fromNs);
        return before != null && !changes.subMap(before, true, toNs, true).containsValue(false);
    }

    void checkLater(Runnable check) {
        checks.add(check);
    }

    /** Call it when every publish has its outcome, and before the questions below. */
    void settle() {
        removalsByPosition.clear();
        byKey = messages.values().stream().collect(Collectors.groupingBy(sent -> List.of(sent.topic(), sent.key())));
        checks.forEach(Runnable::run);
        checks.clear();
    }

    /** Goes back to a backup with this end, which was taken between two times. */
    void rollBack(long end, long earliestNs, long latestNs) {
        messages.tailMap(end).clear();
        holes.keySet().removeIf(first -> first >= end);
        removals.removeIf(removal -> removal.atNs() > latestNs);
        removals.replaceAll(removal -> removal.atNs() >= earliestNs ? removal.inDoubt() : removal);
    }

    /** What may have taken a message from a path, in order, up to the first that surely has. */
    List<Removal> removalsOf(Sent sent, Path path) {
        List<Removal> found = new ArrayList<>();
        for (Removal removal : removalsByPosition.computeIfAbsent(
                sent.position(),
                position ->
                        removals.stream().filter(any -> any.takes().test(sent)).toList())) {
            if (removal.paths().contains(path)) {
                found.add(removal);
                if (removal.effect().isCertain()) {
                    break;
                }
            }
        }
        return found;
    }

    /** Whether nothing before it may have taken the message from one of these paths. */
    boolean isFirst(Removal removal, Sent sent, Path... paths) {
        return Stream.of(paths)
                .flatMap(path -> removalsOf(sent, path).stream().limit(1))
                .allMatch(first -> first == removal
                        || (first.atNs() >= removal.atNs() && removals.indexOf(first) > removals.indexOf(removal)));
    }

    boolean mayBeGone(Sent sent, Path path, long atNs) {
        return removalsOf(sent, path).stream().anyMatch(removal -> removal.atNs() <= atNs);
    }

    /** Also if it was hidden first: a reader learns of a hidden message by meeting it, and nobody meets one that a plan has named. */
    boolean isGivenUp(Sent sent, Path path) {
        return removals.stream()
                .anyMatch(removal -> removal.effect().isUntold()
                        && removal.paths().contains(path)
                        && removal.takes().test(sent)
                        && (removal.effect().isCertain()
                                || removalsOf(sent, path).contains(removal)));
    }

    boolean hasEverHad(String topic, Predicate<Policy> test) {
        return everInForce.getOrDefault(topic, Set.of()).stream().anyMatch(test);
    }

    List<Sent> ofKey(String topic, String key) {
        return byKey.getOrDefault(List.of(topic, key), List.of());
    }

    /** The positions below an end that are in no hole. */
    LongStream positionsBelow(long end) {
        return LongStream.iterate(
                holes.getOrDefault(0L, 0L),
                position -> position < end,
                position -> holes.getOrDefault(position + 1, position + 1));
    }

    long end() {
        return messages.isEmpty() ? 0 : messages.lastKey() + 1;
    }
}
