package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.publish.Stamps;
import io.weft.testing.process.Cli;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The room that Kafka's producers leave for the names of Weft's own publishers. */
@Timeout(180)
@Isolated
class KafkaNamesRoomTest {
    @Test
    void producersThatHaveGoneLeaveRoomForANamedPublisher(@TempDir Path folder) throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, false, "shard.names=9")) {
            cluster.create("job", 1);
            for (int run = 0; run < 200; run++) {
                try (Line line = new Line(cluster.port(1))) {
                    line.append("job", OnThreeListeners.batch(OnThreeListeners.newProducer(line), 0, 0));
                }
            }

            try (Publisher publisher = cluster.weft.publisher().name("import").open()) {
                assertThat(publisher.orderedBefore()).isZero();
            }
        }
    }

    @Test
    void theRefusalHasACodeThatTheRequestsVersionKnows(@TempDir Path folder) throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, false, "shard.names=9");
                Line line = new Line(cluster.port(1))) {
            cluster.create("job", 1);
            MemoryRecords refused;
            do {
                refused = OnThreeListeners.batch(OnThreeListeners.newProducer(line), 0, 0);
            } while (line.append("job", refused) != Errors.KAFKA_STORAGE_ERROR);

            line.send(Line.produce("job", refused), 3);
            assertThat(line.outcome()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        }
    }

    @Test
    @ExpectedToFail("journal/bugs/kafka-short-lived-producers-use-up-names.md")
    void producersThatHaveGoneLeaveRoomForNewOnes(@TempDir Path folder) throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, false, "shard.names=9")) {
            cluster.create("job", 1);
            for (int run = 0; run < 200; run++) {
                try (Line line = new Line(cluster.port(1))) {
                    OnThreeListeners.appendSurely(
                            line, "job", OnThreeListeners.batch(OnThreeListeners.newProducer(line), 0, 0));
                }
            }
        }
    }

    @Test
    void aProducerWithoutIdempotenceLeavesRoomForAnotherUser(@TempDir Path folder) throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, true, "shard.names=40", "shards=1");
                Line wide = asNewUser(cluster, "wide", 60);
                Line shop = asNewUser(cluster, "shop", 1)) {
            MemoryRecords records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
            for (int partition = 0; partition < 60; partition++) {
                ProduceRequestData request = Line.produce("wide", records).setTimeoutMs(10_000);
                request.topicData().iterator().next().partitionData().get(0).setIndex(partition);
                wide.send(request, 9);
            }
            for (int partition = 0; partition < 60; partition++) {
                wide.outcome();
            }

            shop.send(Line.produce("shop", records).setTimeoutMs(10_000), 9);
            assertThat(shop.outcome()).as("another user's first offset").isEqualTo(0L);
        }
    }

    /** It has a topic of its own name. */
    private static Line asNewUser(KafkaCluster cluster, String name, int partitions) throws Exception {
        cluster.weft.admin().topics().create(name, partitions, Map.of()).join();
        String token = Cli.at(cluster.nodes.servers())
                .with("WEFT_CA_FILE", cluster.nodes.folder().resolve("ca.pem"))
                .with("WEFT_TOKEN_FILE", cluster.nodes.folder().resolve("admin.token"))
                .run("tokens create", name, "--publish", name)
                .expect(0)
                .out()
                .strip();
        Line line = SecureLines.sendBareToken(cluster, token);
        line.receiveFrame();
        return line;
    }

    /** A cluster that has deleted so many names that any new one may be among them. */
    @Test
    void aNewProducerOfOldRecordsCarriesOnInOrder(@TempDir Path folder) throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, false)) {
            age(cluster);
            cluster.create("aged", 1);
            List<Future<RecordMetadata>> sent = new ArrayList<>();
            try (KafkaProducer<String, String> producer = cluster.producer("batch.size=100", "linger.ms=0")) {
                IntStream.range(0, 500)
                        .forEach(i -> sent.add(producer.send(new ProducerRecord<>("aged", null, 1234L, null, "" + i))));
                producer.flush();
            }

            assertThat(cluster.values("aged"))
                    .isEqualTo(IntStream.range(0, 500).mapToObj(i -> "" + i).toList());
            for (int i = 0; i < sent.size(); i++) {
                assertThat(sent.get(i).get().offset()).isEqualTo(i);
            }
        }
    }

    /** Deleting a name counts for all its terms, so one with a high term fills its bucket's filter. A stamp of the future does not count. */
    private static void age(KafkaCluster cluster) {
        String[] names = new String[Buckets.COUNT];
        IntStream.range(0, 32 * Buckets.COUNT).forEach(i -> names[Buckets.ofName("old-" + i)] = "old-" + i);
        int yesterday = (int) (System.currentTimeMillis() / Stamps.HOUR_MS) - 27;
        for (String name : names) {
            for (int stamp : new int[] {yesterday, Stamps.MAX}) {
                cluster.weft
                        .publisher()
                        .name(name)
                        .term(Integer.MAX_VALUE)
                        .stamp(stamp)
                        .open()
                        .closeAsync();
                cluster.weft.deletePublisherName(name);
            }
        }
    }
}
