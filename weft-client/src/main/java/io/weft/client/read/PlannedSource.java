package io.weft.client.read;

import io.weft.protocol.feed.FeedMessages.Advice;
import io.weft.protocol.feed.FeedMessages.PlanSelectedRead;
import io.weft.protocol.feed.FeedMessages.ReadPlan;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.index.IndexMessages.AskBounds;
import io.weft.protocol.index.IndexMessages.Bounds;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of the log under a filter from wherever the cluster says. It asks now and then again, and changes its source
 * when relays or other readers come or go. Each source takes over exactly where the last one ended.
 */
final class PlannedSource implements ChunkSource, ChunkSource.Listener {
    /** A source that has waited for more ticks than this may be in the wrong place. */
    static final int STALLED_TICKS = 10;

    static final long WATCH_NS = 500_000_000;

    /** The second plan comes sooner, since the first was made before anything was known of the reader's traffic. */
    private static final int FIRST_REPLAN_WATCHES = 2;

    private static final int REPLAN_WATCHES = 7;

    /** A reader that seeks again at once should not wait behind a buffer's worth of fetches that it has given up. */
    private static final int FIRST_BYTES = 128 << 10;

    private static final long NOWHERE = Long.MAX_VALUE;

    private final ReadLoop home;
    private final Wish wish;
    private final long to;
    private final BooleanSupplier followsTail;
    private final Listener listener;
    private final int reader;
    private final InterestReporter interest;
    private final AtomicLong heldBytes = new AtomicLong();
    private final Loop.Timer watcher;
    private long nextPosition;
    private @Nullable ReadPlan plan;
    private @Nullable Path path;
    private @Nullable ChunkSource source;

    /** Where the log ended when it was last advised to subscribe. It is at the tail if it gets there before the next advice. */
    private long tailPosition = NOWHERE;

    private boolean planning;
    private int watchesLeft = FIRST_REPLAN_WATCHES;
    private boolean closed;

    /**
     * What is to be read, and how.
     *
     * @param readScope the only rights by which a server may choose the topics, if the filter names none and they are known
     */
    record Wish(Filter filter, long readScope, RelayUse relays, int bufferBytes) {}

    private enum Path {
        DIRECT,
        SUBSCRIBED,
        STRIPED
    }

    PlannedSource(ReadLoop home, Wish wish, long from, long to, BooleanSupplier followsTail, Listener listener) {
        this.home = home;
        this.wish = wish;
        this.nextPosition = from;
        this.to = to;
        this.followsTail = followsTail;
        this.listener = listener;
        // The readers of a topic can meet only if they are in the same ring.
        this.reader = wish.filter.topics().isEmpty()
                ? home.loop().random().nextInt()
                : wish.filter.firstTopic().hashCode();
        // What a pull brings is not counted in a node's memory.
        boolean maySubscribe = to == Long.MAX_VALUE && !home.isMetered();
        this.interest = new InterestReporter(home.subscriptions(), wish.filter, maySubscribe, this::onAdvice);
        this.watcher = home.loop().every(WATCH_NS, this::watch);
        plan();
    }

    /** Whether the latest plan says that the client may read every topic. False before the first. */
    boolean mayReadAll() {
        return plan != null && plan.mayFetch();
    }

    /** Whether the latest plan says that it may not. */
    boolean isLimited() {
        return plan != null && !plan.mayFetch();
    }

    @Override
    public int stalledTicks() {
        return source == null ? Integer.MAX_VALUE : source.stalledTicks();
    }

    @Override
    public void onProgress() {
        listener.onProgress();
    }

    @Override
    public void close() {
        closed = true;
        watcher.cancel();
        interest.close();
        if (source != null) {
            source.close();
        }
    }

    @Override
    public void onChunk(Chunk chunk) {
        if (nextPosition < tailPosition && chunk.endPosition() >= tailPosition) {
            home.loop().execute(this::choose);
        }
        nextPosition = chunk.endPosition();
        interest.count(chunk);
        int bytes = chunk.bytes();
        heldBytes.addAndGet(bytes);
        chunk.afterRelease(() -> heldBytes.addAndGet(-bytes));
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
        if (!planning && (--watchesLeft <= 0 || interest.hasSurged() || stalledTicks() > STALLED_TICKS)) {
            watchesLeft = REPLAN_WATCHES;
            plan();
        }
    }

    private void plan() {
        planning = true;
        home.client().ask(new PlanSelectedRead(reader), ReadLoop.TIMEOUT_NS, this::follow, failure -> {
            planning = false;
            if (!failure.isPassing()) {
                onFailure(failure);
            }
        });
    }

    private void follow(ReadPlan latest) {
        planning = false;
        plan = latest;
        if (source instanceof FeedFollower follower) {
            follower.replan(latest);
        } else if (source instanceof FeedSubscriber subscriber) {
            subscriber.replan(latest);
        }
        boolean counts = wish.relays != RelayUse.NEVER && (!wish.filter.isAll() || latest.relayed());
        if (!closed && (counts || !latest.mayFetch())) {
            interest.report(latest.ring());
        }
        choose();
    }

    private void onAdvice() {
        tailPosition = NOWHERE;
        Advice advice = interest.advice();
        if (closed || isLimited() || path == Path.SUBSCRIBED || advice == null || !advice.subscribe()) {
            choose();
            return;
        }
        Consumer<Bounds> onBounds = bounds -> {
            tailPosition = bounds.end();
            if (nextPosition >= tailPosition) {
                choose();
            }
        };
        home.askIndex(new AskBounds(), onBounds, failure -> {});
    }

    private Path bestPath(ReadPlan latest) {
        Advice advice = interest.advice();
        boolean relayed = latest.relayed() && wish.relays != RelayUse.NEVER;
        if (!latest.mayFetch()) {
            boolean subscribe = !wish.filter.topics().isEmpty() && (advice == null || advice.subscribe());
            return subscribe ? Path.SUBSCRIBED : Path.STRIPED;
        } else if (wish.filter.isAll()) {
            return relayed ? Path.STRIPED : Path.DIRECT;
        } else if (advice != null && advice.subscribe() && (path == Path.SUBSCRIBED || nextPosition >= tailPosition)) {
            return Path.SUBSCRIBED;
        }
        boolean shared = wish.relays == RelayUse.ALWAYS || (advice != null && advice.shared());
        return relayed && shared ? Path.STRIPED : Path.DIRECT;
    }

    /** A new source begins with an empty buffer, so it waits until the application has taken most of the old one's. */
    private boolean hasRoom() {
        return heldBytes.get() <= wish.bufferBytes / 2;
    }

    private void choose() {
        if (closed || plan == null || nextPosition >= to || !hasRoom() || bestPath(plan) == path) {
            return;
        }
        if (source != null) {
            source.close();
        }
        path = bestPath(plan);
        Filter filter = wish.filter;
        source = switch (path) {
            case DIRECT ->
                new Assembler(
                        home.workers(),
                        nextPosition,
                        to,
                        filter.isAll() ? null : filter,
                        FIRST_BYTES,
                        wish.bufferBytes,
                        () -> to == Long.MAX_VALUE && followsTail.getAsBoolean(),
                        this);
            case SUBSCRIBED ->
                new FeedSubscriber(
                        home.subscriptions(),
                        plan,
                        nextPosition,
                        to,
                        filter,
                        wish.readScope,
                        wish.bufferBytes / 2,
                        this::hasRoom,
                        this);
            case STRIPED ->
                new FeedFollower(
                        home.workers(), plan, nextPosition, to, filter, wish.readScope, wish.bufferBytes, this);
        };
    }
}
