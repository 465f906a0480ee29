package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalNode;
import io.weft.testing.process.Cli;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Kafka's clients that stay running while the cluster begins another history. */
@Isolated
@Timeout(180)
class KafkaHistoryTest {
    private static final TopicPartition PARTITION = new TopicPartition("t", 0);

    @TempDir
    private Path folder;

    @Test
    void aProducerAndAMemberThatOutliveARestoreFailAndNewOnesWork() throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, new Layout());
                KafkaProducer<String, String> producer = cluster.producer();
                KafkaConsumer<String, String> member = cluster.consumer("group.id=g", "heartbeat.interval.ms=200")) {
            cluster.create("t", 1);
            Cli weft = Cli.at(cluster.nodes.servers());
            producer.send(new ProducerRecord<>("t", "kept")).get();
            member.subscribe(List.of("t"));
            assertThat(member.poll(Duration.ofSeconds(60))).hasSize(1);
            weft.run("admin backup", folder.resolve("backup")).expect(0);

            LocalNode node = cluster.nodes.node(1);
            node.kill();
            node.wipe();
            weft.run("restore --config", node.settingsFile(), folder.resolve("backup"))
                    .expect(0);
            cluster.nodes.up();

            assertThatThrownBy(() ->
                            producer.send(new ProducerRecord<>("t", "stale")).get())
                    .hasMessageContaining("history");
            assertThatThrownBy(() -> member.poll(Duration.ofSeconds(60))).hasMessageContaining("clusterId");
            try (KafkaProducer<String, String> fresh = cluster.producer()) {
                fresh.send(new ProducerRecord<>("t", "new")).get();
            }
            assertThat(weft.run("read").expect(0).lines()).containsExactly("kept", "new");
        }
    }

    @Test
    void aConsumerWithNoGroupIsToldWhereItsHistoryEnded() throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, new Layout());
                KafkaConsumer<String, String> strict = cluster.consumer("auto.offset.reset=none");
                KafkaConsumer<String, String> lenient = cluster.consumer("auto.offset.reset=latest")) {
            Cli weft = Cli.at(cluster.nodes.servers());
            LocalNode node = cluster.nodes.node(1);
            produce(cluster, "kept");
            weft.run("admin backup", folder.resolve("backup")).expect(0);
            produce(cluster, "lost 1", "lost 2");
            List<ConsumerRecord<String, String>> before = read(at(strict, new OffsetAndMetadata(0)), 3);
            read(at(lenient, new OffsetAndMetadata(0)), 3);

            node.kill();
            node.wipe();
            weft.run("restore --config", node.settingsFile(), folder.resolve("backup"))
                    .expect(0);
            cluster.nodes.up();
            produce(cluster, "a", "b", "c");
            assertThat(read(lenient, 1)).extracting(ConsumerRecord::value).containsExactly("a", "b", "c");
            assertDivergesAt(strict, 1);
            assertThat(read(at(strict, after(before.get(0))), 3))
                    .extracting(ConsumerRecord::value)
                    .containsExactly("a", "b", "c");
            try (KafkaConsumer<String, String> restarted =
                    cluster.consumer("auto.offset.reset=none", "group.id=g", "enable.auto.commit=false")) {
                assertDivergesAt(at(restarted, after(before.get(1))), 1);
                assertThatThrownBy(() -> restarted.commitSync(Map.of(PARTITION, after(before.get(1)))))
                        .hasMessageContaining("range");
                restarted.commitSync(Map.of(PARTITION, after(before.get(0))));
            }

            node.kill();
            node.wipe();
            weft.run("init --config", node.settingsFile()).expect(0);
            cluster.nodes.up();
            produce(cluster, "1", "2", "3", "4", "5");
            assertThat(read(lenient, 1)).extracting(ConsumerRecord::value).containsExactly("1", "2", "3", "4", "5");
            assertDivergesAt(strict, 0);
        }
    }

    @Test
    void soIsOneThatResumedFromACommitAndHasReadNothing() throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, new Layout());
                KafkaConsumer<String, String> idle = cluster.consumer("group.id=g", "enable.auto.commit=false")) {
            Cli weft = Cli.at(cluster.nodes.servers());
            LocalNode node = cluster.nodes.node(1);
            produce(cluster, "kept");
            weft.run("admin backup", folder.resolve("backup")).expect(0);
            produce(cluster, "lost 1", "lost 2");
            idle.commitSync(Map.of(PARTITION, new OffsetAndMetadata(3)));
            idle.assign(List.of(PARTITION));
            assertThat(idle.position(PARTITION)).isEqualTo(3);

            node.kill();
            node.wipe();
            weft.run("restore --config", node.settingsFile(), folder.resolve("backup"))
                    .expect(0);
            cluster.nodes.up();
            produce(cluster, "a", "b", "c");

            assertThat(read(idle, 1)).extracting(ConsumerRecord::value).containsExactly("a", "b", "c");
        }
    }

    @Test
    void aBareOffsetOfTheLostHistorySkipsNothing() throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, new Layout())) {
            Cli weft = Cli.at(cluster.nodes.servers());
            LocalNode node = cluster.nodes.node(1);
            produce(cluster, "kept");
            weft.run("admin backup", folder.resolve("backup")).expect(0);
            produce(cluster, "lost 1", "lost 2");

            node.kill();
            node.wipe();
            weft.run("restore --config", node.settingsFile(), folder.resolve("backup"))
                    .expect(0);
            cluster.nodes.up();
            produce(cluster, "a", "b", "c");

            try (KafkaConsumer<String, String> consumer = cluster.consumer()) {
                assertThat(read(at(consumer, new OffsetAndMetadata(3)), 1))
                        .extracting(ConsumerRecord::value)
                        .startsWith("a");
            }
        }
    }

    @Test
    void anOffsetIsListedOnlyInTheCurrentEpoch() throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, new Layout());
                Line line = new Line(cluster.port(1))) {
            produce(cluster, "one");
            int epoch = latestIn(line, -1).leaderEpoch();

            assertThat(List.of(latestIn(line, epoch - 1), latestIn(line, epoch), latestIn(line, epoch + 1)))
                    .extracting(answer -> Errors.forCode(answer.errorCode()))
                    .containsExactly(Errors.FENCED_LEADER_EPOCH, Errors.NONE, Errors.UNKNOWN_LEADER_EPOCH);
        }
    }

    private static ListOffsetsPartitionResponse latestIn(Line line, int epoch) throws IOException {
        ListOffsetsPartition partition = new ListOffsetsPartition()
                .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP)
                .setCurrentLeaderEpoch(epoch);
        ListOffsetsRequestData request = new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsTopic().setName("t").setPartitions(List.of(partition))));
        return line.call(request, 6, ListOffsetsResponseData.class)
                .topics()
                .get(0)
                .partitions()
                .get(0);
    }

    @Test
    void whatARecoveryHasGivenUpIsNotServedFromTheCacheAndNobodyWaitsForIt() throws Exception {
        Layout layout = new Layout().set(1, "roles", "root,sequencer").set(2, "roles", "broker");
        try (KafkaCluster cluster = new KafkaCluster(folder, 2, layout);
                Line tail = new Line(cluster.port(1));
                Line replay = new Line(cluster.port(1))) {
            produce(cluster, "given", "up");
            assertThat(fetch(replay, 0, 5000)).hasSize(2);
            // A listener keeps its cache only while somebody fetches.
            tail.send(fetchOf(2, 30_000), 12);
            Cli weft = Cli.at(cluster.nodes.node(1).address());
            cluster.nodes.node(2).kill();
            cluster.nodes.node(2).wipe();
            cluster.nodes.node(2).start();
            while (weft.run("admin recover --accept-data-loss").status() != 0) {
                Thread.sleep(200);
            }
            cluster.nodes.awaitReady();

            assertThat(fetch(replay, 0, 2000)).isEmpty();
            assertThat(cluster.fetchAll(List.of(PARTITION))).isEmpty();
        }
    }

    /** The record goes to a partition that is new to its producer, so it waits in the listener for a sequencer to open its name. */
    @Test
    void aRecordThatWaitsThroughARecoveryIsFenced() throws Exception {
        Layout layout = new Layout()
                .set(1, "roles", "root")
                .set(2, "roles", "broker")
                .set(3, "roles", "sequencer")
                .set("faults", "0");
        try (KafkaCluster cluster = new KafkaCluster(folder, 3, layout);
                KafkaProducer<String, String> producer = cluster.producer()) {
            cluster.create("t", 2);
            producer.send(new ProducerRecord<>("t", 0, null, "given up")).get();
            Cli weft = Cli.at(cluster.nodes.node(1).address());
            cluster.nodes.node(2).kill();
            cluster.nodes.node(2).wipe();
            cluster.nodes.node(2).start();
            while (!weft.run("admin recover").out().contains("no whole copy")) {
                Thread.sleep(200);
            }
            cluster.nodes.node(3).kill();

            Future<RecordMetadata> waiting = producer.send(new ProducerRecord<>("t", 1, null, "waits"));
            while (weft.run("admin recover --accept-data-loss").status() != 0) {
                Thread.sleep(200);
            }
            cluster.nodes.node(3).start();

            assertThatThrownBy(waiting::get).hasMessageContaining("history");
        }
    }

    private static FetchRequestData fetchOf(long offset, int waitMs) {
        FetchPartition partition = new FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(1 << 20);
        return new FetchRequestData()
                .setMinBytes(1)
                .setMaxWaitMs(waitMs)
                .setTopics(List.of(new FetchTopic().setTopic("t").setPartitions(List.of(partition))));
    }

    private static Iterable<?> fetch(Line line, long offset, int waitMs) throws IOException {
        FetchResponseData.PartitionData answer = line.call(fetchOf(offset, waitMs), 12, FetchResponseData.class)
                .responses()
                .get(0)
                .partitions()
                .get(0);
        assertThat(answer.errorCode()).isZero();
        return FetchResponse.recordsOrFail(answer).records();
    }

    /** As after a move to a cluster that is older, or that was created under a slow clock. */
    @Test
    void anEpochThatIsAheadOfTheClustersFailsOnceWaitingHasNotHelped() throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, new Layout());
                Line line = new Line(cluster.port(1))) {
            produce(cluster, "other");
            FetchRequestData fetch = new FetchRequestData()
                    .setTopics(List.of(new FetchTopic()
                            .setTopic("t")
                            .setPartitions(List.of(new FetchPartition().setCurrentLeaderEpoch(Integer.MAX_VALUE)))));
            Set<Errors> answers = new LinkedHashSet<>();
            do {
                answers.add(Errors.forCode(line.call(fetch, 12, FetchResponseData.class)
                        .responses()
                        .get(0)
                        .partitions()
                        .get(0)
                        .errorCode()));
                Thread.sleep(200);
            } while (answers.equals(Set.of(Errors.UNKNOWN_LEADER_EPOCH)));
            assertThat(answers).containsExactly(Errors.UNKNOWN_LEADER_EPOCH, Errors.INCONSISTENT_CLUSTER_ID);
        }
    }

    private static void produce(KafkaCluster cluster, String... values) {
        try (KafkaProducer<String, String> producer = cluster.producer("linger.ms=1000")) {
            Stream.of(values).forEach(value -> producer.send(new ProducerRecord<>("t", 0, null, value)));
        }
    }

    private static KafkaConsumer<String, String> at(KafkaConsumer<String, String> consumer, OffsetAndMetadata offset) {
        consumer.assign(List.of(PARTITION));
        consumer.seek(PARTITION, offset);
        return consumer;
    }

    private static OffsetAndMetadata after(ConsumerRecord<String, String> record) {
        return new OffsetAndMetadata(record.offset() + 1, record.leaderEpoch(), "");
    }

    private static List<ConsumerRecord<String, String>> read(KafkaConsumer<String, String> consumer, int least) {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        while (records.size() < least || consumer.currentLag(PARTITION).orElse(1) > 0) {
            consumer.poll(Duration.ofMillis(100)).forEach(records::add);
        }
        return records;
    }

    private static void assertDivergesAt(KafkaConsumer<String, String> consumer, long offset) {
        assertThatThrownBy(() -> read(consumer, 1))
                .isInstanceOfSatisfying(
                        LogTruncationException.class,
                        told -> assertThat(
                                        told.divergentOffsets().get(PARTITION).offset())
                                .isEqualTo(offset));
    }
}
