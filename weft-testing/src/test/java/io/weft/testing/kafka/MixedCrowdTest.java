package io.weft.testing.kafka;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.Weft;
import io.weft.testing.process.Cli;
import io.weft.testing.process.Crowd;
import io.weft.testing.process.HttpUser;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.Isolated;

/** Wide, slow and throttled clients of all three protocols share the smallest node with a client that asks for little. */
@Timeout(180)
@Isolated
@Execution(ExecutionMode.SAME_THREAD)
class MixedCrowdTest {
    private static final int LARGE_BYTES = 8_000_000;
    private static final int LARGE_RECORDS = 4;
    private static final int MEDIUM_RECORDS = 100;
    private static final int PARTITIONS = 1000;

    /** A large record takes half a minute, which is quick enough not to be closed. */
    private static final int SLOW_BYTES_PER_S = 256 << 10;

    private static final int STEP_BYTES = 16 << 10;

    /** The uses that count buffers. */
    private static final Pattern CHARGED =
            Pattern.compile("weft_memory_used_bytes.*use=\"(unfinished_.*|unsent_.*|web_answers"
                    + "|.*_reads|http_lines|appends|.*_cache|epochs|archive_writes|kafka_responses|kafka_records)\".*");

    /** Caches count as full. */
    private static final Pattern CACHES =
            Pattern.compile("weft_memory_limit_bytes.*use=\"(index|feed|kafka)_cache\".*");

    private static final Pattern ALLOCATED = Pattern.compile("weft_memory_buffers_bytes.*");

    private final Crowd crowd = new Crowd();
    private final Semaphore slowBegun = new Semaphore(0);
    private final AtomicInteger slowEnded = new AtomicInteger();
    private KafkaCluster cluster;
    private String small;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        cluster = new KafkaCluster(folder, 1, new Layout().secure(true).jvmOption(1, "-XX:MaxRAM=1g"));
        small = newUser("small", "unlimited");
        fill("medium", 1, MEDIUM_RECORDS, 100_000);
        fill("large", 1, LARGE_RECORDS, LARGE_BYTES);
        fill("wide", PARTITIONS, 4 * PARTITIONS, 1000);
        fill("small", 1, 0, 0);
    }

    @AfterEach
    void stop() throws IOException {
        crowd.close();
        cluster.close();
    }

    @Test
    void aQuickConsumerDoesNotWaitForSlowConsumersOfTheLargestRecords() throws Exception {
        String slow = newUser("slow", "unlimited");
        crowd.repeat("slow", 8, ZERO, round -> fetchSlowly(slow, 0));
        slowBegun.acquire();

        assertThat(fetchAll(small, "medium", 1)).isEqualTo(MEDIUM_RECORDS);
        assertThat(slowEnded).as("slow fetches that ended first").hasValue(0);
    }

    @Test
    void buffersStayWithinWhatIsChargedAndASmallClientGoesOn() throws Exception {
        startReaders("wide", newUser("wide", "unlimited"), "wide", PARTITIONS);
        startReaders("throttled", newUser("throttled", "50KB"), "medium", 1);
        startReaders("throttled, large", newUser("starved", "500KB"), "large", 1);
        startSlowReaders(newUser("slow", "unlimited"));
        slowBegun.acquire();
        HttpUser operator = new HttpUser(
                cluster.nodes.node(1), Files.readString(file("admin.token")).strip());
        HttpUser http = new HttpUser(cluster.nodes.node(1), small);
        List<Long> uncharged = new ArrayList<>();

        try (Weft weft = connect(small);
                Publisher publisher = weft.publisher().open();
                KafkaProducer<String, String> producer = cluster.producer(SecureLines.login(cluster, small))) {
            for (int round = 1; round <= 12; round++) {
                long from = publisher.publish("small", new byte[1]).join();
                producer.send(new ProducerRecord<>("small", "v")).get();
                assertThat(http.post("topic=small", "{}").statusCode()).isEqualTo(200);

                assertThat(readAll(weft.reader().topics("small").from(from), ZERO))
                        .isEqualTo(3);
                assertThat(fetchAll(small, "small", 1)).isEqualTo(3L * round);
                assertThat(http.get("topic=small&from=" + from).body()).hasLineCount(3);
                String metrics = operator.page("/metrics");
                assertThat(sum(metrics, ALLOCATED)).isPositive();
                uncharged.add(sum(metrics, ALLOCATED) - sum(metrics, CHARGED) - sum(metrics, CACHES));
                sleep(ofSeconds(1));
            }
        }

        // A sample is not of one instant, and what a thread is just copying is outside the budget.
        assertThat(uncharged.stream().sorted().toList().get(uncharged.size() / 2))
                .as("the median of %s, beside%n%s", uncharged, crowd.report())
                .isNotPositive();
        assertThat(Files.readString(cluster.nodes.node(1).log())).doesNotContain("OutOf");
    }

    private void startReaders(String name, String token, String topic, int partitions) throws IOException {
        Weft weft = crowd.keep(connect(token));
        HttpUser http = new HttpUser(cluster.nodes.node(1), token);
        crowd.repeat(
                name + " Weft", 3, ofSeconds(1), round -> readAll(weft.reader().topics(topic), ZERO));
        crowd.repeat(name + " Kafka", 3, ofSeconds(1), round -> fetchAll(token, topic, partitions));
        crowd.repeat(
                name + " HTTP",
                3,
                ofSeconds(1),
                round -> http.get("topic=" + topic).body().lines().count());
    }

    private void startSlowReaders(String token) throws IOException {
        Weft weft = crowd.keep(connect(token));
        HttpUser http = new HttpUser(cluster.nodes.node(1), token);
        crowd.repeat("slow Weft", 3, ZERO, round -> readAll(weft.reader().topics("large"), ofSeconds(5)));
        crowd.repeat("slow Kafka", 8, ZERO, round -> fetchSlowly(token, round % LARGE_RECORDS));
        crowd.repeat("slow HTTP", 8, ZERO, round -> {
            try (Socket socket = http.begin("GET", "topic=large", "Connection: close")) {
                return readSlowly(socket.getInputStream(), LARGE_BYTES);
            }
        });
    }

    private long fetchSlowly(String token, long offset) throws Exception {
        FetchRequestData fetch = new FetchRequestData()
                .setMinBytes(1)
                .setMaxWaitMs(500)
                .setTopics(List.of(new FetchTopic()
                        .setTopic("large")
                        .setPartitions(List.of(
                                new FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(1 << 20)))));
        try (Line line = SecureLines.sendBareToken(cluster, token)) {
            line.receiveFrame();
            DataInputStream in = new DataInputStream(line.input());
            int bytes = 0;
            while (bytes < LARGE_BYTES) {
                in.skipNBytes(bytes);
                line.send(fetch, 11);
                bytes = in.readInt();
            }
            slowBegun.release();
            return readSlowly(in, bytes);
        } finally {
            slowEnded.incrementAndGet();
        }
    }

    /** It keeps to the clock, so a busy machine does not make it slower. */
    private static long readSlowly(InputStream in, int bytes) throws IOException {
        in.skipNBytes(1);
        long startNs = System.nanoTime();
        for (int read = 1; read < bytes; read += STEP_BYTES) {
            in.skipNBytes(Math.min(STEP_BYTES, bytes - read));
            sleep(ofMillis(1000L * read / SLOW_BYTES_PER_S).minusNanos(System.nanoTime() - startNs));
        }
        return 1;
    }

    private long fetchAll(String token, String topic, int partitions) {
        return cluster.fetchAll(
                        IntStream.range(0, partitions)
                                .mapToObj(i -> new TopicPartition(topic, i))
                                .toList(),
                        SecureLines.login(cluster, token))
                .size();
    }

    private static long readAll(ReaderBuilder builder, Duration pause) {
        long messages = 0;
        try (Reader reader = builder.bufferBytes(1 << 20).untilEnd().open()) {
            while (!reader.isFinished()) {
                messages += reader.poll(ofMillis(100), message -> {});
                sleep(pause);
            }
        }
        return messages;
    }

    private void fill(String topic, int partitions, int messages, int bytes) {
        cluster.weft.admin().topics().create(topic, partitions, Map.of()).join();
        byte[] value = "v".repeat(bytes).getBytes(StandardCharsets.UTF_8);
        try (Publisher publisher =
                cluster.weft.publisher().maxMessageBytes(8 << 20).open()) {
            IntStream.range(0, messages)
                    .forEach(i -> publisher.publish(topic, 0, i % partitions, 1, null, List.of(), value));
            publisher.flush();
        }
    }

    private String newUser(String name, String readRate) throws IOException {
        Cli admin = Cli.at(cluster.nodes.servers())
                .with("WEFT_CA_FILE", file("ca.pem"))
                .with("WEFT_TOKEN_FILE", file("admin.token"));
        String token = admin.run("tokens create", name, "--publish", name, "--read", "*")
                .expect(0)
                .out()
                .strip();
        admin.run("admin quota", name, "read.rate=" + readRate).expect(0);
        return token;
    }

    private Weft connect(String token) throws IOException {
        return Weft.builder(cluster.nodes.servers())
                .token(file("ca.pem"), token)
                .threads(1)
                .connect();
    }

    private static long sum(String metrics, Pattern names) {
        return metrics.lines()
                .filter(names.asMatchPredicate())
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    private static void sleep(Duration time) {
        LockSupport.parkNanos(time.toNanos());
    }

    private Path file(String name) {
        return cluster.nodes.folder().resolve(name);
    }
}
