package io.weft.core.api;

import io.weft.core.context.Cluster;
import io.weft.core.context.RackRule;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.membership.BrokerRoom;
import io.weft.core.membership.ClusterHandle;
import io.weft.core.membership.MemberMessages.DrainBeside;
import io.weft.core.membership.NodeAgent;
import io.weft.core.membership.StatusService;
import io.weft.core.view.ClusterView;
import io.weft.core.view.CutOffListeners;
import io.weft.core.view.Faults;
import io.weft.core.view.Member;
import io.weft.protocol.admin.AdminChange;
import io.weft.protocol.admin.AdminMessages.ChangeFaults;
import io.weft.protocol.admin.AdminMessages.Consented;
import io.weft.protocol.admin.AdminMessages.Drain;
import io.weft.protocol.admin.AdminMessages.MoveShard;
import io.weft.protocol.admin.AdminMessages.RecoverAt;
import io.weft.protocol.admin.AdminMessages.Reshard;
import io.weft.protocol.admin.AdminMessages.StartWithout;
import io.weft.protocol.admin.RecoveryMessages.AskRootRemains;
import io.weft.protocol.admin.RecoveryMessages.RootRemains;
import io.weft.protocol.front.AskPin;
import io.weft.protocol.front.Describe;
import io.weft.protocol.front.ListUnfitBrokers;
import io.weft.protocol.front.ListUnfitBrokers.UnfitBrokers;
import io.weft.protocol.front.Status;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The {@code FRONT} service, which every node runs from its start: a client's first stop, and the operator's. */
public final class Front implements FrontRoutes {
    /** Far below a frame, since a request grows when it is passed on: threefold if its text is not valid UTF-8. */
    private static final int MAX_REQUEST_BYTES = 2 << 20;

    private final Host host;
    private final ClusterHandle cluster;
    private final StatusService status;
    private final Routes routes = new Routes();
    private final AdminChanges changes = new AdminChanges(this);
    private SortedMap<Integer, Member> described = ClusterView.EMPTY.members();
    private CutOffListeners cutOff = CutOffListeners.in(ClusterView.EMPTY);
    private List<Describe.Server> servers = List.of();
    private List<String> racks = List.of();

    public Front(Host host, NodeAgent agent) {
        this.host = host;
        routes.limitRequests(MAX_REQUEST_BYTES, host.memory().share(MemoryUse.REQUESTS));
        this.cluster = agent.control();
        this.status = new StatusService(host.settings(), cluster);
        routes.onRequest(Status.class, (request, reply) -> status.answer(reply));
        routes.onRequest(
                RecoverAt.class,
                (RecoverAt request, Reply<Consented> reply) ->
                        whenRestarted(reply, voters -> new ColdStarts(loop(), voters).take(request, reply)));
        routes.onRequest(StartWithout.class, (StartWithout request, Reply<Consented> reply) -> {
            if (FrontRoutes.isAdmin(reply)) {
                status.findVoters(voters -> new ColdStarts(loop(), voters).take(request, reply));
            }
        });
        routes.onRequest(
                AskRootRemains.class,
                (AskRootRemains ask, Reply<RootRemains> reply) ->
                        whenRestarted(reply, voters -> askVoters(voters, ask, reply)));
        onRequest(
                Describe.class,
                (Cluster joined, Describe request, Reply<Describe.Topology> reply) -> reply.send(describe()));

        changes.addRoute();
        onRequest(ListUnfitBrokers.class, new RequestLimiter<>(4, this::listUnfit));
        onRequest(AskPin.class, new RequestLimiter<>(4, Front::askPin));
        onChange(Drain.class, this::drain);
        forwardAdmin(ChangeFaults.class, request -> request);
        forwardAdmin(Reshard.class, request -> request);
        forwardAdmin(MoveShard.class, request -> request);
    }

    public void start() {
        host.serve(Service.FRONT, List.of(new Host.Lane(loop(), routes)));
    }

    @Override
    public void askStatus(Consumer<Status.Report> onReport) {
        status.ask(onReport);
    }

    @Override
    public Loop loop() {
        return cluster.loop();
    }

    @Override
    public Routes routes() {
        return routes;
    }

    @Override
    public <R, Q extends Request<R>> void onRequest(Class<Q> type, Handler<Q, R> handler) {
        routes.onRequest(type, (Q request, Reply<R> reply) -> {
            if (cluster.self().incarnation() == 0) {
                String message = "node " + cluster.self().id() + " has not joined its cluster yet: see `weft status`";
                reply.fail(Failure.Code.UNAVAILABLE, message);
            } else {
                handler.handle(cluster, request, reply);
            }
        });
    }

    @Override
    public <R, Q extends AdminChange<R>> void onChange(Class<Q> type, PendingChange.Handler<Q, R> handler) {
        changes.add(type, handler);
    }

    private Faults faults(Cluster joined) {
        return Faults.in(joined.view(), host.settings().get(NodeSettings.FAULTS));
    }

    private static void askPin(Cluster cluster, AskPin request, Reply<AskPin.Pin> reply) {
        cluster.askRoot(request, reply::send, reply::fail);
    }

    private void listUnfit(Cluster joined, ListUnfitBrokers request, Reply<UnfitBrokers> reply) {
        joined.askRoot(request, unfit -> addBarred(joined, unfit, reply), reply::fail);
    }

    private void addBarred(Cluster joined, UnfitBrokers unfit, Reply<UnfitBrokers> reply) {
        List<Member> fit = joined.view().members().values().stream()
                .filter(member -> !unfit.includes(member.id()))
                .toList();
        int faults = faults(joined).wanted();
        BrokerRoom.findShortageAfter(
                faults,
                loop(),
                fit,
                RackRule.isInsisted(joined.view(), faults + 1),
                barred -> reply.send(new UnfitBrokers(
                        unfit.nodes(), List.copyOf(barred.keySet()), unfit.nodesKnown(), unfit.failedDisks())));
    }

    /** The root decides, so that a refusal uses the ticket up. */
    private void drain(Cluster joined, Drain drain, PendingChange<Done> change) {
        Member member = joined.view().members().get(drain.node());
        if (!drain.draining() || member == null || !member.has(Role.BROKER)) {
            change.submit(drain);
            return;
        }
        List<Member> left = joined.view().members().values().stream()
                .filter(other -> other.id() != member.id())
                .toList();
        int copies = faults(joined).copies();
        BrokerRoom.findShortage(loop(), left, copies, RackRule.isInsisted(joined.view(), copies), barred -> {
            change.submit(barred.isEmpty() ? drain : new DrainBeside(member.id(), List.copyOf(barred.keySet())));
        });
    }

    /** Clients are steered away from draining nodes for as long as there is another broker, and Kafka's also from those that are cut off, while there is another listener. */
    private Describe.Topology describe() {
        ClusterView view = cluster.view();
        if (view.members() != described || !CutOffListeners.in(view).equals(cutOff)) {
            cutOff = CutOffListeners.in(view);
            described = view.members();
            boolean hasOthers = described.values().stream().anyMatch(member -> member.takes(Role.BROKER));
            Predicate<Member> isOffered = member -> member.up() && !(member.draining() && hasOthers);
            Predicate<Member> listens =
                    member -> member.up() && !member.kafkaAddress().isEmpty();
            Predicate<Member> reached = listens.and(member -> !cutOff.includes(member));
            Predicate<Member> servesKafka = Stream.of(reached.and(member -> !member.draining()), reached)
                    .filter(choice -> described.values().stream().anyMatch(choice))
                    .findFirst()
                    .orElse(listens);
            servers = described.values().stream()
                    .filter(isOffered.or(servesKafka))
                    .map(member -> new Describe.Server(
                            member.id(),
                            member.address(),
                            member.has(Role.BROKER) && isOffered.test(member),
                            member.has(Role.RELAY) && isOffered.test(member),
                            servesKafka.test(member) ? member.kafkaAddress() : ""))
                    .toList();
            List<String> each = servers.stream()
                    .map(server -> described.get(server.id()))
                    .map(member -> Objects.requireNonNull(member).rack())
                    .toList();
            racks = each.stream().distinct().count() > 1 ? each : List.of();
        }
        return new Describe.Topology(view.version(), servers, view.format(), racks);
    }

    /** A node that joined the earlier history stops at the new one. If a voter did, the root would be left waiting again. */
    private void whenRestarted(Reply<?> reply, Consumer<List<String>> task) {
        if (FrontRoutes.isAdmin(reply)) {
            status.findVoters(voters -> whenRestarted(voters, reply, task));
        }
    }

    private void whenRestarted(List<String> voters, Reply<?> reply, Consumer<List<String>> task) {
        OneCall.sendToAll(loop(), voters, Service.FRONT, new Describe(), Times.CALL_NS, joined -> {
            if (joined.isEmpty()) {
                task.accept(voters);
            } else {
                reply.fail(
                        Failure.Code.INVALID,
                        "the voters at " + joined.keySet() + " have run since the root last had a leader."
                                + " If `weft status` shows that it waits, restart them, so that they forget what a recovery gives up");
            }
        });
    }

    private void askVoters(List<String> voters, AskRootRemains ask, Reply<RootRemains> reply) {
        OneCall.sendToAll(
                loop(),
                voters,
                Service.ROOT,
                ask,
                Times.LONG_CALL_NS,
                logs -> logs.values().stream()
                        .max(Comparator.comparingInt(RootRemains::term).thenComparingLong(RootRemains::index))
                        .ifPresentOrElse(
                                reply::send,
                                () -> reply.fail(
                                        Failure.Code.INVALID,
                                        "no voter that this node can reach is waiting with a log: see `weft status`")));
    }
}
