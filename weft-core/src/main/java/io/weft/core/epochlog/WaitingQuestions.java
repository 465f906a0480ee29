package io.weft.core.epochlog;

import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.function.Predicate;

/**
 * Questions that wait for epochs. They are tried again after every epoch and every fetch, so one pass tries only a few that
 * must wait on, however many there are.
 */
final class WaitingQuestions<Q> {
    static final int MOST_TRIED = 64;

    private final Loop loop;
    private final Predicate<Q> answer;
    private final ArrayDeque<Q> waiting = new ArrayDeque<>();
    private boolean turning;

    /** {@code answer} returns whether a question is done with. */
    WaitingQuestions(Loop loop, Predicate<Q> answer) {
        this.loop = loop;
        this.answer = answer;
    }

    int size() {
        return waiting.size();
    }

    void ask(Q question) {
        if (!answer.test(question)) {
            waiting.add(question);
            keepTurning();
        }
    }

    void retry() {
        int tried = 0;
        for (Iterator<Q> each = waiting.iterator(); each.hasNext() && tried < MOST_TRIED; ) {
            if (answer.test(each.next())) {
                each.remove();
            } else {
                tried++;
            }
        }
    }

    private void keepTurning() {
        if (!turning && waiting.size() > MOST_TRIED) {
            turning = true;
            // Those that have stood first for a tick go last, so that a block which cannot be fetched holds up no
            // other.
            loop.schedule(Times.TICK_NS, () -> {
                turning = false;
                for (int left = Math.min(MOST_TRIED, waiting.size()); left > 0; left--) {
                    waiting.add(waiting.remove());
                }
                retry();
                keepTurning();
            });
        }
    }
}
