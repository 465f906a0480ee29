package io.weft.core.relay;

import io.weft.client.read.Assembler;
import io.weft.client.read.ChunkSource;
import io.weft.client.read.Ground;
import io.weft.client.read.Pull;
import io.weft.client.read.ReadChunk;
import io.weft.protocol.feed.FeedMessages.Hold;
import io.weft.protocol.feed.FeedMessages.Standing;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Builds a stripe's blocks from a position up to a limit, and only while demands wait for them. At the tail it seals what has come
 * when the head's round is due. Behind the tail it seals each block as soon as that is full.
 */
final class Gathering implements ChunkSource.Listener {
    private static final int BLOCK_BYTES = 512 << 10;
    private static final int IDLE_BEATS = 10;
    private static final int QUIET_BEATS = 5;

    /** After this many of its ticks without progress, a source's readers are told to try another server. */
    private static final int STALLED_TICKS = 24;

    final Stripe stripe;
    final long beganBeat;

    private final Head head;
    private final Sources sources;
    private final Ground ground;
    private final long began;
    private final ArrayDeque<ReadChunk> fetched = new ArrayDeque<>();
    private final List<Demand> waiting = new ArrayList<>();

    /** Null while it rests at the end of one source's range, and once it has all that it needs. */
    private @Nullable ChunkSource source;

    /** The stripe in which its readers will go on at its limit. */
    private @Nullable Stripe successor;

    private long position;
    private long fetchedPosition;
    private long fetchedBytes;
    private long sourceEnd;
    private long limit;
    private long askedBeat;
    private long builtBeat;
    private boolean progressed;
    private boolean isBacklogged;
    private boolean isReplay;
    private boolean closed;

    Gathering(Head head, Sources sources, Stripe stripe, long from, long limit) {
        this.head = head;
        this.sources = sources;
        this.ground = sources.wholeLog().sibling(this::leaveIfHeld);
        this.stripe = stripe;
        this.began = from;
        this.position = from;
        this.fetchedPosition = from;
        this.limit = limit;
        this.askedBeat = head.beats();
        this.builtBeat = askedBeat;
        this.beganBeat = askedBeat;
        stripe.gatherings.put(from, this);
        sources.refreshRecentPosition();
        openSource(false);
    }

    long limit() {
        return limit;
    }

    long fetchedPosition() {
        return fetchedPosition;
    }

    /** Whether a reader at a position is near enough to get here while the blocks that it builds now are kept. */
    boolean isWithinReach(long behind) {
        return behind >= position || (behind >= began && stripe.blockAt(behind) != null);
    }

    /** Whether it follows the log without end, and does well. Only those are joined. */
    boolean isRunning() {
        return limit == Long.MAX_VALUE && source != null && source.stalledTicks() <= 1 && fetchedPosition > began;
    }

    /** Whether it may be waiting for a batch that cannot be read, and that not every part needs. */
    boolean isStuck() {
        return source != null && isFetching() && source.stalledTicks() > STALLED_TICKS / 3;
    }

    /**
     * For choosing one to close when there are too many. The lowest goes first, and none that is needed. One that is only slow is needed,
     * since the next would be slower still for all that it has asked for in vain.
     */
    long spareRank() {
        boolean isWanted = !waiting.isEmpty() || head.beats() - askedBeat <= 1;
        boolean isIdle = !isFetching() && (source == null || source.stalledTicks() == 0);
        boolean hasNoNews = !isReplay && isIdle && head.beats() - builtBeat >= QUIET_BEATS;
        return !isWanted || hasNoNews ? builtBeat : Long.MAX_VALUE;
    }

    boolean isLate() {
        return isReplay;
    }

    boolean hasHadTurn() {
        return fetchedPosition > began && head.beats() - beganBeat >= QUIET_BEATS;
    }

    /** Has it end with what it has asked for. */
    void endTurn() {
        endAt(source instanceof Assembler assembler ? assembler.stopAsking() : fetchedPosition, successor);
    }

    void add(Demand demand) {
        askedBeat = head.beats();
        waiting.add(demand);
        keepPace();
        if (source == null && fetchedPosition < limit) {
            openSource(false);
        }
        serve();
    }

    /** Has it build nothing from a position on, which it has not built yet. Another stripe may have those messages. */
    void endAt(long end, @Nullable Stripe next) {
        limit = Math.min(limit, end);
        successor = next;
        if (fetchedPosition >= limit) {
            closeSource();
        }
        sendAway(demand -> demand.from() >= limit);
        closeIfDone();
    }

    @Override
    public void onChunk(ReadChunk chunk) {
        boolean fits = sources.count(chunk, source instanceof Pull);
        if (stripe.filter.isAll() && !(source instanceof Pull)) {
            ground.count(chunk);
        }
        fetched.add(chunk);
        fetchedBytes += chunk.bytes();
        fetchedPosition = chunk.endPosition();
        if (fetchedPosition >= Math.min(limit, sourceEnd)) {
            closeSource();
        }
        if (fits) {
            serve();
            return;
        }
        seal();
        if (!fetched.isEmpty()) {
            sources.memory().noteShortage();
            head.putOff(close());
        }
    }

    @Override
    public void onProgress() {
        progressed = true;
    }

    @Override
    public void onFailure(Failure failure) {
        if (failure.isPassing()) {
            // The next relay may not have begun either, and would wait as long for the same silent one.
            openSource(fetchedPosition == began && source instanceof Pull pull && pull.wentSilent());
            return;
        }
        seal();
        for (Demand demand : close()) {
            if (demand.from() <= fetchedPosition && demand.part().filter.equals(stripe.filter)) {
                demand.onFailure().accept(failure);
            } else {
                head.readAlone(demand);
            }
        }
    }

    /** Builds blocks for the demands that wait. */
    void seal() {
        while (!waiting.isEmpty() && !fetched.isEmpty() && position < limit) {
            build();
            waiting.removeIf(demand -> demand.from() < position && head.answer(demand));
            head.evict();
        }
        if (source == null && !closed && !waiting.isEmpty() && fetchedPosition < limit) {
            openSource(false);
        }
        closeIfDone();
    }

    void beat() {
        long beats = head.beats();
        if (successor != null) {
            successor.noteWanted(stripe.filter);
        }
        if (progressed && beats - builtBeat >= Demand.SLOW_BEATS) {
            waiting.forEach(demand -> demand.onProgress().run());
        }
        progressed = false;
        boolean isStuck = isStuck();
        sendAway(demand -> demand.from() > fetchedPosition
                || (isStuck && !demand.part().filter.equals(stripe.filter)));
        if (source != null && source.stalledTicks() > STALLED_TICKS) {
            Failure failure = new Failure(Failure.Code.UNAVAILABLE, "this node cannot read the log just now");
            drain().forEach(demand -> demand.onFailure().accept(failure));
        }
        askedBeat = waiting.isEmpty() ? askedBeat : beats;
        if (beats - askedBeat > (sources.memory().isAwaited() && !fetched.isEmpty() ? 0 : IDLE_BEATS)) {
            close();
        } else if (beats % Demand.MOST_BEATS == 0) {
            head.putOff(drain());
        }
        if (isBacklogged) {
            sources.refreshRecentPosition();
        }
        keepPace();
        isBacklogged = false;
    }

    /** Returns the demands that it leaves unanswered. */
    List<Demand> close() {
        closed = true;
        stripe.gatherings.remove(position, this);
        closeSource();
        fetched.forEach(ReadChunk::release);
        fetched.clear();
        return drain();
    }

    /** Replicas pace a whole connection, so one that has fallen far behind, or has caught up, goes on over others. */
    private void keepPace() {
        if (source instanceof Assembler && isReplay != sources.isOld(fetchedPosition) && !(isReplay && isBacklogged)) {
            closeSource();
            openSource(false);
        }
    }

    /**
     * A relay that loses ground leaves its parent. It bears a little more than readers do, since they have more servers to choose from, and
     * their leaving may be enough. A replay that the brokers pace would be no quicker elsewhere.
     */
    private void leaveIfHeld() {
        Standing standing = ground.standing();
        if (source instanceof Pull pull
                && standing != null
                && ground.lostNs() > Times.SLOW_TICK_NS / 2
                && (standing.hold() == Hold.LINK || ground.hasKeptUp())) {
            sources.passOver(pull.server());
            pull.abandon();
            openSource(false);
        }
    }

    private boolean isFetching() {
        return source instanceof Assembler assembler && assembler.isFetching();
    }

    private void serve() {
        if (fetchedBytes >= BLOCK_BYTES || source == null) {
            seal();
        } else if (!waiting.isEmpty() && !fetched.isEmpty()) {
            head.sealSoon(this);
        }
    }

    private void build() {
        List<ReadChunk> chunks = new ArrayList<>();
        int bytes = 0;
        while (!fetched.isEmpty() && bytes < BLOCK_BYTES) {
            chunks.add(fetched.element());
            bytes += fetched.remove().bytes();
        }
        fetchedBytes -= bytes;
        isBacklogged |= bytes >= BLOCK_BYTES;
        Block block = head.keep(chunks, limit, stripe);
        chunks.forEach(ReadChunk::release);
        stripe.gatherings.remove(position, this);
        position = block.end;
        builtBeat = head.beats();
        if (position < limit) {
            stripe.gatherings.put(position, this);
        }
    }

    private void sendAway(Predicate<Demand> leaves) {
        List<Demand> leaving = waiting.stream().filter(leaves).toList();
        waiting.removeIf(leaves);
        leaving.forEach(head::readAlone);
    }

    private void closeIfDone() {
        if (position >= limit && !closed) {
            close().forEach(head::readAlone);
        }
    }

    private List<Demand> drain() {
        List<Demand> all = List.copyOf(waiting);
        waiting.clear();
        return all;
    }

    private void openSource(boolean direct) {
        isReplay = sources.isOld(fetchedPosition);
        sourceEnd = Math.min(limit, sources.endOfRange(stripe.filter, fetchedPosition));
        source = sources.open(stripe.filter, fetchedPosition, sourceEnd, head.bufferBytes(), direct, ground, this);
    }

    private void closeSource() {
        if (source != null) {
            source.close();
            source = null;
        }
    }
}
