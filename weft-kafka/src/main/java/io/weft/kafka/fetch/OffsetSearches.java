package io.weft.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.kafka.fetch.OffsetSearch.ByTime;
import io.weft.kafka.offset.PartitionExtents.Query;
import io.weft.protocol.net.Principal;
import io.weft.protocol.time.Times;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;

/**
 * The searches of one request, which share their walks.
 *
 * <p>The request waits for them. One that takes too long gets no answer, since clients misread or give up on every error that
 * it could have. Its connection is closed, and it goes on from where it was when it is sent again.
 */
final class OffsetSearches implements ArchiveWalk.Owner<Partition> {
    /** Below the 30 s that most clients wait for an answer. */
    private static final long PATIENCE_NS = Times.CLIENT_TIMEOUT_NS - Times.LONG_CALL_NS;

    /** How often progress is noted, for a client that has less patience and asks again meanwhile. */
    private static final long ROUND_MS = 2_000;

    private final FetchHandler.Context context;
    private final Principal principal;
    private final List<OffsetSearch> searches;
    private long deadlineNs;

    OffsetSearches(FetchHandler.Context context, Principal principal, List<OffsetSearch> searches) {
        this.context = context;
        this.principal = principal;
        this.searches = searches;
        this.deadlineNs = context.loop().nowNs() + PATIENCE_NS;
    }

    /** Fills in their answers. */
    CompletableFuture<Void> run() {
        List<ByTime> byTime = searches.stream()
                .filter(ByTime.class::isInstance)
                .map(ByTime.class::cast)
                .filter(search -> !search.outlivesLog)
                .toList();
        long leadNs = context.shared().get().timestampLeadNs();
        if (byTime.isEmpty() || leadNs == Long.MAX_VALUE) {
            return round();
        }
        long timeMs = byTime.stream().mapToLong(search -> search.timeMs).min().orElseThrow();
        return context.log()
                .positionAtAsync(Instant.ofEpochMilli(timeMs).minusNanos(leadNs))
                .thenCompose(position -> {
                    byTime.forEach(search -> search.position = Math.max(search.position, position));
                    return round();
                });
    }

    @Override
    public int roomBytes(Partition round) {
        return Integer.MAX_VALUE;
    }

    @Override
    public void onFailed(Partition round, Errors error) {
        deadlineNs = context.loop().nowNs();
    }

    private CompletableFuture<Void> round() {
        List<OffsetSearch> open =
                searches.stream().filter(search -> !search.isOver()).toList();
        if (open.isEmpty()) {
            return completedFuture(null);
        } else if (context.loop().nowNs() - deadlineNs >= 0) {
            return failedFuture(new TimeoutException("a search for an offset in " + open.get(0).name
                    + " is still reading the log, and goes on when the client asks again"));
        }
        List<Query> queries = open.stream()
                .map(search -> new Query(search.name, search.lookup()))
                .toList();
        return context.extents().find(principal, queries).thenCompose(extents -> {
            List<Partition> rounds = IntStream.range(0, open.size())
                    .mapToObj(i -> open.get(i).beginRound(extents.get(i)))
                    .toList();
            return new ArchiveWalk<>(context, principal, this)
                    .start(rounds.stream().filter(Partition::isBelowLog).toList())
                    .thenCompose(inFiles -> new Walk(
                                    context,
                                    rounds.stream()
                                            .filter(each -> !inFiles.contains(each))
                                            .toList(),
                                    () -> false)
                            .start(ROUND_MS))
                    .thenCompose(walked -> {
                        IntStream.range(0, open.size()).forEach(i -> open.get(i).onRoundEnded(rounds.get(i)));
                        return round();
                    });
        });
    }
}
