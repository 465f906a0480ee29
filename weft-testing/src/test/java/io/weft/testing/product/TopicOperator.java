package io.weft.testing.product;

import static io.weft.testing.product.Policy.BYTES;
import static io.weft.testing.product.Policy.CLEANUP;
import static io.weft.testing.product.Policy.COMPACT;
import static io.weft.testing.product.Policy.KEYS;
import static io.weft.testing.product.Policy.TIME;
import static io.weft.testing.product.Policy.TOMBSTONES;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The operator's commands on topics. Each topic is named for the settings with which it is created, and drifts from there. */
final class TopicOperator {
    static final String CONDITIONAL = "conditional";

    private static final Map<String, Map<String, String>> FIRST_SETTINGS = new TreeMap<>(Map.of(
            "plain",
            Map.of(),
            "kept",
            Map.of(TIME, "unlimited"),
            "timed",
            Map.of(TIME, "40s"),
            "sized",
            Map.of(BYTES, "32KiB"),
            "table",
            Map.of(COMPACT, "true", TOMBSTONES, "3000"),
            "changelog",
            Map.of(COMPACT, "true", CLEANUP, "compact", TIME, "10s"),
            CONDITIONAL,
            Map.of(Policy.CONDITIONAL, "true", COMPACT, "true", TOMBSTONES, "3000")));

    static final List<String> NAMES = List.copyOf(FIRST_SETTINGS.keySet());
    static final List<String> COMPACTED = NAMES.stream()
            .filter(name -> FIRST_SETTINGS.get(name).containsKey(COMPACT))
            .toList();

    private final Stage stage;
    private final Operator operator;
    private final Writers writers;

    TopicOperator(Stage stage, Operator operator, Writers writers) {
        this.stage = stage;
        this.operator = operator;
        this.writers = writers;
    }

    /** Gives a name its first settings, whether it is free, or a message has created it or brought it back. */
    void establish(String topic) {
        Policy first = Policy.NONE.with(FIRST_SETTINGS.get(topic));
        stage.propose(topic, first);
        int partitions = 2 + stage.random.nextInt(2);
        if (!operator.command(
                "create " + topic, () -> stage.admin().topics().create(topic, partitions, first.settings()))) {
            Map<String, String> all = new TreeMap<>(first.settings());
            Stream.of(TIME, BYTES, COMPACT, KEYS, CLEANUP).forEach(key -> all.putIfAbsent(key, "default"));
            assertThat(operator.command(
                            "set " + topic + " " + all,
                            () -> stage.admin().topics().set(topic, all)))
                    .as("%s is created or changed", topic)
                    .isTrue();
        }
        stage.mandate.decide(topic, first);
    }

    /** Half of the changes are to a setting with which the topic began. */
    void changeSetting() {
        String topic = stage.pick(NAMES);
        List<String> keys = List.of(TIME, BYTES, COMPACT, KEYS);
        List<String> own =
                keys.stream().filter(FIRST_SETTINGS.get(topic)::containsKey).toList();
        String key = stage.pick(own.isEmpty() || stage.random.nextBoolean() ? keys : own);
        String value = switch (key) {
            case TIME -> stage.oneOf("15s", "90s", "unlimited", "default");
            case BYTES -> stage.oneOf("8KiB", "64KiB", "unlimited", "default");
            default -> stage.oneOf("true", "true", "default");
        };
        operator.set(topic, Map.of(key, value));
    }

    void addPartition() {
        String topic = stage.pick(NAMES);
        int partitions = stage.records.get(topic).partitions() + 1;
        operator.command(
                "give " + topic + " " + partitions + " partitions",
                () -> stage.admin().topics().setPartitions(topic, partitions));
    }

    /** Up to two topics are quiet from now on. */
    void moveLoad() {
        writers.quiet.clear();
        writers.quiet.addAll(List.of(stage.pick(NAMES), stage.pick(NAMES)));
    }

    /** The topic that takes the name is sometimes deleted too, while it is still empty. */
    void delete() {
        String topic = stage.pick(NAMES);
        boolean staysEmpty = stage.random.nextBoolean() && writers.quiet.add(topic);
        Predicate<Sent> all = sent -> sent.topic().equals(topic);
        stage.propose(topic, Policy.NONE);
        stage.mandate.deletions.add(all);
        operator.command("delete " + topic, () -> stage.admin().topics().delete(topic));
        stage.mandate.deletions.remove(all);
        stage.world.run(stage.upTo(ofSeconds(1)));
        establish(topic);
        if (staysEmpty) {
            deleteIfEmpty(topic);
            writers.quiet.remove(topic);
        }
    }

    void deleteAnyIfEmpty() {
        deleteIfEmpty(stage.pick(writers.quiet.isEmpty() ? NAMES : List.copyOf(writers.quiet)));
    }

    /** That may hide nothing, not even a message that races with it. */
    private void deleteIfEmpty(String topic) {
        stage.propose(topic, Policy.NONE);
        if (stage.random.nextInt(4) > 0) {
            stage.world.after(stage.upTo(ofMillis(3)), () -> writers.send(topic));
        }
        operator.command(
                "delete " + topic + " if it is empty", () -> stage.admin().deleteEmptyTopics(List.of(topic)));
        stage.world.run(stage.upTo(ofSeconds(1)).plusMillis(3));
        establish(topic);
    }
}
