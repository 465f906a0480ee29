package io.weft.core.epochlog;

import io.weft.core.catalog.GivenUp;
import io.weft.core.context.Cluster;
import io.weft.core.epoch.Granted;
import io.weft.core.epoch.SliceEntries;
import io.weft.core.view.ClusterView;
import io.weft.core.view.ViewChange;
import io.weft.protocol.segment.RecordRef;
import java.util.SortedMap;

/** Shows as holes whatever recoveries have given up, so that all who read slices agree on it. */
final class LostEntries {
    private final Cluster cluster;
    private SortedMap<Integer, ViewChange.FactSet> facts = ClusterView.EMPTY.facts();
    private GivenUp given = GivenUp.NOTHING;

    /** {@code onRecovery} runs when more has been given up. */
    LostEntries(Cluster cluster, Runnable onRecovery) {
        this.cluster = cluster;
        follow();
        cluster.onChange(() -> {
            long before = given.endEpoch();
            follow();
            if (given.endEpoch() > before) {
                onRecovery.run();
            }
        });
    }

    /** Changes with each recovery. */
    long recoveries() {
        return given.endEpoch();
    }

    boolean isLost(RecordRef slice) {
        return given.lacks(slice);
    }

    /** A slice's batches, with holes for those that are lost. */
    SliceEntries mask(Granted slice) {
        SliceEntries entries = slice.entries();
        if (slice.firstPosition() < given.endPosition()) {
            entries.hide(given::lacks);
        }
        return entries;
    }

    private void follow() {
        if (cluster.view().facts() != facts) {
            facts = cluster.view().facts();
            given = GivenUp.of(cluster.view());
        }
    }
}
