package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.cli.local.LocalNode;
import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.Weft;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Real nodes, each with a Kafka listener, and Kafka's own clients for them. */
final class KafkaCluster implements AutoCloseable {
    final LocalCluster nodes;
    final Weft weft;

    private final int firstPort;

    KafkaCluster(Path folder, int count, boolean secure, String... settings) throws IOException {
        this(folder, count, new Layout().secure(secure), settings);
    }

    KafkaCluster(Path folder, int count, Layout layout, String... settings) throws IOException {
        int port = Layout.freePorts(2 * count);
        firstPort = port + count;
        layout.nodes(count).faults((count - 1) / 2).port(port);
        Stream.of(settings).map(setting -> setting.split("=")).forEach(pair -> layout.set(pair[0], pair[1]));
        nodes = LocalCluster.temporary(folder, layout.set("kafka.port", "" + firstPort));
        weft = nodes.connect();
    }

    int port(int node) {
        return firstPort + node - 1;
    }

    /** Takes settings as {@code key=value}. */
    Map<String, Object> settings(String... more) {
        Map<String, Object> settings = new HashMap<>();
        settings.put(
                "bootstrap.servers",
                nodes.nodes().stream()
                        .map(node -> "127.0.0.1:" + port(node.id()))
                        .toList());
        for (String setting : more) {
            settings.put(setting.split("=", 2)[0], setting.split("=", 2)[1]);
        }
        return settings;
    }

    KafkaProducer<String, String> producer(String... more) {
        return new KafkaProducer<>(settings(more), new StringSerializer(), new StringSerializer());
    }

    KafkaConsumer<String, String> consumer(String... more) {
        Map<String, Object> settings = settings(more);
        settings.putIfAbsent("auto.offset.reset", "earliest");
        settings.putIfAbsent("fetch.max.wait.ms", 50);
        return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    }

    Admin admin(String... more) {
        return Admin.create(settings(more));
    }

    List<TopicPartition> create(String topic, int partitions) throws Exception {
        try (Admin admin = admin()) {
            admin.createTopics(List.of(new NewTopic(topic, partitions, (short) -1)))
                    .all()
                    .get();
        }
        return IntStream.range(0, partitions)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
    }

    /** All that the partitions have now, in the order in which it arrives. */
    List<ConsumerRecord<String, String>> fetchAll(List<TopicPartition> partitions, String... more) {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = consumer(more)) {
            consumer.assign(partitions);
            Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
            while (partitions.stream().anyMatch(partition -> consumer.position(partition) < ends.get(partition))) {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
            }
        }
        return records;
    }

    /** All that Weft's own reader finds in a topic. */
    List<Message> readAll(String topic) {
        List<Message> messages = new ArrayList<>();
        try (Reader reader = weft.reader().topics(topic).untilEnd().open()) {
            while (!reader.isFinished()) {
                messages.addAll(reader.poll(Duration.ofMillis(100)));
            }
        }
        return messages;
    }

    List<String> values(String topic) {
        return readAll(topic).stream()
                .map(message -> new String(message.value(), UTF_8))
                .toList();
    }

    /** The sum over all nodes of a metric that has no labels. */
    double metric(String name) throws IOException {
        double sum = 0;
        for (LocalNode node : nodes.nodes()) {
            try (InputStream in =
                    URI.create("http://" + node.address() + "/metrics").toURL().openStream()) {
                sum += new String(in.readAllBytes(), UTF_8)
                        .lines()
                        .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
                        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                        .sum();
            }
        }
        return sum;
    }

    @Override
    public void close() throws IOException {
        weft.close();
        nodes.close();
    }
}
