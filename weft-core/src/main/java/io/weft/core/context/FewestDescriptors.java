package io.weft.core.context;

import io.weft.core.host.NodeSettings.Role;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.Upgrade;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;

/**
 * The fact in the view that names the member with the lowest limit on file descriptors, of those that shards connect to. A node
 * reports its own when that is lower, or when the fact is about itself and out of date.
 */
@Tag(0x6D1F40C7)
public record FewestDescriptors(int node, long limit) {
    public static final FewestDescriptors UNKNOWN = new FewestDescriptors(0, Long.MAX_VALUE);

    /** The root's command. */
    @Tag(0x3B82E95A)
    public record Report(FewestDescriptors own) implements Request<Done>, Upgrade.Format3 {}

    /** What was said of a node that has since been removed does not count. */
    public static FewestDescriptors in(ClusterView view) {
        FewestDescriptors fact = view.fact(FewestDescriptors.class);
        return fact != null && view.members().containsKey(fact.node) ? fact : UNKNOWN;
    }

    public boolean corrects(FewestDescriptors known) {
        return node == known.node ? limit != known.limit : limit < known.limit;
    }

    /** Keeps the fact true of this node, for as long as the loop runs. */
    public static void keepReporting(Cluster cluster, long limit) {
        Member self = cluster.self();
        boolean counts = self.has(Role.SEQUENCER) || self.has(Role.BROKER) || self.has(Role.ROOT);
        Reporter reporter = new Reporter(cluster, new FewestDescriptors(self.id(), counts ? limit : UNKNOWN.limit));
        cluster.onChange(reporter::check);
        reporter.check();
    }

    private static final class Reporter {
        private final Cluster cluster;
        private final FewestDescriptors own;
        private boolean busy;

        Reporter(Cluster cluster, FewestDescriptors own) {
            this.cluster = cluster;
            this.own = own;
        }

        void check() {
            if (!busy && own.corrects(in(cluster.view()))) {
                busy = true;
                cluster.askRoot(new Report(own), done -> rest(), failure -> rest());
            }
        }

        private void rest() {
            cluster.loop().schedule(Times.HOUSEKEEPING_NS, () -> {
                busy = false;
                check();
            });
        }
    }
}
