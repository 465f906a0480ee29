package io.weft.core.broker;

import io.weft.core.api.FrontRoutes;
import io.weft.core.broker.TopicRegistration.AskDrained;
import io.weft.core.broker.TopicRegistration.Drained;
import io.weft.core.context.Agent;
import io.weft.core.context.Cluster;
import io.weft.core.context.ShardRequests;
import io.weft.core.context.ShardRouter;
import io.weft.core.host.Host;
import io.weft.core.host.Steps;
import io.weft.core.replica.Pusher;
import io.weft.core.view.Partner;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.publish.AskOutcome;
import io.weft.protocol.publish.ClosePublisher;
import io.weft.protocol.publish.DeleteName;
import io.weft.protocol.publish.NameNote;
import io.weft.protocol.publish.OpenForUser;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.publish.OpenWithRepeats;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Wires the serving side of publishing into a node: lanes for batches, and publishers' requests at the front. */
public final class Broker {
    private static final String RESERVED_NAMES =
            "names that start with __weft_, or have the form kafka/USER/PRODUCER/TOPIC/PARTITION, are Weft's own";

    private @Nullable ShardRouter router;

    private Broker() {}

    /** Starts the lanes, each an independent broker on one of the loops, once the node has joined. */
    public static void start(Host host, Agent agent, List<Loop> loops, Pusher pusher, FrontRoutes front) {
        List<Host.Lane> lanes = new ArrayList<>();
        List<BrokerLane> started = new CopyOnWriteArrayList<>();
        BodyCheck bodies = new BodyCheck(host);
        LaneChoice choice = new LaneChoice(loops.size(), host.mostLanes());
        for (int i = 0; i < host.mostLanes(); i++) {
            int number = i;
            Loop loop = number < loops.size() ? loops.get(number) : host.newLoop("lane-" + number);
            Routes routes = new Routes();
            lanes.add(new Host.Lane(loop, routes));
            choice.add(() -> agent.onJoined(loop, cluster -> {
                BrokerLane lane = new BrokerLane(host, cluster, number, pusher, bodies, choice);
                started.add(lane);
                boolean[] isReadOnly = {Partner.isReadOnly(cluster.view())};
                cluster.onChange(() -> isReadOnly[0] = Partner.isReadOnly(cluster.view()));
                routes.onFrame(FrameType.BATCHES, (session, frame) -> {
                            if (isReadOnly[0]) {
                                // Only a client of release 0.5 stays, and its batches could never be ordered here.
                                session.close();
                            } else {
                                lane.onBatches(session, frame);
                            }
                        })
                        .onBegin(FrameType.BATCHES, lane::mayBegin)
                        .onArriving(lane::onArriving)
                        .onWritable(session -> session.connection().setReading(true))
                        .onClose((session, cause) -> lane.onClose(session));
                choice.onOpen(number);
            }));
        }
        // Each loop gets its task above before any connection, since one thread gives it both.
        agent.onJoined(() -> host.serve(Service.BROKER, lanes, choice::choose));
        front.onRequest(AskDrained.class, (Cluster cluster, AskDrained ask, Reply<Drained> reply) -> {
            if (FrontRoutes.isAdmin(reply)) {
                checkDrained(cluster.loop(), started, ask, reply);
            }
        });
    }

    private static void checkDrained(Loop loop, List<BrokerLane> lanes, AskDrained ask, Reply<Drained> reply) {
        Steps.await(
                loop,
                Steps.all(lanes.stream()
                        .map(lane -> lane.drained(ask).thenApplyAsync(same -> same, loop))
                        .toList()),
                drained -> {
                    if (drained.contains(Optional.empty())) {
                        reply.fail(Failure.Code.UNAVAILABLE, "batches from before the deletion are on their way");
                    } else {
                        reply.send(Drained.of(drained.stream()
                                .flatMapToLong(
                                        lane -> LongStream.of(lane.orElseThrow().held()))));
                    }
                },
                reply::fail);
    }

    /** Has any node, broker or not, open and close publishers. */
    public static void addFrontRoutes(FrontRoutes front) {
        Broker broker = new Broker();
        front.onRequest(OpenPublisher.class, broker::open);
        front.onRequest(OpenForUser.class, broker::openForUser);
        front.onRequest(OpenWithRepeats.class, broker::openWithRepeats);
        front.onRequest(ClosePublisher.class, broker::close);
        front.onRequest(DeleteName.class, broker::delete);
        front.onRequest(NameNote.class, broker::note);
        front.onRequest(NameNote.AskReach.class, broker::noteReach);
        front.onRequest(AskOutcome.class, broker::outcome);
    }

    private void openForUser(Cluster cluster, OpenForUser asked, Reply<OpenPublisher.Result> reply) {
        if (FrontRoutes.isAdmin(reply)) {
            openFor(asked.user(), false, cluster, asked.request(), reply);
        }
    }

    private void open(Cluster cluster, OpenPublisher request, Reply<OpenPublisher.Result> reply) {
        openFor(0, false, cluster, request, reply);
    }

    private void openWithRepeats(Cluster cluster, OpenWithRepeats asked, Reply<OpenPublisher.Result> reply) {
        openFor(0, true, cluster, asked.request(), reply);
    }

    private void openFor(
            long user,
            boolean acceptsRepeats,
            Cluster cluster,
            OpenPublisher request,
            Reply<OpenPublisher.Result> reply) {
        if (!sender(reply).mayAny(Right.PUBLISH)) {
            reply.fail(Failure.Code.DENIED, "these credentials may publish to no topic. Ask for some with --publish");
            return;
        } else if (OpenPublisher.isReserved(request.name()) && sender(reply) != Principal.TRUSTED) {
            reply.fail(Failure.Code.DENIED, RESERVED_NAMES + ": use another");
            return;
        }
        ShardRequests.Open open = new ShardRequests.Open(
                sender(reply).id(), request, user, sender(reply).mayAll(Right.ADMIN), acceptsRepeats);
        if (request.name().isEmpty()) {
            forward(cluster, request.bucket(), open, reply);
        } else {
            router(cluster).askAboutName(request.bucket(), open, reply::send, reply::fail);
        }
    }

    private void close(Cluster cluster, ClosePublisher request, Reply<Done> reply) {
        forward(cluster, request.bucket(), new ShardRequests.Close(sender(reply).id(), request), reply);
    }

    private void delete(Cluster cluster, DeleteName request, Reply<DeleteName.Remaining> reply) {
        if (OpenPublisher.isReserved(request.name())) {
            reply.fail(Failure.Code.DENIED, RESERVED_NAMES + ", and expire by themselves");
            return;
        }
        Principal sender = sender(reply);
        forward(
                cluster,
                request.bucket(),
                new ShardRequests.Delete(sender.id(), sender.mayAll(Right.ADMIN), request),
                reply);
    }

    private void note(Cluster cluster, NameNote request, Reply<NameNote.Kept> reply) {
        forward(cluster, request.bucket(), new ShardRequests.Note(sender(reply).id(), request), reply);
    }

    private void noteReach(Cluster cluster, NameNote.AskReach request, Reply<NameNote.Reach> reply) {
        ShardRequests.NoteReach ask = new ShardRequests.NoteReach(sender(reply).id(), request.publisher());
        forward(cluster, Buckets.ofPublisher(request.publisher()), ask, reply);
    }

    private void outcome(Cluster cluster, AskOutcome request, Reply<AskOutcome.SequenceUse> reply) {
        forward(
                cluster,
                request.bucket(),
                new ShardRequests.OutcomeOf(sender(reply).id(), request),
                reply);
    }

    private <R> void forward(Cluster cluster, int bucket, Request<R> request, Reply<R> reply) {
        router(cluster).ask(bucket, request, reply::send, reply::fail);
    }

    private ShardRouter router(Cluster cluster) {
        if (router == null) {
            router = new ShardRouter(cluster);
        }
        return router;
    }

    private static Principal sender(Reply<?> reply) {
        return reply.session().connection().principal();
    }
}
