package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.GroupInfo;
import io.weft.client.Groups;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.testing.process.Cli;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What Kafka's tools set and see, and what Weft's own show of Kafka's groups. */
class KafkaAdminTest extends OnThreeListeners {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "min.insync.replicas=3",
                "min.insync.replicas=many",
                "max.message.bytes=large",
                "max.message.bytes=-1",
                "retention.ms=soon",
                "compression.type=rar",
                "message.timestamp.type=LogAppendTime",
                "remote.storage.enable=perhaps",
                "message.timestamp.after.max.ms=-1",
                "segment.bytes=large",
                "segment.colour=1"
            })
    void aSettingThatWouldNotHoldIsRefused(String setting) throws Exception {
        try (Admin admin = cluster.admin()) {
            assertThatThrownBy(() -> create(admin, "refused-" + setting.replace('=', '-'), 1, setting))
                    .hasCauseInstanceOf(InvalidConfigurationException.class)
                    .hasMessageContaining(setting);
        }
    }

    @Test
    void settingsThatAreTrueAreAcceptedAndShown() throws Exception {
        try (Admin admin = cluster.admin()) {
            create(
                    admin,
                    "true",
                    3,
                    "retention.ms=-1",
                    "retention.bytes=-1",
                    "min.insync.replicas=2",
                    "cleanup.policy=delete",
                    "flush.messages=1",
                    "segment.bytes=52428800",
                    "max.message.bytes=5000");

            ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, "true");
            Config shown = admin.describeConfigs(List.of(topic)).all().get().get(topic);
            assertThat(Stream.of("retention.ms", "min.insync.replicas", "max.message.bytes"))
                    .extracting(key -> shown.get(key).value())
                    .containsExactly("-1", "1", "5000");
            assertThatThrownBy(() -> create(admin, "five", 5))
                    .hasCauseInstanceOf(InvalidReplicationFactorException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void everyListenerKeepsToATopicsLargestBatch(boolean idempotent) throws Exception {
        String topic = "small-" + idempotent;
        try (Admin admin = cluster.admin();
                KafkaProducer<String, String> producer = cluster.producer("enable.idempotence=" + idempotent)) {
            create(admin, topic, 1, "max.message.bytes=1000");
            for (int partition = 0; partition < 3; partition++) {
                ProducerRecord<String, String> large =
                        new ProducerRecord<>(topic, partition, null, "x".repeat(500_000));
                assertThatThrownBy(() -> producer.send(large).get()).hasCauseInstanceOf(RecordTooLargeException.class);
                producer.send(new ProducerRecord<>(topic, partition, null, "fits"))
                        .get();
            }
        }
        assertThat(cluster.values(topic)).containsExactly("fits", "fits", "fits");
    }

    /** librdkafka and kafkajs match their patterns against that listing, internal topics too. */
    @Test
    void theWholeLogIsInNoListingButCanBeNamed() throws Exception {
        cluster.create("app_log", 1);
        try (KafkaConsumer<String, String> consumer = cluster.consumer()) {
            assertThat(consumer.listTopics()).containsKey("app_log").doesNotContainKey("__weft_log");
            assertThat(consumer.partitionsFor("__weft_log")).hasSize(1);
        }
    }

    @Test
    void aConditionalTopicRefusesProducersWithTheCause() {
        cluster.weft
                .admin()
                .topics()
                .create("decided", Map.of("conditional", "true"))
                .join();
        try (KafkaProducer<String, String> producer = cluster.producer()) {
            assertThatThrownBy(() -> producer.send(new ProducerRecord<>("decided", "key", "value"))
                            .get())
                    .hasCauseInstanceOf(InvalidRecordException.class)
                    .hasMessageContaining("is conditional");
        }
    }

    @Test
    void aGroupOfWeftsReadersIsEmptyOnlyOnceTheyHaveLeft() throws Exception {
        try (Admin admin = cluster.admin()) {
            Reader reader = cluster.weft.reader().group("own").open();
            try (reader) {
                assertThat(stateOf(admin, "own")).containsExactly(GroupState.STABLE, GroupState.STABLE, 1);
            }
            assertThat(stateOf(admin, "own")).containsExactly(GroupState.EMPTY, GroupState.EMPTY, 0);
        }
    }

    @Test
    void soIsOneWhoseNameWasAKafkaGroups() throws Exception {
        TopicPartition partition = cluster.create("moved", 1).get(0);
        try (Admin admin = cluster.admin()) {
            admin.alterConsumerGroupOffsets("moved", Map.of(partition, new OffsetAndMetadata(0)))
                    .all()
                    .get();
            cluster.weft.groups().delete("moved");

            Reader reader = cluster.weft.reader().group("moved").open();
            try (reader) {
                assertThat(stateOf(admin, "moved")).containsExactly(GroupState.STABLE, GroupState.STABLE, 1);
            }
        }
    }

    /** As listed, as described, and its number of members. */
    private static List<Object> stateOf(Admin admin, String name) throws Exception {
        ConsumerGroupDescription described =
                admin.describeConsumerGroups(List.of(name)).all().get().get(name);
        GroupState listed = admin.listGroups().all().get().stream()
                .filter(group -> group.groupId().equals(name))
                .flatMap(group -> group.groupState().stream())
                .findAny()
                .orElseThrow();
        return List.of(listed, described.groupState(), described.members().size());
    }

    @Test
    void aTopicHasItsPartitionsFromItsFirstMessageOn() throws Exception {
        try (Publisher publisher = cluster.weft.publisher().open()) {
            publisher.publish("seen", new byte[1]).join();
        }

        assertThatThrownBy(() -> cluster.create("seen", 4)).hasCauseInstanceOf(TopicExistsException.class);
        assertThat(cluster.fetchAll(List.of(new TopicPartition("seen", 0)))).hasSize(1);
    }

    @Test
    void aLiveGroupShowsItsMembersAndItsLag() throws Exception {
        TopicPartition partition = cluster.create("watched", 1).get(0);
        Groups groups = cluster.weft.groups();
        try (KafkaProducer<String, String> producer = cluster.producer();
                KafkaConsumer<String, String> consumer =
                        cluster.consumer("group.id=watched", "enable.auto.commit=false")) {
            long first =
                    producer.send(new ProducerRecord<>("watched", "0")).get().offset();
            consumer.subscribe(List.of("watched"));
            assertThat(consumer.poll(Duration.ofSeconds(60))).hasSize(1);
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(first + 1)));
            for (int i = 1; i <= 5; i++) {
                producer.send(new ProducerRecord<>("watched", "" + i)).get();
            }

            GroupInfo group = groups.describe("watched");
            assertThat(group.members()).extracting(GroupInfo.Member::slots).containsExactly(1);
            assertThat(group.lag()).hasValue(5);
            assertThat(Cli.at(cluster.nodes.node(1).address())
                            .run("groups", "delete", "watched")
                            .expect(1)
                            .err())
                    .contains("has members");
        }
        assertThat(groups.describe("watched").members()).isEmpty();
        assertThat(groups.describe("watched").lag()).hasValue(5);
    }

    @Test
    void membersThatWentWithTheirCoordinatorAreNotShownForLong() throws Exception {
        int node = coordinator(1, 0, "orphans");
        try (KafkaConsumer<String, String> consumer =
                cluster.consumer("group.id=orphans", "session.timeout.ms=1000", "heartbeat.interval.ms=100")) {
            consumer.subscribe(List.of(cluster.create("orphans", 1).get(0).topic()));
            while (consumer.assignment().isEmpty()) {
                consumer.poll(Duration.ofMillis(20));
            }
            assertThat(cluster.weft.groups().describe("orphans").members()).hasSize(1);
            cluster.nodes.node(node).kill();
            consumer.close(CloseOptions.timeout(Duration.ZERO));
            while (!cluster.weft.groups().describe("orphans").members().isEmpty()) {
                Thread.sleep(50);
            }
        } finally {
            cluster.nodes.up();
        }
    }

    private static void create(Admin admin, String topic, int copies, String... settings) throws Exception {
        Map<String, String> configs = Stream.of(settings)
                .map(setting -> setting.split("="))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
        admin.createTopics(List.of(new NewTopic(topic, 3, (short) copies).configs(configs)))
                .all()
                .get();
    }
}
