package io.weft.core.broker;

import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.publish.BrokerOutcomes;
import java.util.ArrayList;
import java.util.List;

/**
 * Batches that a lane can neither take nor refuse before the root has confirmed the size limit. Their bytes are dropped, and their
 * answers wait for the root's: another copy could take longer to arrive than that holds. At its bound it answers at once.
 */
final class AwaitingRoot {
    private static final int MOST = 1024;

    private record Doubt(LaneClient client, long publisher, long sequence, int bytes) {}

    private final SizeLimit size;
    private final LaneMetrics metrics;
    private final List<Doubt> doubts = new ArrayList<>();

    AwaitingRoot(SizeLimit size, LaneMetrics metrics) {
        this.size = size;
        this.metrics = metrics;
    }

    void add(LaneClient client, BatchReader batch, int bytes) {
        Doubt doubt = new Doubt(client, batch.publisher(), batch.firstSequence(), bytes);
        if (doubts.size() < MOST) {
            doubts.add(doubt);
        } else {
            answer(doubt);
        }
    }

    /** Refuses those that the root's answer rules out, and has the others sent again. */
    void answerAll() {
        doubts.forEach(this::answer);
        doubts.clear();
    }

    private void answer(Doubt doubt) {
        if (size.refuses(doubt.bytes)) {
            metrics.refused++;
            doubt.client.report(BrokerOutcomes.TOO_LARGE, doubt.publisher, doubt.sequence, size.bytes());
        } else {
            metrics.pushedBack++;
            doubt.client.report(BrokerOutcomes.BUSY, doubt.publisher, doubt.sequence, BrokerOutcomes.AWAITS_ROOT);
        }
    }
}
