package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is left of a group's commits once their topic is deleted. */
class DeletedTopicsCommitsTest extends OnThreeListeners {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterTopicOfTheNameGetsTheOffsetWithoutItsMetadata(boolean transactional) throws Exception {
        String name = "repartition-" + transactional;
        for (int life = 1; life <= 3; life++) {
            TopicPartition partition = cluster.create(name, 1).get(0);
            try (KafkaConsumer<String, String> consumer = cluster.consumer("group.id=" + name);
                    KafkaProducer<String, String> producer =
                            transactional ? cluster.producer("transactional.id=" + name) : cluster.producer()) {
                if (life > 1) {
                    assertCommit(consumer, partition, life - 1, "");
                }
                Map<TopicPartition, OffsetAndMetadata> commit =
                        Map.of(partition, new OffsetAndMetadata(life, "weft:topic=0 time " + life));
                if (transactional) {
                    producer.initTransactions();
                    producer.beginTransaction();
                    producer.send(new ProducerRecord<>(name, "record")).get();
                    producer.sendOffsetsToTransaction(commit, consumer.groupMetadata());
                    producer.commitTransaction();
                } else {
                    producer.send(new ProducerRecord<>(name, "record")).get();
                    consumer.commitSync(commit);
                }
                assertCommit(consumer, partition, life, "weft:topic=0 time " + life);
            }
            cluster.weft.admin().topics().delete(name).join();
        }
    }

    @Test
    void aListingOfAGroupsOffsetsHasOnlyThePartitionsThatExist() throws Exception {
        TopicPartition kept = cluster.create("orders", 1).get(0);
        List<TopicPartition> retired = cluster.create("retired", 2);
        OffsetAndMetadata start = new OffsetAndMetadata(0);
        try (Admin admin = cluster.admin()) {
            admin.alterConsumerGroupOffsets("tool", Map.of(kept, start, retired.get(0), start, retired.get(1), start))
                    .all()
                    .get();

            cluster.weft.admin().topics().delete("retired").join();
            assertThat(listed(admin)).containsExactly(kept);

            cluster.create("retired", 1);
            assertThat(listed(admin)).containsExactlyInAnyOrder(kept, retired.get(0));
        }
    }

    private static Set<TopicPartition> listed(Admin admin) throws Exception {
        return admin.listConsumerGroupOffsets("tool")
                .partitionsToOffsetAndMetadata()
                .get()
                .keySet();
    }

    private static void assertCommit(
            KafkaConsumer<String, String> consumer, TopicPartition partition, long offset, String metadata) {
        assertThat(consumer.committed(Set.of(partition)).get(partition))
                .returns(offset, OffsetAndMetadata::offset)
                .returns(metadata, OffsetAndMetadata::metadata);
    }
}
