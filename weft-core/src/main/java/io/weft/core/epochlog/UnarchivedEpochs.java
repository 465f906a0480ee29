package io.weft.core.epochlog;

import io.netty.buffer.Unpooled;
import io.weft.core.context.Cluster;
import io.weft.core.epoch.Epoch;
import io.weft.core.epochlog.EpochMessages.AskUnarchived;
import io.weft.protocol.time.Times;
import java.util.List;

/**
 * One run of the epochs that have left an index server's window, and that only the root has because the disks are full. The
 * archive gets them after a trim, but a trim must first read what it takes.
 */
final class UnarchivedEpochs {
    private final Cluster cluster;
    private final Runnable onProgress;
    private List<Epoch> run = List.of();
    private boolean asking;

    /** Voids the answer that is on its way. */
    private long clearings;

    UnarchivedEpochs(Cluster cluster, Runnable onProgress) {
        this.cluster = cluster;
        this.onProgress = onProgress;
    }

    /** No epoch below {@code archivedEnd} may reach the value. */
    EpochLookup find(Key key, long value, long archivedEnd) {
        int first = key.searchEpochs(run, value);
        if (first < run.size() && (run.get(0).number() <= archivedEnd || key.rulesOutEarlier(run.get(0), value))) {
            return new EpochLookup.Found(run.subList(first, run.size()));
        }
        if (!asking) {
            ask(new AskUnarchived(key, value));
        }
        return EpochLookup.Missing.NOT_YET;
    }

    void clear() {
        run = List.of();
        clearings++;
    }

    private void ask(AskUnarchived question) {
        asking = true;
        long clearingsBefore = clearings;
        Runnable again = () -> cluster.loop().schedule(Times.URGENT_RETRY_NS, () -> {
            asking = false;
            onProgress.run();
        });
        cluster.askRoot(
                question,
                answer -> {
                    if (clearings == clearingsBefore) {
                        run = answer.epochs().stream()
                                .map(bytes -> Epoch.read(Unpooled.wrappedBuffer(bytes)))
                                .toList();
                    }
                    again.run();
                    onProgress.run();
                },
                failure -> again.run());
    }
}
