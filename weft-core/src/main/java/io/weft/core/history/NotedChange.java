package io.weft.core.history;

import io.weft.core.view.ClusterView;
import io.weft.protocol.wire.Tag;

/** A fact of the view: the revision of the last change that an admin has made. It does for those what {@link NotedEpoch} does for messages. */
@Tag(0xBAC4B030)
public record NotedChange(long revision) {
    public static long in(ClusterView view) {
        NotedChange fact = view.fact(NotedChange.class);
        return fact == null ? 0 : fact.revision;
    }
}
