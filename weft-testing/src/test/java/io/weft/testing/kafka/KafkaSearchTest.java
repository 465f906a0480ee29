package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.client.Publisher;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Searches by time on two nodes with f = 0, so that pausing one puts a part of the log out of reach. */
@Timeout(180)
@Isolated
class KafkaSearchTest {
    @Test
    void aSearchThatCannotFinishGivesNoOffsetUntilItCan(@TempDir Path folder) throws Exception {
        // A light load gathers on one broker, which must be the one that is paused. The relay serves the index.
        Layout oneBroker = new Layout().set(1, "roles", "root,sequencer,relay").set(2, "roles", "broker");
        try (KafkaCluster cluster = new KafkaCluster(folder, 2, oneBroker, "shards=1");
                Line line = new Line(cluster.port(1));
                Publisher filler = cluster.weft.publisher().open();
                KafkaProducer<String, String> producer = cluster.producer()) {
            cluster.create("sought", 1);
            IntStream.range(0, 200)
                    .forEach(i -> filler.publish("filler", new byte[1000]).join());
            long soon = System.currentTimeMillis() + 60_000;
            long offset = producer.send(new ProducerRecord<>("sought", 0, soon, null, "it"))
                    .get()
                    .offset();
            assertThat(search(line, -1).offset()).isEqualTo(offset + 1);

            cluster.nodes.node(2).pause();
            try (Line unnamed = new Line(cluster.port(1));
                    Line librdkafka = ofLibrdkafka(cluster)) {
                unnamed.send(request("sought", soon - 1), 5);
                librdkafka.send(request("sought", soon - 1), 5);
                assertThat(unnamed.isClosedByListener()).isTrue();
                assertThat(librdkafka.isClosedByListener()).isTrue();
                line.send(request("sought", soon - 1), 5);
            } finally {
                cluster.nodes.node(2).resume();
            }

            ListOffsetsPartitionResponse answer = answer(line);
            assertThat(List.of(answer.offset(), answer.timestamp())).containsExactly(offset, soon);
        }
    }

    /** It would keep the offset of a refusal, which is -1 and stands for the end, though its next try succeeds. */
    @Test
    void librdkafkaHearsNothingForTenSecondsAndThenTheRightOffset(@TempDir Path folder) throws Exception {
        Layout oneBroker = new Layout().set(1, "roles", "root,sequencer,relay").set(2, "roles", "broker");
        try (KafkaCluster cluster = new KafkaCluster(folder, 2, oneBroker, "shards=1");
                Line librdkafka = ofLibrdkafka(cluster);
                Publisher publisher = cluster.weft.publisher().open()) {
            cluster.create("sought", 1);
            long offset = publisher
                    .publish("sought", Publisher.BY_KEY, 2_000, null, List.of(), null)
                    .join();
            assertThat(search(librdkafka, -1).offset()).isEqualTo(offset + 1);

            cluster.nodes.node(2).pause();
            try {
                librdkafka.send(request("sought", 1_000), 5);
                assertThat(librdkafka.staysSilentFor(Duration.ofSeconds(10))).isTrue();
            } finally {
                cluster.nodes.node(2).resume();
            }

            ListOffsetsPartitionResponse answer = answer(librdkafka);
            assertThat(answer.errorCode()).isZero();
            assertThat(List.of(answer.offset(), answer.timestamp())).containsExactly(offset, 2_000L);
        }
    }

    @Test
    void aSearchReadsNothingOfOtherTopicsOrOfEarlierTimes(@TempDir Path folder) throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 2, false, "shards=1");
                Line line = new Line(cluster.port(1));
                Publisher filler = cluster.weft.publisher().open()) {
            cluster.create("first", 1);
            cluster.create("sought", 1);
            IntStream.range(0, 200)
                    .forEach(i -> filler.publish("sought", new byte[1000]).join());
            IntStream.range(0, 300_000).forEach(i -> filler.publish("filler", new byte[0]));
            filler.flush();
            long soon = System.currentTimeMillis() + 60_000;
            double read = cluster.metric("weft_store_read_bytes_total");

            assertThat(search(line, "first", soon + 1)).isEqualTo(new ListOffsetsPartitionResponse());
            assertThat(search(line, soon)).isEqualTo(new ListOffsetsPartitionResponse());
            assertThat(cluster.metric("weft_store_read_bytes_total")).isEqualTo(read);

            assertThat(search(line, "sought", 0).offset()).isZero();
            assertThat(cluster.metric("weft_store_read_bytes_total")).isGreaterThan(read);
        }
    }

    /** One record in a long log is stamped ahead, and the last one in microseconds. */
    @Test
    void searchesInAnyOrderAgreeWithTheLog(@TempDir Path folder) throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, false);
                Line line = new Line(cluster.port(1));
                Publisher publisher = cluster.weft.publisher().open()) {
            List<String> topics = List.of("a", "b", "c");
            for (String topic : topics) {
                cluster.create(topic, 1);
            }
            Random random = new Random(1);
            long[] times = random.longs(600_000, 0, 5_000).toArray();
            Arrays.setAll(times, i -> times[i] + i);
            times[131_072] = 400_000;
            times[times.length - 1] = 1_800_000_000_000_000L;
            for (int i = 0; i < times.length; i++) {
                publisher.publish(topics.get(i % 3), Publisher.BY_KEY, times[i], null, List.of(), null);
            }
            publisher.flush();

            for (int round = 0; round < 60; round++) {
                int topic = round < 2 ? 2 : random.nextInt(3);
                long time = round == 0 ? times[times.length - 1] : round == 1 ? 400_000 : random.nextInt(620_000);
                int first = IntStream.range(0, times.length)
                        .filter(i -> i % 3 == topic && times[i] >= time)
                        .findFirst()
                        .orElse(-1);
                assertThat(search(line, topics.get(topic), time).offset())
                        .as("topic %d at %d", topic, time)
                        .isEqualTo(Math.floorDiv(first, 3));
            }
        }
    }

    private static ListOffsetsPartitionResponse search(Line line, long timeMs) throws IOException {
        return search(line, "sought", timeMs);
    }

    private static ListOffsetsPartitionResponse search(Line line, String name, long timeMs) throws IOException {
        line.send(request(name, timeMs), 5);
        return answer(line);
    }

    private static ListOffsetsRequestData request(String name, long timeMs) {
        ListOffsetsTopic topic = new ListOffsetsTopic()
                .setName(name)
                .setPartitions(List.of(new ListOffsetsPartition().setTimestamp(timeMs)));
        return new ListOffsetsRequestData().setTopics(List.of(topic));
    }

    private static ListOffsetsPartitionResponse answer(Line line) throws IOException {
        return line.receive(ListOffsetsResponseData.class)
                .topics()
                .get(0)
                .partitions()
                .get(0);
    }

    private static Line ofLibrdkafka(KafkaCluster cluster) throws IOException {
        Line line = new Line(cluster.port(1));
        ApiVersionsRequestData hello =
                new ApiVersionsRequestData().setClientSoftwareName("librdkafka").setClientSoftwareVersion("2.13.2");
        line.call(hello, 3, ApiVersionsResponseData.class);
        return line;
    }
}
