package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.testing.process.Cli;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kafka's clients under their user's quota. */
@Timeout(180)
@Isolated
class KafkaQuotaTest {
    @AutoClose
    private static KafkaCluster cluster;

    private static Cli admin;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = new KafkaCluster(folder, 1, new Layout().secure(true).jvmOption(1, "-XX:MaxRAM=1g"));
        admin = adminOf(cluster);
    }

    private static Cli adminOf(KafkaCluster cluster) {
        return Cli.at(cluster.nodes.servers())
                .with("WEFT_CA_FILE", cluster.nodes.folder().resolve("ca.pem"))
                .with("WEFT_TOKEN_FILE", cluster.nodes.folder().resolve("admin.token"));
    }

    /** The last jobs of the second case wait for longer than an unused connection is kept. The third leaves more than is kept for a user. */
    @ParameterizedTest
    @CsvSource({"short, 100KB, 10, 20000", "long, 20KB, 12, 40000", "large, 150KB, 40, 20000"})
    void whatJobsSendWithoutAcknowledgementsIsStoredAfterTheyHaveClosed(String user, String rate, int jobs, int bytes)
            throws Exception {
        String token = newUser(user, "publish.rate=" + rate);
        MemoryRecords records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[bytes]));
        for (int job = 0; job < jobs; job++) {
            try (Line line = SecureLines.sendBareToken(cluster, token)) {
                line.receiveFrame();
                line.send(Line.produce(user, records).setAcks((short) 0), 9);
                line.send(Line.produce(user, records).setAcks((short) 0), 9);
            }
        }

        assertThat(awaitRecords(cluster, user, 2 * jobs)).isEqualTo(2 * jobs);
    }

    /** All have logged in before the first closes, so none can be held back. Together they leave more than is kept in memory. */
    @Test
    void soIsWhatACrowdLeavesAtOnce(@TempDir Path folder) throws Exception {
        int jobs = 500;
        int sends = 5;
        try (KafkaCluster small = new KafkaCluster(folder, 1, true, "kafka.threads=1")) {
            Cli owner = adminOf(small);
            small.weft.admin().topics().create("crowd", 1, Map.of()).join();
            String token = owner.run("tokens create crowd --publish crowd")
                    .expect(0)
                    .out()
                    .strip();
            owner.run("admin quota crowd publish.rate=10KB").expect(0);
            List<Line> lines = new ArrayList<>();
            for (int job = 0; job < jobs; job++) {
                lines.add(SecureLines.sendBareToken(small, token));
                lines.get(job).receiveFrame();
            }
            List<String> sent = new ArrayList<>();
            for (Line line : lines) {
                for (int i = 0; i < sends; i++) {
                    sent.add("" + sent.size());
                    byte[] value = (sent.get(sent.size() - 1) + " ".repeat(9_000)).getBytes(UTF_8);
                    MemoryRecords records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(value));
                    line.send(Line.produce("crowd", records).setAcks((short) 0), 9);
                }
                line.close();
            }

            owner.run("admin quota crowd publish.rate=unlimited").expect(0);

            assertThat(awaitRecords(small, "crowd", sent.size())).isEqualTo(sent.size());
            assertThat(small.values("crowd").stream()
                            .map(String::strip)
                            .sorted(Comparator.comparingInt(number -> Integer.parseInt(number) / sends)))
                    .isEqualTo(sent);
        }
    }

    @Test
    void consumersThatWaitAtTheEndGetANewRecordOneAfterAnother() throws Exception {
        String token = newUser("screens", "read.rate=2KB");
        FetchRequestData fetch = new FetchRequestData()
                .setMinBytes(1)
                .setMaxWaitMs(30_000)
                .setTopics(List.of(new FetchTopic()
                        .setTopic("screens")
                        .setPartitions(List.of(new FetchPartition().setPartitionMaxBytes(1 << 20)))));
        List<Line> consumers = new ArrayList<>();
        for (int i = 0; i < 12; i++) {
            consumers.add(SecureLines.sendBareToken(cluster, token));
            consumers.get(i).receiveFrame();
            consumers.get(i).send(fetch, 11);
        }
        Semaphore served = new Semaphore(0);
        consumers.forEach(consumer -> new Thread(new FutureTask<>(() -> {
                    served.release(consumer.receiveFrame().length / 20_000);
                    return true;
                }))
                .start());

        try (Publisher publisher = cluster.weft.publisher().open()) {
            publisher.publish("screens", new byte[20_000]).join();
        }

        served.acquire(2);
        assertThat(served.tryAcquire(5, 2, TimeUnit.SECONDS))
                .as("five more got 10 s of the quota each")
                .isFalse();
        for (Line consumer : consumers) {
            consumer.close();
        }
    }

    @Test
    void recordsThatExpireInAFloodHaveNotBeenStored() throws Exception {
        Set<String> failed = ConcurrentHashMap.newKeySet();
        try (KafkaProducer<String, String> producer = cluster.producer(SecureLines.login(
                cluster,
                newUser("flood", "publish.rate=20KB"),
                "request.timeout.ms=8000",
                "delivery.timeout.ms=8100"))) {
            for (int i = 0; i < 1000; i++) {
                String value = i + "v".repeat(1000);
                producer.send(new ProducerRecord<>("flood", value), (stored, failure) -> {
                    if (failure != null) {
                        failed.add(value);
                    }
                });
            }
            producer.flush();
            Thread.sleep(3_000);
        }

        List<String> stored = cluster.values("flood");
        assertThat(stored.stream().filter(failed::contains).count()).isLessThan(stored.size() / 10);
    }

    private static int awaitRecords(KafkaCluster cluster, String topic, int expected) {
        int stored = 0;
        try (Reader reader = cluster.weft.reader().topics(topic).open()) {
            for (int more = 1; more > 0 && stored < expected; stored += more) {
                more = reader.poll(ofSeconds(30)).size();
            }
        }
        return stored;
    }

    /** It has a topic of its own name. Returns its token. */
    private static String newUser(String name, String quota) throws Exception {
        cluster.weft.admin().topics().create(name, 1, Map.of()).join();
        String token = admin.run("tokens create", name, "--publish", name, "--read", name)
                .expect(0)
                .out()
                .strip();
        admin.run("admin quota", name, quota).expect(0);
        return token;
    }
}
