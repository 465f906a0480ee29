package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.protocol.batch.Header;
import io.weft.testing.process.Cli;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.Test;

/** Kafka's Java clients against three real nodes. */
class KafkaClientsTest extends OnThreeListeners {
    @Test
    void everyFieldReachesWeftsReaderInEveryCodec() throws Exception {
        for (String codec : List.of("none", "gzip", "snappy", "lz4", "zstd")) {
            String topic = "codec-" + codec;
            String large = "large ".repeat(30_000);
            List<ProducerRecord<String, String>> records = List.of(
                    new ProducerRecord<>(
                            topic,
                            null,
                            1234L,
                            "key",
                            "value",
                            List.of(new RecordHeader("h", bytes("1")), new RecordHeader("h", null))),
                    new ProducerRecord<>(topic, null, 7L, "gone", (String) null),
                    new ProducerRecord<>(topic, null, 99L, "", ""),
                    new ProducerRecord<>(topic, null, 100L, (String) null, large));
            List<Future<RecordMetadata>> sent;
            try (KafkaProducer<String, String> producer = cluster.producer("compression.type=" + codec)) {
                sent = records.stream().map(producer::send).toList();
            }

            long first = cluster.readAll(topic).get(0).position();
            assertThat(cluster.readAll(topic))
                    .extracting(
                            message -> message.position() - first,
                            Message::timestamp,
                            Message::key,
                            Message::value,
                            Message::headers)
                    .containsExactly(
                            tuple(
                                    sent.get(0).get().offset(),
                                    1234L,
                                    bytes("key"),
                                    bytes("value"),
                                    List.of(new Header("h", bytes("1")), new Header("h", null))),
                            tuple(sent.get(1).get().offset(), 7L, bytes("gone"), null, List.of()),
                            tuple(sent.get(2).get().offset(), 99L, bytes(""), bytes(""), List.of()),
                            tuple(sent.get(3).get().offset(), 100L, null, bytes(large), List.of()));
        }
    }

    @Test
    void everyFieldReachesKafkasConsumerAndTheWholeLogNamesTheTopic() {
        long first;
        try (Publisher publisher = cluster.weft.publisher().open()) {
            List<Header> headers = List.of(new Header("ü", bytes("1")), new Header("n", null));
            first = publisher
                    .publish("native", Publisher.BY_KEY, 1234, bytes("key"), headers, bytes("value"))
                    .join();
            publisher
                    .publish("other", Publisher.BY_KEY, 5, null, List.of(), bytes(""))
                    .join();
            publisher
                    .publish("native", Publisher.BY_KEY, 7, bytes(""), List.of(), null)
                    .join();
        }
        List<RecordHeader> headers = List.of(new RecordHeader("ü", bytes("1")), new RecordHeader("n", null));

        assertThat(cluster.fetchAll(List.of(new TopicPartition("native", 0))))
                .extracting(
                        ConsumerRecord::offset,
                        ConsumerRecord::timestamp,
                        ConsumerRecord::key,
                        ConsumerRecord::value,
                        record -> List.of(record.headers().toArray()))
                .containsExactly(tuple(0L, 1234L, "key", "value", headers), tuple(1L, 7L, "", null, List.of()));
        assertThat(cluster.fetchAll(List.of(new TopicPartition("native", 0)), "client.id=app-weft.position"))
                .extracting(record ->
                        new String(record.headers().lastHeader("weft.position").value(), UTF_8))
                .containsExactly("" + first, "" + (first + 2));
        List<ConsumerRecord<String, String>> whole = cluster.fetchAll(List.of(new TopicPartition("__weft_log", 0)));
        assertThat(whole)
                .extracting(ConsumerRecord::offset)
                .isEqualTo(LongStream.range(0, first + 3).boxed().toList());
        assertThat(whole.subList((int) first, whole.size()))
                .extracting(
                        record -> new String(
                                record.headers().lastHeader("weft.topic").value(), UTF_8),
                        record -> record.headers().toArray().length,
                        ConsumerRecord::value)
                .containsExactly(tuple("native", 3, "value"), tuple("other", 1, ""), tuple("native", 1, null));
    }

    @Test
    void recordsAreReadFromTheirPartitionsHoweverSmallTheFetches() throws Exception {
        List<TopicPartition> partitions = cluster.create("spread", 7);
        List<Future<RecordMetadata>> sent = new ArrayList<>();
        try (KafkaProducer<String, String> producer = cluster.producer()) {
            for (int i = 0; i < 3000; i++) {
                // A third each: placed by key, placed against the key, and without a key.
                sent.add(producer.send(new ProducerRecord<>(
                        "spread", i % 3 == 0 ? null : i % 7, i % 3 == 2 ? null : "key-" + i, "" + i)));
            }
        }
        try (Publisher publisher = cluster.weft.publisher().open()) {
            IntStream.range(0, 1000)
                    .forEach(i -> publisher.publish("spread", bytes("key-" + 3 * i), bytes("-" + 3 * i)));
        }

        List<ConsumerRecord<String, String>> records =
                cluster.fetchAll(partitions, "max.partition.fetch.bytes=700", "fetch.max.bytes=1000");

        assertThat(records).extracting(ConsumerRecord::value).hasSize(4000).doesNotHaveDuplicates();
        for (ConsumerRecord<String, String> record : records) {
            RecordMetadata acknowledged =
                    sent.get(Math.abs(Integer.parseInt(record.value()))).get();
            assertThat(record.partition()).isEqualTo(acknowledged.partition());
            assertThat(record.value().startsWith("-") || record.offset() == acknowledged.offset())
                    .isTrue();
        }
    }

    @Test
    void offsetsAreFoundByEarliestLatestAndTime() throws Exception {
        TopicPartition partition = cluster.create("times", 2).get(0);
        List<Long> offsets = new ArrayList<>();
        long soon = System.currentTimeMillis() + 600_000;
        try (KafkaProducer<String, String> producer = cluster.producer()) {
            for (long time : new long[] {1000, 3000, 2000, soon}) {
                producer.send(new ProducerRecord<>("times", 1, time, null, "other"))
                        .get();
                offsets.add(producer.send(new ProducerRecord<>("times", 0, time, null, "own"))
                        .get()
                        .offset());
            }
        }

        try (KafkaConsumer<String, String> consumer = cluster.consumer()) {
            Function<Long, OffsetAndTimestamp> at =
                    time -> consumer.offsetsForTimes(Map.of(partition, time)).get(partition);
            assertThat(consumer.beginningOffsets(List.of(partition))).containsValue(0L);
            assertThat(consumer.endOffsets(List.of(partition))).containsValue(offsets.get(3) + 1);
            Optional<Integer> epoch =
                    cluster.fetchAll(List.of(partition)).get(0).leaderEpoch();
            assertThat(epoch).isPresent();
            assertThat(at.apply(1000L)).isEqualTo(new OffsetAndTimestamp(offsets.get(0), 1000, epoch));
            assertThat(at.apply(1001L)).isEqualTo(new OffsetAndTimestamp(offsets.get(1), 3000, epoch));
            assertThat(at.apply(soon)).isEqualTo(new OffsetAndTimestamp(offsets.get(3), soon, epoch));
            assertThat(at.apply(soon + 1)).isNull();
        }
    }

    @Test
    void aSearchByTimeFindsARecordThatWasStampedAheadHoweverFarBackItLies() throws Exception {
        TopicPartition partition = cluster.create("ahead", 1).get(0);
        long soon = System.currentTimeMillis() + 600_000;
        try (KafkaProducer<String, String> producer = cluster.producer();
                Publisher filler = cluster.weft.publisher().open();
                KafkaConsumer<String, String> consumer = cluster.consumer()) {
            long early = producer.send(new ProducerRecord<>("ahead", 0, soon, null, "early"))
                    .get()
                    .offset();
            IntStream.range(0, 150_000).forEach(i -> filler.publish("filler", new byte[0]));
            filler.flush();
            long late = producer.send(new ProducerRecord<>("ahead", 0, soon + 1, null, "late"))
                    .get()
                    .offset();

            for (long time : new long[] {soon + 1, soon, soon + 1, soon - 1}) {
                assertThat(consumer.offsetsForTimes(Map.of(partition, time))
                                .get(partition)
                                .offset())
                        .isEqualTo(time > soon ? late : early);
            }
        }
    }

    @Test
    void aGroupThatTakesBackATopicResumesItWhereItLeftOff() throws Exception {
        cluster.create("always", 1);
        cluster.create("sometimes", 1);
        List<String> seen = new ArrayList<>();
        try (KafkaProducer<String, String> producer = cluster.producer()) {
            for (int round = 0; round < 3; round++) {
                producer.send(new ProducerRecord<>("sometimes", "s" + round)).get();
                producer.send(new ProducerRecord<>("always", "a" + round)).get();
                try (KafkaConsumer<String, String> consumer = cluster.consumer("group.id=fickle")) {
                    consumer.subscribe(round == 1 ? List.of("always") : List.of("always", "sometimes"));
                    while (!seen.contains("a" + round) || (round != 1 && !seen.contains("s" + round))) {
                        consumer.poll(Duration.ofMillis(100)).forEach(record -> seen.add(record.value()));
                    }
                }
            }
        }
        cluster.weft.groups().delete("fickle");
        assertThat(seen).containsExactlyInAnyOrder("a0", "a1", "a2", "s0", "s1", "s2");
    }

    @Test
    void aResetThatWouldNotMoveKafkasConsumersIsRefused() throws Exception {
        TopicPartition partition = cluster.create("unmoved", 1).get(0);
        Cli cli = Cli.at(cluster.nodes.node(1).address());
        try (KafkaConsumer<String, String> consumer = cluster.consumer("group.id=unmoved")) {
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(0)));
        }

        assertThat(cli.run("groups", "reset", "unmoved", "--to", "end")
                        .expect(1)
                        .err())
                .contains("--reset-offsets");
        assertThat(cluster.weft.groups().describe("unmoved").position()).isEmpty();
        cluster.weft.groups().delete("unmoved");
        cli.run("groups", "reset", "unmoved", "--to", "end").expect(0);
        cluster.weft.groups().delete("unmoved");
    }

    @Test
    void aGroupIsSharedThroughARebalanceAndItsOffsetsAreInWeft() throws Exception {
        cluster.create("work", 4);
        String[] member = {"group.id=workers", "enable.auto.commit=false", "heartbeat.interval.ms=100"};
        List<String> seen = new CopyOnWriteArrayList<>();
        AtomicBoolean leave = new AtomicBoolean();
        try (KafkaProducer<String, String> producer = cluster.producer();
                KafkaConsumer<String, String> stayer = cluster.consumer(member);
                Admin admin = cluster.admin()) {
            AtomicInteger count = new AtomicInteger();
            Consumer<BooleanSupplier> workUntil = done -> {
                while (!done.getAsBoolean()) {
                    producer.send(new ProducerRecord<>("work", count.get() % 4, null, "" + count.getAndIncrement()));
                    work(stayer, seen);
                }
            };
            stayer.subscribe(List.of("work"));
            workUntil.accept(() -> seen.size() >= 20);
            CompletableFuture<Void> visitor = CompletableFuture.runAsync(
                    () -> {
                        try (KafkaConsumer<String, String> consumer = cluster.consumer(member)) {
                            consumer.subscribe(List.of("work"));
                            while (!leave.get()) {
                                work(consumer, seen);
                            }
                        }
                    },
                    task -> new Thread(task).start());
            workUntil.accept(() -> stayer.assignment().size() == 2);
            int whenShared = count.get();
            workUntil.accept(() -> seen.size() >= whenShared + 20);
            assertThat(admin.describeConsumerGroups(List.of("workers"))
                            .all()
                            .get()
                            .get("workers")
                            .members())
                    .hasSize(2);
            assertThatThrownBy(() ->
                            admin.deleteConsumerGroups(List.of("workers")).all().get())
                    .hasCauseInstanceOf(GroupNotEmptyException.class);
            leave.set(true);
            visitor.get();
            while (seen.size() < count.get() || stayer.assignment().size() < 4) {
                work(stayer, seen);
            }

            assertThat(seen)
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(0, count.get())
                            .mapToObj(i -> "" + i)
                            .toList());
            assertThat(admin.listGroups().all().get())
                    .extracting(GroupListing::groupId)
                    .containsExactly("workers");
            Map<String, Offset> stored =
                    cluster.weft.groups().describe("workers").offsets();
            assertThat(admin.listConsumerGroupOffsets("workers")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .hasSize(4)
                    .allSatisfy((partition, offset) -> assertThat(
                                    stored.get("work/" + partition.partition()).offset())
                            .isEqualTo(offset.offset()));
            stayer.close();
            admin.deleteConsumerGroups(List.of("workers")).all().get();
            assertThat(cluster.weft.groups().list()).doesNotContain("workers");
        }
    }

    @Test
    void whatIsNotOfferedIsRefused() throws Exception {
        cluster.create("taken", 2);
        try (Admin admin = cluster.admin();
                KafkaProducer<String, String> producer = cluster.producer()) {
            NewTopic stamped =
                    new NewTopic("stamped", 1, (short) 1).configs(Map.of("message.timestamp.type", "LogAppendTime"));

            assertThatThrownBy(() -> admin.createTopics(List.of(stamped)).all().get())
                    .hasCauseInstanceOf(InvalidConfigurationException.class);
            assertThatThrownBy(() -> cluster.create("taken", 3)).hasCauseInstanceOf(TopicExistsException.class);
            assertThatThrownBy(() ->
                            admin.describeAcls(AclBindingFilter.ANY).values().get())
                    .hasCauseInstanceOf(UnsupportedVersionException.class);
            assertThatThrownBy(() -> producer.send(new ProducerRecord<>("__weft_log", "v"))
                            .get())
                    .hasCauseInstanceOf(InvalidTopicException.class);
            assertThat(admin.listTopics().names().get()).contains("taken").doesNotContain("stamped", "__weft_log");
            assertThat(admin.describeTopics(List.of("taken"))
                            .allTopicNames()
                            .get()
                            .get("taken")
                            .partitions())
                    .hasSize(2);
        }
    }

    private static void work(KafkaConsumer<String, String> consumer, List<String> seen) {
        ConsumerRecords<String, String> records = consumer.poll(Duration.ofMillis(20));
        if (!records.isEmpty()) {
            consumer.commitSync();
            records.forEach(record -> seen.add(record.value()));
        }
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }
}
