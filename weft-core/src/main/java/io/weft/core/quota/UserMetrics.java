package io.weft.core.quota;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.weft.protocol.quota.Allowance;
import io.weft.protocol.quota.Direction;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** A node's counts for each user. Only the busiest are named, so the number of series has a bound, and whoever floods is among them. */
final class UserMetrics {
    static final int MOST_NAMED = 50;
    static final int RANKING_TICKS = 40;

    /** Stands for all who are not named. It is no user's name. */
    private static final String OTHERS = "*";

    private final MeterRegistry registry;
    private final Map<String, List<Counters>> named = new HashMap<>();
    private final List<Counters> others;
    /** Since the last ranking. */
    private final Map<String, Long> recentBytes = new HashMap<>();

    private long ticks;

    private record Counters(Counter bytes, Counter throttled) {}

    UserMetrics(MeterRegistry registry) {
        this.registry = registry;
        this.others = register(OTHERS);
    }

    void add(String user, Direction direction, Allowance.Usage usage) {
        recentBytes.merge(user, usage.movedBytes(), Long::sum);
        if (named.size() < MOST_NAMED) {
            named.computeIfAbsent(user, this::register);
        }
        Counters counters = named.getOrDefault(user, others).get(direction.ordinal());
        counters.bytes.increment((double) usage.movedBytes());
        counters.throttled.increment(usage.emptyNs() / 1e9);
    }

    /** A named user counts double, so that series do not come and go among equals. */
    void onTick() {
        if (++ticks % RANKING_TICKS != 0) {
            return;
        }
        named.keySet().forEach(user -> recentBytes.put(user, 2 * recentBytes.getOrDefault(user, 0L)));
        List<String> busiest = recentBytes.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(MOST_NAMED)
                .map(Map.Entry::getKey)
                .toList();
        recentBytes.clear();
        Map.copyOf(named).forEach((user, both) -> {
            if (!busiest.contains(user)) {
                named.remove(user);
                both.forEach(
                        counters -> List.of(counters.bytes, counters.throttled).forEach(registry::remove));
            }
        });
        busiest.forEach(user -> named.computeIfAbsent(user, this::register));
    }

    private List<Counters> register(String user) {
        return Stream.of(Direction.values())
                .map(direction ->
                        Tags.of("user", user, "direction", direction.name().toLowerCase(Locale.ROOT)))
                .map(tags -> new Counters(
                        registry.counter("weft.user.bytes", tags),
                        registry.counter("weft.user.throttled.seconds", tags)))
                .toList();
    }
}
