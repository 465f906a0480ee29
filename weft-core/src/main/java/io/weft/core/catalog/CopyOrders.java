package io.weft.core.catalog;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.host.Settings;
import io.weft.core.segment.StoreMessages;
import io.weft.core.segment.StoreSettings;
import io.weft.core.view.Member;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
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

    final List<Order> underWay = new ArrayList<>();

    private final Loop loop;
    private final Function<Member, Session> stores;
    private final long bytesPerSecond;
    private final Set<Member> resting = new HashSet<>();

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

    void send(Order order, Runnable onDone) {
        Member target = order.target;
        Closed segment = order.segment;
        underWay.add(order);
        stores.apply(target)
                .call(
                        new StoreMessages.Repair(
                                segment.id(), segment.kind(), segment.length(), segment.mark(), order.replaces),
                        SLACK_NS + 4_000_000_000L * segment.length() / bytesPerSecond,
                        done -> {
                            underWay.remove(order);
                            onDone.run();
                        },
                        failure -> {
                            underWay.remove(order);
                            if (failure.code() != Failure.Code.TRIMMED && resting.add(target)) {
                                LOG.atLevel(order.replaces == 0 ? Level.INFO : Level.DEBUG)
                                        .log(
                                                "Node {} did not copy segment {}: {}",
                                                target.id(),
                                                segment.id(),
                                                failure.message());
                                loop.schedule(REST_NS, () -> resting.remove(target));
                            }
                        });
    }
}
