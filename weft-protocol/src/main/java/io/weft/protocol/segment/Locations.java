package io.weft.protocol.segment;

import io.weft.protocol.memory.BoundedMap;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Remembers where the most recently used segments are, and asks only once for all who wait on the same one. */
final class Locations {
    private static final int MAX_REMEMBERED = 16_384;

    private final Loop loop;
    private final Fetcher.Locator locator;
    private final Map<Long, List<String>> known = new BoundedMap<>(MAX_REMEMBERED);
    private final Map<Long, List<Waiter>> asked = new HashMap<>();

    private record Waiter(Consumer<List<String>> onFound, Consumer<Failure> onFailure) {}

    Locations(Loop loop, Fetcher.Locator locator) {
        this.loop = loop;
        this.locator = locator;
    }

    List<String> remembered(long segment) {
        return known.getOrDefault(segment, List.of());
    }

    /** A remembered answer is given at once, and a failure always later. */
    void find(long segment, boolean fresh, Consumer<List<String>> onFound, Consumer<Failure> onFailure) {
        List<String> addresses = known.get(segment);
        if (addresses != null && !fresh) {
            onFound.accept(addresses);
            return;
        }
        List<Waiter> waiters = asked.computeIfAbsent(segment, key -> new ArrayList<>());
        waiters.add(new Waiter(onFound, onFailure));
        if (waiters.size() == 1) {
            locator.locate(
                    new Locate(segment, fresh),
                    replicas -> found(segment, replicas.addresses(), waiters),
                    failure -> loop.execute(() -> failed(segment, failure, waiters)));
        }
    }

    private void found(long segment, List<String> addresses, List<Waiter> waiters) {
        asked.remove(segment);
        known.put(segment, addresses);
        waiters.forEach(waiter -> waiter.onFound.accept(addresses));
    }

    /** While the root cannot be asked, the replicas that it last named are still worth trying. */
    private void failed(long segment, Failure failure, List<Waiter> waiters) {
        List<String> addresses = known.get(segment);
        if (failure.isPassing() && addresses != null) {
            found(segment, addresses, waiters);
        } else {
            asked.remove(segment);
            known.remove(segment);
            waiters.forEach(waiter -> waiter.onFailure.accept(failure));
        }
    }
}
