package io.weft.core.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.MirroredSegments.Row;
import io.weft.core.host.Steps;
import io.weft.core.membership.BrokerRoom;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.segment.StoreMessages;
import io.weft.core.standby.SegmentReceiver.Follower;
import io.weft.core.standby.SegmentReceiver.Rebuild;
import io.weft.core.standby.SegmentReceiver.Receive;
import io.weft.core.view.Member;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The orders of a standby's leader to its brokers. Of a segment's replicas, the first fetches the new bytes from the primary and the others
 * follow that one, so a byte crosses once.
 */
final class CopyOrders {
    static final Failure TOO_FEW =
            new Failure(Failure.Code.UNAVAILABLE, "too few of the standby's brokers are ready and have room");

    /** An order gets the time that all open ones take at this rate. A broker that has stopped is noticed sooner. */
    private static final long SLOWEST_BYTES_PER_S = 64 << 10;

    private final RootState root;
    private final Leadership leadership;
    private final Loop loop;
    private final Sessions stores;
    private final Map<Session, Member> asked = new LinkedHashMap<>();
    private final Set<Member> resting = new HashSet<>();
    private final LongSet rebuilt = new LongLinkedOpenHashSet();

    /** Each broker's last order to make a copy again. They take turns, since one of release 0.6 refuses it beside a large one. */
    private final Map<Integer, CompletableFuture<Done>> rebuilds = new HashMap<>();

    private long openBytes;
    private boolean wasFull;

    /** How a copy may be made. */
    enum Way {
        /** By appends, or not at all. */
        GROW,
        GROW_OR_REBUILD,
        REBUILD,
        /** For a closed segment of which no copy is left. Only the first replica makes one, and the standby's repair spreads that. */
        REPLACE
    }

    CopyOrders(RootState root, Leadership leadership) {
        this.root = root;
        this.leadership = leadership;
        this.loop = leadership.loop();
        this.stores = new Sessions(loop, new Routes().onClose((session, cause) -> asked.remove(session)));
        leadership.onViewChange(this::leaveDeadBrokers);
        leadership.onEnd(stores::close);
    }

    /** Not if it has just refused a copy for the state of its disks. */
    boolean isUsable(Member broker) {
        return !resting.contains(broker);
    }

    /** The segments that a broker had to copy whole since the last call, while they are open. */
    long[] takeRebuilt() {
        long[] taken = rebuilt.toLongArray();
        rebuilt.clear();
        return taken;
    }

    /** Whether a broker has refused a copy for lack of room since the last call. */
    boolean takeFull() {
        boolean taken = wasFull;
        wasFull = false;
        return taken;
    }

    /** It ends when all the replicas have synced the row's length. */
    CompletableFuture<?> copy(Row row, List<Member> replicas, Source source, Way way) {
        if (replicas.isEmpty() || !leadership.isActive()) {
            return failedFuture(new Steps.Stopped(TOO_FEW));
        }
        List<Member> others = replicas.subList(1, way == Way.REPLACE ? 1 : replicas.size());
        Source first = new Source(Source.Site.OWN, List.of(replicas.get(0).address()));
        return order(replicas.get(0), row, source, others, way)
                .thenCompose(fetched -> Steps.all(others.stream()
                        .map(other -> order(other, row, first, List.of(), way))
                        .toList()));
    }

    private CompletableFuture<Done> order(Member broker, Row row, Source source, List<Member> others, Way way) {
        Closed segment = row.segment();
        Receive receive = new Receive(
                segment,
                source,
                broker.incarnation(),
                root.view().version(),
                others.stream()
                        .map(other -> new Follower(other.address(), other.incarnation()))
                        .toList());
        if (way == Way.REBUILD || way == Way.REPLACE) {
            return rebuild(broker, receive, way == Way.REPLACE);
        }
        return call(broker, SegmentReceiver.laneOf(segment), receive, segment).exceptionallyCompose(thrown -> {
            if (way == Way.GROW || Steps.cause(thrown).code() != Failure.Code.NOT_FOUND) {
                return failedFuture(thrown);
            } else if (!row.isClosed()) {
                rebuilt.add(segment.id());
            }
            return rebuild(broker, receive, false);
        });
    }

    private CompletableFuture<Done> rebuild(Member broker, Receive order, boolean isClosed) {
        CompletableFuture<Done> turn = rebuilds.get(broker.id());
        CompletableFuture<Done> made = (turn == null || turn.isDone() ? completedFuture(new Done()) : turn)
                .thenCompose(
                        done -> call(broker, StoreMessages.SYSTEM_LANE, new Rebuild(order, isClosed), order.segment()));
        rebuilds.put(broker.id(), made);
        return made;
    }

    private CompletableFuture<Done> call(Member broker, int lane, Request<Done> order, Closed segment) {
        CompletableFuture<Done> done = new CompletableFuture<>();
        Session session = stores.to(new Endpoint(broker.address(), Service.STORE, lane));
        asked.put(session, broker);
        openBytes += segment.length();
        long timeoutNs = Times.RECOVERY_NS + TimeUnit.SECONDS.toNanos(openBytes / SLOWEST_BYTES_PER_S);
        session.call(order, timeoutNs, done::complete, failure -> {
            wasFull |= failure.code() == Failure.Code.FULL;
            if (BrokerRoom.isFullOrFailed(failure) && resting.add(broker)) {
                loop.schedule(Times.IDLE_NS, () -> resting.remove(broker));
            } else if (failure.code() == Failure.Code.UNREACHABLE) {
                session.close();
            }
            Steps.failing(done).accept(new Failure(failure.code(), "node " + broker.id() + ": " + failure.message()));
        });
        return done.whenComplete((reply, thrown) -> openBytes -= segment.length());
    }

    private void leaveDeadBrokers() {
        asked.entrySet().stream()
                .filter(entry -> !root.view()
                        .isUp(entry.getValue().id(), entry.getValue().incarnation()))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(Session::close);
    }
}
