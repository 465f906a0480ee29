package io.weft.core.history;

import io.weft.core.view.ClusterView;
import io.weft.protocol.wire.Tag;

/**
 * A fact of the view: an epoch that is above all which held anything a second ago. It is there so that messages and commits change
 * the view, by which a node can tell that a root which was rolled back has forgotten them.
 */
@Tag(0x2C94E7B3)
public record NotedEpoch(long epoch) {
    public static long in(ClusterView view) {
        NotedEpoch fact = view.fact(NotedEpoch.class);
        return fact == null ? 0 : fact.epoch;
    }
}
