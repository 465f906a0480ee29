package io.weft.core.root;

import io.weft.core.context.ClusterSettings;
import io.weft.core.context.FewestDescriptors;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.view.ClusterView;

/** How many shards a cluster has the file descriptors for. Each shard has connections of its own. */
final class ShardCapacity {
    /** Shards may take one in this many. The rest is for the node's files and threads, its reserve, and clients. */
    private static final int SHARE = 3;

    private ShardCapacity() {}

    /** With f nodes lost, and every node's limit as low as the lowest that is known. */
    static int of(ClusterView view, int faults, long ownDescriptors) {
        long descriptors = Math.min(ownDescriptors, FewestDescriptors.in(view).limit());
        long nodes = Math.max(1, Math.min(count(view, Role.SEQUENCER), count(view, Role.BROKER)) - faults);
        // Two writers with f+1 replicas and a spare, a standby that fetches from f+1, and a session with the root.
        int connections = 2 * (faults + 2) + (faults + 1) + 1;
        // A connection has two ends, and one node has every session with the root.
        double perShard = 1 + 2.0 * connections / nodes;
        return (int) Math.max(1, Math.min(ClusterSettings.MAX_SHARDS, descriptors / (SHARE * perShard)));
    }

    private static long count(ClusterView view, Role role) {
        return view.members().values().stream()
                .filter(member -> member.staysAs(role))
                .count();
    }
}
