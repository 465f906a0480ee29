package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.apache.kafka.clients.admin.AlterConfigOp.OpType.APPEND;
import static org.apache.kafka.clients.admin.AlterConfigOp.OpType.SET;
import static org.apache.kafka.clients.admin.AlterConfigOp.OpType.SUBTRACT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.kafka.common.SharedSettings;
import io.weft.protocol.topic.TopicSettings;
import io.weft.testing.archive.KeptLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a topic keeps when Kafka's and Weft's admins both change its settings. */
class CleanupPolicyTest {
    private static final String POLICY = "cleanup.policy";
    private static final long NONE = Long.MAX_VALUE;
    private static final SharedSettings SHOWN = new SharedSettings(1, 1, NONE, NONE, 5_000_000_000L, 7000, 1 << 20);

    private final KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
    private final SimConfigs kafka = new SimConfigs(log.cluster, 1, SHOWN);

    @ParameterizedTest
    @ValueSource(strings = {"retention.ms", "retention.bytes"})
    void aRetentionThatKafkaSetsLeavesThePolicyAsItWasShown(String retention) {
        log.create("t", Map.of("compact", "true"));
        log.publish("t", 100);

        assertThat(kafka.alter("t", SET, retention, "1000")).isEqualTo(Errors.NONE);

        assertIsWhole("t");
        assertThat(kafka.describe("t")).containsEntry(POLICY, "compact").containsEntry(retention, "1000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"retention.ms", "retention.bytes"})
    void compactingACompactedTopicChangesNothing(String retention) {
        kafka.create("t", Map.of(POLICY, "compact", retention, "1000"));
        log.publish("t", 100);

        log.set("t", Map.of("compact", "true"));

        assertIsWhole("t");
        assertThat(kafka.describe("t")).containsEntry(POLICY, "compact");
    }

    @Test
    void aPolicyIsEditedAsItIsNow() {
        log.create("t", Map.of("compact", "true"));
        assertThat(kafka.alter("t", APPEND, POLICY, "delete")).isEqualTo(Errors.NONE);
        assertThat(kafka.describe("t")).containsEntry(POLICY, "compact,delete");

        log.set("t", Map.of("compact", "false"));
        assertThat(kafka.alter("t", SUBTRACT, POLICY, "delete")).isEqualTo(Errors.INVALID_CONFIG);

        log.set("t", Map.of("compact", "true", "retention.time", "1h"));
        assertThat(kafka.alter("t", SUBTRACT, POLICY, "delete")).isEqualTo(Errors.NONE);
        assertThat(kafka.describe("t")).containsEntry(POLICY, "compact");
    }

    @Test
    void anUnlimitedSizeKeepsAsMuchAsAnyLimit() {
        log.create("raised", Map.of("retention.bytes", "1GiB"));
        log.create("indexed", Map.of("retention.bytes", "1GiB", "index.keys", "true"));
        kafka.create("born", Map.of("retention.bytes", "-1"));
        log.publish("raised", 20);
        log.publish("indexed", 20);
        log.publish("born", 20);
        log.trimAll();

        assertThat(kafka.alter("raised", SET, "retention.bytes", "-1")).isEqualTo(Errors.NONE);
        log.set("indexed", Map.of("retention.bytes", "unlimited"));

        assertIsWhole("raised", "indexed", "born");
    }

    @Test
    void theLogsLimitsAreShownOnlyForTopicsThatTheyBound() {
        kafka.create("plain", Map.of());
        kafka.create("compacted", Map.of(POLICY, "compact,delete"));
        kafka.create("timed", Map.of("retention.ms", "9000"));
        kafka.create("sized", Map.of("retention.bytes", "9000"));

        assertThat(shownLimits("plain")).isEqualTo("5000 ms, 7000 bytes");
        assertThat(shownLimits("compacted")).isEqualTo("-1 ms, -1 bytes");
        assertThat(shownLimits("timed")).isEqualTo("9000 ms, -1 bytes");
        assertThat(shownLimits("sized")).isEqualTo("5000 ms, 9000 bytes");
    }

    @Test
    void whatKafkaIsShownCanBeSetAgainAndLeavesWeftsOwnSettings() {
        log.create("t", Map.of("compact", "true", "index.keys", "true"));
        Map<String, String> shown = kafka.describe("t");

        assertThat(kafka.replace("t", shown)).isEqualTo(Errors.NONE);

        assertThat(kafka.describe("t")).isEqualTo(shown);
        assertThat(log.cluster.await(log.weft.admin().topics().describe("t")).settings())
                .containsKeys("compact", "index.keys");
    }

    @Test
    void weftsAdminIsRefusedARetentionThatWouldNotApply() {
        kafka.create("t", Map.of(POLICY, "compact"));

        assertThatThrownBy(() -> log.set("t", Map.of("retention.time", "1h"))).hasMessageContaining("compact alone");
        assertThatThrownBy(() -> log.set("t", Map.of("kafka." + POLICY, "delete")))
                .hasMessageContaining("compact=true");
        log.set("t", Map.of("retention.time", "1h", "kafka." + POLICY, "compact,delete"));

        assertThat(stored("t").retentionMs()).isEqualTo(3_600_000);
    }

    /** Every pair of changes that only repeat or raise something, on topics of every kind from both admins. */
    @Test
    void repeatingOrRaisingASettingNeverKeepsLess() {
        List<Consumer<String>> creations = new ArrayList<>();
        for (String policy : List.of("compact", "delete", "compact,delete")) {
            creations.add(t -> kafka.create(t, Map.of(POLICY, policy, "retention.ms", "9000")));
            creations.add(t -> kafka.create(t, Map.of(POLICY, policy, "retention.bytes", "9000")));
        }
        creations.add(t -> log.create(t, Map.of("compact", "true")));
        creations.add(t -> log.create(t, Map.of("compact", "true", "retention.time", "9s")));
        creations.add(t -> log.create(t, Map.of("retention.bytes", "9000", "index.keys", "true")));
        List<Consumer<String>> changes = List.of(
                t -> log.set(t, Map.of("compact", "" + stored(t).compact())),
                t -> log.set(t, Map.of("retention.bytes", "unlimited")),
                t -> log.set(
                        t,
                        log.cluster.await(log.weft.admin().topics().describe(t)).settings()),
                t -> kafka.alter(t, SET, "retention.ms", "-1"),
                t -> kafka.alter(t, SET, "segment.ms", "1"),
                t -> kafka.alter(t, SET, POLICY, stored(t).policy()),
                t -> kafka.alter(t, APPEND, POLICY, stored(t).policy()),
                t -> kafka.alter(t, SUBTRACT, POLICY, "delete"),
                t -> kafka.replace(t, kafka.describe(t)));
        int topics = 0;
        for (Consumer<String> creation : creations) {
            for (int pair = 0; pair < changes.size() * changes.size(); pair++) {
                String topic = "t" + topics++;
                creation.accept(topic);
                assertKeepsNoLess(topic, changes.get(pair / changes.size()));
                assertKeepsNoLess(topic, changes.get(pair % changes.size()));
            }
        }
    }

    private void assertKeepsNoLess(String topic, Consumer<String> change) {
        TopicSettings before = stored(topic);
        change.accept(topic);
        assertThat(stored(topic))
                .as(topic + " had " + before)
                .matches(TopicSettings::saysWhatIsKept)
                .matches(after -> after.compact() == before.compact())
                .matches(after -> after.retentionMs(5000) >= before.retentionMs(5000))
                .matches(after -> after.retentionBytes() >= before.retentionBytes());
    }

    private TopicSettings stored(String topic) {
        return log.cluster
                .await(log.weft.admin().topics().records(List.of(topic)))
                .get(0)
                .settings();
    }

    private String shownLimits(String topic) {
        Map<String, String> shown = kafka.describe(topic);
        return shown.get("retention.ms") + " ms, " + shown.get("retention.bytes") + " bytes";
    }

    private void assertIsWhole(String... topics) {
        log.world.run(ofSeconds(8));
        for (String topic : topics) {
            assertThat(log.read(topic).size())
                    .as(topic)
                    .isEqualTo(log.sent(topic).size());
        }
    }
}
