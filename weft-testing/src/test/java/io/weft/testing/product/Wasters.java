package io.weft.testing.product;

import static java.time.Duration.ofSeconds;

import io.weft.client.Transaction;
import io.weft.client.TransactionAbortedException;
import io.weft.client.Transactor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Stores far more than the other writers do, beside their batches, and none of it gets a position: it aborts large transactions, and makes
 * large conditional calls that conflict. {@link RemovalCheck} counts only acknowledged messages, so it fails if these bytes trim any.
 */
final class Wasters {
    private static final int MOST_BYTES = 40_000;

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
            writers.contend(new byte[stage.random.nextInt(MOST_BYTES)]);
            CompletableFuture<Transaction> begun = transactor.beginAsync();
            after(begun, () -> {
                stageOne(begun.join());
                after(
                        CompletableFuture.completedFuture(null),
                        () -> after(begun.join().abortAsync(), () -> turn(transactor)));
            });
        }
    }

    private void stageOne(Transaction transaction) {
        try {
            if (!writers.quiet.contains("plain")) {
                transaction.publish("plain", new byte[stage.random.nextInt(MOST_BYTES)]);
            }
        } catch (TransactionAbortedException e) {
            stage.note("%s", e.getMessage());
        }
    }

    private void after(CompletableFuture<?> answer, Runnable next) {
        answer.whenComplete((value, thrown) -> stage.world.after(stage.upTo(ofSeconds(1)), () -> {
            if (thrown != null) {
                throw new AssertionError("a transaction has failed: " + thrown, thrown);
            }
            next.run();
        }));
    }
}
