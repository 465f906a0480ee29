package io.weft.core.lag;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.archive.read.ArchiveServer;
import io.weft.core.context.Cluster;
import io.weft.core.epochlog.EpochTimes;
import io.weft.core.epochlog.LocalIndex;
import io.weft.core.view.ArchiveBounds;
import io.weft.protocol.net.Loop;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Tells when a message was ordered, by the cluster's clock and not its publisher's. */
record OrderClock(Cluster cluster, LocalIndex epochs, ArchiveServer archive) {
    record Ordered(long wallMs, boolean isArchived) {}

    /** Completes on the cluster's loop. It is empty if the message is gone, or the local index has not told in time. */
    CompletableFuture<Optional<Ordered>> find(String topic, long position, long timeoutNs) {
        CompletableFuture<EpochTimes> local = new CompletableFuture<>();
        Loop.Timer limit = cluster.loop().schedule(timeoutNs, () -> local.cancel(false));
        epochs.timesFrom(cluster.loop(), position, local);
        return local.whenComplete((times, thrown) -> limit.cancel())
                .thenApply(times -> Optional.of(new Ordered(times.wallMsAt(position), false)))
                .exceptionallyCompose(trimmed ->
                        !local.isCancelled() && ArchiveBounds.in(cluster.view()).inUse()
                                ? archive.orderedAtMs(topic, position)
                                        .handleAsync(
                                                (found, thrown) -> thrown == null
                                                        ? found.map(ms -> new Ordered(ms, true))
                                                        : Optional.<Ordered>empty(),
                                                cluster.loop())
                                : completedFuture(Optional.empty()));
    }
}
