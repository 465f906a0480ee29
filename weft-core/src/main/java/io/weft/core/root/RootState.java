package io.weft.core.root;

import io.weft.core.view.ClusterView;
import io.weft.core.view.Faults;
import io.weft.core.view.Partner;
import io.weft.core.view.ViewChange;
import io.weft.protocol.wire.Failure;

/** The replicated state that all of the root's parts share. Give it to a part's constructor. */
public interface RootState {
    /** Members, shards, unclosed segments and the trim point, with every change so far. The root saves it. */
    ClusterView view();

    /** Changes the view, from a command or a hook only, and returns the version that first shows the change. */
    long change(ViewChange change);

    /** From a command: has an epoch with no slices follow it, which tells those who follow the epochs to look at the root. */
    void markEpoch();

    /** From a command: refuses it while the cluster only serves readers. */
    default void requireWritable() {
        if (Partner.isReadOnly(view())) {
            Failure refusal = Partner.refusalIn(view());
            throw new Refusal(refusal.code(), refusal.message());
        }
    }

    /** The number that the next epoch will have. */
    long nextEpoch();

    /** The next position. */
    long end();

    /** The leader's time of day in the latest entry. It never goes back. */
    long wallMs();

    /** The f by which copies are made. While it is being raised, the cluster promises less. */
    int faults();

    default int promisedFaults() {
        return Faults.in(view(), faults()).promised();
    }

    /**
     * The highest view version that every shard is known to have acted on: each has had a slice granted that names this
     * version or a later one, or began its generation there or later. It rises only just before an epoch's hook runs.
     */
    long viewConfirmedByShards();
}
