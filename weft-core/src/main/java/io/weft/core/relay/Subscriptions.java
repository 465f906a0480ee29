package io.weft.core.relay;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.weft.client.read.Inbox;
import io.weft.client.read.ReadChunk;
import io.weft.client.read.ReadFailure;
import io.weft.client.read.ReadLoop;
import io.weft.client.read.ReadOptions;
import io.weft.client.read.RelayUse;
import io.weft.client.read.Subscription;
import io.weft.protocol.feed.FeedMessages;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.index.IndexMessages.SeekTime;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.ThrottledTask;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The standing pulls of one loop. It reads for each as a client would, so those at the tail share one stream from the
 * brokers, and each gets one frame for all that has come since its last.
 *
 * <p>A frame costs far more than its bytes, so those at the tail take turns, a few at a time and with a rest in between. If all were
 * answered at once, the last would get old news, and their clients would all want a core together.
 *
 * <p>Replicas pace a whole connection. So pulls that are far behind fetch on connections of their own, and the others are not paced.
 *
 * <p>A pull holds only chunks, which are counted and shared. They are copied just as they are sent, for one pull at a time.
 *
 * <p>A pull that has asked for nothing for two heartbeats, for lack of credit or of room on its connection, holds no bytes here.
 * It begins afresh with its next demand.
 */
final class Subscriptions {
    /** The heap that one takes besides its filter, with its first entries. */
    static final int OVERHEAD_BYTES = 24 << 10;

    private static final int MOST_BUFFER_BYTES = 16 << 20;
    private static final int LEAST_BUFFER_BYTES = 256 << 10;
    private static final int PIECE_BYTES = 512 << 10;
    private static final int IDLE_BEATS = 2;

    /** However many wait at the tail, all have had their turn after this long. */
    private static final long LONGEST_WAIT_NS = FeedMessages.HEARTBEAT_NS / 16;

    private static final int ROUNDS = 5;

    /** With the half second before a source counts as stalled, a reader is sent to another server after one to two seconds. */
    private static final long STALL_NS = 400_000_000;

    /** A pull that is cancelled at once must not have begun to read, since replicas would keep its filter for a minute. */
    private static final long SETTLE_NS = FeedMessages.HEARTBEAT_NS / 50;

    /** A pull is a replay once it is so many heartbeats behind, which is longer than a move to another server takes. */
    private static final int REPLAY_BEATS = 30;

    private final Loop loop;
    private final ReadLoop home;
    private final ReadLoop replayHome;
    private final MemoryShare memory;
    private final Set<Source> reading = new LinkedHashSet<>();

    /** Those that may be able to answer. */
    private final Set<Source> due = new LinkedHashSet<>();

    /** Those at the tail that have news, in the order of their turns. */
    private final Set<Source> inLine = new LinkedHashSet<>();

    private final OncePerTurn answering;
    private final ThrottledTask takingTurns;
    private boolean beating;

    /** Pulls below this position are replays. */
    private long recentPosition;

    private long nextQuestionNs;

    /** Replicas pace only the fetches of {@code replayHome}. Both are on one loop, and share a tail. */
    Subscriptions(ReadLoop home, ReadLoop replayHome, MemoryShare memory) {
        this.replayHome = replayHome;
        this.nextQuestionNs = home.loop().nowNs();
        this.loop = home.loop();
        this.memory = memory;
        this.home = home;
        this.answering = new OncePerTurn(loop::execute, this::answerAll);
        this.takingTurns = new ThrottledTask(
                loop, () -> LONGEST_WAIT_NS * inARound() / Math.max(inARound(), reading.size()), this::answerNext);
    }

    PieceSource open(Filter filter) {
        return new Source(filter);
    }

    /** The question reaches the root, so it is asked only for pulls that may be behind. */
    private void refreshRecentPosition() {
        if (loop.nowNs() - nextQuestionNs >= 0) {
            nextQuestionNs = loop.nowNs() + Times.CACHED_NS;
            home.askIndex(
                    new SeekTime(loop.wallMs() - NANOSECONDS.toMillis(REPLAY_BEATS * FeedMessages.HEARTBEAT_NS)),
                    found -> recentPosition = found.position(),
                    failure -> {});
        }
    }

    private void answerAll() {
        List<Source> all = List.copyOf(due);
        due.clear();
        all.forEach(Source::answer);
    }

    private int inARound() {
        return Math.max(ThrottledTask.FEW + 1, (reading.size() + ROUNDS - 1) / ROUNDS);
    }

    private int answerNext() {
        List<Source> next = inLine.stream().limit(inARound()).toList();
        next.forEach(inLine::remove);
        next.forEach(Source::answer);
        if (!inLine.isEmpty()) {
            takingTurns.request();
        }
        // Loops that share a tail rest for each other's frames too, or more loops would send more frames.
        return next.size()
                * Math.max(reading.size(), home.readersWithoutEnd(RelayUse.NEVER))
                / Math.max(1, reading.size());
    }

    private void keepBeating() {
        if (!beating && !reading.isEmpty()) {
            beating = true;
            loop.schedule(FeedMessages.HEARTBEAT_NS, () -> {
                beating = false;
                List.copyOf(reading).forEach(Source::beat);
                keepBeating();
            });
        }
    }

    private final class Source implements PieceSource {
        private final Filter filter;
        private final Inbox inbox = new Inbox(this::onSignal);
        private @Nullable Subscription subscription;

        /** What it last took from the inbox, of which the pull may have used only a part. */
        private final List<ReadChunk> taken = new ArrayList<>(2);

        private @Nullable PieceRequest waiting;

        /** Whether the inbox may have something. */
        private boolean signalled;

        /** Whether its last frame was full, so that waiting would save none. */
        private boolean backlogged;

        /** Since the last demand. */
        private int beats;

        private final Loop.Timer settling = loop.schedule(SETTLE_NS, this::onSettled);
        private boolean settled;
        private boolean hasRead;
        private boolean isReplay;

        Source(Filter filter) {
            this.filter = filter;
        }

        @Override
        public void read(PieceRequest request) {
            if (subscription == null || backlogged) {
                refreshRecentPosition();
            }
            if (!isReplay && request.from() < recentPosition) {
                stop();
            }
            waiting = request;
            beats = 0;
            while (!taken.isEmpty() && taken.get(0).endPosition() <= request.from()) {
                taken.remove(0).release();
            }
            if (settled && (subscription == null || !taken.isEmpty())) {
                answerSoon();
            } else if (settled && signalled) {
                onSignal();
            }
        }

        private void onSettled() {
            settled = true;
            answerSoon();
        }

        /** A reader that is stopped leaves timers and questions behind for a moment. */
        @Override
        public void close(Runnable onFreed) {
            settling.cancel();
            stop();
            if (hasRead) {
                loop.schedule(FeedMessages.HEARTBEAT_NS, onFreed);
            } else {
                onFreed.run();
            }
        }

        private void stop() {
            waiting = null;
            if (subscription != null) {
                subscription.close();
                subscription = null;
            }
            inbox.newRound();
            taken.forEach(ReadChunk::release);
            taken.clear();
            reading.remove(this);
            due.remove(this);
            inLine.remove(this);
        }

        private void subscribe(long from, long to) {
            long fairBytes = memory.limitBytes() / (reading.size() + 8);
            int bufferBytes = (int) Math.max(LEAST_BUFFER_BYTES, Math.min(MOST_BUFFER_BYTES, fairBytes));
            ReadOptions options = new ReadOptions(
                    filter.topics(),
                    filter.slots(),
                    filter.partitions(),
                    "",
                    false,
                    0,
                    RelayUse.NEVER,
                    bufferBytes,
                    STALL_NS,
                    null,
                    false,
                    Principal.ALL_TOPICS);
            isReplay = from < recentPosition;
            subscription = new Subscription(
                    isReplay ? replayHome : home, options, filter, Principal.UNKNOWN_SCOPE, from, to, inbox);
            subscription.open(false);
            hasRead = true;
            reading.add(this);
            keepBeating();
        }

        private void beat() {
            beats++;
            if (waiting == null && beats >= IDLE_BEATS) {
                stop();
            }
            onSignal();
            PieceRequest unanswered = waiting;
            if (unanswered != null
                    && beats >= PieceRequest.SLOW_BEATS
                    && subscription != null
                    && subscription.takeProgress()) {
                unanswered.onProgress().run();
            }
            if (unanswered != null && beats >= PieceRequest.MOST_BEATS) {
                waiting = null;
                beats = 0;
                unanswered.onPieces().accept(List.of());
            }
        }

        private void onSignal() {
            signalled = true;
            if (waiting != null && backlogged) {
                answerSoon();
            } else if (waiting != null && inLine.add(this)) {
                takingTurns.request();
            }
        }

        private void answerSoon() {
            due.add(this);
            answering.request();
        }

        private void answer() {
            PieceRequest request = waiting;
            if (request == null) {
                return;
            } else if (subscription == null) {
                subscribe(request.from(), request.to());
            } else if (taken.isEmpty() && signalled) {
                takeChunks();
            }
            ReadFailure readFailure = taken.isEmpty() ? inbox.failure() : null;
            if (readFailure != null) {
                stop();
                request.onFailure().accept(failureOf(readFailure));
            } else if (!taken.isEmpty()) {
                waiting = null;
                beats = 0;
                Piece copy = Piece.of(taken, request.to(), loop.allocator());
                Piece part = copy.retainedPart(request.from(), request.to());
                copy.release();
                request.onPieces().accept(List.of(part));
            }
        }

        private void takeChunks() {
            int bytes = 0;
            for (ReadChunk chunk = inbox.takeChunk();
                    chunk != null;
                    chunk = bytes < PIECE_BYTES ? inbox.takeChunk() : null) {
                taken.add(chunk);
                bytes += chunk.bytes();
            }
            backlogged = bytes >= PIECE_BYTES;
            signalled = backlogged;
        }
    }

    private static Failure failureOf(ReadFailure readFailure) {
        return readFailure instanceof ReadFailure.Outside outside
                ? new Failure(
                        Failure.Code.TRIMMED,
                        "the first position kept is " + outside.bounds().start())
                : ((ReadFailure.Failed) readFailure).cause();
    }
}
