package io.weft.core.summary;

import io.weft.core.catalog.Retention;
import io.weft.core.cluster.Shortage;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.summary.TallyMessages.NamedEdge;
import io.weft.core.summary.TallyMessages.TrimAtEdges;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Carries out retention's trims while this node leads a cluster with Kafka topics, once it is known what each partition will
 * lose: the summaries are whole up to there, and the edge has been read. It waits for neither if the brokers are out of room.
 */
final class TrimPreparer {
    private static final long TICK_NS = 50_000_000;

    private final Leadership leadership;
    private final RootState root;
    private final SummaryTable summaries;
    private final SummaryService service;
    private final Retention retention;

    /** When it last had no reason to wait for the summaries. */
    private long wholeNs;

    private boolean trimming;

    TrimPreparer(
            Leadership leadership,
            RootState root,
            SummaryTable summaries,
            SummaryService service,
            Retention retention) {
        this.leadership = leadership;
        this.root = root;
        this.summaries = summaries;
        this.service = service;
        this.retention = retention;
        this.wholeNs = leadership.loop().nowNs();
    }

    void start() {
        leadership.every(TICK_NS, this::step);
    }

    private void step() {
        if (trimming || !leadership.isActive()) {
            return;
        }
        long nowNs = leadership.loop().nowNs();
        long due = summaries.hasKafkaTopics() ? retention.due() : 0;
        boolean isDue = due > root.view().start();
        boolean whole = !isDue || summaries.isWholeBelow(due);
        wholeNs = whole ? nowNs : wholeNs;
        boolean late = nowNs - wholeNs > TimeUnit.MILLISECONDS.toNanos(Retention.GRACE_MS);
        if (isDue && (late || Shortage.isIn(root.view()))) {
            trimming = true;
            trim(due, List.of());
        } else if (isDue && whole) {
            trimming = true;
            service.findEdges(due, leadership.loop(), edges -> trim(due, edges), failure -> trimming = false);
        }
    }

    private void trim(long position, List<NamedEdge> edges) {
        leadership.submit(
                new TrimAtEdges(position, false, edges),
                trimmed -> {
                    trimming = false;
                    step();
                },
                failure -> trimming = false);
    }
}
