package io.weft.core.standby;

import io.netty.buffer.ByteBuf;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.context.Cluster;
import io.weft.core.host.Host;
import io.weft.core.repair.Repairer;
import io.weft.core.replica.AppendLane;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.StoreMessages;
import io.weft.core.store.SegmentStore;
import io.weft.core.store.SegmentStore.Use;
import io.weft.core.view.ClusterView;
import io.weft.protocol.memory.BoundedMap;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.PartnerLoop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.RequestWindow;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.Locate;
import io.weft.protocol.segment.SegmentStreams;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes a standby's copies longer, on one loop of a broker's {@code STORE} service. It streams the new records, which checks them, and appends
 * them as a writer's would be. As they are synced it has the segment's other replicas fetch them from here.
 *
 * <p>Only a copy that this loop has written from its start, and in which no damage has been found, can grow. Any other is made again beside the old one, as in a repair.
 */
public final class SegmentReceiver {
    /** Batches go to so many of a broker's lanes, if it has them. */
    private static final int LANES = 4;

    private static final long MOST_WINDOW_BYTES = 128 << 20;

    /** A follower fetches for one order while it syncs for the one before. */
    private static final int ORDERS_A_FOLLOWER = 2;

    private static final int MOST_LOCATED = 4096;

    private static final Failure CLOSED = new Failure(Failure.Code.UNAVAILABLE, "the segment has been closed");

    private final Host host;
    private final Cluster cluster;
    private final SegmentStore store;
    private final SegmentStore.Lane lane;
    private final Sessions stores;
    private final Map<Long, Growing> growing = new LinkedHashMap<>();

    /** By whether they cross from the primary. */
    private final Map<Boolean, Supply> supplies = new HashMap<>();

    /**
     * The answer comes once the copy is synced up to the segment's length. It fails as {@code NOT_FOUND} if the broker has a copy that
     * cannot grow.
     *
     * @param viewVersion one in which the segment is unclosed
     * @param followers are told as the copy grows. The leader asks them itself in the end, so they need not hear
     */
    @Sized
    @Tag(0x57DB0040)
    record Receive(
            Closed segment,
            Source source,
            long incarnation,
            long viewVersion,
            @Added List<Follower> followers) implements Request<Done> {}

    record Follower(String address, long incarnation) {}

    /** The same for such a copy, on the system's lane. If the segment is closed on the standby, the catalog is told of the copy. */
    @Tag(0x57DB0041)
    record Rebuild(Receive order, @Added boolean isClosed) implements Request<Done> {}

    private record Supply(Fetcher fetcher, SegmentStreams streams, Map<Long, List<String>> places) {}

    /** Records up to this offset wait for the disk. */
    private record Unsynced(int end, Runnable onStored) {}

    private record Waiter(int length, Reply<Done> reply) {}

    private SegmentReceiver(Host host, Cluster cluster, SegmentStore store, SegmentStore.Lane lane) {
        this.host = host;
        this.cluster = cluster;
        this.store = store;
        this.lane = lane;
        this.stores = new Sessions(cluster.loop(), new Routes());
    }

    static int laneOf(Closed segment) {
        return segment.kind() == Kind.BATCHES
                ? Math.floorMod(segment.id() >> Records.LANE_BITS, LANES)
                : StoreMessages.SYSTEM_LANE;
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
                                rebuild.order.segment,
                                rebuild.isClosed,
                                receiver.supplyFor(rebuild.order).fetcher,
                                reply);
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
        if (hasClosed(order)) {
            reply.fail(CLOSED);
            return;
        } else if (copy == null && store.has(segment)) {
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
        copy.onOrder(order, reply);
    }

    private boolean hasClosed(Receive order) {
        ClusterView view = cluster.view();
        return view.version() >= order.viewVersion && !view.unclosedSegments().containsKey(order.segment.id());
    }

    private void endClosed() {
        List.copyOf(growing.values()).stream()
                .filter(copy -> hasClosed(copy.order))
                .forEach(copy -> copy.end(CLOSED));
    }

    private Supply supplyFor(Receive order) {
        Supply supply = supplies.computeIfAbsent(order.source.crosses(), this::newSupply);
        supply.places.put(order.segment.id(), order.source.addresses());
        return supply;
    }

    private Supply newSupply(boolean crosses) {
        Loop loop = cluster.loop();
        Map<Long, List<String>> places = new BoundedMap<>(MOST_LOCATED);
        Fetcher fetcher = new Fetcher(
                crosses ? new PartnerLoop(loop) : loop,
                (locate, onReply, onFailure) -> loop.execute(
                        () -> onReply.accept(new Locate.Replicas(places.getOrDefault(locate.segment(), List.of())))));
        RequestWindow window = new RequestWindow(host.memory().share(MemoryUse.APPENDS), MOST_WINDOW_BYTES);
        return new Supply(
                crosses ? fetcher.ofStandby() : fetcher.unpaced(),
                new SegmentStreams(loop, fetcher, window, SegmentStreams.Pace.NONE, Times.RELAYED_CALL_NS),
                places);
    }

    /** One copy. */
    private final class Growing implements SegmentStore.Listener, SegmentStreams.Sink {
        /** The one that reaches furthest, of those that are open. */
        Receive order;

        private final List<Waiter> waiters = new ArrayList<>();
        private final ArrayDeque<Unsynced> unsynced = new ArrayDeque<>();
        private final Map<Follower, Told> told = new HashMap<>();
        private final SegmentStore.Appender appender;
        private SegmentStreams.@Nullable Stream stream;
        private int received;
        private int durable;

        Growing(Receive first) throws IOException {
            Kind kind = first.segment.kind();
            this.order = first;
            this.appender = lane.begin(
                    first.segment.id(),
                    kind == Kind.BATCHES ? Use.BATCHES : kind == Kind.ARCHIVE ? Use.REPAIR : Use.SYSTEM,
                    this);
        }

        void onOrder(Receive next, Reply<Done> reply) {
            int length = next.segment.length();
            if (waiters.isEmpty() || length >= order.segment.length()) {
                if (next.source.crosses() != order.source.crosses()) {
                    closeStream();
                }
                order = next;
            }
            waiters.add(new Waiter(length, reply));
            if (order.segment.length() > received) {
                SegmentStreams streams = supplyFor(order).streams;
                stream = stream != null ? stream : streams.open(order.segment.id(), received, received, this);
                stream.extendTo(order.segment.length());
            }
            answer();
        }

        @Override
        public void onRecords(int offset, ByteBuf records, Runnable onStored) {
            if (order.source.crosses()) {
                host.metrics().counter("weft.standby.received.bytes").increment(records.readableBytes());
            }
            received += records.readableBytes();
            unsynced.add(new Unsynced(received, onStored));
            appender.append(records);
        }

        @Override
        public void onDurable(int end, long writeNs) {
            while (!unsynced.isEmpty() && unsynced.element().end <= end) {
                durable = unsynced.element().end;
                unsynced.remove().onStored.run();
            }
            answer();
        }

        private void answer() {
            if (store.isDistrusted(order.segment.id())) {
                end(new Failure(Failure.Code.NOT_FOUND, "the broker's copy is damaged"));
                return;
            }
            order.followers.forEach(this::tell);
            waiters.stream()
                    .filter(waiter -> waiter.length <= durable)
                    .forEach(waiter -> waiter.reply.send(new Done()));
            waiters.removeIf(waiter -> waiter.length <= durable);
        }

        /** One that has failed is left to the leader. */
        private void tell(Follower follower) {
            Told state = told.computeIfAbsent(follower, unused -> new Told());
            Closed whole = order.segment;
            if (state.open >= ORDERS_A_FOLLOWER || state.length >= durable || growing.get(whole.id()) != this) {
                return;
            }
            state.open++;
            state.length = durable;
            Receive part = new Receive(
                    new Closed(whole.id(), whole.kind(), durable, whole.mark()),
                    new Source(Source.Site.OWN, List.of(cluster.self().address())),
                    follower.incarnation,
                    order.viewVersion,
                    List.of());
            stores.to(new Endpoint(follower.address, Service.STORE, laneOf(whole)))
                    .call(
                            part,
                            Times.RECOVERY_NS,
                            done -> {
                                state.open--;
                                tell(follower);
                            },
                            failure -> {
                                state.open--;
                                state.length = Math.max(state.length, whole.length());
                            });
        }

        void end(Failure cause) {
            appender.close();
            growing.remove(order.segment.id());
            unsynced.forEach(dropped -> dropped.onStored.run());
            unsynced.clear();
            onFailure(cause);
        }

        @Override
        public void onFailure(Failure cause) {
            closeStream();
            waiters.forEach(waiter -> waiter.reply.fail(cause));
            waiters.clear();
        }

        @Override
        public void onFailure(IOException cause) {
            end(AppendLane.failure(cause));
        }

        private void closeStream() {
            if (stream != null) {
                stream.close();
                stream = null;
            }
        }
    }

    /** How far a follower has been told to fetch, and how many such orders are open. */
    private static final class Told {
        int length;
        int open;
    }
}
