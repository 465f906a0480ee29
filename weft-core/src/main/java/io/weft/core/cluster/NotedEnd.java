package io.weft.core.cluster;

import io.weft.protocol.wire.Tag;

/**
 * A fact of the view: the log's end at most a second ago. Nobody reads the number. It is there so that ordering messages changes
 * the view, by which a node can tell that a root which was rolled back has forgotten them.
 */
@Tag(0x2C94E7B3)
public record NotedEnd(long end) {
    public static long in(ClusterView view) {
        NotedEnd fact = view.fact(NotedEnd.class);
        return fact == null ? 0 : fact.end;
    }
}
