package io.weft.core.retention;

import static java.util.Objects.requireNonNull;

import io.weft.core.archive.ForcedGaps.Exposed;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** One step of an admin's forced trim, and the search for the kept topics that lose nothing by it. */
final class ForcedStep {
    private final Trims trims;
    final long position;
    final long begunNs;
    private final Set<Long> quiet = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> search;

    ForcedStep(Trims trims, long position, long nowNs) {
        this.trims = trims;
        this.position = position;
        this.begunNs = nowNs;
        Map<String, Exposed> exposed =
                trims.root.view().hasFormat(7) ? trims.archive.gaps().exposedBy(position) : Map.of();
        Map<String, Long> from = new TreeMap<>();
        exposed.forEach((name, topic) -> from.put(name, topic.from()));
        search = exposed.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : trims.lags.findQuiet(
                        from,
                        position,
                        name -> quiet.add(requireNonNull(exposed.get(name)).series()));
    }

    /** Whether a moment's wait may still save something. A compacted topic's copy is never far behind. */
    boolean isWorthDelaying() {
        return !search.isDone()
                || !trims.archive.gaps().compactedExposedBy(position).allMatch(quiet::contains);
    }

    /** The series of those found so far. */
    long[] quiet() {
        return quiet.stream().mapToLong(Long::longValue).sorted().toArray();
    }
}
