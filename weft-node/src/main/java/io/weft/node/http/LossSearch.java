package io.weft.node.http;

import io.weft.client.MessageView;
import io.weft.client.Reader;
import io.weft.client.TrimmedException;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Finds where a read that has met a loss can go on. The next GET has a new reader, which has accepted nothing.
 *
 * <p>The archive refuses every position below the end of a loss, even one whose message it keeps. So a read from a bare position
 * still gets the messages that follow it without a gap. Otherwise no position would lead to them.
 */
final class LossSearch {
    private final Reader reader;
    private final boolean isBare;
    private TrimmedException loss;
    private long refused;

    LossSearch(Reader reader, TrimmedException loss, boolean isBare) {
        this.reader = reader;
        this.loss = loss;
        this.isBare = isBare;
        this.refused = reader.position();
        reader.seek(loss.start());
    }

    /** Everything before this position has been printed. */
    long refused() {
        return refused;
    }

    /** Reads on as {@link Reader#poll} does, and throws the answer once it has found a kept message after a gap, or the loss's end. */
    int poll(Consumer<MessageView> print) {
        while (true) {
            try {
                return search(print);
            } catch (TrimmedException later) {
                // A floor has risen meanwhile. That loss's end may lie beyond kept messages too.
                loss = later;
                reader.seek(later.start());
            }
        }
    }

    private int search(Consumer<MessageView> print) {
        if (loss.clearPosition() <= refused) {
            throw answer(refused);
        }
        long[] afterGap = {-1};
        int polled = reader.poll(Duration.ZERO, 1, message -> {
            if (isBare && message.position() == refused) {
                print.accept(message);
                refused++;
            } else {
                afterGap[0] = message.position();
            }
        });
        if (afterGap[0] >= 0) {
            throw answer(afterGap[0]);
        } else if (polled == 0 && (reader.position() >= loss.clearPosition() || reader.isFinished())) {
            throw answer(reader.position());
        }
        return polled;
    }

    private ApiException answer(long reached) {
        return ApiException.trimmed(loss, Math.min(reached, loss.clearPosition()), Math.max(refused, loss.start()));
    }
}
