package io.weft.core.membership;

import io.weft.core.host.NodeSettings.Role;
import io.weft.core.membership.MemberMessages.DeclareDead;
import io.weft.core.membership.MemberMessages.Depart;
import io.weft.core.membership.MemberMessages.StepDown;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;

/**
 * Takes a node out before it stops, so that nobody has to detect its end: first its shards move, then the root's lead,
 * and then it declares itself dead. Every step has a time limit, since the whole cluster may be stopping too.
 */
final class GracefulShutdown {
    private static final long CALL_NS = 750_000_000L;
    private static final long SHARDS_NS = 4_000_000_000L;
    /** Lets publishers leave this broker and the new owners start, so that one step's stall does not add to the next. */
    private static final long SETTLE_NS = 400_000_000L;

    private final ClusterHandle cluster;
    private final Loop loop;
    private final Member self;
    private final Runnable onDone;

    GracefulShutdown(ClusterHandle cluster, Runnable onDone) {
        this.cluster = cluster;
        this.loop = cluster.loop();
        this.self = cluster.self();
        this.onDone = onDone;
    }

    void start() {
        if (!self.up()) {
            onDone.run();
            return;
        }
        long deadlineNs = loop.nowNs() + SHARDS_NS;
        cluster.root()
                .ask(
                        new Depart(self.id(), self.incarnation()),
                        CALL_NS,
                        done -> awaitShards(deadlineNs),
                        failure -> onDone.run());
    }

    private void awaitShards(long deadlineNs) {
        ClusterView view = cluster.view();
        boolean ownsShards = view.shards().stream().anyMatch(shard -> shard.node() == self.id());
        boolean hasHeir = view.members().values().stream().anyMatch(member -> member.takes(Role.SEQUENCER));
        boolean waits = !cluster.self().draining() || (ownsShards && hasHeir);
        if (waits && cluster.self().up() && deadlineNs - loop.nowNs() > 0) {
            loop.schedule(Times.FAST_POLL_NS, () -> awaitShards(deadlineNs));
        } else {
            loop.schedule(SETTLE_NS, this::handOverLead);
        }
    }

    private void handOverLead() {
        if (self.has(Role.ROOT)) {
            Endpoint voter = new Endpoint(self.address(), Service.ROOT);
            OneCall.send(loop, voter, new StepDown(), CALL_NS, done -> leave(), failure -> leave());
        } else {
            leave();
        }
    }

    private void leave() {
        cluster.root()
                .ask(
                        new DeclareDead(self.id(), self.incarnation()),
                        CALL_NS,
                        done -> onDone.run(),
                        failure -> onDone.run());
    }
}
