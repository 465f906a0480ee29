package io.weft.core.summary;

import io.weft.core.catalog.DelayedPosition;
import io.weft.core.catalog.Retention;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.summary.TallyMessages.NextTrim;
import io.weft.core.summary.TallyMessages.TrimAtEdges;
import io.weft.core.summary.TallyMessages.TrimIfKnown;
import io.weft.core.view.Shortage;
import io.weft.protocol.admin.AdminMessages.Trimmed;
import io.weft.protocol.wire.Request;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Carries out retention's trims and an admin's deferred ones while this node leads, once it is known what each partition will lose: the summaries have no
 * hole up to there, and the edge has been read. If only the topics' totals are at stake, it waits for 30 s at most. While
 * segments are lost, it gives up once it has got nowhere for that long.
 *
 * <p>Before format 3 it runs only with Kafka topics, and waits for 30 s at most, and not at all if the brokers are out of room.
 */
final class TrimPreparer {
    private static final long TICK_NS = 50_000_000;
    private static final long GRACE_NS = TimeUnit.MILLISECONDS.toNanos(Retention.GRACE_MS);

    private final Leadership leadership;
    private final RootState root;
    private final SummaryTable summaries;
    private final Trims trims;
    private final EdgeFinder finder;
    private final Retention retention;

    /** Publishers may be waiting for the room that each trim makes, so a long one is taken in steps. */
    private final StepSize stepSize = new StepSize();

    private final DelayedPosition lateDue = new DelayedPosition(GRACE_NS, 0);

    /** When it last had no reason to wait for the summaries. */
    private long wholeNs;

    /** When it last trimmed, had nothing to trim, or knew of no lost segment. */
    private long hopefulNs;

    /** Where it last tried to trim. It keeps to that, since a new position would bring new doubts. */
    private long aim;

    private boolean trimming;

    /** Whether the trim is for {@link Retention#interimDue}, which only this leader can check. */
    private boolean isInterim;

    TrimPreparer(Leadership leadership, Trims trims, EdgeFinder finder) {
        this.leadership = leadership;
        this.trims = trims;
        this.finder = finder;
        this.root = trims.root();
        this.summaries = trims.summaries();
        this.retention = trims.retention();
        this.wholeNs = leadership.loop().nowNs();
        this.hopefulNs = wholeNs;
    }

    void start() {
        leadership.every(TICK_NS, this::step);
    }

    private void step() {
        if (trimming || !leadership.isActive()) {
            return;
        }
        long interimDue = retention.interimDue();
        isInterim = interimDue > root.view().start();
        if (!root.view().hasFormat(3)) {
            trimInTime(isInterim ? interimDue : summaries.hasKafkaTopics() ? retention.due() : 0);
            return;
        }
        long due = isInterim ? interimDue : retention.due();
        long late = lateDue.next(leadership.loop().nowNs(), due);
        if (late > root.view().start() && trims.patience() == Retention.Wait.BRIEFLY) {
            trim(late, false, false);
        } else if (due > root.view().start()) {
            trimOnceKnown(due);
        } else {
            hopefulNs = leadership.loop().nowNs();
        }
    }

    private void trimInTime(long due) {
        long nowNs = leadership.loop().nowNs();
        boolean isDue = due > root.view().start();
        boolean whole = !isDue || !summaries.hasKafkaTopics() || summaries.isWholeBelow(due);
        wholeNs = whole ? nowNs : wholeNs;
        boolean late = nowNs - wholeNs > GRACE_NS;
        if (isDue && (late || Shortage.isIn(root.view()))) {
            trimming = true;
            submit(due, new TrimAtEdges(due, isInterim, List.of()));
        } else if (isDue && whole) {
            trim(due, false, false);
        }
    }

    private void trimOnceKnown(long due) {
        NextTrim next = trims.next(due);
        long start = root.view().start();
        long nowNs = leadership.loop().nowNs();
        hopefulNs = next.segmentsLost() ? hopefulNs : nowNs;
        if (nowNs - hopefulNs >= GRACE_NS) {
            trim(next.position(), false, false);
            return;
        }
        aim = Math.min(next.position(), aim > start ? aim : summaries.summarizedEnd());
        if (aim <= start) {
            return;
        }
        boolean isStep = trims.patience() == Retention.Wait.UNTIL_KNOWN;
        long wanted = isStep ? Math.min(aim - start, stepSize.positions()) : aim - start;
        trimming = true;
        finder.endStep(start + wanted, aim, leadership.loop(), end -> {
            aim = end;
            trim(end, true, !(isStep && StepSize.mayBeGivenUp(wanted)));
        });
    }

    private void trim(long position, boolean onlyIfKnown, boolean patient) {
        trimming = true;
        long taken = position - root.view().start();
        long beganNs = leadership.loop().nowNs();
        finder.find(
                position,
                patient,
                leadership.loop(),
                edges -> {
                    stepSize.onStep(taken, true, leadership.loop().nowNs() - beganNs);
                    submit(
                            position,
                            onlyIfKnown
                                    ? new TrimIfKnown(position, isInterim, edges)
                                    : new TrimAtEdges(position, isInterim, edges));
                },
                failure -> trimming = false);
    }

    private void submit(long position, Request<Trimmed> trim) {
        if (isInterim && position > retention.interimDue()) {
            // A setting has changed while the edges were read.
            trimming = false;
            return;
        }
        long before = root.view().start();
        leadership.submit(
                trim,
                trimmed -> {
                    trimming = false;
                    if (root.view().start() > before) {
                        hopefulNs = leadership.loop().nowNs();
                        step();
                    }
                },
                failure -> trimming = false);
    }
}
