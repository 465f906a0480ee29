package io.weft.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.Groups;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Listeners;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import java.util.Iterator;
import java.util.List;
import org.apache.kafka.common.Node;

/**
 * After the listeners have changed, takes over the groups with members that have come to this one. Members that went with
 * their coordinator would never ask for that, and so would be shown as live. It visits one group at a time, on the control loop.
 */
public final class Takeovers {
    private final Loop loop;
    private final Groups store;
    private final KafkaCoordinator coordinator;
    private final Listeners listeners;
    private List<Node> visited = List.of();

    public Takeovers(Loop loop, Groups store, KafkaCoordinator coordinator, Listeners listeners) {
        this.loop = loop;
        this.store = store;
        this.coordinator = coordinator;
        this.listeners = listeners;
    }

    /** On the loop. */
    public void start() {
        loop.schedule(Times.HOUSEKEEPING_NS, () -> {
            List<Node> now = listeners.all();
            if (now == visited) {
                start();
                return;
            }
            store.listAsync().whenComplete((names, thrown) -> {
                if (thrown == null) {
                    visited = now;
                    visit(names.stream().filter(coordinator::coordinates).iterator());
                } else {
                    start();
                }
            });
        });
    }

    /** A visit that fails is left to the {@link Sweeper}. */
    private void visit(Iterator<String> names) {
        if (!names.hasNext()) {
            start();
            return;
        }
        String name = names.next();
        store.describeAsync(name)
                .thenCompose(info -> Idleness.applies(info) && !info.members().isEmpty()
                        ? coordinator.with(Caller.SELF, name, false, group -> completedFuture(null))
                        : completedFuture(null))
                .whenComplete((done, thrown) -> loop.execute(() -> visit(names)));
    }
}
