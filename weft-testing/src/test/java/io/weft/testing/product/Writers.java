package io.weft.testing.product;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.ConditionalBatch;
import io.weft.client.Decision;
import io.weft.client.LostException;
import io.weft.client.OutcomeUnknownException;
import io.weft.client.Publisher;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Publishes to all topics in the background, with conditions where a topic takes those, and enters what is acknowledged in the ledger. */
final class Writers {
    /** Topics that get no message for now. */
    final Set<String> quiet = new TreeSet<>();

    private final Stage stage;
    private final Ledger ledger;
    /** Conditional calls whose outcome is unknown, as when their key's past or their topic went during a fault. Their positions are guesses. */
    private final List<Sent> unknown = new ArrayList<>();

    private final int pinnedPercent;
    private final HttpWriter overHttp;

    private Publisher publisher;
    private int unanswered;

    Writers(Stage stage) {
        this.stage = stage;
        this.ledger = stage.ledger;
        this.pinnedPercent = stage.pick(List.of(0, 10, 50, 100));
        this.overHttp = new HttpWriter(stage);
        tick();
    }

    /** Some keys are busy, and some rare. */
    static String anyKey(Stage stage) {
        return "key-" + stage.random.nextInt(1 + stage.random.nextInt(60));
    }

    void start() {
        overHttp.open();
        publisher = stage.cluster.await(
                stage.writers().publisher().deliveryTimeout(Stage.PATIENCE).openAsync());
    }

    /** Runs until every publish has its outcome. */
    void stop() {
        publisher = null;
        stage.world.runUntil("every publish has its outcome", Stage.PATIENCE, () -> unanswered == 0);
        long end = stage.cluster.status().end();
        stage.ledger
                .positionsBelow(end)
                .filter(position -> !ledger.messages.containsKey(position))
                .forEach(this::fill);
        unknown.clear();
    }

    /** A message that might be sent now. Its position is a guess. */
    Sent draw(String topic) {
        String key = anyKey(stage);
        byte[] value = stage.random.nextInt(6) == 0 ? null : new byte[stage.random.nextInt(8, 2000)];
        if (value != null) {
            stage.random.nextBytes(value);
        }
        return new Sent(ledger.end(), topic, key, drawPin(topic), value, stage.world.nowNs());
    }

    void send(String topic) {
        Sent guess = draw(topic);
        send(guess, () -> stage.random.nextInt(3) > 0 ? ledger.end() : stage.random.nextLong(ledger.end() + 1));
    }

    /** Makes a conditional call that conflicts with the topic's last message, unless the topic has been created again. */
    void contend(byte[] value) {
        String topic = TopicOperator.CONDITIONAL;
        ledger.messages.descendingMap().values().stream()
                .filter(last -> last.topic().equals(topic) && !quiet.contains(topic) && unanswered < 100)
                .findFirst()
                .ifPresent(last -> send(
                        new Sent(ledger.end(), topic, last.key(), last.pin(), value, stage.world.nowNs()),
                        last::position));
    }

    private void send(Sent guess, LongSupplier since) {
        String topic = guess.topic();
        Consumer<Long> onStored = position -> ledger.add(guess.at(position));
        unanswered++;
        CompletableFuture<Void> outcome = topic.equals(TopicOperator.CONDITIONAL)
                ? sendIf(topic, guess.key(), guess.value(), since.getAsLong(), onStored)
                : publish(guess).thenAccept(onStored);
        outcome.whenComplete((done, thrown) -> {
            unanswered--;
            Throwable allowed = thrown != null && topic.equals(TopicOperator.CONDITIONAL) ? thrown.getCause() : null;
            if (allowed instanceof OutcomeUnknownException) {
                unknown.add(guess);
            } else if (thrown != null && !(allowed instanceof LostException)) {
                ledger.checkLater(() -> {
                    throw new AssertionError(
                            "a publish to " + topic + " from " + guess.sentNs() / 1_000_000 + " ms has failed: "
                                    + thrown,
                            thrown);
                });
            }
        });
    }

    private CompletableFuture<Long> publish(Sent sent) {
        if (!sent.isPinned() && stage.random.nextInt(4) == 0) {
            return overHttp.publish(sent);
        }
        return publisher.publish(
                sent.topic(),
                Publisher.BY_KEY,
                sent.pin(),
                stage.cluster.clientMachine("writers").wallMs(),
                sent.key().getBytes(UTF_8),
                List.of(),
                sent.value());
    }

    /** Kafka's producers name a partition, which need not be the key's own. A conditional call cannot. */
    private int drawPin(String topic) {
        return !topic.equals(TopicOperator.CONDITIONAL) && stage.random.nextInt(100) < pinnedPercent
                ? stage.random.nextInt(stage.records.get(topic).partitions())
                : Publisher.BY_ROUTING;
    }

    private CompletableFuture<Void> sendIf(
            String topic, String key, byte[] value, long since, Consumer<Long> onStored) {
        ConditionalBatch batch = new ConditionalBatch(topic, key.getBytes(UTF_8), since)
                .add(value)
                .timeout(Stage.PATIENCE);
        return stage.writers().publishIf(batch).thenAccept(decision -> {
            if (!decision.isConflict()) {
                onStored.accept(decision.position());
            }
            long created = stage.records.get(topic).created();
            ledger.checkLater(() -> check(decision, ledger.ofKey(topic, key), since, created));
        });
    }

    /** A topic that is created again has all its keys free. */
    private void check(Decision decision, List<Sent> ofKey, long since, long created) {
        if (decision.isConflict()) {
            assertThat(ofKey)
                    .as("the key of %s, since %d", decision, since)
                    .anyMatch(sent -> sent.position() == decision.position() && sent.position() >= since);
        } else {
            assertThat(ofKey.stream()
                            .filter(sent -> sent.position() >= Math.max(since, created)
                                    && sent.position() < decision.position()
                                    && !ledger.isGivenUp(sent, Removal.Path.WHOLE_LOG)))
                    .as("what %s, since %d, has passed over", decision, since)
                    .isEmpty();
        }
    }

    /** Positions are dense, so one that nobody was told belongs to an unknown outcome. Readers show it if that is the wrong one. */
    private void fill(long position) {
        Sent sent = unknown.stream()
                .filter(any -> any.position() <= position)
                .max(Comparator.comparingLong(Sent::position))
                .orElseThrow(() -> new AssertionError("no publish was acknowledged with position " + position));
        unknown.remove(sent);
        ledger.add(sent.at(position));
    }

    private void tick() {
        for (int burst = stage.random.nextInt(8); publisher != null && unanswered < 200 && burst > 0; burst--) {
            String topic = stage.pick(TopicOperator.NAMES);
            if (!quiet.contains(topic)) {
                send(topic);
            }
        }
        stage.world.after(stage.upTo(ofMillis(600)), this::tick);
    }
}
