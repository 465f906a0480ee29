package io.weft.core.root;

import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.time.Times;
import java.util.HashSet;
import java.util.Set;

/** Knows which standbys have caught up. A new one can take seconds to, and is asked until it has. */
final class Standbys {
    private final RootState state;
    private final Set<ShardInfo> warm = new HashSet<>();
    private final Sessions sessions;
    private long sinceEpoch;

    Standbys(Leadership leadership, RootState state) {
        this.state = state;
        this.sinceEpoch = state.nextEpoch() - 1;
        this.sessions = new Sessions(leadership.loop(), new Routes());
        leadership.every(Times.POLL_NS, this::poll);
        leadership.onEnd(sessions::close);
    }

    boolean isWarm(ShardInfo shard) {
        return warm.contains(shard);
    }

    private void poll() {
        ClusterView view = state.view();
        sessions.close();
        warm.retainAll(Set.copyOf(view.shards()));
        for (ShardInfo shard : view.shards()) {
            Member standby = view.members().get(shard.standby());
            if (standby != null && !isWarm(shard)) {
                new AskWarm(shard.id(), shard.firstBucket(), shard.endBucket(), sinceEpoch)
                        .send(sessions, standby, false, isWarm -> {
                            if (isWarm) {
                                warm.add(shard);
                            }
                        });
            }
        }
        sinceEpoch = state.nextEpoch() - 1;
    }
}
