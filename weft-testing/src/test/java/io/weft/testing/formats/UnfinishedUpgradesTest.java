package io.weft.testing.formats;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.GroupInfo;
import io.weft.client.Groups;
import io.weft.client.TopicTotal;
import io.weft.client.Weft;
import io.weft.protocol.front.Buckets;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredKafkaCluster.Stored;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Disks that release 0.5 wrote while one older node held its cluster in format 3 or 4. Those of format 3 go on from {@link
 * StoredKafkaCluster}. The test in {@code journal/alternatives/pin-unfinished-upgrades.patch} wrote them.
 */
class UnfinishedUpgradesTest {
    /** One file after another went from 30 days to 20, which changed the cluster's value then, and no longer does. */
    @Test
    void aSettingThatAllFilesChangedInFormat3Stays() throws IOException {
        SimCluster cluster = start(ofFormat3("changed").set("retention.time", "10d"));
        cluster.world().run(ofSeconds(2));

        assertThat(cluster.await(cluster.client("admin").admin().settings()))
                .map(setting -> setting.key() + "=" + setting.value())
                .contains("retention.time=20d");
    }

    /** The group was deleted with the fence 7. */
    @Test
    void theFenceOfAGroupThatWasDeletedInFormat3BecomesItsBuckets() throws IOException {
        SimCluster cluster = start(ofFormat3("changed"));
        Groups groups = cluster.client("program").groups();
        String neighbour = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "g" + i)
                .filter(name -> Buckets.ofName(name) == Buckets.ofName("job"))
                .findFirst()
                .orElseThrow();

        assertThat(cluster.await(groups.fenceAsync(neighbour))).isEqualTo(8);
        assertThatThrownBy(() ->
                        cluster.await(groups.commitOffsetsAsync("job", 7, Map.of("a", new GroupInfo.Offset(1, "")))))
                .hasMessageContaining("deleted under this one");
    }

    /** A trim of all, with one more message of {@code plain}, was waiting. It takes what the old totals would be compared with. */
    @Test
    void aTotalThatCannotBeCarriedOverExactlySaysSo() throws IOException {
        StoredKafkaCluster stored = new StoredKafkaCluster();
        SimCluster cluster = start(ofFormat3("due"));
        Weft weft = cluster.client("admin");
        cluster.awaitStatus(
                "it is trimmed", report -> report.start() == stored.messages().size() + 1);

        Map<String, TopicTotal> totals = cluster.await(weft.log().topicCountsAsync());
        stored.messages().stream()
                .filter(message -> !message.topic().equals("deleted"))
                .collect(Collectors.groupingBy(Stored::topic, Collectors.counting()))
                .forEach((topic, before) -> {
                    long count = before + (topic.equals("plain") ? 1 : 0);
                    TopicTotal total = totals.get(topic);
                    assertThat(total.messages()).as(topic).isBetween(total.exact() ? count : 1, count);
                });
        assertThat(totals.get("gone").exact()).isTrue();
    }

    /** The log keeps messages for 40 s, and the topic's ten were 25 s old. */
    @Test
    void aSizedTopicKeepsTheAgeThatItsMessagesHadInFormat4() throws IOException {
        KeptLog log = new KeptLog(load("format4-sized"));

        assertThat(log.read("own-sized")).hasSize(10);
        log.world.run(ofSeconds(20));
        assertThat(log.read("own-sized")).isEmpty();
    }

    private static SimCluster ofFormat3(String name) throws IOException {
        return load("format3-" + name).set("kafka.port", "9092").set("kafka.partitions", "2");
    }

    private static SimCluster load(String name) throws IOException {
        return StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("unfinished/" + name + ".zip")));
    }

    private static SimCluster start(SimCluster cluster) {
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        return cluster;
    }
}
