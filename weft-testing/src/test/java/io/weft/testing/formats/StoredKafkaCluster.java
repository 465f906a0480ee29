package io.weft.testing.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo;
import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Collectors;

/**
 * The disks of three nodes of release 0.3 that served Kafka's clients too, and were killed at work. The zip's {@code contents.txt} is
 * what that release read back: every message that was published, and the groups.
 *
 * <p>The log was trimmed twice. {@code orders}, {@code clicks}, {@code gone} and {@code empty} were created through Kafka, and {@code auto}
 * got the default of two partitions. Weft's publisher {@code loader} wrote to {@code orders} too, and alone to {@code plain}, which no
 * listener has seen. All of {@code gone} and of partition 2 of {@code clicks} was trimmed, and {@code deleted} was deleted. An admin
 * set {@code retention.bytes} and {@code kafka.group.expiry}. The last messages and commits are newer than any snapshot or checkpoint.
 */
public final class StoredKafkaCluster {
    public static final Path ZIP = StoredCluster.FOLDER.resolve("d17d22c1.zip");
    public static final Map<String, Integer> PARTITIONS =
            Map.of("orders", 4, "clicks", 3, "gone", 2, "empty", 2, "auto", 2, "plain", 2);

    private final SortedMap<String, byte[]> files = StoredCluster.files(ZIP);
    private final List<String> contents =
            new String(files.remove("contents.txt"), UTF_8).lines().toList();

    /** In that release a record's Kafka offset was its position. {@code key} is "-" if it has none. */
    public record Stored(long position, String topic, int partition, String key, String value) {}

    /** A Kafka group's offset for {@code TOPIC/PARTITION}. */
    public record Commit(String group, String name, long offset) {}

    public StoredKafkaCluster() throws IOException {}

    /** Nodes that have these disks and their files of that time, and are not running. */
    public SimCluster load() throws IOException {
        return StoredCluster.load(files)
                .set("kafka.port", "9092")
                .set("kafka.partitions", "2")
                .set("retention.time", "30d");
    }

    /** The first position that is kept. */
    public long start() {
        return Long.parseLong(rows("start").get(0)[1]);
    }

    /** By position, from 0. */
    public List<Stored> messages() {
        return rows("message").stream()
                .map(row -> new Stored(Long.parseLong(row[1]), row[2], Integer.parseInt(row[3]), row[4], row[5]))
                .toList();
    }

    /** Those of Weft's groups. */
    public Map<String, Long> positions() {
        return rows("group").stream().collect(Collectors.toMap(row -> row[1], row -> Long.parseLong(row[2])));
    }

    public List<Commit> commits() {
        return rows("offset").stream()
                .filter(row -> row[2].contains("/"))
                .map(row -> new Commit(row[1], row[2], Long.parseLong(row[3])))
                .toList();
    }

    /** Checks that all that Weft's own client can see is there. */
    public void check(SimCluster cluster) {
        cluster.awaitStatus("the cluster is ready", report -> report.ready());
        Weft weft = cluster.client("checker");
        Reader reader = cluster.await(weft.reader().fromStart().untilEnd().openAsync());
        List<Message> read = new ArrayList<>();
        cluster.world().runUntil("all is read", Duration.ofSeconds(60), () -> {
            read.addAll(reader.poll(Duration.ZERO));
            return reader.isFinished();
        });
        assertThat(read.stream()
                        .map(message -> List.of(
                                message.position(),
                                message.topic(),
                                message.key() == null ? "-" : new String(message.key(), UTF_8),
                                new String(message.value(), UTF_8))))
                .containsExactlyElementsOf(messages().stream()
                        .skip(start())
                        .map(stored -> List.of(stored.position, stored.topic, stored.key, stored.value))
                        .toList());
        positions()
                .forEach((group, position) ->
                        assertThat(describe(cluster, weft, group).position()).hasValue(position));
        commits()
                .forEach(commit -> assertThat(
                                describe(cluster, weft, commit.group).offsets())
                        .containsEntry(commit.name, new GroupInfo.Offset(commit.offset, "note")));
        assertThat(cluster.await(weft.admin().settings()).stream()
                        .map(setting -> setting.key() + "=" + setting.value()))
                .contains("retention.time=30d", "retention.bytes=1GiB", "kafka.partitions=2", "kafka.group.expiry=90d");
        assertThat(cluster.await(weft.publisher().name("loader").openAsync()).orderedBefore())
                .isEqualTo(2
                                * messages().stream()
                                        .filter(stored -> stored.topic.equals("plain"))
                                        .count()
                        + 1);
    }

    private static GroupInfo describe(SimCluster cluster, Weft weft, String group) {
        return cluster.await(weft.groups().describeAsync(group));
    }

    private List<String[]> rows(String kind) {
        return contents.stream()
                .map(line -> line.split(" "))
                .filter(row -> row[0].equals(kind))
                .toList();
    }
}
