package io.weft.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.Groups;
import io.weft.kafka.common.Caller;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Expires the unused Kafka groups that this listener coordinates. It visits them one at a time, on the control loop, and
 * waits a period between sweeps. A visit that fails is left to the next sweep.
 */
public final class Sweeper {
    private static final Caller SELF = new Caller(Principal.TRUSTED, (short) 0, "", "", 0, () -> {});

    private final Loop loop;
    private final Groups store;
    private final Coordinator coordinator;
    private final long periodNs;
    private final long sweeps;

    public Sweeper(Loop loop, Groups store, Coordinator coordinator, long expiryNs) {
        this.loop = loop;
        this.store = store;
        this.coordinator = coordinator;
        periodNs = Math.max(TimeUnit.SECONDS.toNanos(1), Math.min(TimeUnit.HOURS.toNanos(1), expiryNs / 16));
        sweeps = (expiryNs - 1) / periodNs + 1;
    }

    /** On the loop. */
    public void sweepLater() {
        loop.schedule(
                periodNs,
                () -> store.listAsync().whenComplete((names, thrown) -> {
                    if (thrown == null) {
                        visit(names.stream().filter(coordinator::coordinates).iterator());
                    } else {
                        sweepLater();
                    }
                }));
    }

    private void visit(Iterator<String> names) {
        if (names.hasNext()) {
            age(names.next()).whenComplete((done, thrown) -> loop.execute(() -> visit(names)));
        } else {
            sweepLater();
        }
    }

    private CompletableFuture<Void> age(String name) {
        return store.describeAsync(name)
                .thenCompose(info -> Idleness.applies(info)
                        ? coordinator.with(SELF, name, false, group -> group.age(sweeps))
                        : completedFuture(null));
    }
}
