package io.weft.testing.product;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.weft.client.WeftException;
import io.weft.protocol.wire.Failure;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Gives one command at a time, amid the faults, and repeats it until it is made or refused. Each widens the mandate before it is sent. */
final class Operator {
    private final Stage stage;
    private final OffsetBook book;

    Operator(Stage stage, OffsetBook book) {
        this.stage = stage;
        this.book = book;
    }

    /** Returns whether the last attempt was made. */
    boolean command(String what, Supplier<CompletableFuture<?>> call) {
        stage.note("the operator: %s", what);
        for (long endNs = stage.world.nowNs() + Stage.PATIENCE.toNanos(); stage.world.nowNs() < endNs; ) {
            CompletableFuture<?> outcome = call.get();
            stage.world.runUntil(what + " is answered", Stage.PATIENCE, outcome::isDone);
            try {
                outcome.join();
                return true;
            } catch (CompletionException e) {
                stage.note("%s fails: %s", what, e.getCause());
                if (!(e.getCause() instanceof WeftException failure)) {
                    throw e;
                } else if (failure.code() != Failure.Code.UNREACHABLE && failure.code() != Failure.Code.UNAVAILABLE) {
                    return false;
                }
            }
            stage.world.run(ofMillis(100));
        }
        throw new AssertionError(what + " is neither made nor refused");
    }

    /** Changes settings of a topic, or of {@link Mandate#LOG}. */
    void set(String topic, Map<String, String> changes) {
        Policy before = stage.mandate.of(topic).get(0);
        Policy after = before.with(changes);
        stage.propose(topic, after);
        boolean isMade = command(
                "set " + topic + " " + changes,
                () -> topic.equals(Mandate.LOG)
                        ? stage.admin().changeSettings(changes)
                        : stage.admin().topics().set(topic, changes));
        stage.mandate.decide(topic, isMade ? after : before);
    }

    void changeLogRetention() {
        set(
                Mandate.LOG,
                stage.random.nextBoolean()
                        ? Map.of(Policy.TIME, stage.oneOf("20s", "60s", "unlimited"))
                        : Map.of(Policy.BYTES, stage.oneOf("400KiB", "1024KiB", "unlimited")));
    }

    void limitLogBytes() {
        set(Mandate.LOG, Map.of(Policy.BYTES, "1024KiB"));
    }

    void trim() {
        long position = allowTrim();
        command("trim to " + position, () -> stage.admin().trim(position));
    }

    void forceTrim() {
        long position = allowTrim();
        stage.mandate.forcedTo = Math.max(stage.mandate.forcedTo, position);
        stage.mandate.uncountedTo = Math.max(stage.mandate.uncountedTo, position);
        book.renumberDuring(() -> {
            command("force a trim to " + position, () -> stage.admin().forceTrim(position));
            // Indexers and listeners hear of it after the operator.
            stage.world.run(ofSeconds(2));
        });
    }

    void deleteRecords() {
        book.any().ifPresent(this::deleteBefore);
    }

    void deleteRecentRecords(String topic) {
        book.newestOf(topic).ifPresent(this::deleteBefore);
    }

    /** Through a listener, below a record that a consumer has got. */
    private void deleteBefore(OffsetBook.Entry first) {
        stage.anyListener().ifPresent(listener -> {
            stage.note("the operator: delete the records before %s", first);
            stage.mandate.deletions.add(
                    sent -> sent.position() < first.position() && stage.isIn(first.partition(), sent));
            CompletableFuture<Long> outcome = listener.deleteRecords(first.partition(), first.offset());
            stage.world.runUntil("records are deleted", Stage.PATIENCE, () -> outcome.isDone() || !listener.isAlive());
        });
    }

    private long allowTrim() {
        long position = Math.max(0, stage.ledger.end() - stage.random.nextInt(1 << stage.random.nextInt(11)));
        stage.mandate.trimTo = Math.max(stage.mandate.trimTo, position);
        return position;
    }
}
