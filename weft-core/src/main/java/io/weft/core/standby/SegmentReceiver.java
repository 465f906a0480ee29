package io.weft.core.standby;

import io.netty.buffer.ByteBuf;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.context.Cluster;
import io.weft.core.host.Host;
import io.weft.core.host.Steps;
import io.weft.core.repair.Repairer;
import io.weft.core.replica.AppendLane;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.store.SegmentStore;
import io.weft.core.store.SegmentStore.Use;
import io.weft.core.view.ClusterView;
import io.weft.protocol.memory.BoundedMap;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.PartnerLoop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.Locate;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes a standby's copies longer, on one loop of a broker's {@code STORE} service. It fetches the new records, which checks them, and appends
 * them as a writer's would be.
 *
 * <p>Only a copy that this loop has written from its start, and in which no damage has been found, can grow. Any other is made again beside the old one, as in a repair.
 */
public final class SegmentReceiver {
    static final int STEP_BYTES = 8 << 20;

    private static final int MOST_LOCATED = 4096;

    private final Host host;
    private final Cluster cluster;
    private final SegmentStore store;
    private final SegmentStore.Lane lane;
    private final Map<Long, Growing> growing = new LinkedHashMap<>();
    private final Map<Source.Site, Fetching> fetchers = new EnumMap<>(Source.Site.class);

    /**
     * The answer comes once the copy is synced up to the segment's length. It fails as {@code NOT_FOUND} if the broker has a copy that
     * cannot grow.
     *
     * @param viewVersion one in which the segment is unclosed
     */
    @Sized
    @Tag(0x57DB0040)
    record Receive(Closed segment, Source source, long incarnation, long viewVersion) implements Request<Done> {}

    /** The same for such a copy, on the system's lane. If the segment is closed on the standby, the catalog is told of the copy. */
    @Tag(0x57DB0041)
    record Rebuild(Receive order, @Added boolean isClosed) implements Request<Done> {}

    private record Fetching(Fetcher fetcher, Map<Long, List<String>> places) {}

    private record Waiter(int length, Reply<Done> reply) {}

    private SegmentReceiver(Host host, Cluster cluster, SegmentStore store, SegmentStore.Lane lane) {
        this.host = host;
        this.cluster = cluster;
        this.store = store;
        this.lane = lane;
    }

    /** Returns the lane's routes with its own. Only the system's lane has a repairer. */
    public static Routes beside(
            AppendLane appends, Host host, Cluster cluster, SegmentStore store, @Nullable Repairer repairer) {
        SegmentReceiver receiver = new SegmentReceiver(host, cluster, store, appends.storeLane());
        cluster.onChange(receiver::endClosed);
        Routes routes = appends.routes().onRequest(Receive.class, receiver::onOrder);
        return repairer == null
                ? routes
                : routes.onRequest(Rebuild.class, (Rebuild rebuild, Reply<Done> reply) -> {
                    if (receiver.isCurrent(rebuild.order, reply)) {
                        repairer.rebuild(
                                rebuild.order.segment, rebuild.isClosed, receiver.fetcherFor(rebuild.order), reply);
                    }
                });
    }

    private boolean isCurrent(Receive order, Reply<Done> reply) {
        boolean isCurrent = order.incarnation == cluster.self().incarnation();
        if (!isCurrent) {
            reply.fail(Failure.Code.UNAVAILABLE, "the order is for another incarnation of the broker");
        }
        return isCurrent;
    }

    private void onOrder(Receive order, Reply<Done> reply) {
        if (!isCurrent(order, reply)) {
            return;
        }
        long segment = order.segment.id();
        Growing copy = growing.get(segment);
        if (copy == null && store.has(segment)) {
            reply.fail(Failure.Code.NOT_FOUND, "the broker's copy cannot grow");
            return;
        }
        try {
            copy = copy != null ? copy : new Growing(order);
        } catch (IOException e) {
            reply.fail(AppendLane.failure(e));
            return;
        }
        growing.put(segment, copy);
        copy.order = order.segment.length() >= copy.order.segment.length() ? order : copy.order;
        copy.waiters.add(new Waiter(order.segment.length(), reply));
        copy.step();
    }

    private void endClosed() {
        ClusterView view = cluster.view();
        for (Growing copy : List.copyOf(growing.values())) {
            if (view.version() >= copy.order.viewVersion
                    && !view.unclosedSegments().containsKey(copy.order.segment.id())) {
                copy.end(new Failure(Failure.Code.UNAVAILABLE, "the segment has been closed"));
            }
        }
    }

    private Fetcher fetcherFor(Receive order) {
        Fetching fetching = fetchers.computeIfAbsent(order.source.site(), site -> {
            Loop loop = cluster.loop();
            Map<Long, List<String>> places = new BoundedMap<>(MOST_LOCATED);
            Fetcher fetcher = new Fetcher(
                    site == Source.Site.OWN ? loop : new PartnerLoop(loop),
                    (locate, onReply, onFailure) -> loop.execute(() ->
                            onReply.accept(new Locate.Replicas(places.getOrDefault(locate.segment(), List.of())))));
            if (site != Source.Site.OWN) {
                fetcher.expectDistance();
            }
            return new Fetching(site == Source.Site.PRIMARY_IN_BACKGROUND ? fetcher : fetcher.unpaced(), places);
        });
        fetching.places.put(order.segment.id(), order.source.addresses());
        return fetching.fetcher;
    }

    /** One copy. It fetches the next step while the last is being synced. */
    private final class Growing implements SegmentStore.Listener {
        final List<Waiter> waiters = new ArrayList<>();
        Receive order;
        private final SegmentStore.Appender appender;
        private int received;
        private int durable;
        private boolean isFetching;
        private boolean hasEnded;

        Growing(Receive first) throws IOException {
            Kind kind = first.segment.kind();
            this.order = first;
            this.appender = lane.begin(
                    first.segment.id(),
                    kind == Kind.BATCHES ? Use.BATCHES : kind == Kind.ARCHIVE ? Use.REPAIR : Use.SYSTEM,
                    this);
        }

        void step() {
            if (store.isDistrusted(order.segment.id())) {
                end(new Failure(Failure.Code.NOT_FOUND, "the broker's copy is damaged"));
                return;
            }
            waiters.stream()
                    .filter(waiter -> waiter.length <= durable)
                    .forEach(waiter -> waiter.reply.send(new Done()));
            waiters.removeIf(waiter -> waiter.length <= durable);
            int length = waiters.stream()
                    .mapToInt(Waiter::length)
                    .filter(end -> end > received)
                    .min()
                    .orElse(0);
            if (isFetching || length == 0 || received - durable > STEP_BYTES) {
                return;
            }
            isFetching = true;
            boolean crosses = order.source.site() != Source.Site.OWN;
            RecordRef rest = new RecordRef(order.segment.id(), received, length - received);
            Steps.await(
                    cluster.loop(),
                    Steps.fetchPatiently(cluster.loop(), fetcherFor(order), rest, STEP_BYTES, Times.RELAYED_CALL_NS),
                    records -> onFetched(records, crosses),
                    failure -> {
                        isFetching = false;
                        failWaiters(failure);
                    });
        }

        private void onFetched(ByteBuf records, boolean hasCrossed) {
            isFetching = false;
            if (hasCrossed) {
                host.metrics().counter("weft.standby.received.bytes").increment(records.readableBytes());
            }
            if (!hasEnded) {
                received += records.readableBytes();
                appender.append(records);
                step();
            }
        }

        void end(Failure cause) {
            hasEnded = true;
            appender.close();
            growing.remove(order.segment.id());
            failWaiters(cause);
        }

        private void failWaiters(Failure cause) {
            waiters.forEach(waiter -> waiter.reply.fail(cause));
            waiters.clear();
        }

        @Override
        public void onDurable(int end, long writeNs) {
            durable = end;
            step();
        }

        @Override
        public void onFailure(IOException cause) {
            end(AppendLane.failure(cause));
        }
    }
}
