package io.weft.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.Groups;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.SharedSettings;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Expires the unused Kafka groups that this listener coordinates. It visits them one at a time, on the control loop, and
 * waits a period between sweeps. A visit that fails is left to the next sweep.
 */
public final class Sweeper {
    private static final long MOST_PERIOD_NS = TimeUnit.HOURS.toNanos(1);

    private final Loop loop;
    private final Groups store;
    private final KafkaCoordinator coordinator;
    private final Supplier<SharedSettings> shared;

    /** The groups of the last sweep. Another listener may have counted the time of any other. */
    private Set<String> known = Set.of();

    public Sweeper(Loop loop, Groups store, KafkaCoordinator coordinator, Supplier<SharedSettings> shared) {
        this.loop = loop;
        this.store = store;
        this.coordinator = coordinator;
        this.shared = shared;
    }

    /** On the loop. */
    public void sweepLater() {
        await(Times.HOUSEKEEPING_NS);
    }

    /** Waits in short steps, since the expiry time can change meanwhile. */
    private void await(long waitedNs) {
        loop.schedule(Times.HOUSEKEEPING_NS, () -> {
            long expiryNs = shared.get().groupExpiryNs();
            long periodNs = Math.max(Times.HOUSEKEEPING_NS, Math.min(MOST_PERIOD_NS, expiryNs / 16));
            if (waitedNs < periodNs) {
                await(waitedNs + Times.HOUSEKEEPING_NS);
            } else {
                sweep(waitedNs);
            }
        });
    }

    private void sweep(long waitedNs) {
        store.listAsync().whenComplete((names, thrown) -> {
            if (thrown == null) {
                List<String> own =
                        names.stream().filter(coordinator::coordinates).toList();
                Set<String> before = known;
                known = Set.copyOf(own);
                visit(own.iterator(), name -> before.contains(name) ? waitedNs : 0);
            } else {
                sweepLater();
            }
        });
    }

    private void visit(Iterator<String> names, ToLongFunction<String> passedNs) {
        if (names.hasNext()) {
            String name = names.next();
            age(name, passedNs.applyAsLong(name))
                    .whenComplete((done, thrown) -> loop.execute(() -> visit(names, passedNs)));
        } else {
            sweepLater();
        }
    }

    private CompletableFuture<Void> age(String name, long passedNs) {
        return store.describeAsync(name)
                .thenCompose(info -> Idleness.applies(info)
                        ? coordinator.with(
                                Caller.SELF,
                                name,
                                false,
                                group -> group.age(passedNs, shared.get().groupExpiryNs()))
                        : completedFuture(null));
    }
}
