package io.weft.client.read;

import io.weft.protocol.feed.FeedMessages.Advice;
import io.weft.protocol.feed.FeedMessages.ReadPlan;
import io.weft.protocol.feed.FeedMessages.Standing;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Ranking;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.index.IndexMessages.AskBounds;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of the log under a filter from wherever the cluster says. It asks now and then again, and changes its source
 * when relays or other readers come or go. Each source takes over exactly where the last one ended.
 */
final class PlannedSource implements ChunkSource, ChunkSource.Listener {
    /** A source that has waited for more ticks than this may be in the wrong place. */
    static final int STALLED_TICKS = 10;

    /** The second plan comes sooner, since the first was made before anything was known of the reader's traffic. */
    private static final int FIRST_REPLAN_WATCHES = 2;

    private static final int REPLAN_WATCHES = 7;

    /** For so many it fetches for itself, once feed servers have had no room for it. */
    private static final int CROWDED_OUT_WATCHES = 16 * REPLAN_WATCHES;

    private static final long NOWHERE = Long.MAX_VALUE;

    private final ReadLoop home;
    private final Wish wish;
    private final long to;
    private final BooleanSupplier followsTail;
    private final Listener listener;
    private final int key;
    private final boolean maySubscribe;
    private final InterestReporter interest;
    private final Ground ground;
    private final AtomicLong heldBytes = new AtomicLong();
    private final Loop.Timer watcher;
    private long nextPosition;
    private @Nullable ReadPlan plan;
    private @Nullable Path path;
    private @Nullable ChunkSource source;

    /** Where the log ended when it was last advised to subscribe. It is at the tail if it gets there before the next advice. */
    private long tailPosition = NOWHERE;

    /** How many positions it was behind then, and whether that was more than the time before. */
    private long lag = NOWHERE;

    private boolean isLosing;
    private boolean shuns;
    private boolean planning;
    private int watchesLeft = FIRST_REPLAN_WATCHES;
    private int crowdedOutWatches;
    private boolean closed;

    /**
     * What is to be read, and how.
     *
     * @param readScope the only rights by which a server may choose the topics, if the filter names none and they are known
     * @param pushedBytes how much may wait for its order. Any loop may ask
     */
    record Wish(Filter filter, long readScope, RelayUse relays, int bufferBytes, LongSupplier pushedBytes) {}

    private enum Path {
        DIRECT,
        SUBSCRIBED
    }

    PlannedSource(ReadLoop home, Wish wish, long from, long to, BooleanSupplier followsTail, Listener listener) {
        this.home = home;
        this.wish = wish;
        this.nextPosition = from;
        this.to = to;
        this.followsTail = followsTail;
        this.listener = listener;
        // Every relay has the whole log from another, so its readers need not meet.
        this.key = wish.filter.isAll() ? home.loop().random().nextInt() : wish.filter.rankingKey();
        // What a pull brings is not counted in a node's memory.
        this.maySubscribe = to == Long.MAX_VALUE && !home.isMetered();
        this.interest = new InterestReporter(home.feeds(), wish.filter, maySubscribe, this::onAdvice);
        this.ground = new Ground(home::askRecentEnd, this::report);
        this.watcher = home.loop().every(Times.SLOW_TICK_NS, this::watch);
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
    public void onChunk(ReadChunk chunk) {
        if (nextPosition < tailPosition && chunk.endPosition() >= tailPosition) {
            home.loop().execute(this::choose);
        }
        long block = loneBlock();
        nextPosition = chunk.endPosition();
        if (loneBlock() != block && plan != null && source instanceof FeedSubscriber subscriber) {
            subscriber.replan(plan, advisedServer(plan), isFirm());
        }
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
        if (source instanceof FeedSubscriber subscriber && subscriber.isCrowdedOut()) {
            crowdedOutWatches = CROWDED_OUT_WATCHES;
            choose();
        } else if (crowdedOutWatches > 0) {
            crowdedOutWatches--;
        }
        boolean shunned = shuns;
        shuns = source instanceof FeedSubscriber subscriber && subscriber.shunsAdvised();
        if (!planning
                && (--watchesLeft <= 0
                        || (shuns && !shunned)
                        || interest.hasSurged()
                        || stalledTicks() > STALLED_TICKS)) {
            watchesLeft = REPLAN_WATCHES;
            plan();
        }
    }

    private void plan() {
        planning = true;
        home.client().ask(home.planRequest(key), ReadLoop.TIMEOUT_NS, this::follow, failure -> {
            planning = false;
            if (!failure.isPassing()) {
                onFailure(failure);
            }
        });
    }

    private void follow(ReadPlan latest) {
        planning = false;
        plan = latest;
        home.workers().forEach(worker -> worker.setZone(latest.zone()));
        report();
        if (path == null && (bestPath(latest) == Path.SUBSCRIBED || (counts(latest) && maySubscribe && sharesKeys()))) {
            // Advice is worth a short wait, since a move would waste the frames that are on their way.
            home.loop().schedule(TICK_NS, this::choose);
        } else {
            choose();
        }
    }

    private boolean counts(ReadPlan latest) {
        return wish.relays != RelayUse.NEVER && (maySubscribe || !wish.filter.isAll() || latest.relayed());
    }

    private void report() {
        if (!closed && plan != null && (counts(plan) || !plan.mayFetch())) {
            boolean keepsAway = source instanceof FeedSubscriber subscriber && subscriber.shunsAdvised();
            Standing standing = path == Path.SUBSCRIBED ? ground.standing() : null;
            long delayNs = standing == null ? 0 : ground.lostNs();
            interest.report(plan.ring(), key, home.rack(), keepsAway ? Long.MAX_VALUE : delayNs, standing);
        }
    }

    private void onAdvice() {
        Advice advice = interest.advice();
        tailPosition = NOWHERE;
        choose();
        if (!closed && path != Path.SUBSCRIBED && advice != null && advice.subscribe()) {
            askEnd(end -> {
                tailPosition = end;
                isLosing = end - nextPosition > lag;
                lag = end - nextPosition;
                choose();
            });
        }
    }

    private void askEnd(LongConsumer onEnd) {
        home.askIndex(new AskBounds(), bounds -> onEnd.accept(bounds.end()), failure -> {});
    }

    private boolean isFirm() {
        Advice advice = interest.advice();
        return advice != null && advice.firm();
    }

    private Path bestPath(ReadPlan latest) {
        if (crowdedOutWatches > 0 && latest.mayFetch()) {
            return Path.DIRECT;
        }
        Advice advice = interest.advice();
        boolean relayed = latest.relayed() && wish.relays != RelayUse.NEVER;
        if (!latest.mayFetch() || (relayed && (wish.filter.isAll() || wish.relays == RelayUse.ALWAYS))) {
            return Path.SUBSCRIBED;
        }
        if (advice == null || !advice.subscribe()) {
            return Path.DIRECT;
        }
        // Late readers share what a relay gathers. A broker as their head would only add a crossing of the same links.
        boolean needsRelay = relayed && (advice.crowded() || isLosing);
        return needsRelay || path == Path.SUBSCRIBED || sharesKeys() || nextPosition >= tailPosition
                ? Path.SUBSCRIBED
                : Path.DIRECT;
    }

    /** Replicas read whole batches for such a reader, so even behind the tail it should share that with others. */
    private boolean sharesKeys() {
        return !wish.filter.slots().equals(Slots.ALL);
    }

    /** The block that it reads, if it is the relays' only reader of the whole log. Otherwise -1. */
    private long loneBlock() {
        Advice advice = interest.advice();
        return advice != null && advice.alone() && plan != null ? nextPosition / plan.stripePositions() : -1;
    }

    private String advisedServer(ReadPlan latest) {
        return loneBlock() < 0 || latest.ring().isEmpty()
                ? interest.advisedServer()
                : Ranking.of(loneBlock(), latest.ring()).get(0);
    }

    /** A new source begins with an empty buffer, so it waits until the application has taken most of the old one's. */
    private boolean hasRoom() {
        return heldBytes.get() <= wish.bufferBytes / 2;
    }

    private void choose() {
        if (plan != null && source instanceof FeedSubscriber subscriber) {
            subscriber.replan(plan, advisedServer(plan), isFirm());
        }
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
                        Assembler.FIRST_BYTES,
                        wish.bufferBytes,
                        wish.pushedBytes,
                        () -> to == Long.MAX_VALUE && followsTail.getAsBoolean(),
                        this);
            case SUBSCRIBED ->
                new FeedSubscriber(
                        home.feeds(),
                        plan,
                        key,
                        advisedServer(plan),
                        nextPosition,
                        to,
                        filter,
                        wish.readScope,
                        wish.bufferBytes / 2,
                        this::hasRoom,
                        ground,
                        this);
        };
    }
}
