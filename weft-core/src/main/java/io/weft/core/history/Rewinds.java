package io.weft.core.history;

import io.weft.core.view.ClusterView;
import io.weft.protocol.wire.Tag;

/**
 * A fact of the view: how often the cluster has gone back to fail back to another. Epochs of one number differ between two counts, so a
 * process serves under one count only, and takes no epoch from a process or a voter that has another.
 */
@Tag(0x57DB0012)
public record Rewinds(int count) {
    public static int in(ClusterView view) {
        Rewinds fact = view.fact(Rewinds.class);
        return fact == null ? 0 : fact.count;
    }
}
