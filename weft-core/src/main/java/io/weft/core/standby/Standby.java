package io.weft.core.standby;

import io.netty.buffer.ByteBuf;
import io.weft.core.api.FrontRoutes;
import io.weft.core.catalog.Catalog;
import io.weft.core.context.Agent;
import io.weft.core.context.Cluster;
import io.weft.core.context.ClusterSettings;
import io.weft.core.epoch.Proposal;
import io.weft.core.epochlog.EpochLog;
import io.weft.core.host.Host;
import io.weft.core.retention.Trims;
import io.weft.core.root.Leadership;
import io.weft.core.root.Mirror;
import io.weft.core.root.Requests;
import io.weft.core.root.Root;
import io.weft.core.root.RootPart;
import io.weft.core.root.WayBack;
import io.weft.core.standby.CutMessages.AskCut;
import io.weft.core.standby.CutMessages.AskGrowth;
import io.weft.core.standby.CutMessages.AskLineage;
import io.weft.core.standby.CutMessages.AskParting;
import io.weft.core.standby.CutMessages.AskRows;
import io.weft.core.standby.CutMessages.AskStanding;
import io.weft.core.standby.CutMessages.CutPage;
import io.weft.core.standby.CutMessages.OfPartner;
import io.weft.core.standby.CutMessages.ReadCut;
import io.weft.core.standby.CutMessages.Supersede;
import io.weft.core.view.Partner;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.admin.StandbyMessages.Detach;
import io.weft.protocol.admin.StandbyMessages.FailBack;
import io.weft.protocol.admin.StandbyMessages.FailbackState;
import io.weft.protocol.admin.StandbyMessages.PlanPromotion;
import io.weft.protocol.admin.StandbyMessages.Promote;
import io.weft.protocol.admin.StandbyMessages.SwitchRoles;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.front.Pairing.Role;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Reply;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The root's part for a cluster that is a standby or has one. It wires the {@link Pair} to the leader's work on either side. */
public final class Standby implements RootPart {
    private static final String AT_CEILING = "its standby, which is as far behind as follow.window allows."
            + " Bring it back, or run `weft admin detach`";

    private static final String AWAITS_UPGRADE =
            "the upgrade ends once every node of the other cluster of the pair is up and runs this release too";

    private final Host host;
    private final Root root;
    final Pair pair;
    private final CutSource source;
    private @Nullable Leadership leadership;
    private @Nullable CutFollower follower;
    private @Nullable Failback failback;

    public Standby(Host host, Root root, Catalog catalog, EpochLog epochs, Trims trims) {
        this.host = host;
        this.root = root;
        this.pair = new Pair(root.state(), root.mirror(), catalog.mirrored(), epochs, trims);
        this.source = new CutSource(host, pair, root.loop());
    }

    public static void addFrontRoutes(FrontRoutes front) {
        forPartner(front, AskLineage.class);
        forPartner(front, AskStanding.class);
        forPartner(front, AskCut.class);
        forPartner(front, ReadCut.class);
        forPartner(front, AskGrowth.class);
        forPartner(front, Supersede.class);
        forPartner(front, AskParting.class);
        forPartner(front, AskRows.class);
        front.onRequest(FailBack.class, (Cluster cluster, FailBack request, Reply<FailbackState> reply) -> {
            if (request.keepsTail() && !reply.session().connection().principal().mayAll(Principal.Right.READ)) {
                reply.fail(Failure.Code.DENIED, "saving the tail needs the right to read every topic");
            } else {
                FrontRoutes.<FailbackState, FailBack>asAdmin(same -> same).handle(cluster, request, reply);
            }
        });
        front.onRequest(SwitchRoles.class, FrontRoutes.asAdmin(request -> request));
        front.onRequest(PlanPromotion.class, FrontRoutes.asAdmin(request -> request));
        front.forwardAdmin(Promote.class, request -> request);
        front.forwardAdmin(Detach.class, request -> request);
    }

    /** Reports a node's window. Stops one that is set to follow in a cluster that did not begin so, since it would take publishes. */
    public static void checkSettings(Host host, Agent agent, Loop loop) {
        agent.onJoined(loop, cluster -> Windows.report(cluster, host.settings()));
        if (!host.settings().get(ClusterSettings.FOLLOW).isEmpty()) {
            agent.onJoined(loop, cluster -> {
                if (Partner.in(cluster.view()).id() == 0) {
                    host.halt("follow is set, but this cluster began without it, so it is no standby."
                            + " Remove the setting, or empty the folders of all its nodes and set it on each");
                }
            });
        }
    }

    private static <R, Q extends OfPartner<R>> void forPartner(FrontRoutes front, Class<Q> type) {
        front.onRequest(type, (Cluster cluster, Q request, Reply<R> reply) -> {
            if (!reply.session().connection().principal().mayAll(Principal.Right.FOLLOW)) {
                reply.fail(
                        Failure.Code.DENIED,
                        "a standby needs a token with the right to follow: see `weft tokens create --help`");
            } else if (!cluster.view().hasFormat(request.release())) {
                reply.fail(Request.TOO_NEW);
            } else {
                cluster.askRoot(request, reply::send, reply::fail);
            }
        });
    }

    @Override
    public String name() {
        return Mirror.PARTNER;
    }

    @Override
    public void register(Requests requests) {
        pair.register(requests);
        requests.query(AskLineage.class, source::onAskLineage);
        requests.query(AskStanding.class, source::onAskStanding);
        requests.query(AskGrowth.class, source::onAskGrowth);
        requests.query(AskParting.class, source::onAskParting);
        requests.query(AskRows.class, source::onAskRows);
        requests.query(FailBack.class, ask -> Objects.requireNonNull(failback).onAsk(ask));
        requests.query(ReadCut.class, source::onRead);
        requests.query(
                PlanPromotion.class,
                query -> pair.takeover.plan(follower == null ? 0 : follower.reportedEnd(), describe()));
        requests.query(SwitchRoles.class, this::onSwitch);
        requests.routes().onRequest(AskCut.class, (AskCut ask, Reply<CutPage> reply) -> {
            if (leadership == null) {
                reply.fail(Failure.Code.UNAVAILABLE, "this node does not lead the root");
            } else {
                source.onAskCut(leadership, ask, reply);
            }
        });
    }

    @Override
    public @Nullable Failure admit(Request<?> command) {
        Partner own = pair.partner();
        if (command instanceof Promote
                && follower != null
                && own.role() == Role.STANDBY
                && pair.root.view().hasFormat(7)) {
            return follower.probe.objection();
        }
        // A cluster that orders outside the pair would not stop, so the promoted one must not think that it has.
        return command instanceof Supersede told
                        && own.id() == told.pair()
                        && (own.role() == Role.ALONE || own.role() == Role.PROMOTED)
                ? new Failure(Failure.Code.INVALID, Pairing.BOTH_ORDER)
                : null;
    }

    @Override
    public void onFormatRaised(int format) {
        source.forget();
    }

    private Pairing onSwitch(SwitchRoles request) {
        if (pair.partner().switches() == request.switches()) {
            pair.takeover.requireSwitchable();
            Optional.ofNullable(follower).ifPresent(CutFollower::wantSwitch);
        }
        return describe();
    }

    @Override
    public @Nullable Failure checkSlice(ShardInfo shard, Proposal slice) {
        return source.holdsBack(pair.root.end() + slice.messages())
                ? new Failure(Failure.Code.UNAVAILABLE, "the cluster waits for " + AT_CEILING)
                : null;
    }

    @Override
    public List<Status.Warning> warnings(long wallMs) {
        int leader = pair.root.view().leader();
        Role role = pair.partner().role();
        boolean awaitsPartner = (role == Role.PRIMARY || role.follows())
                && pair.mirror.format().known() > pair.root.view().format();
        return Stream.of(
                        new Status.Warning(leader, "retention", pair.takeover.retentionLoss()),
                        new Status.Warning(leader, "upgrade", awaitsPartner ? AWAITS_UPGRADE : ""))
                .filter(warning -> !warning.detail().isEmpty())
                .toList();
    }

    @Override
    public String waitingFor() {
        Partner partner = pair.partner();
        if (pair.mirror.awaitsPrimary()) {
            return Pairing.AWAITS_PRIMARY + describe().problem();
        } else if (partner.role() == Role.STARTING) {
            String problem = describe().problem();
            return "its first copy of the primary: "
                    + (problem.isEmpty() && follower != null
                            ? (follower.bytesLeft() >> 20) + " MiB are left"
                            : problem);
        }
        return source.isAtCeiling() ? AT_CEILING : "";
    }

    @Override
    public @Nullable Pairing pairing() {
        return pair.partner().role() == Role.ALONE ? null : describe();
    }

    private Pairing describe() {
        if (pair.partner().role() == Role.PRIMARY) {
            return source.describe();
        }
        return follower == null ? pair.partner().describe(-1, "") : follower.describe();
    }

    @Override
    public void onWentBack(WayBack way) {
        if (way == WayBack.RESTORE) {
            pair.onRestored();
        }
    }

    @Override
    public void lead(Leadership term) {
        leadership = term;
        failback = new Failback(pair, term, root::voters);
        source.onLeading();
        Role role = pair.counterpart().role();
        if (role.follows() || role == Role.PROMOTED || pair.mirror.awaitsPrimary()) {
            follower = new CutFollower(host.settings(), pair, term);
            follower.start();
        }
        term.onEnd(() -> {
            leadership = null;
            follower = null;
        });
    }

    @Override
    public void save(ByteBuf out) {
        pair.save(out);
    }

    @Override
    public void load(ByteBuf in) {
        source.forget();
        pair.load(in);
    }
}
