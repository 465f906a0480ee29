package io.weft.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps an archive that does not answer from holding up one connection's other partitions. After a fetch has waited in vain, later ones
 * try it only now and then, and briefly. It may only be slow, so a few still wait in full.
 */
final class ArchivePatience {
    private static final int TRIES_FOR_A_FULL_WAIT = 12;

    private final Loop loop;
    private int vainTries;
    private long nextTryNs;

    ArchivePatience(Loop loop) {
        this.loop = loop;
    }

    /** As {@link ArchiveWalk#start}. */
    <P extends Partition> CompletableFuture<Set<P>> walk(ArchiveWalk<P> files, List<P> partitions) {
        if (vainTries > 0 && loop.nowNs() - nextTryNs < 0) {
            return completedFuture(Set.copyOf(partitions));
        }
        return (vainTries % TRIES_FOR_A_FULL_WAIT == 0 ? files.start(partitions) : files.start(partitions, 1))
                .whenComplete((left, thrown) -> {
                    if (files.hasBeenAnswered()) {
                        vainTries = 0;
                    } else if (vainTries > 0 || files.hasTimedOut()) {
                        vainTries++;
                        nextTryNs = loop.nowNs() + Times.LONG_CALL_NS;
                    }
                });
    }
}
