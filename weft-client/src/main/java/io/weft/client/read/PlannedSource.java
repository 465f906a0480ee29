package io.weft.client.read;

import io.weft.protocol.feed.FeedMessages.PlanRead;
import io.weft.protocol.feed.FeedMessages.PlanSelectedRead;
import io.weft.protocol.feed.FeedMessages.ReadPlan;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of the log under a filter from wherever the cluster says. It asks now and then again, and changes its source
 * when relays come or go. Each source takes over exactly where the last one ended.
 */
final class PlannedSource implements ChunkSource, ChunkSource.Listener {
    /** A source that has waited for more ticks than this may be in the wrong place. */
    static final int STALLED_TICKS = 10;

    static final long WATCH_NS = 500_000_000;

    private static final long REPLAN_NS = 3_000_000_000L;

    /** A reader that seeks again at once should not wait behind a buffer's worth of fetches that it has given up. */
    private static final int FIRST_BYTES = 128 << 10;

    private final ReadLoop home;
    private final Wish wish;
    private final long to;
    private final BooleanSupplier followsTail;
    private final Listener listener;
    private final int reader;
    private final Loop.Timer watcher;
    private long nextPosition;
    private @Nullable ChunkSource source;
    private boolean planning;
    private boolean limited;
    private long plannedNs;
    private boolean closed;

    /** What is to be read, and how. */
    record Wish(Filter filter, boolean useRelays, int bufferBytes) {}

    PlannedSource(ReadLoop home, Wish wish, long from, long to, BooleanSupplier followsTail, Listener listener) {
        this.home = home;
        this.wish = wish;
        this.nextPosition = from;
        this.to = to;
        this.followsTail = followsTail;
        this.listener = listener;
        this.reader = home.loop().random().nextInt();
        this.watcher = home.loop().every(WATCH_NS, this::watch);
        plan(new PlanSelectedRead(reader));
    }

    /** Whether the latest plan says that the client may read every topic. False before the first. */
    boolean mayReadAll() {
        return source != null && !limited;
    }

    /** Whether the latest plan says that it may not. */
    boolean isLimited() {
        return limited;
    }

    @Override
    public int stalledTicks() {
        return source == null ? Integer.MAX_VALUE : source.stalledTicks();
    }

    @Override
    public void close() {
        closed = true;
        watcher.cancel();
        if (source != null) {
            source.close();
        }
    }

    @Override
    public void onChunk(Chunk chunk) {
        nextPosition = chunk.endPosition();
        listener.onChunk(chunk);
    }

    @Override
    public void onFailure(Failure failure) {
        if (!closed) {
            close();
            listener.onFailure(failure);
        }
    }

    private void watch() {
        if (!planning && (stalledTicks() > STALLED_TICKS || home.loop().nowNs() - plannedNs > REPLAN_NS)) {
            plan(new PlanSelectedRead(reader));
        }
    }

    private void plan(Request<ReadPlan> request) {
        boolean selecting = request instanceof PlanSelectedRead;
        planning = true;
        home.client().ask(request, ReadLoop.TIMEOUT_NS, plan -> follow(plan, selecting), failure -> {
            planning = false;
            if (selecting && failure.equals(Request.TOO_NEW)) {
                plan(new PlanRead(reader));
            } else if (!failure.isPassing()) {
                onFailure(failure);
            }
        });
    }

    private void follow(ReadPlan plan, boolean selecting) {
        planning = false;
        plannedNs = home.loop().nowNs();
        limited = !plan.mayFetch();
        boolean raw = wish.filter.isAll();
        boolean direct = plan.mayFetch() && (raw || selecting) && !(plan.relayed() && wish.useRelays);
        if (closed || (direct && source instanceof Assembler)) {
            return;
        }
        if (!direct && source instanceof FeedFollower follower) {
            follower.replan(plan);
            return;
        }
        if (source != null) {
            source.close();
        }
        source = direct
                ? new Assembler(
                        home.workers(),
                        nextPosition,
                        to,
                        raw ? null : wish.filter,
                        FIRST_BYTES,
                        wish.bufferBytes,
                        () -> to == Long.MAX_VALUE && followsTail.getAsBoolean(),
                        this)
                : new FeedFollower(home.workers(), plan, nextPosition, to, wish.filter, wish.bufferBytes, this);
    }
}
