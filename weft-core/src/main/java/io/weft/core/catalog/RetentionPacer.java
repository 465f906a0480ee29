package io.weft.core.catalog;

import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.view.RetentionLag;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's guard against a load that outruns trims which must wait. Retention is behind while the log keeps something that
 * was an eighth beyond a limit two seconds ago. For that long the log may hold no more messages than when it fell behind, and
 * an eighth more bytes. Beyond either, brokers take only a trickle, which slows as those bytes are used up.
 *
 * <p>So publishers go at the pace of the trims, and those that are slower than that hardly wait, however far a limit was lowered.
 */
final class RetentionPacer {
    private static final Logger LOG = LoggerFactory.getLogger(RetentionPacer.class);
    private static final long TICK_NS = 50_000_000;

    /** Publishers that get no room for this long are not merely slowed. */
    private static final long STUCK_NS = 10_000_000_000L;

    private final Leadership leadership;
    private final RootState root;
    private final Retention retention;
    private final LongSupplier batchBytes;
    private final DelayedPosition overdueBySize;

    private long start;

    /** When publishers last had room, or a trim made some. */
    private long movedNs;

    private boolean declaring;

    RetentionPacer(Leadership leadership, RootState root, Retention retention, LongSupplier batchBytes) {
        this.leadership = leadership;
        this.root = root;
        this.retention = retention;
        this.batchBytes = batchBytes;
        this.movedNs = leadership.loop().nowNs();
        // A new leader has no patience with what it finds, or frequent elections would let the log grow.
        this.overdueBySize =
                new DelayedPosition(TimeUnit.MILLISECONDS.toNanos(Retention.TRIM_MS), retention.overdueBySize());
        leadership.every(TICK_NS, this::tick);
    }

    /** For status. */
    String waitingFor() {
        if (leadership.loop().nowNs() - movedNs < STUCK_NS) {
            return "";
        }
        return "retention, which is behind and has yet to read what it must trim, so fast publishers wait."
                + (root.view().hasBrokerDown()
                        ? " Start any brokers that are down"
                        : " Wait for the root's leader to read it")
                + ", or raise the limit";
    }

    private void tick() {
        long nowNs = leadership.loop().nowNs();
        RetentionLag inForce = RetentionLag.in(root.view());
        boolean behind = retention.waitsUntilKnown()
                && Math.max(retention.overdueByTime(), overdueBySize.next(nowNs, retention.overdueBySize()))
                        > root.view().start();
        RetentionLag lag = behind ? bounds(inForce) : RetentionLag.NONE;
        if (kept() < lag.mostKept() || start != root.view().start()) {
            start = root.view().start();
            movedNs = nowNs;
        }
        if (!declaring && !lag.equals(inForce)) {
            if (behind != inForce.isBehind()) {
                LOG.info(behind ? "Retention is behind, so publishers go at its pace" : "Retention has caught up");
            }
            declaring = true;
            leadership.submit(new RetentionLag.Declare(lag), done -> declaring = false, failure -> declaring = false);
        }
    }

    /** Bytes go by whole segments, so they get some slack. */
    private RetentionLag bounds(RetentionLag inForce) {
        long bytes = batchBytes.getAsLong();
        long mostBytes = inForce.isBehind() ? inForce.mostBytes() : Retention.withGrace(bytes);
        return new RetentionLag(
                inForce.isBehind() ? inForce.mostMessages() : kept(),
                mostBytes,
                Long.highestOneBit(Math.max(0, mostBytes - bytes)));
    }

    private long kept() {
        return root.end() - root.view().start();
    }
}
