package io.weft.core.shard;

import io.weft.core.api.FrontRoutes;
import io.weft.core.api.RequestLimiter;
import io.weft.core.context.Cluster;
import io.weft.core.context.ShardRouter;
import io.weft.core.context.TransactionRequests.AskAwaitedTopics;
import io.weft.core.context.TransactionRequests.AskDecision;
import io.weft.core.context.TransactionRequests.AwaitTransactions;
import io.weft.core.context.TransactionRequests.AwaitedTopics;
import io.weft.core.context.TransactionRequests.EndAs;
import io.weft.core.context.TransactionRequests.OpenAs;
import io.weft.core.context.TransactionRequests.TransactionStatus;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.transaction.ProducerMessages.CheckProducer;
import io.weft.protocol.transaction.ProducerMessages.EndProducerTransaction;
import io.weft.protocol.transaction.ProducerMessages.EnlistOffsets;
import io.weft.protocol.transaction.ProducerMessages.InitProducer;
import io.weft.protocol.transaction.ProducerMessages.ListProducers;
import io.weft.protocol.transaction.ProducerMessages.OfferOffsets;
import io.weft.protocol.transaction.ProducerMessages.OpenStream;
import io.weft.protocol.transaction.TransactionMessages;
import io.weft.protocol.transaction.TransactionMessages.AbortTransaction;
import io.weft.protocol.transaction.TransactionMessages.EndTransaction;
import io.weft.protocol.transaction.TransactionMessages.ListTransactions;
import io.weft.protocol.transaction.TransactionMessages.OpenTransactor;
import io.weft.protocol.transaction.TransactionMessages.TransactionEnd;
import io.weft.protocol.transaction.TransactionMessages.TransactionPage;
import io.weft.protocol.transaction.TransactionMessages.TransactorState;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Request;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Brings requests about transactions to their shards: from clients at any node's front, and from there to a sequencer's loop. */
public final class TransactionRoutes {
    private @Nullable ShardRouter router;

    private TransactionRoutes() {}

    public static void addTo(FrontRoutes front) {
        TransactionRoutes routes = new TransactionRoutes();
        front.onRequest(OpenTransactor.class, routes::open);
        front.onRequest(EndTransaction.class, routes::end);
        front.onRequest(AbortTransaction.class, routes::passForAdmin);
        front.onRequest(ListTransactions.class, new RequestLimiter<>(4, routes::list));
        front.onRequest(InitProducer.class, routes::passForListener);
        front.onRequest(CheckProducer.class, routes::passForListener);
        front.onRequest(OpenStream.class, routes::passForListener);
        front.onRequest(OfferOffsets.class, routes::passForListener);
        front.onRequest(EnlistOffsets.class, routes::passForListener);
        front.onRequest(EndProducerTransaction.class, routes::passForListener);
        front.onRequest(ListProducers.class, new RequestLimiter<>(4, routes::passForListener));
    }

    /** What ends a transaction is taken on full disks too, since that frees its segments. */
    static void addTo(Routes routes, Sequencer<?> lane) {
        routes.onRequest(
                OpenAs.class,
                (OpenAs open, Reply<TransactorState> reply) -> lane.withOwner(
                        open.request().bucket(), Shard::isFull, reply, shard -> shard.transactions.open(open, reply)));
        routes.onRequest(
                EndAs.class,
                (EndAs end, Reply<TransactionEnd> reply) -> lane.withOwner(
                        end.request().bucket(),
                        end.request().commit() ? Shard::isFull : Shard::isCongested,
                        reply,
                        shard -> shard.transactions.end(end, reply)));
        routes.onRequest(
                AbortTransaction.class,
                (AbortTransaction abort, Reply<TransactionEnd> reply) -> lane.withOwner(
                        abort.bucket(),
                        Shard::isCongested,
                        reply,
                        shard -> shard.transactions.abortForAdmin(abort.id(), abort.cause(), reply)));
        routes.onRequest(
                AskDecision.class,
                (AskDecision ask, Reply<TransactionStatus> reply) -> lane.withOwner(
                        ask.id().bucket(), Shard::isFull, reply, shard -> shard.transactions.tellGroup(ask, reply)));
        routes.onRequest(
                ListTransactions.class,
                (ListTransactions list, Reply<TransactionPage> reply) -> lane.withOwner(
                        list.bucket(), shard -> false, reply, shard -> shard.transactions.list(list.bucket(), reply)));
        routes.onRequest(
                AwaitTransactions.class,
                (AwaitTransactions await, Reply<Done> reply) -> lane.withOwner(
                        await.firstBucket(),
                        shard -> shard.isCongested() || shard.info.generation() != await.generation(),
                        reply,
                        shard -> shard.transactions.awaitForDeletion(await, reply)));
        routes.onRequest(
                AskAwaitedTopics.class,
                (AskAwaitedTopics ask, Reply<AwaitedTopics> reply) -> lane.withOwner(
                        ask.firstBucket(),
                        shard -> shard.isCongested() || shard.info.generation() != ask.generation(),
                        reply,
                        shard -> shard.transactions.tellAwaited(ask, reply)));
        addKafkas(routes, lane);
    }

    private static void addKafkas(Routes routes, Sequencer<?> lane) {
        route(routes, lane, InitProducer.class, init -> true, kafka -> kafka::init);
        route(routes, lane, CheckProducer.class, CheckProducer::records, kafka -> kafka::check);
        route(routes, lane, OpenStream.class, open -> true, kafka -> kafka::openStream);
        route(routes, lane, OfferOffsets.class, offer -> true, kafka -> kafka::offerOffsets);
        route(routes, lane, EnlistOffsets.class, enlist -> true, kafka -> kafka::enlistOffsets);
        route(routes, lane, EndProducerTransaction.class, EndProducerTransaction::commit, kafka -> kafka::end);
        route(routes, lane, ListProducers.class, list -> false, kafka -> kafka::list);
    }

    private static <R, Q extends TransactionMessages.TransactionRequest<R>> void route(
            Routes routes,
            Sequencer<?> lane,
            Class<Q> type,
            Predicate<Q> needsSpace,
            Function<KafkaTransactions, BiConsumer<Q, Reply<R>>> handler) {
        routes.onRequest(
                type,
                (Q request, Reply<R> reply) -> lane.withOwner(
                        request.bucket(),
                        needsSpace.test(request) ? Shard::isFull : Shard::isCongested,
                        reply,
                        shard -> handler.apply(shard.kafka).accept(request, reply)));
    }

    private void open(Cluster cluster, OpenTransactor request, Reply<TransactorState> reply) {
        Principal sender = reply.session().connection().principal();
        if (!TransactionMessages.isValidName(request.name())) {
            reply.fail(Failure.Code.INVALID, TransactionMessages.NAME_RULE);
        } else if (!sender.mayAny(Principal.Right.PUBLISH)) {
            reply.fail(Failure.Code.DENIED, "these credentials may publish to no topic. Ask for some with --publish");
        } else if (request.name().startsWith(OpenPublisher.RESERVED) && sender != Principal.TRUSTED) {
            reply.fail(Failure.Code.DENIED, "names that start with __weft_ are Weft's own: use another");
        } else {
            long user = sender.mayAll(Principal.Right.ADMIN) ? 0 : sender.id();
            pass(cluster, request.bucket(), new OpenAs(sender.id(), user, request), reply);
        }
    }

    private void end(Cluster cluster, EndTransaction request, Reply<TransactionEnd> reply) {
        pass(
                cluster,
                request.bucket(),
                new EndAs(reply.session().connection().principal().id(), request),
                reply);
    }

    private void list(Cluster cluster, ListTransactions request, Reply<TransactionPage> reply) {
        MalformedException.require(request.bucket() >= 0 && request.bucket() < Buckets.COUNT, "no such bucket");
        passForAdmin(cluster, request, reply);
    }

    private <R> void passForAdmin(Cluster cluster, TransactionMessages.TransactionRequest<R> request, Reply<R> reply) {
        if (FrontRoutes.isAdmin(reply)) {
            pass(cluster, request.bucket(), request, reply);
        }
    }

    private <R> void passForListener(
            Cluster cluster, TransactionMessages.TransactionRequest<R> request, Reply<R> reply) {
        MalformedException.require(request.bucket() >= 0 && request.bucket() < Buckets.COUNT, "no such bucket");
        if (reply.session().connection().principal() == Principal.TRUSTED) {
            pass(cluster, request.bucket(), request, reply);
        } else {
            reply.fail(Failure.Code.DENIED, "only a Kafka listener may ask this");
        }
    }

    private <R> void pass(Cluster cluster, int bucket, Request<R> request, Reply<R> reply) {
        if (cluster.view().hasFormat(6)) {
            router = router == null ? new ShardRouter(cluster) : router;
            router.ask(bucket, request, reply::send, reply::fail);
        } else {
            reply.fail(Request.TOO_NEW);
        }
    }
}
