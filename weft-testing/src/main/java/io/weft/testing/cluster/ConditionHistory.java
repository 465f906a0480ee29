package io.weft.testing.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.client.ConditionalBatch;
import io.weft.client.Decision;
import io.weft.client.LostException;
import io.weft.client.Message;
import io.weft.client.Weft;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Records calls of {@link Weft#publishIf} on one topic, from any thread, and checks them against its final log. The log orders the
 * calls that took effect, so the check of linearizability needs no search: each conflict must fit just after the message that it names.
 */
public final class ConditionHistory {
    private final String topic;
    private final List<Recorded> calls = new ArrayList<>();

    /** By key, the highest position that any outcome has given. */
    private final Map<String, Long> told = new HashMap<>();

    private long highestTold = -1;

    /** How many calls had each outcome. Those of a client that crashed are unknown. */
    public record Totals(long ordered, long conflicts, long lost, long unknown) {
        Totals plus(Totals more) {
            return new Totals(
                    ordered + more.ordered, conflicts + more.conflicts, lost + more.lost, unknown + more.unknown);
        }
    }

    private static final class Recorded {
        String key = "";
        int number;
        int messages;
        long unchangedSince;
        long toldOfKeyBefore;
        long toldBefore;
        int callsAtEnd;

        @Nullable
        Decision decision;

        boolean lost;
        long firstInLog = -1;
        int inLog;

        @Override
        public String toString() {
            return "call " + number + " on " + key + " since " + unchangedSince + " with " + decision
                    + ", in the log at " + firstInLog;
        }
    }

    public ConditionHistory(String topic) {
        this.topic = topic;
    }

    /** Makes a call whose messages have its number as their value. */
    public CompletableFuture<Decision> publishIf(
            Weft weft, String key, long unchangedSince, int messages, Duration timeout) {
        Recorded call = begin(key, unchangedSince, messages);
        ConditionalBatch batch = new ConditionalBatch(topic, key.getBytes(UTF_8), unchangedSince).timeout(timeout);
        for (int i = 0; i < messages; i++) {
            batch.add(String.valueOf(call.number).getBytes(UTF_8));
        }
        return weft.publishIf(batch).whenComplete((decision, failure) -> end(call, decision, failure));
    }

    public synchronized long highestPosition() {
        return highestTold;
    }

    /** Takes all messages of the topic in order, and throws {@link AssertionError} at the first broken promise. */
    public synchronized Totals check(List<Message> log) {
        Map<String, Long> lastOfKey = new HashMap<>();
        Map<Long, Recorded> byLastPosition = new HashMap<>();
        for (Message message : log) {
            Recorded call = calls.get(Integer.parseInt(new String(Objects.requireNonNull(message.value()), UTF_8)));
            if (call.inLog == 0) {
                call.firstInLog = message.position();
                require(lastOfKey.getOrDefault(call.key, -1L) < call.unchangedSince, "a lost update", call);
            }
            require(message.position() == call.firstInLog + call.inLog++, "stored twice or in pieces", call);
            lastOfKey.put(call.key, message.position());
            if (call.inLog == call.messages) {
                byLastPosition.put(message.position(), call);
            }
        }
        calls.forEach(call -> checkOutcome(call, byLastPosition));
        return new Totals(
                count(call -> call.decision != null && !call.decision.isConflict()),
                count(call -> call.decision != null && call.decision.isConflict()),
                count(call -> call.lost),
                count(call -> call.decision == null && !call.lost));
    }

    private static void checkOutcome(Recorded call, Map<Long, Recorded> byLastPosition) {
        Decision decision = call.decision;
        require(call.inLog == 0 || call.inLog == call.messages, "not stored once and whole", call);
        require(call.inLog == 0 || call.firstInLog > call.toldBefore, "ordered before an earlier outcome", call);
        if (decision == null) {
            require(!call.lost || call.inLog == 0, "lost, and yet stored", call);
        } else if (decision.isConflict()) {
            Recorded winner = byLastPosition.get(decision.position());
            require(call.inLog == 0, "a conflict, and yet stored", call);
            require(
                    winner != null
                            && winner.key.equals(call.key)
                            && winner.number < call.callsAtEnd
                            && decision.position() >= call.unchangedSince,
                    "a false conflict",
                    call);
            require(
                    decision.position() >= call.toldOfKeyBefore,
                    "a conflict with a message that was no longer the last",
                    call);
        } else {
            require(call.firstInLog == decision.position(), "not at its position", call);
        }
    }

    private long count(Predicate<Recorded> which) {
        return calls.stream().filter(which).count();
    }

    private synchronized Recorded begin(String key, long unchangedSince, int messages) {
        Recorded call = new Recorded();
        call.key = key;
        call.number = calls.size();
        call.messages = messages;
        call.unchangedSince = unchangedSince;
        call.toldOfKeyBefore = told.getOrDefault(key, -1L);
        call.toldBefore = highestTold;
        calls.add(call);
        return call;
    }

    private synchronized void end(Recorded call, @Nullable Decision decision, @Nullable Throwable failure) {
        call.decision = decision;
        call.lost = failure instanceof LostException;
        call.callsAtEnd = calls.size();
        if (decision != null) {
            told.merge(call.key, decision.position(), Math::max);
            highestTold = Math.max(highestTold, decision.position());
        }
    }

    private static void require(boolean holds, String violation, Recorded call) {
        if (!holds) {
            throw new AssertionError(violation + ": " + call);
        }
    }
}
