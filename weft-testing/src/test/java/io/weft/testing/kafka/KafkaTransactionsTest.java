package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TransactionalIdNotFoundException;
import org.junit.jupiter.api.Test;

/** Transactions with Kafka's own Java clients. */
class KafkaTransactionsTest extends OnThreeListeners {
    @Test
    void onlyWhatIsCommittedIsReadAndNobodyWaitsForAnOpenTransaction() throws Exception {
        List<TopicPartition> partitions = cluster.create("ledger", 6);
        try (KafkaProducer<String, String> producer = open("ledger", "compression.type=lz4");
                KafkaProducer<String, String> plain = cluster.producer()) {
            for (String round : List.of("first", "aborted", "second", "open")) {
                producer.beginTransaction();
                partitions.forEach(to -> producer.send(new ProducerRecord<>(to.topic(), to.partition(), null, round)));
                producer.flush();
                if (round.equals("aborted")) {
                    producer.abortTransaction();
                } else if (!round.equals("open")) {
                    producer.commitTransaction();
                }
            }
            plain.send(new ProducerRecord<>("ledger", 0, null, "plain")).get();

            assertThat(cluster.fetchAll(partitions.subList(0, 1), "isolation.level=read_committed"))
                    .extracting(record -> record.offset() + " " + record.value())
                    .containsExactly("0 first", "1 second", "2 plain");
            assertThat(cluster.values("ledger")).hasSize(13).doesNotContain("aborted", "open");
        }
    }

    @Test
    void aMembersOffsetsMoveWithItsOutput() throws Exception {
        TopicPartition input = cluster.create("orders", 1).get(0);
        cluster.create("copies", 1);
        try (KafkaProducer<String, String> producer = open("copier");
                KafkaConsumer<String, String> consumer =
                        cluster.consumer("group.id=copiers", "enable.auto.commit=false")) {
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("orders", "one"));
            producer.commitTransaction();
            consumer.subscribe(List.of("orders"));
            ConsumerRecords<String, String> polled = consumer.poll(ofSeconds(60));
            for (boolean commit : List.of(false, true)) {
                producer.beginTransaction();
                polled.forEach(order -> producer.send(new ProducerRecord<>("copies", order.value())));
                producer.sendOffsetsToTransaction(polled.nextOffsets(), consumer.groupMetadata());
                if (commit) {
                    producer.commitTransaction();
                } else {
                    producer.abortTransaction();
                    assertThat(consumer.committed(Set.of(input)).get(input)).isNull();
                }
            }

            assertThat(consumer.committed(Set.of(input)).get(input).offset()).isEqualTo(1);
            assertThat(cluster.values("copies")).containsExactly("one");
        }
    }

    @Test
    void toolsSeeAndFenceAProducer() throws Exception {
        TopicPartition partition = cluster.create("listed", 2).get(1);
        try (KafkaProducer<String, String> producer = open("listed");
                Admin admin = cluster.admin()) {
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("listed", 1, null, "open")).get();

            TransactionDescription described = admin.describeTransactions(List.of("listed"))
                    .description("listed")
                    .get();
            assertThat(described.state()).isEqualTo(TransactionState.ONGOING);
            assertThat(described.topicPartitions()).containsExactly(partition);
            assertThat(admin.describeProducers(List.of(partition))
                            .partitionResult(partition)
                            .get()
                            .activeProducers())
                    .extracting(ProducerState::producerId)
                    .containsExactly(described.producerId());
            ListTransactionsOptions its = new ListTransactionsOptions()
                    .filterProducerIds(List.of(described.producerId()))
                    .filterStates(List.of(TransactionState.ONGOING));
            assertThat(admin.listTransactions(its).all().get())
                    .extracting(TransactionListing::transactionalId)
                    .containsExactly("listed");
            assertThatThrownBy(() ->
                            admin.describeTransactions(List.of("none")).all().get())
                    .hasCauseInstanceOf(TransactionalIdNotFoundException.class);

            admin.fenceProducers(List.of("listed")).all().get();

            assertThatThrownBy(producer::commitTransaction).isInstanceOf(ProducerFencedException.class);
            assertThat(admin.listTransactions(its).all().get()).isEmpty();
            assertThat(cluster.values("listed")).isEmpty();
        }
    }

    private static KafkaProducer<String, String> open(String id, String... more) {
        KafkaProducer<String, String> producer =
                cluster.producer(Stream.concat(Stream.of("transactional.id=" + id), Stream.of(more))
                        .toArray(String[]::new));
        producer.initTransactions();
        return producer;
    }
}
