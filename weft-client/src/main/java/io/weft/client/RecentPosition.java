package io.weft.client;

import io.weft.client.context.Call;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.SharedQuestion;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.Optional;
import java.util.function.Consumer;

/** A position that only rises, as one loop has lately learnt it. While it is in use it is renewed before anyone has to wait. */
final class RecentPosition {
    private static final long GOOD_FOR_NS = 40 * Times.FAST_TICK_NS;

    private final Loop loop;
    private final SharedQuestion<Optional<Failure>> question;
    private long position;
    private long learntNs;
    /** When the question was asked that was answered last. */
    private long soughtNs;

    private boolean asking;

    // The position at the last two of some moments that lie at least half of GOOD_FOR_NS apart.
    private long mark;
    private long earlierMark;
    private long markedNs;

    RecentPosition(Loop loop, Call<Long> ask) {
        this.loop = loop;
        this.learntNs = loop.nowNs() - GOOD_FOR_NS;
        this.markedNs = learntNs;
        this.soughtNs = Long.MIN_VALUE;
        this.question = new SharedQuestion<>(onAnswer -> {
            long askedNs = loop.nowNs();
            asking = true;
            ask.start(
                    answer -> {
                        asking = false;
                        soughtNs = askedNs;
                        learn(answer);
                        onAnswer.accept(Optional.empty());
                    },
                    failure -> {
                        asking = false;
                        onAnswer.accept(Optional.of(failure));
                    });
        });
    }

    long get() {
        return position;
    }

    void learn(long reached) {
        position = Math.max(position, reached);
        learntNs = loop.nowNs();
        if (learntNs - markedNs >= GOOD_FOR_NS / 2) {
            earlierMark = learntNs - markedNs < GOOD_FOR_NS ? mark : position;
            mark = position;
            markedNs = learntNs;
        }
    }

    /** What it was up to a few seconds before it was last learnt. */
    long lately() {
        return earlierMark;
    }

    /** Goes on once it has an answer that was sought after a moment. */
    void awaitNewerThan(long momentNs, Runnable then, Consumer<Failure> onFailure) {
        if (soughtNs > momentNs) {
            then.run();
        } else {
            question.ask(failure -> failure.ifPresentOrElse(onFailure, then));
        }
    }

    /** Goes on at once if the position is recent and at least the expected one, and otherwise after asking. */
    void await(long expected, Runnable then, Consumer<Failure> onFailure) {
        long ageNs = loop.nowNs() - learntNs;
        if (ageNs >= GOOD_FOR_NS || position < expected) {
            question.ask(failure -> failure.ifPresentOrElse(onFailure, then));
            return;
        }
        if (ageNs >= GOOD_FOR_NS / 2 && !asking) {
            question.ask(failure -> {});
        }
        then.run();
    }
}
