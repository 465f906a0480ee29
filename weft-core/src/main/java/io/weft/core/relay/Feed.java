package io.weft.core.relay;

import io.micrometer.core.instrument.Counter;
import io.weft.client.read.Assembler;
import io.weft.client.read.ChunkSource;
import io.weft.client.read.Pull;
import io.weft.client.read.ReadContext;
import io.weft.client.read.ReadLoop;
import io.weft.core.catalog.GivenUp;
import io.weft.core.cluster.Agent;
import io.weft.core.cluster.Cluster;
import io.weft.core.front.FrontRoutes;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Faults;
import io.weft.core.view.Member;
import io.weft.core.view.Tree;
import io.weft.protocol.feed.FeedMessages.Echo;
import io.weft.protocol.feed.FeedMessages.PlanSelectedRead;
import io.weft.protocol.feed.FeedMessages.ReadPlan;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.quota.Accounts;
import io.weft.protocol.quota.Direction;
import io.weft.protocol.quota.Throttle;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The {@code FEED} service of a broker or a relay. Each of its loops caches some blocks of the log and serves some of the
 * readers. So the node pulls a block once, and all its threads can send it.
 */
public final class Feed {
    private static final String PULLED_BYTES = "weft.relay.pulled.bytes";
    private static final int BROKER_LOOPS = 4;

    private static final int SPARE_INDEX_SERVERS = 2;

    private final Cluster cluster;
    private final ReadContext context;
    private final ChunkCache cache;
    private final int firstFaults;

    /** Those of all the node's loops.  */
    private final List<Feed> feeds;

    private Object facts = List.of();

    private GivenUp givenUp = GivenUp.NOTHING;

    private Feed(Host host, Cluster cluster, int loops, List<Feed> feeds) {
        this.feeds = feeds;
        this.firstFaults = firstFaults(host);
        this.cluster = cluster;
        this.context = ReadContext.ranked(cluster.loop(), this::indexServers);
        long cacheBytes = host.settings().get(RelaySettings.CACHE_BYTES) / loops;
        Counter pulledBytes = host.metrics().counter(PULLED_BYTES);
        MemoryShare reads = host.memory().share(MemoryUse.FEED_READS);
        context.drawOn(reads);
        this.cache = new ChunkCache(cluster.loop(), cacheBytes, reads, this::openUpstream, pulledBytes);
        cluster.loop().execute(() -> {
            cluster.onChange(this::followRecoveries);
            followRecoveries();
        });
    }

    private void followRecoveries() {
        if (cluster.view().facts() != facts) {
            facts = cluster.view().facts();
            GivenUp latest = GivenUp.of(cluster.view());
            if (latest.endEpoch() != givenUp.endEpoch()) {
                givenUp = latest;
                cache.clear();
            }
        }
    }

    /** Has any node tell readers where to read, and a broker or a relay serve them once it has joined. */
    public static void start(Host host, Agent agent, FrontRoutes front) {
        front.onRequest(
                PlanSelectedRead.class,
                (Cluster cluster, PlanSelectedRead request, Reply<ReadPlan> reply) ->
                        plan(host, cluster, request, reply));
        Set<Role> roles = host.settings().get(NodeSettings.ROLES);
        if (roles.contains(Role.RELAY) || roles.contains(Role.BROKER)) {
            int most = roles.contains(Role.RELAY) ? Integer.MAX_VALUE : BROKER_LOOPS;
            int loops = Math.min(most, host.settings().get(RelaySettings.THREADS));
            agent.onJoined(() -> serve(host, agent, loops));
        }
    }

    private static void plan(Host host, Cluster cluster, PlanSelectedRead request, Reply<ReadPlan> reply) {
        Principal reader = reply.session().connection().principal();
        Failure denial = Filter.ALL.denialFor(reader);
        if (denial == null) {
            FeedServers servers = servers(cluster.view(), firstFaults(host));
            String rack = request.node().isEmpty() ? request.rack() : servers.rackOf(request.node());
            if (reader.name().isEmpty() || !reader.mayAll(Principal.Right.READ)) {
                reply.send(servers.plan(rack, reader.mayAll(Principal.Right.READ)));
                return;
            }
            // A reader that fetches for itself would spend its quota far ahead and out of order.
            Accounts.Account account = host.accounts().of(reader.name());
            account.known()
                    .thenRunAsync(
                            () -> reply.send(servers.plan(rack, !account.read().isLimited())), cluster.loop());
        } else {
            reply.fail(denial);
        }
    }

    private static void serve(Host host, Agent agent, int count) {
        Counter sentBytes = host.metrics().counter("weft.relay.sent.bytes");
        MemoryShare filters = host.memory().share(MemoryUse.FILTERS);
        List<Feed> feeds = new ArrayList<>();
        List<Host.Lane> lanes = new ArrayList<>();
        MemoryShare reads = host.memory().share(MemoryUse.FEED_READS);
        ReadLoop gathering = null;
        for (int i = 0; i < count; i++) {
            Loop loop = host.newLoop("feed-" + i);
            Feed feed = new Feed(host, agent.cluster(loop), count, feeds);
            feeds.add(feed);
            ReadLoop home = feed.newHome(host, reads);
            loop.execute(home::fetchUnpaced);
            // A broker is sent one stream from each of the others. A relay takes in more than one loop can.
            gathering = gathering == null || feed.cluster.self().has(Role.RELAY) ? home : gathering;
            home.shareTailWith(gathering);
            ReadLoop replayHome = feed.newHome(host, reads);
            replayHome.shareTailWith(gathering);
            Subscriptions subscriptions = new Subscriptions(home, replayHome, reads);
            FeedLane lane = new FeedLane(
                    feed.cluster,
                    feed::route,
                    subscriptions,
                    filters,
                    new Throttle(loop, host.accounts(), Direction.READ),
                    sentBytes);
            Consumer<Reply<Done>> answer = feed.cluster.self().has(Role.RELAY)
                    ? new LossProbe(feed.cluster)::answer
                    : reply -> reply.send(new Done());
            Routes routes = lane.routes().onRequest(Echo.class, (Echo echo, Reply<Done> reply) -> answer.accept(reply));
            lanes.add(new Host.Lane(
                    loop, new InterestTable(filters, rack -> feed.servers().plan(rack, true), count).addTo(routes)));
        }
        host.serve(Service.FEED, lanes);
    }

    private ReadLoop newHome(Host host, MemoryShare reads) {
        ReadLoop home = ReadLoop.inNode(cluster.loop(), cluster.self().address(), reads);
        home.followIndexAt(this::indexServers);
        home.countFetched(host.metrics().counter(PULLED_BYTES)::increment);
        return home;
    }

    private void route(PieceRequest demand) {
        Feed owner = feeds.get((int) (FeedServers.blockOf(demand.from()) % feeds.size()));
        owner.cluster.loop().execute(() -> owner.read(demand));
    }

    private void read(PieceRequest demand) {
        long start = cluster.view().start();
        if (demand.from() < start) {
            demand.onFailure().accept(new Failure(Failure.Code.TRIMMED, "the first position kept is " + start));
        } else {
            cache.read(demand);
        }
    }

    /**
     * A server needs the entries of its own blocks and topics only. Asking a node above spares it, and the tree, all the others. Its
     * last resort is the top of the tree, which has them anyway. If it were its own index, an election would have every
     * server fetch all recent epochs at once.
     */
    private List<String> indexServers() {
        ClusterView view = cluster.view();
        List<Member> ancestors = Tree.ancestors(view, cluster.self().id());
        if (ancestors.isEmpty()) {
            return List.of(cluster.self().address());
        }
        List<Member> top = new ArrayList<>(
                view.members().values().stream().limit(Tree.FANOUT).toList());
        top.removeIf(member -> !member.up() || member.id() == view.leader() || ancestors.contains(member));
        Collections.rotate(top, cluster.self().id());
        return Stream.concat(ancestors.stream(), top.stream().limit(SPARE_INDEX_SERVERS))
                .map(Member::address)
                .toList();
    }

    /**
     * No relay is asked for what a recovery may have given up, since it may not have heard of that yet. */
    private ChunkSource openUpstream(
            long from, long to, int bufferBytes, boolean direct, ChunkSource.Listener listener) {
        FeedServers servers = servers();
        String relay = direct || from < givenUp.endPosition()
                ? null
                : servers.upstream(cluster.self(), from, context.feeds()::isUsable);
        if (relay == null) {
            context.setZone(servers.zone(cluster.self().rack()));
            return new Assembler(context, from, to, bufferBytes, listener);
        }
        Endpoint endpoint = new Endpoint(relay, Service.FEED, cluster.self().id());
        return new Pull(context.feeds(), endpoint, from, to, Filter.ALL, Principal.UNKNOWN_SCOPE, bufferBytes, listener)
                .among(servers.peers(cluster.self()));
    }

    private FeedServers servers() {
        return servers(cluster.view(), firstFaults);
    }

    private static FeedServers servers(ClusterView view, int firstFaults) {
        return new FeedServers(view, Faults.in(view, firstFaults).copies());
    }

    private static int firstFaults(Host host) {
        return host.settings().get(NodeSettings.FAULTS);
    }
}
