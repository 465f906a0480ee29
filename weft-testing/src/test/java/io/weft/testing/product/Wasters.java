package io.weft.testing.product;

import io.weft.client.Transaction;
import io.weft.client.TransactionAbortedException;
import io.weft.client.Transactor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Stores far more than the other writers do, beside their batches, and none of it gets a position: it aborts transactions, and makes
 * conditional calls that conflict. {@link RemovalCheck} counts only acknowledged messages, so it fails if these bytes trim any.
 */
final class Wasters {
    /** A batch that filled a segment would share it with no other. */
    private static final int MOST_BYTES = 8_000;

    private static final int MOST_STEPS = 60;
    private static final Duration PAUSE = Duration.ofMillis(200);

    private final Stage stage;
    private final Writers writers;
    private boolean isRunning;
    private boolean isBusy;

    Wasters(Stage stage, Writers writers) {
        this.stage = stage;
        this.writers = writers;
    }

    void start() {
        isRunning = true;
        isBusy = true;
        turn(stage.cluster.await(stage.writers()
                .transactor("waster")
                .timeout(Duration.ofMinutes(10))
                .deliveryTimeout(Stage.PATIENCE)
                .openAsync()));
    }

    void stop() {
        isRunning = false;
        stage.world.runUntil("the last transaction has been aborted", Stage.PATIENCE, () -> !isBusy);
    }

    private void turn(Transactor transactor) {
        isBusy = isRunning;
        if (isRunning) {
            after(transactor.beginAsync(), begun -> goOn(transactor, begun, stage.random.nextInt(MOST_STEPS)));
        }
    }

    private void goOn(Transactor transactor, Transaction transaction, int steps) {
        if (isRunning && steps > 0 && stageOne(transaction)) {
            writers.contend(anyValue());
            stage.world.after(stage.upTo(PAUSE), () -> goOn(transactor, transaction, steps - 1));
        } else {
            after(transaction.abortAsync(), done -> turn(transactor));
        }
    }

    /** Returns false if the deletion of a topic has aborted it. */
    private boolean stageOne(Transaction transaction) {
        try {
            if (!writers.quiet.contains("plain")) {
                transaction.publish("plain", anyValue());
            }
            return true;
        } catch (TransactionAbortedException e) {
            return false;
        }
    }

    private byte[] anyValue() {
        return new byte[stage.random.nextInt(MOST_BYTES)];
    }

    private <T> void after(CompletableFuture<T> answer, Consumer<T> next) {
        answer.whenComplete((value, thrown) -> stage.world.after(stage.upTo(PAUSE), () -> {
            if (thrown != null) {
                throw new AssertionError("a transaction has failed: " + thrown, thrown);
            }
            next.accept(value);
        }));
    }
}
