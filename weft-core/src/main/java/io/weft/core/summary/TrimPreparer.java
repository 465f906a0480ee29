package io.weft.core.summary;

import io.weft.core.catalog.Retention;
import io.weft.core.cluster.Shortage;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.summary.TallyMessages.TrimAtEdges;
import io.weft.core.summary.TallyMessages.TrimIfKnown;
import io.weft.protocol.admin.AdminMessages.Trimmed;
import io.weft.protocol.wire.Request;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Carries out retention's trims while this node leads a cluster with Kafka topics, once it is known what each partition will
 * lose: the summaries are whole up to there, and the edge has been read. Before format 3 it waits for 30 s at most,
 * and not at all if the brokers are out of room.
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

    /** Where it last tried to trim. It keeps to that, since a new position would bring new doubts. */
    private long aim;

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
        if (isDue && root.view().hasFormat(3)) {
            trimOnceKnown(due);
        } else if (isDue && (late || Shortage.isIn(root.view()))) {
            trimming = true;
            submit(new TrimAtEdges(due, false, List.of()));
        } else if (isDue && whole) {
            trimming = true;
            service.findEdges(
                    due,
                    false,
                    leadership.loop(),
                    edges -> submit(new TrimAtEdges(due, false, edges)),
                    failure -> trimming = false);
        }
    }

    private void trimOnceKnown(long due) {
        long position = retention.reach(aim > root.view().start() ? Math.min(aim, due) : due);
        aim = position;
        if (summaries.isWholeBelow(position)) {
            trimming = true;
            service.findEdges(
                    position,
                    true,
                    leadership.loop(),
                    edges -> submit(new TrimIfKnown(position, false, edges)),
                    failure -> trimming = false);
        }
    }

    private void submit(Request<Trimmed> trim) {
        long before = root.view().start();
        leadership.submit(
                trim,
                trimmed -> {
                    trimming = false;
                    if (trimmed.start() > before) {
                        step();
                    }
                },
                failure -> trimming = false);
    }
}
