package io.weft.core.root;

import io.weft.core.cluster.ClusterView;
import io.weft.core.cluster.Member;
import io.weft.core.cluster.OneCall;
import io.weft.core.cluster.ShardInfo;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Service;
import java.util.HashSet;
import java.util.Set;

/** Knows which standbys have caught up. A new one can take seconds to, and is asked until it has. */
final class Standbys {
    private static final long POLL_NS = 200_000_000L;

    private final Leadership leadership;
    private final RootState state;
    private final Set<ShardInfo> warm = new HashSet<>();
    private long sinceEpoch;

    Standbys(Leadership leadership, RootState state) {
        this.leadership = leadership;
        this.state = state;
        this.sinceEpoch = state.nextEpoch() - 1;
        leadership.every(POLL_NS, this::poll);
    }

    boolean isWarm(ShardInfo shard) {
        return warm.contains(shard);
    }

    private void poll() {
        ClusterView view = state.view();
        warm.retainAll(Set.copyOf(view.shards()));
        for (ShardInfo shard : view.shards()) {
            Member standby = view.members().get(shard.standby());
            if (standby != null && !isWarm(shard)) {
                OneCall.send(
                        leadership.loop(),
                        new Endpoint(standby.address(), Service.SHARD, shard.id()),
                        new AskWarm(shard.id(), shard.firstBucket(), shard.endBucket(), sinceEpoch),
                        POLL_NS,
                        answer -> {
                            if (answer.warm()) {
                                warm.add(shard);
                            }
                        },
                        failure -> {});
            }
        }
        sinceEpoch = state.nextEpoch() - 1;
    }
}
