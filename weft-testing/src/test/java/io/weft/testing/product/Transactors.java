package io.weft.testing.product;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.weft.client.Publisher;
import io.weft.client.Transaction;
import io.weft.client.TransactionAbortedException;
import io.weft.client.Transactor;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.transaction.TransactionMessages.CommittedRun;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Publishes in transactions in the background. Some stay open for longer than retention keeps messages, and some are aborted. Only what a
 * commit acknowledges enters the ledger, as of the moment of that commit. Each round leaves one open, for its audit, recovery and restore.
 */
final class Transactors {
    private static final List<String> NAMES = List.of("first", "second");

    private final Stage stage;
    private final Writers writers;
    private boolean isRunning;
    private int busy;

    Transactors(Stage stage, Writers writers) {
        this.stage = stage;
        this.writers = writers;
    }

    void start() {
        isRunning = true;
        for (String name : NAMES) {
            busy++;
            begin(open(name));
        }
        Transaction abandoned = stage.cluster.await(open("abandoned").beginAsync());
        publish(abandoned, new ArrayList<>());
    }

    /** Runs until each of the others has its outcome. */
    void stop() {
        isRunning = false;
        stage.world.runUntil("every transaction has its outcome", Stage.PATIENCE, () -> busy == 0);
    }

    private Transactor open(String name) {
        return stage.cluster.await(stage.writers()
                .transactor(name)
                .timeout(Duration.ofHours(1))
                .deliveryTimeout(Stage.PATIENCE)
                .openAsync());
    }

    private void begin(Transactor transactor) {
        if (!isRunning) {
            busy--;
            return;
        }
        Duration pause = ofSeconds(stage.random.nextInt(5) == 0 ? 20 : 1);
        when(transactor.beginAsync(), transactor, begun -> goOn(transactor, begun, new ArrayList<>(), pause));
    }

    private void goOn(Transactor transactor, Transaction transaction, List<Sent> staged, Duration pause) {
        if (isRunning && stage.random.nextInt(4) > 0 && publish(transaction, staged)) {
            stage.world.after(stage.upTo(pause), () -> goOn(transactor, transaction, staged, pause));
        } else if (stage.random.nextInt(4) == 0) {
            when(transaction.abortAsync(), transactor, done -> begin(transactor));
        } else {
            long nowNs = stage.world.nowNs();
            CompletableFuture<CommittedRun> entered = transaction.commitAsync().thenApply(run -> {
                stage.note("a transaction has %s", run);
                for (int i = 0; i < staged.size(); i++) {
                    stage.ledger.add(staged.get(i).committedAt(run.firstPosition() + i, nowNs));
                }
                return run;
            });
            when(entered, transactor, run -> begin(transactor));
        }
    }

    /** Returns false if the transaction has been aborted. */
    private boolean publish(Transaction transaction, List<Sent> staged) {
        for (int burst = 1 + stage.random.nextInt(4); burst > 0; burst--) {
            String topic = stage.pick(TopicOperator.NAMES);
            if (topic.equals(TopicOperator.CONDITIONAL) || writers.quiet.contains(topic)) {
                continue;
            }
            Sent sent = writers.draw(topic);
            long wallMs = stage.cluster.clientMachine("writers").wallMs();
            try {
                transaction.publish(
                        topic,
                        Publisher.BY_KEY,
                        sent.pin(),
                        wallMs,
                        sent.key().getBytes(UTF_8),
                        List.of(),
                        sent.value());
            } catch (TransactionAbortedException e) {
                return false;
            }
            staged.add(sent);
        }
        return true;
    }

    /** Nothing here but the deletion of a topic may abort a transaction. */
    private <T> void when(CompletableFuture<T> answer, Transactor transactor, Consumer<T> then) {
        answer.whenComplete((value, thrown) -> stage.world.after(stage.upTo(ofMillis(500)), () -> {
            if (thrown == null) {
                then.accept(value);
            } else if (thrown.getCause() instanceof TransactionAbortedException aborted
                    && aborted.getMessage()
                            .endsWith(AbortCause.TOPIC_DELETED.failure().message())) {
                stage.note("%s", aborted.getMessage());
                begin(transactor);
            } else {
                throw new AssertionError("a transaction has failed: " + thrown, thrown);
            }
        }));
    }
}
