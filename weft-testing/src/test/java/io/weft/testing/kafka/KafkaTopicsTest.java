package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Publisher;
import io.weft.protocol.topic.TopicSettings;
import io.weft.testing.process.Cli;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.AlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Kafka's clients and Weft's commands change the same topics. */
class KafkaTopicsTest extends OnThreeListeners {
    @Test
    void addingPartitionsUnderLoadMovesNoRecord() throws Exception {
        cluster.create("grown", 2);
        List<Future<RecordMetadata>> sent = new ArrayList<>();
        try (Admin admin = cluster.admin();
                KafkaProducer<String, String> producer = cluster.producer("metadata.max.age.ms=50")) {
            for (int partitions = 3; partitions <= 7; partitions++) {
                producer.flush();
                KafkaFuture<Void> added = admin.createPartitions(Map.of("grown", NewPartitions.increaseTo(partitions)))
                        .all();
                for (int after = 0; after < 50; after += added.isDone() ? 1 : 0) {
                    String number = "" + sent.size();
                    sent.add(producer.send(new ProducerRecord<>("grown", after % 3 == 1 ? null : number, number)));
                    Thread.sleep(1);
                }
                added.get();
            }
        }

        List<ConsumerRecord<String, String>> records = cluster.fetchAll(IntStream.range(0, 7)
                .mapToObj(index -> new TopicPartition("grown", index))
                .toList());
        assertThat(records).hasSameSizeAs(sent);
        for (ConsumerRecord<String, String> record : records) {
            RecordMetadata told = sent.get(Integer.parseInt(record.value())).get();
            assertThat(record.partition() + "@" + record.offset()).isEqualTo(told.partition() + "@" + told.offset());
        }
    }

    @Test
    void deletedRecordsAreHiddenFromBothKindsOfClient() throws Exception {
        List<TopicPartition> partitions = cluster.create("cut", 2);
        try (Admin admin = cluster.admin();
                KafkaProducer<String, String> producer = cluster.producer()) {
            for (int i = 0; i < 6; i++) {
                producer.send(new ProducerRecord<>("cut", i % 2, null, "" + i)).get();
            }

            assertThat(admin.deleteRecords(Map.of(partitions.get(0), RecordsToDelete.beforeOffset(2)))
                            .lowWatermarks()
                            .get(partitions.get(0))
                            .get()
                            .lowWatermark())
                    .isEqualTo(2);
        }

        assertThat(cluster.values("cut")).containsExactly("1", "3", "4", "5");
        assertThat(cluster.fetchAll(partitions))
                .extracting(ConsumerRecord::value)
                .containsExactlyInAnyOrder("1", "3", "4", "5");
    }

    @Test
    void settingsAreSharedWithTheCommands() throws Exception {
        Cli weft = Cli.at(cluster.nodes.node(1).address());
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, "shared");
        weft.run("topics create shared --partitions 2 --set retention.time=2h").expect(0);
        weft.run("topics set shared --partitions 3").expect(0);
        weft.run("topics set shared").expect(2);
        weft.run("topics create other --set retention.time").expect(2);
        assertThat(weft.run("topics set shared compact=perhaps").expect(1).err())
                .contains("cannot set compact");
        try (Admin admin = cluster.admin()) {
            assertThat(admin.describeConfigs(List.of(topic))
                            .all()
                            .get()
                            .get(topic)
                            .get("retention.ms")
                            .value())
                    .isEqualTo("7200000");
            AlterConfigOp limit =
                    new AlterConfigOp(new ConfigEntry("retention.bytes", "4096"), AlterConfigOp.OpType.SET);
            admin.incrementalAlterConfigs(Map.of(topic, List.of(limit))).all().get();
        }
        assertThat(weft.run("topics describe shared").expect(0).lines())
                .containsExactly("topic shared", "partitions 3", "retention.bytes 4096", "retention.time 2h");

        AlterConfigsResource only =
                new AlterConfigsResource().setResourceType(topic.type().id()).setResourceName("shared");
        only.configs().add(new AlterableConfig().setName("retention.ms").setValue("60000"));
        AlterConfigsRequestData replace = new AlterConfigsRequestData();
        replace.resources().add(only);
        try (Line line = line(2)) {
            assertThat(line.call(replace, 2, AlterConfigsResponseData.class).responses())
                    .allMatch(answer -> answer.errorCode() == 0);
        }
        assertThat(weft.run("topics describe shared --json").expect(0).out())
                .contains("\"partitions\":3,\"settings\":{\"retention.time\":\"1m\"}");
        weft.run("topics delete shared --with-messages").expect(0);
        assertThat(weft.run("topics describe shared").expect(1).err()).contains("there is no topic shared");
    }

    @Test
    void aGroupThatIsResetToTheStartBeginsWithWhatItsTopicKeeps() throws Exception {
        Cli weft = Cli.at(cluster.nodes.node(1).address());
        try (Publisher publisher = cluster.weft.publisher().open()) {
            publisher.publish("purged", "read".getBytes(UTF_8)).join();
            weft.run("read --topic purged --group purged").expect(0);
            publisher.publish("purged", "lost".getBytes(UTF_8)).join();
            weft.run("topics delete purged --with-messages").expect(0);
            publisher.publish("purged", "kept".getBytes(UTF_8)).join();
        }
        assertThat(weft.run("read --topic purged --group purged").expect(1).err())
                .contains("trimmed from its topic");

        weft.run("groups reset purged --to start").expect(0);

        assertThat(weft.run("read --topic purged --group purged").expect(0).lines())
                .containsExactly("kept");
    }

    @Test
    void retentionAppliesToACompactedTopicOnlyWhileItsPolicyHasDelete() throws Exception {
        cluster.create("there", 1);
        try (Admin admin = cluster.admin()) {
            Map<String, KafkaFuture<Void>> answers = admin.createTopics(List.of(compacted("there"), compacted("state")))
                    .values();

            assertThatThrownBy(answers.get("there")::get).hasCauseInstanceOf(TopicExistsException.class);
            answers.get("state").get();
            assertThat(alter(admin, AlterConfigOp.OpType.SET, "retention.ms", "60000"))
                    .isEqualTo("compact true false");
            assertThat(alter(admin, AlterConfigOp.OpType.APPEND, "cleanup.policy", "delete"))
                    .isEqualTo("compact,delete true true");
            assertThat(alter(admin, AlterConfigOp.OpType.SUBTRACT, "cleanup.policy", "compact"))
                    .isEqualTo("delete false true");
        }
    }

    /** The policy afterwards, whether the topic is compacted, and whether it expires. */
    private String alter(Admin admin, AlterConfigOp.OpType operation, String key, String value) throws Exception {
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, "state");
        admin.incrementalAlterConfigs(Map.of(topic, List.of(new AlterConfigOp(new ConfigEntry(key, value), operation))))
                .all()
                .get();
        TopicSettings settings = cluster.weft
                .admin()
                .topics()
                .records(List.of("state"))
                .get()
                .get(0)
                .settings();
        String policy = admin.describeConfigs(List.of(topic))
                .all()
                .get()
                .get(topic)
                .get("cleanup.policy")
                .value();
        return policy + " " + settings.compact() + " " + settings.limitsRetention();
    }

    @Test
    void kafkasTopicOfOffsetsIsNotMadeUp() throws Exception {
        MetadataRequestData request = new MetadataRequestData()
                .setAllowAutoTopicCreation(true)
                .setTopics(List.of(new MetadataRequestTopic().setName("__consumer_offsets")));
        try (Line line = line(1)) {
            assertThat(line.call(request, 9, MetadataResponseData.class).topics())
                    .extracting(topic -> Errors.forCode(topic.errorCode()))
                    .containsExactly(Errors.UNKNOWN_TOPIC_OR_PARTITION);
        }
        assertThatThrownBy(() -> cluster.create("__consumer_offsets", 1)).hasMessageContaining("weft groups");
    }

    private static NewTopic compacted(String name) {
        return new NewTopic(name, 1, (short) 1).configs(Map.of("cleanup.policy", "compact"));
    }
}
