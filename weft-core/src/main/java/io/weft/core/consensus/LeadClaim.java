package io.weft.core.consensus;

import io.weft.core.cluster.Cluster;
import io.weft.core.consensus.Messages.TakeOver;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.view.SlowNodes;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.time.Times;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes the lead from a voter of release 0.3, in a cluster with Kafka listeners. Nothing may be trimmed during its upgrade, and only a
 * later release knows that.
 *
 * <p>This voter stands as if the leader had asked it to. It can lose to a longer log, so it tries again, ever more seldom.
 */
final class LeadClaim {
    private static final int HOLDS_TRIMS = 4;

    private final RaftContext context;
    private final int release;
    private final Supplier<@Nullable Replica> replica;
    private final Backoff pauses = new Backoff(Times.SLOW_TICK_NS, Times.RECENT_FAILURE_NS);

    LeadClaim(RaftContext context, int release, Supplier<@Nullable Replica> replica) {
        this.context = context;
        this.release = release;
        this.replica = replica;
    }

    /** It goes on until the upgrade has ended. A voter whose disk hangs could only depose the leader, so it waits for that. */
    void watch(Cluster cluster) {
        if (release < HOLDS_TRIMS || cluster.view().hasFormat(HOLDS_TRIMS)) {
            return;
        }
        context.store()
                .whenSynced(() -> context.loop().execute(() -> {
                    Replica running = replica.get();
                    boolean stood = running != null && isWanted(cluster) && standAgainstOld(running.instance());
                    context.loop().schedule(stood ? pauses.nextNs() : Times.POLL_NS, () -> watch(cluster));
                }));
    }

    private static boolean isWanted(Cluster cluster) {
        return cluster.self().takes(Role.ROOT)
                && !SlowNodes.in(cluster.view()).includes(cluster.self())
                && cluster.view().members().values().stream()
                        .anyMatch(member -> !member.kafkaAddress().isEmpty());
    }

    private boolean standAgainstOld(RaftInstance instance) {
        Identity leader = instance.leader();
        if (leader == null || !instance.isVoter() || !context.links().runsReleaseBefore(leader.node(), HOLDS_TRIMS)) {
            return false;
        }
        instance.receive(
                leader, instance.term(), new TakeOver(instance.summary().lastTerm(), instance.lastIndex()));
        return true;
    }
}
