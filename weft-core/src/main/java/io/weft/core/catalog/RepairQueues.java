package io.weft.core.catalog;

import io.weft.core.catalog.CopyOrders.Order;
import io.weft.core.segment.StoreMessages;
import io.weft.core.view.Member;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.RequestWindow;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The repair orders that each broker has. It gets enough never to wait for the leader: two segments, and a {@link RequestWindow} beyond them.
 * More would bind the last segments to a slow broker, and keep urgent ones waiting.
 */
final class RepairQueues {
    /** The copy of a small segment is mostly waiting, for threads, disks and the root, and that says little about the link. */
    private static final long LEAST_BYTES = 4 << 20;

    /** Before format 7 a broker may refuse more, or a second large one. */
    private static final int MOST_IN_FORMAT_6 = 8;

    private final Loop loop;
    private final CopyOrders orders;
    private final Map<Long, Order> ofSegments = new HashMap<>();
    private final Map<Holders, Integer> ofGroups = new HashMap<>();
    private final Int2IntOpenHashMap ofSources = new Int2IntOpenHashMap();
    private final Map<Member, Queue> ofTargets = new HashMap<>();
    private boolean hasFormat7;

    private static final class Queue {
        final RequestWindow window = new RequestWindow(Long.MAX_VALUE);
        int orders;
        long bytes;
    }

    RepairQueues(Loop loop, CopyOrders orders) {
        this.loop = loop;
        this.orders = orders;
    }

    /** The segments of a broker that has died or changed are free for others at once. */
    void follow(Map<Integer, Member> members, boolean format7) {
        hasFormat7 = format7;
        if (ofTargets.keySet().removeIf(target -> !target.equals(members.get(target.id())))) {
            ofSegments.values().stream()
                    .filter(order -> !ofTargets.containsKey(order.target()))
                    .toList()
                    .forEach(this::forget);
        }
    }

    boolean isOrdered(long segment) {
        return ofSegments.containsKey(segment);
    }

    int ordersOf(Holders group) {
        return ofGroups.getOrDefault(group, 0);
    }

    /** How many of the ordered segments a broker holds. */
    int ordersFrom(Member source) {
        return ofSources.get(source.id());
    }

    long bytesOf(Member target) {
        Queue queue = ofTargets.get(target);
        return queue == null ? 0 : queue.bytes;
    }

    boolean hasRoom(Member target, int segmentBytes) {
        Queue queue = ofTargets.get(target);
        if (queue == null || queue.orders == 0) {
            return true;
        }
        if (!hasFormat7) {
            return queue.orders < MOST_IN_FORMAT_6 && queue.bytes + segmentBytes <= LEAST_BYTES;
        }
        return queue.orders == 1
                || (queue.orders < StoreMessages.MOST_REPAIRS
                        && queue.bytes - segmentBytes <= Math.max(LEAST_BYTES, queue.window.limitBytes()));
    }

    /** {@code onEnd} gets the failure, or null. */
    void send(Order order, Consumer<@Nullable Failure> onEnd) {
        Queue queue = ofTargets.computeIfAbsent(order.target(), target -> new Queue());
        int bytes = order.segment().length();
        RequestWindow.Slot slot = queue.window.begin(bytes, loop.nowNs());
        ofSegments.put(order.segment().id(), order);
        ofGroups.merge(order.group(), 1, Integer::sum);
        order.group().nodes.forEach((int node) -> ofSources.addTo(node, 1));
        queue.orders++;
        queue.bytes += bytes;
        orders.send(order, queue.bytes, failure -> {
            if (failure == null) {
                slot.onAnswer(bytes, loop.nowNs());
            }
            slot.end();
            queue.orders--;
            queue.bytes -= bytes;
            forget(order);
            onEnd.accept(failure);
        });
    }

    private void forget(Order order) {
        if (ofSegments.remove(order.segment().id(), order)) {
            ofGroups.computeIfPresent(order.group(), (group, count) -> count == 1 ? null : count - 1);
            order.group().nodes.forEach((int node) -> ofSources.addTo(node, -1));
        }
    }
}
