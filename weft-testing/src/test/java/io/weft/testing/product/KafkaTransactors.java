package io.weft.testing.product;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Gateway;
import io.weft.kafka.common.Software;
import io.weft.protocol.transaction.TransactionMessages.CommittedRun;
import io.weft.protocol.transaction.TransactionMessages.OpenTransactor;
import io.weft.protocol.transaction.TransactionMessages.TransactorState;
import io.weft.testing.kafka.SimProducer;
import io.weft.testing.kafka.SimTransactions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Produces in Kafka's transactions in the background, through any listener. Some stay open for longer than retention keeps messages, and
 * some are aborted. What a commit confirms enters the ledger, at the positions that its transactor has kept.
 */
final class KafkaTransactors {
    private static final String NAME = "kafka";
    private static final Duration TIMEOUT = Duration.ofHours(1);

    private final Stage stage;
    private final Writers writers;
    private final Map<Integer, SimTransactions> listeners = new HashMap<>();
    private boolean isRunning;
    private boolean isBusy;

    KafkaTransactors(Stage stage, Writers writers) {
        this.stage = stage;
        this.writers = writers;
    }

    /** Each round has a new producer, since a recovery fences the last. */
    void start() {
        isRunning = true;
        isBusy = true;
        SimProducer producer = new SimProducer(stage.cluster, stage.random, listeners, NAME, Software.JAVA, 2);
        when(producer.init(TIMEOUT), producer, opened -> begin(producer));
    }

    /** Runs until its transaction has its outcome. */
    void stop() {
        isRunning = false;
        stage.world.runUntil("Kafka's transaction has its outcome", Stage.PATIENCE, () -> !isBusy);
    }

    private void begin(SimProducer producer) {
        if (isRunning) {
            send(producer, new ArrayList<>(), ofSeconds(stage.random.nextInt(5) == 0 ? 20 : 1));
        } else {
            isBusy = false;
        }
    }

    private void send(SimProducer producer, List<Sent> staged, Duration pause) {
        String topic = stage.pick(TopicOperator.NAMES);
        if (topic.equals(TopicOperator.CONDITIONAL) || writers.quiet.contains(topic)) {
            stage.world.after(stage.upTo(pause), () -> goOn(producer, staged, pause));
            return;
        }
        Sent drawn = writers.draw(topic);
        Sent sent = new Sent(drawn.position(), topic, drawn.key(), 0, drawn.value(), drawn.sentNs());
        SimpleRecord record = new SimpleRecord(
                stage.cluster.clientMachine("writers").wallMs(), sent.key().getBytes(UTF_8), sent.value());
        when(producer.send(new TopicPartition(topic, sent.pin()), true, record), producer, offset -> {
            staged.add(sent);
            stage.world.after(stage.upTo(pause), () -> goOn(producer, staged, pause));
        });
    }

    private void goOn(SimProducer producer, List<Sent> staged, Duration pause) {
        if (staged.isEmpty()) {
            begin(producer);
        } else if (isRunning && stage.random.nextInt(4) > 0) {
            send(producer, staged, pause);
        } else if (stage.random.nextInt(4) == 0) {
            when(producer.end(false), producer, done -> begin(producer));
        } else {
            long nowNs = stage.world.nowNs();
            when(producer.end(true).thenCompose(done -> lastCommit()), producer, run -> {
                stage.note("Kafka's transaction has %s", run);
                assertThat(run.messages()).isEqualTo(staged.size());
                for (int i = 0; i < staged.size(); i++) {
                    stage.ledger.add(staged.get(i).committedAt(run.firstPosition() + i, nowNs));
                }
                begin(producer);
            });
        }
    }

    /** An open that replaces no epoch changes nothing. */
    private CompletableFuture<CommittedRun> lastCommit() {
        return Gateway.ask(stage.writers(), new OpenTransactor(NAME, 1, 0, 1))
                .thenApply(TransactorState::lastCommit)
                .exceptionallyCompose(thrown -> lastCommit());
    }

    /** A producer whose transaction the cluster has aborted, as for a request that was held up, raises its epoch. */
    private <T> void when(CompletableFuture<T> answer, SimProducer producer, Consumer<T> then) {
        answer.whenComplete((value, thrown) -> stage.world.after(Duration.ZERO, () -> {
            if (thrown == null) {
                then.accept(value);
            } else if (Set.of(Errors.PRODUCER_FENCED, Errors.INVALID_PRODUCER_EPOCH, Errors.TRANSACTION_ABORTABLE)
                    .contains(Errors.forException(thrown))) {
                stage.note("Kafka's transaction was aborted");
                when(producer.init(TIMEOUT), producer, opened -> begin(producer));
            } else {
                throw new AssertionError("Kafka's transaction has failed: " + thrown, thrown);
            }
        }));
    }
}
