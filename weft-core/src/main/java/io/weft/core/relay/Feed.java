package io.weft.core.relay;

import io.micrometer.core.instrument.Counter;
import io.weft.core.api.FrontRoutes;
import io.weft.core.catalog.GivenUp;
import io.weft.core.context.Agent;
import io.weft.core.context.Cluster;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.replica.ReaderLoad;
import io.weft.protocol.feed.FeedMessages.Echo;
import io.weft.protocol.feed.FeedMessages.PlanSelectedRead;
import io.weft.protocol.feed.FeedMessages.ReadPlan;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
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
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The {@code FEED} service of a broker or a relay. One loop is its {@link Head}, and several send that one's blocks to readers. */
public final class Feed {
    private static final int BROKER_LOOPS = 4;

    private final Cluster cluster;
    private final Head head;
    private Object facts = List.of();
    private GivenUp givenUp = GivenUp.NOTHING;

    private Feed(Host host, List<Cluster> workers) {
        cluster = workers.get(0);
        Sources sources = new Sources(
                workers,
                firstFaults(host),
                host.memory().share(MemoryUse.FEED_READS),
                host.metrics().counter("weft.relay.pulled.bytes"));
        head = new Head(cluster.loop(), host.settings().get(RelaySettings.CACHE_BYTES), sources);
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
                head.clear();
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
            FeedServers servers = FeedServers.of(cluster.view(), firstFaults(host));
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
        Counter sentBytes = host.metrics().counter(ReaderLoad.FED_BYTES);
        MemoryShare filters = host.memory().share(MemoryUse.FILTERS);
        Cluster own = agent.cluster(host.newLoop("head"));
        List<Cluster> senders = IntStream.range(0, count)
                .mapToObj(i -> agent.cluster(host.newLoop("feed-" + i)))
                .toList();
        boolean isRelay = own.self().has(Role.RELAY);
        // A relay takes in more than one loop can.
        Head head = new Feed(
                        host,
                        Stream.concat(Stream.of(own), senders.stream().limit(isRelay ? count : 0))
                                .toList())
                .head;
        AtomicBoolean lossy = new AtomicBoolean();
        List<Host.Lane> lanes = new ArrayList<>();
        for (Cluster sender : senders) {
            Loop loop = sender.loop();
            LossProbe probe = new LossProbe(sender, lossy);
            Pulses pulses = new Pulses(loop, () -> !lossy.get());
            Throttle quotas = new Throttle(loop, host.accounts(), Direction.READ);
            FeedLane lane =
                    new FeedLane(loop, head, pulses, filters, quotas, isRelay ? null : host.background(), sentBytes);
            Consumer<Reply<Done>> answer = isRelay ? probe::answer : reply -> reply.send(new Done());
            Routes routes = lane.routes().onRequest(Echo.class, (Echo echo, Reply<Done> reply) -> answer.accept(reply));
            InterestTable interests = new InterestTable(
                    filters,
                    rack -> FeedServers.of(sender.view(), firstFaults(host)).plan(rack, true),
                    loop::nowNs);
            lanes.add(new Host.Lane(loop, interests.addTo(routes)));
        }
        host.serve(Service.FEED, lanes);
    }

    private static int firstFaults(Host host) {
        return host.settings().get(NodeSettings.FAULTS);
    }
}
