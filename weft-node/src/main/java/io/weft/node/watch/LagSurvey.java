package io.weft.node.watch;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import io.weft.protocol.net.Principal;
import io.weft.protocol.time.Times;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Has groups' lags counted in a few lanes, each with one question at a time, so that groups over thousands of topics delay only
 * their own lane. The users with most groups that read all their topics get a lane each, and so do all other wide groups together.
 * A lane whose count is late shows its last one. It is used on one loop.
 *
 * @param <T> what is counted of a group
 */
final class LagSurvey<T> {
    private static final int USERS_LANES = 8;
    // The lanes that no user has alone. A user's is its read scope.
    private static final long USUAL = Principal.ALL_TOPICS;
    private static final long WIDE = Principal.UNKNOWN_SCOPE;

    private final Function<List<WatchedGroup>, CompletableFuture<Map<String, T>>> count;
    private final Map<Long, Lane> lanes = new HashMap<>();

    private final class Lane {
        List<WatchedGroup> groups = List.of();
        final CachedAnswer<Map<String, T>> lags =
                new CachedAnswer<>(() -> count.apply(groups), Map.of(), Times.FORGET_NS);
    }

    LagSurvey(Function<List<WatchedGroup>, CompletableFuture<Map<String, T>>> count) {
        this.count = count;
    }

    /** The lags that a watcher may see. */
    CompletableFuture<Map<String, T>> get(List<WatchedGroup> groups, Principal watcher) {
        Map<Long, List<WatchedGroup>> byLane = divide(groups);
        lanes.keySet().retainAll(byLane.keySet());
        CompletableFuture<Map<String, T>> all = CompletableFuture.completedFuture(new TreeMap<>());
        for (Map.Entry<Long, List<WatchedGroup>> part : byLane.entrySet()) {
            Lane lane = lanes.computeIfAbsent(part.getKey(), key -> new Lane());
            lane.groups = part.getValue();
            List<String> shown = lane.groups.stream()
                    .filter(group -> group.showsLagTo(watcher))
                    .map(WatchedGroup::name)
                    .toList();
            if (!shown.isEmpty()) {
                all = all.thenCombine(lane.lags.get(), (lags, more) -> {
                    shown.stream().filter(more::containsKey).forEach(name -> lags.put(name, more.get(name)));
                    return lags;
                });
            }
        }
        return all;
    }

    private static Map<Long, List<WatchedGroup>> divide(List<WatchedGroup> groups) {
        Set<Long> apart = groups.stream()
                .filter(group -> group.readScope() != USUAL)
                .collect(groupingBy(WatchedGroup::readScope, TreeMap::new, counting()))
                .entrySet()
                .stream()
                .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
                .limit(USERS_LANES)
                .map(Map.Entry::getKey)
                .collect(toSet());
        return groups.stream()
                .collect(groupingBy(group ->
                        apart.contains(group.readScope()) ? group.readScope() : group.mayBeWide() ? WIDE : USUAL));
    }
}
