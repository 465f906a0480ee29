package io.weft.testing.product;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.archive.ArchiveCover;
import io.weft.protocol.topic.Topic;
import io.weft.testing.product.Removal.Effect;
import io.weft.testing.product.Removal.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Enters in the ledger what the root removes, and checks that the operator's mandate covered each message at that moment. */
final class RemovalCheck {
    /** More than a batch of one message takes in a segment, beyond that message. */
    private static final int BATCH_OVERHEAD_BYTES = 200;

    /** Brokers count and trim whole segments, and each writes its own. */
    private static final int SEGMENTS_BYTES = 4 * (64 << 10);

    private final Stage stage;
    private final Ledger ledger;

    RemovalCheck(Stage stage) {
        this.stage = stage;
        this.ledger = stage.ledger;
    }

    /** {@code copiedEnds} are from just before the trim. */
    void onTrim(long from, long to, long end, Map<String, Long> copiedEnds) {
        Mandate mandate = stage.mandate.copy();
        long nowNs = stage.world.nowNs();
        stage.note("the log is from %d to %d, with copies up to %s", to, end, copiedEnds);
        Removal trim = new Removal(
                nowNs, "the trim to " + to, Effect.CERTAIN, Set.of(Path.WHOLE_LOG), sent -> sent.position() < to);
        ledger.add(trim);
        stage.records.keySet().forEach(topic -> onLeftToLog(topic, to));
        long forcedTo = Math.min(to, mandate.forcedTo);
        copiedEnds.forEach((topic, copied) -> {
            if (copied < forcedTo) {
                onUncopied(topic, copied, forcedTo);
            }
        });
        ledger.checkLater(() -> {
            long bytes = stage.hasBucket ? 0 : SEGMENTS_BYTES;
            for (Sent sent : ledger.messages
                    .subMap(from, true, end, false)
                    .descendingMap()
                    .values()) {
                bytes += stage.hasBucket ? 0 : sent.bytes() + BATCH_OVERHEAD_BYTES;
                if (sent.position() < to
                        && !mandate.letsTrim(sent, nowNs - sent.sentNs(), bytes)
                        && ledger.isFirst(trim, sent, Path.WHOLE_LOG)) {
                    throw new AssertionError("%s was trimmed at %d ms under %s"
                            .formatted(sent, nowNs / 1_000_000, mandate.of(Mandate.LOG)));
                }
            }
        });
    }

    /** The log's start has yet to pass it. Nothing below it may be lost. */
    void onForcedGap(long from, long to) {
        assertThat(to)
                .as("the end of a gap, which only a forced trim may leave")
                .isLessThanOrEqualTo(stage.mandate.forcedTo);
        ledger.add(new Removal(
                stage.world.nowNs(),
                "the forced trim to " + to,
                Effect.POSSIBLE,
                Set.of(Path.WHOLE_LOG),
                sent -> sent.position() >= from && sent.position() < to));
        stage.records.keySet().forEach(topic -> onUncopied(topic, from, to));
    }

    /** Unless a topic is kept, it has nothing below the log's start. */
    void onLeftToLog(String topic, long start) {
        if (stage.mandate.may(topic, policy -> !policy.outlivesLog())) {
            Effect effect = stage.mandate.may(topic, Policy::hasFiles) ? Effect.POSSIBLE : Effect.CERTAIN;
            ledger.add(new Removal(
                    stage.world.nowNs(),
                    "the log's start of " + start,
                    effect,
                    Path.BY_TOPIC,
                    within(topic, 0, start)));
        }
    }

    void onFloors(Topic topic, long end) {
        Mandate mandate = stage.mandate.copy();
        long nowNs = stage.world.nowNs();
        String cause = floorsOf(topic);
        stage.note(
                "%s has %s, %d partitions and %s at %d%s",
                topic.name(),
                cause,
                topic.partitions(),
                topic.settings().toMap(),
                end,
                topic.isDeleted() ? ", and is deleted" : "");
        Predicate<Sent> hidden = sent -> sent.isHiddenBy(topic);
        Removal floors = new Removal(nowNs, cause, Effect.CERTAIN, Set.of(Path.KAFKA, Path.FLOORS), hidden);
        ledger.add(floors);
        Topic reached = topic.forReaders();
        if (reached != topic) {
            stage.note("for Weft's readers it has %s", floorsOf(reached));
        }
        ledger.add(new Removal(
                nowNs,
                floorsOf(reached),
                Effect.CERTAIN,
                Set.of(Path.NAMED_TOPICS, Path.FLOORS),
                sent -> sent.isHiddenBy(reached)));
        ledger.checkLater(() -> {
            long[] laterBytes = new long[topic.mostPartitions()];
            for (Sent sent : ledger.messages.headMap(end, false).descendingMap().values()) {
                if (sent.topic().equals(topic.name())) {
                    int partition = sent.partitionIn(topic);
                    if (hidden.test(sent)
                            && ledger.isFirst(floors, sent, Path.NAMED_TOPICS, Path.FLOORS)
                            && !(topic.isDeleted() && mayBeCompactedAway(sent, nowNs))
                            && !mandate.letsHide(sent, nowNs - sent.sentNs(), laterBytes[partition])) {
                        throw new AssertionError("%s was hidden at %d ms, with %d bytes after it, under %s"
                                .formatted(sent, nowNs / 1_000_000, laterBytes[partition], mandate.of(topic.name())));
                    }
                    laterBytes[partition] += sent.bytes();
                }
            }
        });
    }

    /** A topic that has had only such messages is empty. */
    private boolean mayBeCompactedAway(Sent sent, long atNs) {
        return ledger.mayBeGone(sent, Path.WHOLE_LOG, atNs)
                && Path.BY_TOPIC.stream().allMatch(path -> Compaction.mayDrop(stage, sent, path, atNs));
    }

    void onGap(ArchiveCover.Gap gap) {
        long nowNs = stage.world.nowNs();
        ledger.checkLater(() -> assertThat(ledger.messages.subMap(gap.from(), gap.to()).values().stream()
                        .filter(sent -> isNeeded(sent, gap.topic(), nowNs))
                        .findFirst())
                .as("what neither a file nor a loss covered at %d ms, in %s", nowNs / 1_000_000, gap)
                .isEmpty());
    }

    /** Kafka's partitions begin after such a loss. */
    private void onUncopied(String topic, long from, long to) {
        long nowNs = stage.world.nowNs();
        String cause = "the forced trim to " + to;
        ledger.add(new Removal(nowNs, cause, Effect.POSSIBLE, Set.of(Path.NAMED_TOPICS), within(topic, from, to)));
        ledger.add(new Removal(nowNs, cause, Effect.POSSIBLE, Set.of(Path.KAFKA), within(topic, 0, to)));
    }

    private boolean isNeeded(Sent sent, String series, long atNs) {
        if (series.equals(Mandate.LOG)) {
            return !ledger.mayBeGone(sent, Path.WHOLE_LOG, atNs);
        }
        return sent.topic().equals(series)
                && !ledger.mayBeGone(sent, Path.NAMED_TOPICS, atNs)
                && Path.BY_TOPIC.stream()
                        .anyMatch(path ->
                                !ledger.mayBeGone(sent, path, atNs) && !Compaction.mayDrop(stage, sent, path, atNs));
    }

    private static String floorsOf(Topic topic) {
        return "the floors " + topic.floor() + " " + Arrays.toString(topic.floors());
    }

    static Predicate<Sent> within(String topic, long from, long to) {
        return sent ->
                sent.position() >= from && sent.position() < to && sent.topic().equals(topic);
    }
}
