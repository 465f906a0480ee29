package io.weft.client.read;

import io.weft.protocol.feed.FeedMessages.Hold;
import io.weft.protocol.feed.FeedMessages.Standing;
import io.weft.protocol.time.Times;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Measures whether a reader, or a relay below another, keeps up with the log: what it gets, what it would need, and where the rest waits.
 * It follows one pull after another. It counts their ticks, so that its own pauses accuse nobody.
 *
 * <p>In each round it asks where the log ends. It is behind if it wants more and is not there half a round later. Then it sends an echo
 * down its pull's connection, which comes back after all that is on its way.
 */
public final class Ground {
    /** The ticks of a round. */
    private static final int ROUND = (int) (Times.SLOW_TICK_NS / ChunkSource.TICK_NS);

    /** The question reaches the root, so one that keeps up asks only in so many rounds, and one that gets nothing more seldom still. */
    private static final int EASY_ROUNDS = 2;

    private static final int IDLE_ROUNDS = 7;

    /** A server that is late itself gets so long to mend that, since a move has another gather the same. */
    private static final int STARVED_ROUNDS = 4;

    /** Once so many moves have made no difference, the limit may be its own. Each further one doubles its patience. */
    private static final int QUICK_MOVES = 2;

    private final Consumer<LongConsumer> askEnd;
    private final Runnable onNews;
    private final Rate bytesPerPosition;
    private final Rate positionsPerRound = new Rate();
    private @Nullable Standing standing;
    private long rounds;
    private long askedRound;
    private long endRound;
    private long end = -1;
    private long earlierEnd = -1;
    private boolean hasMessages;
    private boolean hasKeptUp;
    private int vainMoves;

    /** What it got from the last server that it left for holding it back. */
    private long leftAt;

    // Of the present pull.
    private int ticks;
    private long arrivedBytes;
    private long lastGot;
    private boolean isBehind;
    private int starvedRounds;
    private long starvedPosition;
    private long starvedEnd;
    private long lostNs;

    /** {@code onNews} runs after a pull's first round, after each in which it was behind, and after the next. */
    public Ground(Consumer<LongConsumer> askEnd, Runnable onNews) {
        this(askEnd, onNews, new Rate());
    }

    private Ground(Consumer<LongConsumer> askEnd, Runnable onNews, Rate bytesPerPosition) {
        this.askEnd = askEnd;
        this.onNews = onNews;
        this.bytesPerPosition = bytesPerPosition;
    }

    /** For another reader with the same filter. It knows its need before its first frame, which can take seconds on a full link. */
    public Ground sibling(Runnable onItsNews) {
        return new Ground(askEnd, onItsNews, bytesPerPosition);
    }

    /** As of the last round. Null until the present pull has had one. */
    public @Nullable Standing standing() {
        return standing;
    }

    /** How far it has fallen back while the present server has held it. */
    public long lostNs() {
        return lostNs;
    }

    /** False for a late reader that has yet to reach the end. */
    public boolean hasKeptUp() {
        return hasKeptUp;
    }

    boolean isBehind() {
        return isBehind;
    }

    boolean isHeld() {
        return standing != null && standing.hold() != Hold.NONE;
    }

    /** Its pull has ended. */
    void reset() {
        if (standing != null && isHeld()) {
            long got = standing.gotBytesPerS();
            vainMoves += Standing.CATCH_UP * Math.min(got, leftAt) >= Math.max(got, leftAt) ? 1 : 0;
            leftAt = got;
        }
        standing = null;
        ticks = 0;
        arrivedBytes = 0;
        isBehind = false;
        starvedRounds = 0;
        lostNs = 0;
    }

    public void count(ReadChunk chunk) {
        bytesPerPosition.add(chunk.bytes(), chunk.endPosition() - chunk.firstPosition());
        hasMessages |= chunk.batches() > 0;
    }

    void tick(Pull pull) {
        if (++ticks % ROUND == 0) {
            endRound(pull);
        } else if (ticks % ROUND == ROUND / 2) {
            isBehind = pull.position() < end && pull.wantsMore();
            hasKeptUp |= end >= 0 && pull.position() >= end;
            if (isBehind) {
                pull.sound();
            }
        }
    }

    private void endRound(Pull pull) {
        boolean wasBehind = standing != null && standing.behind();
        double perSecond = 1e9 / Times.SLOW_TICK_NS;
        long latest = (long) (perSecond * Math.max(0, pull.arrivedBytes() - arrivedBytes));
        // TCP shares a full link very unevenly within one round.
        long got = wasBehind ? (latest + lastGot) / 2 : latest;
        lastGot = latest;
        long needed = (long) (perSecond * bytesPerPosition.get() * positionsPerRound.get());
        arrivedBytes = pull.arrivedBytes();
        Hold hold = hold(pull, got, needed);
        lostNs = hold == Hold.NONE ? 0 : Math.max(0, lostNs + (long) (Times.SLOW_TICK_NS * (1 - got / (needed + 1.0))));
        vainMoves = isBehind || ticks == ROUND ? vainMoves : 0;
        standing = new Standing(pull.server(), got, needed, isBehind, hold);
        long round = ++rounds;
        if (isBehind
                || vainMoves > 0
                || round <= EASY_ROUNDS
                || round - askedRound >= (hasMessages ? EASY_ROUNDS : IDLE_ROUNDS)) {
            askedRound = round;
            hasMessages = false;
            askEnd.accept(found -> onEnd(round, found));
        }
        if (isBehind || wasBehind || ticks == ROUND) {
            onNews.run();
        }
    }

    private Hold hold(Pull pull, long got, long needed) {
        boolean isQueued = isBehind && pull.isQueued(ROUND / 2);
        // A replay that gains at all may be as quick as the brokers allow.
        double pace = hasKeptUp ? Standing.CATCH_UP : 1;
        if (!isBehind
                || pull.position() >= earlierEnd
                || pull.position() - starvedPosition >= pace * (end - starvedEnd)) {
            starvedRounds = 0;
        }
        if (starvedRounds++ == 0) {
            starvedPosition = pull.position();
            starvedEnd = end;
        }
        if (vainMoves >= QUICK_MOVES && ticks / ROUND < 4L << Math.min(10, vainMoves - QUICK_MOVES)) {
            return Hold.NONE;
        } else if (isQueued && got < Standing.CATCH_UP * needed) {
            return Hold.LINK;
        }
        return starvedRounds >= STARVED_ROUNDS && got < pace * needed ? Hold.SERVER : Hold.NONE;
    }

    private void onEnd(long round, long found) {
        if (round > endRound) {
            if (end >= 0) {
                positionsPerRound.add(Math.max(0, found - end), round - endRound);
                positionsPerRound.age();
                bytesPerPosition.age();
            }
            earlierEnd = end;
            end = found;
            endRound = round;
        }
    }

    /** A ratio of two sums in which the past fades. */
    private static final class Rate {
        private double amount;
        private double per;

        void add(long moreAmount, long morePer) {
            amount += moreAmount;
            per += morePer;
        }

        void age() {
            amount *= 0.7;
            per *= 0.7;
        }

        double get() {
            return per == 0 ? 0 : amount / per;
        }
    }
}
