package io.weft.node.http;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.TrimmedException;
import java.time.Duration;
import java.util.List;

/** Finds where a read that has met a loss can go on. The next GET has a new reader, which has accepted nothing. */
final class LossSearch {
    private final Reader reader;
    private final TrimmedException loss;
    private final long refused;

    LossSearch(Reader reader, TrimmedException loss) {
        this.reader = reader;
        this.loss = loss;
        this.refused = reader.position();
        reader.seek(loss.start());
    }

    /** Reads on, and throws the answer once it has found the next kept message, or the end of the loss. */
    void poll() {
        if (loss.start() == refused) {
            // The archive refuses every position below the end of a loss.
            throw ApiException.trimmed(loss, loss.clearPosition());
        }
        List<Message> kept = reader.poll(Duration.ZERO, 1);
        long reached = kept.isEmpty() ? reader.position() : kept.get(0).position();
        if (!kept.isEmpty() || reached >= loss.clearPosition() || reader.isFinished()) {
            throw ApiException.trimmed(loss, Math.min(reached, loss.clearPosition()));
        }
    }
}
