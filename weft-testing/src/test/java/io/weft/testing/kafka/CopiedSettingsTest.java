package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** MirrorMaker and Spring send all of a topic's settings at once, and go on after a refusal. The topic must not keep less for that. */
class CopiedSettingsTest extends OnThreeListeners {
    private static final long HOUR_MS = Duration.ofHours(1).toMillis();

    @Test
    void takingOffSettingsThatWeftLacksLetsTheRestOfAChangeThrough() throws Exception {
        List<AlterConfigOp> sync = new ArrayList<>();
        Stream.of("remote.log.copy.disable", "remote.log.delete.on.disable", "of.a.later.kafka", "x".repeat(200))
                .forEach(key -> sync.add(new AlterConfigOp(new ConfigEntry(key, "false"), OpType.DELETE)));
        sync.add(new AlterConfigOp(new ConfigEntry("retention.ms", "-1"), OpType.SET));
        try (Admin admin = cluster.admin()) {
            create(admin, new NewTopic("synced", 1, (short) 1).configs(Map.of("retention.ms", "20000")));

            admin.incrementalAlterConfigs(Map.of(resource("synced"), sync))
                    .all()
                    .get();

            assertThat(shown(admin, "synced").get("retention.ms").value()).isEqualTo("-1");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "max.message.bytes, 10485760, 8388608",
        "remote.storage.enable, true, true",
        "remote.log.copy.disable, true, true",
        "message.timestamp.after.max.ms, 3600000, 3600000",
        "message.timestamp.before.max.ms, 3600000, 3600000",
        "min.cleanable.dirty.ratio, 1.0E-4, 1.0E-4",
        "retention.bytes, -2, -1",
        "leader.replication.throttled.replicas, 0:1, ''"
    })
    void aValueThatKafkaTakesCostsNoTopicItsCompaction(String key, String value, String holds) throws Exception {
        try (Admin admin = cluster.admin()) {
            create(admin, new NewTopic(key, 1, (short) 1).configs(Map.of("cleanup.policy", "compact", key, value)));

            Config shown = shown(admin, key);
            assertThat(shown.get("cleanup.policy").value()).isEqualTo("compact");
            assertThat(shown.get(key).value()).isEqualTo(holds);
        }
    }

    @Test
    void aBareTopicShowsWhatCanBeSetAndTakesItAllBack() throws Exception {
        try (Admin admin = cluster.admin()) {
            create(admin, new NewTopic("bare", 1, (short) 1));
            Config shown = shown(admin, "bare");
            assertThat(shown.entries())
                    .extracting(ConfigEntry::name)
                    .contains("segment.ms", "min.compaction.lag.ms", "min.cleanable.dirty.ratio", "flush.ms");

            List<AlterConfigOp> all = shown.entries().stream()
                    .map(entry -> new AlterConfigOp(entry, OpType.SET))
                    .toList();
            admin.incrementalAlterConfigs(Map.of(resource("bare"), all)).all().get();

            Config then = shown(admin, "bare");
            assertThat(shown.entries())
                    .allSatisfy(
                            entry -> assertThat(then.get(entry.name()).value()).isEqualTo(entry.value()));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "zstd"})
    void theLimitsOnTimestampsHold(String codec) throws Exception {
        String topic = "timely-" + codec;
        Map<String, String> limits = Map.of(
                "message.timestamp.before.max.ms", "" + HOUR_MS, "message.timestamp.after.max.ms", "" + 3 * HOUR_MS);
        try (Admin admin = cluster.admin();
                KafkaProducer<String, String> producer = cluster.producer("compression.type=" + codec)) {
            create(admin, new NewTopic(topic, 1, (short) 1).configs(limits));
            for (int hours : new int[] {0, -2, 2, 4, 1}) {
                var sent = producer.send(
                        new ProducerRecord<>(topic, 0, System.currentTimeMillis() + hours * HOUR_MS, null, "" + hours));
                if (hours == -2 || hours == 4) {
                    assertThatThrownBy(sent::get).hasCauseInstanceOf(InvalidTimestampException.class);
                } else {
                    sent.get();
                }
            }
        }
        assertThat(cluster.values(topic)).containsExactly("0", "2", "1");
    }

    @ParameterizedTest
    @CsvSource({
        "stamped, cleanup.policy, compact, LogAppendTime, 1, 1",
        "copied, retention.ms, -1, CreateTime, 1, 9",
        "wide, retention.bytes, 1000000, CreateTime, 5000, 1"
    })
    void aRefusedTopicThatWasToKeepItsRecordsIsNotCreatedByItsFirstUse(
            String name, String key, String value, String stamps, int partitions, short copies) throws Exception {
        NewTopic refused =
                new NewTopic(name, partitions, copies).configs(Map.of(key, value, "message.timestamp.type", stamps));
        try (Admin admin = cluster.admin();
                KafkaProducer<String, String> impatient = cluster.producer("max.block.ms=1000");
                KafkaProducer<String, String> producer = cluster.producer()) {
            assertThatThrownBy(() -> create(admin, refused)).hasCauseInstanceOf(ApiException.class);

            assertThatThrownBy(() -> impatient.partitionsFor(name)).isInstanceOf(TimeoutException.class);
            assertThat(admin.listTopics().names().get()).doesNotContain(name);

            create(admin, new NewTopic(name, 1, (short) 1).configs(Map.of(key, value)));
            producer.send(new ProducerRecord<>(name, "key", "kept")).get();
            assertThat(shown(admin, name).get(key).value()).isEqualTo(value);
        }
    }

    @Test
    void otherRefusalsLeaveANameToItsFirstUse() throws Exception {
        Map<String, String> compacted = Map.of("cleanup.policy", "compact");
        NewTopic plain = new NewTopic("plain", 1, (short) 9);
        NewTopic checked = new NewTopic("checked", 1, (short) 9).configs(compacted);
        NewTopic mended = new NewTopic("mended", 1, (short) 9).configs(compacted);
        try (Admin admin = cluster.admin();
                KafkaProducer<String, String> producer = cluster.producer()) {
            assertThatThrownBy(() -> create(admin, plain)).hasCauseInstanceOf(ApiException.class);
            assertThatThrownBy(() -> create(admin, mended)).hasCauseInstanceOf(ApiException.class);
            assertThatThrownBy(() -> admin.createTopics(List.of(checked), new CreateTopicsOptions().validateOnly(true))
                            .all()
                            .get())
                    .hasCauseInstanceOf(ApiException.class);
            create(admin, new NewTopic("mended", 1, (short) 1));
            admin.deleteTopics(List.of("mended")).all().get();

            assertThat(List.of("plain", "checked", "mended"))
                    .allSatisfy(name -> assertThat(producer.partitionsFor(name)).isNotEmpty());
        }
    }

    private static void create(Admin admin, NewTopic topic) throws Exception {
        admin.createTopics(List.of(topic)).all().get();
    }

    private static Config shown(Admin admin, String topic) throws Exception {
        return admin.describeConfigs(List.of(resource(topic))).all().get().get(resource(topic));
    }

    private static ConfigResource resource(String topic) {
        return new ConfigResource(ConfigResource.Type.TOPIC, topic);
    }
}
