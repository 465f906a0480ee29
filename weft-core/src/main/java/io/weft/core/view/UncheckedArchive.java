package io.weft.core.view;

import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;

/**
 * A fact of the view: the root has gone back to an old log, and the files that it lists may have been replaced since. Until they are found
 * or a recovery has taken their replacements, the archive does nothing else, and brokers keep the segments that the root has forgotten.
 */
@Sized
@Tag(0xC4A6E502)
public record UncheckedArchive(boolean isUnchecked) {
    public static boolean isIn(ClusterView view) {
        UncheckedArchive fact = view.fact(UncheckedArchive.class);
        return fact != null && fact.isUnchecked;
    }
}
