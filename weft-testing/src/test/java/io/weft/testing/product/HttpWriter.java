package io.weft.testing.product;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.weft.node.http.SimCall;
import io.weft.protocol.publish.Outcomes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A named publisher over HTTP, as a thin client has it. Its batches overlap and go to any node, and it repeats each until that is answered,
 * often before an earlier attempt has ended. Positions must rise with sequences.
 */
final class HttpWriter {
    /** No answer, or one that asks for a repeat. */
    private static final Set<Integer> PASSING = Set.of(0, 503, 504);

    private final Stage stage;
    private final ArrayDeque<Unsent> unsent = new ArrayDeque<>();
    private final ArrayDeque<Batch> window = new ArrayDeque<>();
    private String session;
    private long sequence;
    private long end;

    private record Unsent(Sent message, CompletableFuture<Long> position) {}

    private record Batch(long sequence, List<Unsent> messages, String body, List<SimCall> attempts) {}

    HttpWriter(Stage stage) {
        this.stage = stage;
        tick();
    }

    /** Call it when every publish has its outcome. A recovery or a restore may have set the log back. */
    void open() {
        SimCall call;
        do {
            call = stage.http.post(stage.pick(stage.cluster.ids()), "/v1/publishers/http?accept_repeats=true", "");
            stage.world.runUntil("the name is opened", Stage.PATIENCE, call::isOver);
            stage.world.run(ofMillis(100));
        } while (PASSING.contains(call.status()));
        assertThat(call.status()).as("%s", call.answer()).isEqualTo(200);
        session = call.answer().get("session").asText();
        sequence = call.answer().get("count").asLong();
        end = 0;
    }

    CompletableFuture<Long> publish(Sent message) {
        unsent.add(new Unsent(message, new CompletableFuture<>()));
        return unsent.getLast().position;
    }

    private void tick() {
        while (!window.isEmpty() && settle(window.element())) {
            window.remove();
        }
        while (!unsent.isEmpty() && window.size() < Outcomes.MOST_KEPT) {
            window.add(gather());
        }
        for (Batch batch : window) {
            batch.attempts.removeIf(call -> call.isOver() && PASSING.contains(call.status()));
            if (batch.attempts.isEmpty() || (batch.attempts.size() < 3 && stage.random.nextInt(8) == 0)) {
                batch.attempts.add(stage.http.post(
                        stage.pick(stage.cluster.ids()),
                        "/v1/messages?session=" + session + "&sequence=" + batch.sequence,
                        batch.body));
            }
        }
        stage.world.after(ofMillis(20), this::tick);
    }

    private Batch gather() {
        List<Unsent> messages = new ArrayList<>();
        StringBuilder body = new StringBuilder();
        for (int left = 1 + stage.random.nextInt(3); left > 0 && !unsent.isEmpty(); left--) {
            Sent message = unsent.element().message;
            messages.add(unsent.remove());
            body.append(JsonNodeFactory.instance
                            .objectNode()
                            .put("topic", message.topic())
                            .put("key", message.key())
                            .put("value_base64", message.value())
                            .put(
                                    "timestamp",
                                    stage.cluster.clientMachine("writers").wallMs()))
                    .append('\n');
        }
        sequence += messages.size();
        return new Batch(sequence - messages.size(), messages, body.toString(), new ArrayList<>());
    }

    /** A repeat of a batch that has been trimmed since gets 410, with its position. */
    private boolean settle(Batch batch) {
        List<SimCall> answered = batch.attempts.stream()
                .filter(call -> call.isOver() && !PASSING.contains(call.status()))
                .toList();
        if (answered.isEmpty()) {
            return false;
        }
        long position = answered.get(0).answer().path("position").asLong();
        for (SimCall call : answered) {
            assertThat(call.status())
                    .as("sequence %d: %s", batch.sequence, call.answer())
                    .isIn(200, 410);
            assertThat(call.answer().get("position").asLong()).isEqualTo(position);
        }
        assertThat(position).as("the position of sequence %d", batch.sequence).isGreaterThanOrEqualTo(end);
        for (end = position; end < position + batch.messages.size(); end++) {
            batch.messages.get((int) (end - position)).position.complete(end);
        }
        batch.attempts.forEach(SimCall::close);
        return true;
    }
}
