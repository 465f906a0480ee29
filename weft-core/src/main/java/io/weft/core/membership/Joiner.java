package io.weft.core.membership;

import io.netty.util.NetUtil;
import io.weft.core.context.Cluster;
import io.weft.core.context.ClusterSettings;
import io.weft.core.context.SettingsInForce;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.core.membership.MemberMessages.Join;
import io.weft.core.membership.MemberMessages.Joined;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.Upgrade;
import io.weft.protocol.admin.SettingsMessages.ListSettings;
import io.weft.protocol.admin.SettingsMessages.SettingText;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this process a member: it joins at the start, and again whenever the view shows that its incarnation has ended.
 *
 * <p>A node that is declared dead again and again waits longer each time, so a half-broken one disturbs the cluster less
 * and less. Roles see a new incarnation only together with a view that holds it.
 */
final class Joiner {
    private static final Logger LOG = LoggerFactory.getLogger(Joiner.class);

    /** In failure timeouts: the longest pause, and how long an id may be taken before this process gives up. */
    private static final int PATIENCE = 16;

    private static final int LOOKUPS_FOR_A_WARNING = 30;

    private final Host host;
    private final Loop loop;
    private final long timeoutNs;
    private final Consumer<Joined> onJoined;
    private long process;
    private Member self;
    private long granted;
    private boolean joining;
    private boolean stopped;
    private long joinedAtNs;
    private long pauseNs;
    private int refusals;
    private int lookups;

    Joiner(Host host, Loop loop, long timeoutNs, Consumer<Joined> onJoined) {
        this.host = host;
        this.loop = loop;
        this.timeoutNs = timeoutNs;
        this.onJoined = onJoined;
        this.process = Upgrade.newProcess(loop.random());
        this.self = describe(host.settings());
    }

    private static Member describe(Settings settings) {
        String address = NodeSettings.address(settings);
        String hostName = Endpoint.hostOf(address);
        String machine = settings.get(NodeSettings.MACHINE);
        int kafkaPort = settings.get(ClusterSettings.KAFKA_PORT);
        return new Member(
                settings.get(NodeSettings.NODE_ID),
                0,
                address,
                kafkaPort == 0 ? "" : hostName + ":" + kafkaPort,
                machine.isEmpty() ? hostName : machine,
                settings.get(NodeSettings.RACK),
                settings.get(NodeSettings.ROLES).stream()
                        .filter(role -> role != NodeSettings.Role.ARCHIVER)
                        .toList(),
                false,
                false,
                false);
    }

    Member self() {
        return self;
    }

    PeerMessages.Process process() {
        return new PeerMessages.Process(self.id(), (int) process);
    }

    /** The latest incarnation that this process was given, which the view may not show yet. */
    long granted() {
        return granted;
    }

    /** The process is about to end, so it must not come back. */
    void stop() {
        stopped = true;
    }

    /** Brings {@link #self} up to date with a view, and starts joining if that is needed. */
    void check(ClusterView view, Cluster cluster) {
        Member listed = view.members().get(self.id());
        if (listed != null && listed.incarnation() == granted) {
            self = listed;
        } else if (self.up()) {
            self = self.with(self.incarnation(), false, self.draining());
        }
        boolean viewLags = self.incarnation() != granted && (listed == null || listed.incarnation() < granted);
        if (self.up() || viewLags || joining || stopped) {
            return;
        }
        joining = true;
        if (granted != 0) {
            LOG.warn("Node {} was declared dead while it was running. It will join again", self.id());
            boolean soonAfterJoining = loop.nowNs() - joinedAtNs < PATIENCE * timeoutNs;
            pauseNs = soonAfterJoining ? Math.min(PATIENCE * timeoutNs, Math.max(timeoutNs, 2 * pauseNs)) : 0;
        }
        whenAddressIsOwn(() -> joinAfter(pauseNs, cluster));
    }

    /**
     * The root takes a join from a member's address for that member's restart, so two processes that advertise one address would
     * end each other's incarnations for ever. A node need not be able to reach itself, so no answer is no objection.
     *
     * <p>A name may still lead to where this node ran before, and another node may run there now. That passes by itself.
     */
    private void whenAddressIsOwn(Runnable task) {
        if (self.address().equals(host.settings().get(NodeSettings.LISTEN))) {
            task.run();
            return;
        }
        OneCall.send(
                loop,
                Endpoint.dialed(self.address(), Service.PEER),
                new PeerMessages.AskProcess(),
                Math.min(4 * timeoutNs, Times.RELAYED_CALL_NS),
                there -> {
                    if (there.equals(process())) {
                        task.run();
                    } else {
                        onAddressTaken(there.node(), task);
                    }
                },
                failure -> task.run());
    }

    private void onAddressTaken(int byNode, Runnable task) {
        String cause = "another process, which runs as node " + byNode + ", answers at " + self.address();
        if (byNode == self.id()
                || NetUtil.createByteArrayFromIpAddressString(Endpoint.hostOf(self.address())) != null) {
            host.halt(cause + ". Check advertise and node.id");
            return;
        }
        if (lookups++ % LOOKUPS_FOR_A_WARNING == 0) {
            LOG.warn("Node {} cannot join while {}. Check advertise, and where that name leads", self.id(), cause);
        }
        loop.schedule(Times.HOUSEKEEPING_NS, () -> whenAddressIsOwn(task));
    }

    private void joinAfter(long delayNs, Cluster cluster) {
        loop.schedule(loop.random().nextLong(delayNs / 2, delayNs + 1), () -> {
            if (!stopped) {
                Settings settings = host.settings();
                Join join = new Join(
                        self.with(granted, true, false),
                        process,
                        settings.get(NodeSettings.CLUSTER_ID),
                        settings.get(NodeSettings.FAULTS));
                cluster.askRoot(join, this::onGranted, failure -> onRefused(failure, cluster));
            }
        });
    }

    private void onGranted(Joined joined) {
        LOG.info("Node {} joined the cluster as incarnation {}", self.id(), joined.incarnation());
        joining = false;
        refusals = 0;
        lookups = 0;
        granted = joined.incarnation();
        joinedAtNs = loop.nowNs();
        onJoined.accept(joined);
    }

    private void onRefused(Failure failure, Cluster cluster) {
        if (failure.equals(Upgrade.OUTDATED) && !Upgrade.hasMark(process, Upgrade.NEWEST_FORMAT)) {
            process = Upgrade.withNextMark(process);
            joinAfter(0, cluster);
        } else if (failure.isPassing() || (failure.code() == Failure.Code.FENCED && ++refusals < PATIENCE)) {
            joinAfter(2 * timeoutNs, cluster);
        } else if (failure.code() == Failure.Code.FENCED) {
            outwaitLastProcess(failure, cluster);
        } else {
            giveUp(failure);
        }
    }

    /** An id that is up elsewhere may belong to this node's last process, which the cluster's timeout declares dead, and not this file's. */
    private void outwaitLastProcess(Failure refusal, Cluster cluster) {
        cluster.askRoot(
                new ListSettings(),
                all -> {
                    Settings inForce = new SettingsInForce(all.settings().stream()
                                    .map(setting -> new SettingText(setting.key(), setting.value()))
                                    .toList())
                            .over(host.settings());
                    if (refusals * timeoutNs < PATIENCE * inForce.get(ClusterSettings.FAILURE_TIMEOUT)) {
                        joinAfter(2 * timeoutNs, cluster);
                    } else {
                        giveUp(refusal);
                    }
                },
                failure -> giveUp(refusal));
    }

    private void giveUp(Failure refusal) {
        host.halt("cannot join the cluster: " + refusal.message());
    }
}
