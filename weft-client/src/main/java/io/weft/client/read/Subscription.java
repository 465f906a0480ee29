package io.weft.client.read;

import io.weft.protocol.feed.FeedMessages.PlanRead;
import io.weft.protocol.feed.FeedMessages.ReadPlan;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.index.IndexMessages.AskBounds;
import io.weft.protocol.index.IndexMessages.Bounds;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fills a reader's inbox with one range of the log under one filter, on the reader's loop. It asks the cluster where to
 * read, now and then again, and changes its source when relays come or go. Each source takes over exactly where the
 * last one ended.
 */
public final class Subscription implements ChunkSource.Listener {
    private static final long WATCH_NS = 500_000_000;
    private static final long REPLAN_NS = 3_000_000_000L;
    private static final int STALLED_TICKS = 10;

    /** A reader that seeks again at once should not wait behind a buffer's worth of fetches that it has given up. */
    private static final int FIRST_BYTES = 128 << 10;

    private final ReadLoop home;
    private final ReadOptions options;
    private final Filter filter;
    private final long to;
    private final Inbox inbox;
    private final int round;
    private long nextPosition;
    private int reader;
    private @Nullable ChunkSource source;
    private Loop.@Nullable Timer watcher;
    private Runnable forgetClose = () -> {};
    private boolean planning;
    private long plannedNs;
    private long movingNs;
    private boolean closed;

    /** Begins a new round in the inbox. Any thread may make, open and close a subscription. */
    public Subscription(ReadLoop home, ReadOptions options, Filter filter, long from, long to, Inbox inbox) {
        this.home = home;
        this.options = options;
        this.filter = filter;
        this.nextPosition = from;
        this.to = to;
        this.inbox = inbox;
        this.round = inbox.newRound();
    }

    /** {@code check} is for a position that may lie outside the log. */
    public void open(boolean check) {
        home.loop().execute(() -> {
            reader = home.loop().random().nextInt();
            movingNs = home.loop().nowNs();
            watcher = home.loop().every(WATCH_NS, this::watch);
            forgetClose = home.onClose(this::fail);
            if (check) {
                askBounds(this::startWithin);
            } else {
                start();
            }
        });
    }

    public void close() {
        home.loop().execute(this::stop);
    }

    @Override
    public void onChunk(Chunk chunk) {
        nextPosition = chunk.endPosition();
        inbox.put(round, chunk);
        if (nextPosition >= to) {
            stop();
        }
    }

    @Override
    public void onFailure(Failure failure) {
        source = null;
        if (failure.code() != Failure.Code.TRIMMED) {
            fail(failure);
            return;
        }
        askBounds(bounds -> {
            if (nextPosition < bounds.start()) {
                endOutside(bounds);
            }
        });
    }

    private void startWithin(Bounds bounds) {
        if (nextPosition < bounds.start() || nextPosition > bounds.end()) {
            endOutside(bounds);
        }
        start();
    }

    private void start() {
        if (closed || nextPosition >= to) {
            stop();
        } else {
            plan();
        }
    }

    private void watch() {
        long nowNs = home.loop().nowNs();
        boolean stalled = source == null || source.stalledTicks() > STALLED_TICKS;
        if (!stalled) {
            movingNs = nowNs;
        }
        if (nowNs - movingNs > options.stallTimeoutNs()) {
            fail(new Failure(
                    Failure.Code.UNREACHABLE,
                    "could not read position " + nextPosition + " for " + (nowNs - movingNs) / 1_000_000_000
                            + " s: check the cluster with `weft status`"));
        } else if (!planning && (stalled || nowNs - plannedNs > REPLAN_NS)) {
            plan();
        }
    }

    private void plan() {
        planning = true;
        home.client().ask(new PlanRead(reader), ReadLoop.TIMEOUT_NS, this::follow, failure -> {
            planning = false;
            if (!failure.isPassing()) {
                fail(failure);
            }
        });
    }

    private void follow(ReadPlan plan) {
        planning = false;
        plannedNs = home.loop().nowNs();
        boolean direct = filter.isAll() && plan.mayFetch() && !(plan.relayed() && options.useRelays());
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
        int bufferBytes = options.bufferBytes();
        source = direct
                ? new Assembler(home.workers(), nextPosition, to, FIRST_BYTES, bufferBytes, this)
                : new FeedFollower(home.workers(), plan, nextPosition, to, filter, bufferBytes, this);
    }

    /** Asks until it is answered, the cluster refuses, or the subscription ends. No plan is made meanwhile. */
    private void askBounds(Consumer<Bounds> then) {
        planning = true;
        Consumer<Bounds> onReply = bounds -> {
            planning = false;
            then.accept(bounds);
        };
        home.askIndex(new AskBounds(), onReply, failure -> {
            if (!failure.isPassing()) {
                fail(failure);
            } else if (!closed) {
                askBounds(then);
            }
        });
    }

    private void fail(Failure cause) {
        stop();
        inbox.fail(round, new Ending.Failed(cause));
    }

    private void endOutside(Bounds bounds) {
        stop();
        inbox.fail(round, new Ending.Outside(nextPosition, bounds.start(), bounds.end()));
    }

    private void stop() {
        closed = true;
        forgetClose.run();
        if (watcher != null) {
            watcher.cancel();
        }
        if (source != null) {
            source.close();
        }
    }
}
