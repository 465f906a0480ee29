package io.weft.protocol.net;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Asks one question for all who want its answer at about the same time, and only once at a time. Each gets an answer that
 * was sought after it asked, so none misses what happened before then. It is used, and answered, on one loop.
 */
public final class SharedQuestion<T> {
    private final Consumer<Consumer<T>> question;
    private List<Consumer<T>> waiting = new ArrayList<>();
    private boolean asking;

    /** {@code question} asks, and gives its callback exactly one answer. */
    public SharedQuestion(Consumer<Consumer<T>> question) {
        this.question = question;
    }

    /** How many wait for the question to be asked again. */
    public int waiting() {
        return waiting.size();
    }

    public void ask(Consumer<T> onAnswer) {
        waiting.add(onAnswer);
        askIfIdle();
    }

    private void askIfIdle() {
        if (!asking && !waiting.isEmpty()) {
            List<Consumer<T>> served = waiting;
            waiting = new ArrayList<>();
            asking = true;
            question.accept(answer -> {
                served.forEach(asker -> asker.accept(answer));
                asking = false;
                askIfIdle();
            });
        }
    }
}
