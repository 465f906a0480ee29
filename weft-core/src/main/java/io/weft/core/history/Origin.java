package io.weft.core.history;

import io.weft.core.view.ClusterView;
import io.weft.protocol.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster's stored state comes from. Terms, indexes and segment ids are counters that every cluster repeats, so logs
 * and folders are compared by this before they are mixed. Recoveries keep it. A new cluster and a restore each have their own.
 *
 * <p>It is a fact of the view, except in a cluster of an earlier release, where it follows from the {@link Lineage}.
 *
 * @param backup a hash of the manifest that the cluster was restored from, or 0
 * @param log that of the first history. It is 0 before a restored cluster has begun one, and if an earlier release did not keep it
 * @param number that of the oldest known history, which follows the time of day. It stands in for an unknown {@code log}
 * @param marked whether every folder of segments has named its origin from the start
 */
@Tag(0x4E81C3B5)
public record Origin(long backup, long log, int number, boolean marked) {
    /** Null in a new cluster that has stored nothing yet. */
    public static @Nullable Origin of(ClusterView view) {
        Origin fact = view.fact(Origin.class);
        Lineage lineage = view.fact(Lineage.class);
        if (fact != null) {
            return fact;
        } else if (lineage == null) {
            return view.members().isEmpty() ? null : new Origin(0, 0, 0, false);
        } else if (lineage.ancestors().isEmpty()) {
            return new Origin(0, lineage.history().log(), lineage.number(), false);
        }
        return new Origin(
                0, 0, lineage.ancestors().get(lineage.ancestors().size() - 1).number(), false);
    }

    /** That of the nodes that one run of a backup has filled. */
    public static Origin restored(long backup) {
        return new Origin(backup, 0, 0, true);
    }

    /** Whether it is that of a restore whose first history is still to be drawn. */
    public boolean isPending() {
        return backup != 0 && log == 0;
    }

    public boolean isSameAs(Origin other) {
        return backup == other.backup
                && (log != 0 && other.log != 0 ? log == other.log : backup != 0 || number == other.number);
    }

    /** For an operator who has to tell two apart. */
    public String describe() {
        if (isPending()) {
            return "a restore of backup run %016x".formatted(backup);
        }
        String cluster = log == 0
                ? "a cluster that an earlier release created"
                : "the cluster that began with history %016x-0".formatted(log);
        return backup == 0 ? cluster : cluster + ", restored from backup run %016x".formatted(backup);
    }
}
