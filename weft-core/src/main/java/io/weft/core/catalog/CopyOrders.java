package io.weft.core.catalog;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.host.Settings;
import io.weft.core.membership.BrokerRoom;
import io.weft.core.segment.StoreMessages;
import io.weft.core.segment.StoreSettings;
import io.weft.core.view.Member;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Failure;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The orders to copy a segment that the leader has given for one purpose, and that have not been answered. */
final class CopyOrders {
    private static final Logger LOG = LoggerFactory.getLogger(CopyOrders.class);
    private static final long REST_NS = 5 * Repairs.PLAN_NS;
    private static final long SLACK_NS = 100 * Repairs.PLAN_NS;
    /** Copying yields to appends, so on a busy broker it may get only this many bytes a second. */
    private static final long YIELDING_RATE = 4 << 20;

    final Set<Order> underWay = new LinkedHashSet<>();

    private final Loop loop;
    private final Function<Member, Session> stores;
    private final long bytesPerSecond;
    private final Set<Member> resting = new HashSet<>();
    /** The incarnation of each broker whose last answer was that its disk is full or has failed. */
    private final Map<Integer, Long> refusing = new HashMap<>();

    /** {@code replaces} is the holder that gives up its copy for the new one, or 0 in a repair. */
    record Order(Member target, Holders group, Closed segment, int replaces) {}

    CopyOrders(Loop loop, Settings settings, Function<Member, Session> stores) {
        this.loop = loop;
        this.stores = stores;
        this.bytesPerSecond = Math.min(YIELDING_RATE, settings.get(StoreSettings.REPAIR_RATE));
    }

    /** Whether a broker's last order has failed, so that it is passed over for a while. */
    boolean isResting(Member broker) {
        return resting.contains(broker);
    }

    /** Whether a broker had no room or no disk for its last order, and has not been given another. */
    boolean refuses(Member broker) {
        return Objects.equals(refusing.get(broker.id()), broker.incarnation());
    }

    /** Finds out the same of a broker that gets no orders. */
    void askForRoom(Member broker) {
        stores.apply(broker)
                .call(
                        new StoreMessages.AskRoom(),
                        Repairs.PLAN_NS,
                        done -> refusing.remove(broker.id()),
                        failure -> noteRefusal(broker, failure));
    }

    private void noteRefusal(Member broker, Failure failure) {
        if (BrokerRoom.isFullOrFailed(failure)) {
            refusing.put(broker.id(), broker.incarnation());
        }
    }

    /** {@code queuedBytes} are those of this order and of those before it. {@code onEnd} gets the failure, or null. */
    void send(Order order, long queuedBytes, Consumer<@Nullable Failure> onEnd) {
        Member target = order.target;
        Closed segment = order.segment;
        underWay.add(order);
        refusing.remove(target.id());
        stores.apply(target)
                .call(
                        new StoreMessages.Repair(
                                segment.id(), segment.kind(), segment.length(), segment.mark(), order.replaces),
                        SLACK_NS + (long) (4e9 * queuedBytes / bytesPerSecond),
                        done -> {
                            underWay.remove(order);
                            onEnd.accept(null);
                        },
                        failure -> {
                            underWay.remove(order);
                            noteRefusal(target, failure);
                            if (failure.code() != Failure.Code.TRIMMED && resting.add(target)) {
                                LOG.atLevel(order.replaces == 0 ? Level.INFO : Level.DEBUG)
                                        .log(
                                                "Node {} did not copy segment {}: {}",
                                                target.id(),
                                                segment.id(),
                                                failure.message());
                                // However many refuse, the next one gets its turn before the first has another.
                                long restNs = Math.max(REST_NS, (refusing.size() + 1) * Repairs.PLAN_NS);
                                loop.schedule(restNs, () -> resting.remove(target));
                            }
                            onEnd.accept(failure);
                        });
    }
}
