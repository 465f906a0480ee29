package io.weft.core.context;

import io.weft.core.history.Lineage;
import io.weft.core.history.UnconfirmedLoss;
import io.weft.core.view.GatheredShards;
import io.weft.core.view.Partner;
import io.weft.core.view.ShardInfo;
import io.weft.core.view.Shortage;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests from one loop to whichever shard owns a bucket, following changes of owner for up to two seconds. A
 * request may take effect more than once, but never in a later history than the one in which it was asked.
 * Beyond {@link #MAX_OPEN} open requests, more fail as unavailable.
 */
public final class ShardRouter {
    public static final Failure AWAITS_REPAIR = new Failure(
            Failure.Code.UNAVAILABLE,
            "some of the transaction's messages have lost a copy, and its commit waits for their repair: see `weft status`");

    /** A shard's answer to a request that it has not looked at. */
    public static final Failure NOT_READY =
            new Failure(Failure.Code.UNAVAILABLE, "the group's shard is not ready on this node");

    private static final int MAX_OPEN = 16_384;

    private final Cluster cluster;
    /** By the shard's generation, which names one owner of one range. */
    private final Map<Long, Session> sessions = new TreeMap<>();

    private History history = History.NONE;
    private UnconfirmedLoss unconfirmed = UnconfirmedLoss.NONE;
    private int open;

    public ShardRouter(Cluster cluster) {
        this.cluster = cluster;
        cluster.onChange(this::leaveDeposedOwners);
        cluster.onChange(this::followHistory);
        followHistory();
    }

    /** Exactly one callback follows, in a later task. After a passing failure the request may have taken effect. */
    public <R> void ask(int bucket, Request<R> request, Consumer<R> onReply, Consumer<Failure> onFailure) {
        if (open >= MAX_OPEN) {
            cluster.loop().execute(() -> onFailure.accept(unavailable("this node has too many open requests")));
            return;
        }
        open++;
        Consumer<R> replied = reply -> {
            open--;
            onReply.accept(reply);
        };
        Consumer<Failure> failed = failure -> {
            open--;
            onFailure.accept(failure);
        };
        attempt(bucket, request, history, cluster.loop().nowNs() + Times.RELAYED_CALL_NS, replied, failed);
    }

    /** The same, for a request about a group or a publisher's name. */
    public <R> void askAboutName(int bucket, Request<R> request, Consumer<R> onReply, Consumer<Failure> onFailure) {
        if (unconfirmed.has(bucket)) {
            cluster.loop().execute(() -> onFailure.accept(UnconfirmedLoss.REFUSAL));
        } else {
            ask(bucket, request, onReply, onFailure);
        }
    }

    private <R> void attempt(
            int bucket,
            Request<R> request,
            History askedIn,
            long deadlineNs,
            Consumer<R> onReply,
            Consumer<Failure> onFailure) {
        Consumer<Failure> retry = failure -> {
            if (!failure.isPassing()
                    || failure.equals(Shortage.REFUSAL)
                    || failure.equals(AWAITS_REPAIR)
                    || Pairing.isRefusal(failure)) {
                onFailure.accept(failure);
            } else if (cluster.loop().nowNs() + Times.URGENT_RETRY_NS < deadlineNs) {
                cluster.loop()
                        .schedule(
                                Times.URGENT_RETRY_NS,
                                () -> attempt(bucket, request, askedIn, deadlineNs, onReply, onFailure));
            } else {
                onFailure.accept(unavailable("the sequencer shard is not ready (" + failure.message() + ")"));
            }
        };
        if (history.excludes(askedIn)) {
            onFailure.accept(unavailable("the cluster has been recovered"));
            return;
        }
        Session session = sessionFor(bucket);
        if (session == null) {
            Failure ownerless = Partner.isReadOnly(cluster.view())
                            && cluster.view().shards().isEmpty()
                    ? Partner.refusalIn(cluster.view())
                    : new Failure(Failure.Code.UNAVAILABLE, "it has no owner");
            cluster.loop().execute(() -> retry.accept(ownerless));
            return;
        }
        long timeoutNs =
                Math.max(Times.URGENT_RETRY_NS, deadlineNs - cluster.loop().nowNs());
        session.call(request, timeoutNs, onReply, failure -> {
            if (failure.code() == Failure.Code.UNREACHABLE && timeoutNs > Times.RELAYED_CALL_NS / 2) {
                session.close();
                reportStall(bucket);
            }
            if (failure.isPassing() && !failure.equals(NOT_READY) && request.leavesDoubt()) {
                // Its sender must know of every copy that may have taken effect, to judge the answer to the next.
                onFailure.accept(
                        failure.code() == Failure.Code.UNREACHABLE
                                ? unavailable("the sequencer shard did not answer")
                                : failure);
            } else {
                retry.accept(failure);
            }
        });
    }

    private void reportStall(int bucket) {
        ShardInfo shard = cluster.view().shardOf(bucket);
        Endpoint owner = shard == null ? null : GatheredShards.ownerOf(cluster.view(), shard);
        if (owner != null) {
            cluster.onStalled(owner.address());
        }
    }

    private @Nullable Session sessionFor(int bucket) {
        ShardInfo shard = cluster.view().shardOf(bucket);
        Endpoint endpoint = shard == null ? null : GatheredShards.ownerOf(cluster.view(), shard);
        if (shard == null || endpoint == null) {
            return null;
        }
        Session session = sessions.get(shard.generation());
        if (session == null || !session.isOpen()) {
            session = Session.connect(
                    cluster.loop(),
                    new Endpoint(endpoint.address(), endpoint.service(), endpoint.lane(), history),
                    new Routes());
            sessions.put(shard.generation(), session);
        }
        return session;
    }

    private void followHistory() {
        Lineage lineage = cluster.view().fact(Lineage.class);
        history = lineage == null ? History.NONE : lineage.history();
        unconfirmed = UnconfirmedLoss.in(cluster.view());
    }

    private void leaveDeposedOwners() {
        List<Long> current =
                cluster.view().shards().stream().map(ShardInfo::generation).toList();
        sessions.entrySet().removeIf(entry -> {
            boolean deposed = !current.contains(entry.getKey());
            if (deposed) {
                entry.getValue().close();
            }
            return deposed;
        });
    }

    private static Failure unavailable(String why) {
        return new Failure(Failure.Code.UNAVAILABLE, why + ": try again, or check `weft status`");
    }
}
