package io.weft.testing.topic;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Publisher;
import io.weft.client.TopicAdmin;
import io.weft.client.TopicInfo;
import io.weft.client.Weft;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicChange;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredKafkaCluster;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The root's records of topics. */
class TopicChangesTest {
    private SimCluster cluster = new SimCluster(1, 1).set("root.snapshot.entries", "16");
    private Weft weft;
    private TopicAdmin topics;

    private record ReaderOf(String topic) implements Principal {
        @Override
        public long id() {
            return 2;
        }

        @Override
        public boolean may(Right right, String name) {
            return right == Right.READ && name.equals(topic);
        }

        @Override
        public boolean mayAll(Right right) {
            return false;
        }
    }

    @Test
    void aFirstMessageCreatesItsTopicWithTheDefaultPartitions() {
        connect(cluster.set("kafka.port", "9092").set("kafka.partitions", "6").start());
        publish("first");
        long position = publish("second");

        assertThat(record("first").partitions()).isEqualTo(6);
        assertThat(record("second")).extracting(Topic::base, Topic::created).containsExactly(0L, position);
    }

    @Test
    void partitionsAndSettingsOutliveSnapshotsAndNoMessageMoves() {
        connect(cluster.start());
        cluster.await(topics.create("t", 2, Map.of("retention.time", "90m", "retention.bytes", "1GiB")));
        long before = publish("t");
        cluster.await(topics.setPartitions("t", 5));
        long after = publish("t");
        cluster.await(topics.set("t", Map.of("retention.bytes", "default", "max.message.bytes", "1KiB")));
        IntStream.range(0, 40).forEach(i -> publish("other"));
        cluster.machines().forEach(SimMachine::cutPower);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();

        assertThat(cluster.await(topics.describe("t")))
                .extracting(TopicInfo::partitions, TopicInfo::settings)
                .containsExactly(5, Map.of("retention.time", "90m", "max.message.bytes", "1024"));
        assertThat(List.of(record("t").partitionOf(before, 9), record("t").partitionOf(after, 9)))
                .containsExactly(1, 4);
        assertThatThrownBy(() -> cluster.await(topics.setPartitions("t", 5))).hasMessageContaining("can only rise");
    }

    @Test
    void aNameThatIsUsedAgainKeepsItsBaseAndTheEarlierPartitions() {
        connect(cluster.start());
        long end = publish("t") + 1;
        int before = record("t").partitions();
        cluster.await(topics.delete("t"));
        assertThatThrownBy(() -> cluster.await(topics.describe("t"))).hasMessageContaining("there is no topic t");
        cluster.await(topics.create("t", 3, Map.of()));

        assertThat(record("t"))
                .extracting(Topic::base, Topic::floor, Topic::partitions)
                .containsExactly(0L, end, 3);
        assertThat(record("t").partitionsAt(end - 1)).isEqualTo(before);
        assertThatThrownBy(() -> cluster.await(topics.create("t", Map.of()))).hasMessageContaining("already exists");
    }

    @ParameterizedTest
    @CsvSource({
        "retention.time, 5, with its unit",
        "compact, perhaps, cannot set compact",
        "delete.retention.ms, -1, cannot set delete",
        "index.keys, perhaps, cannot set index.keys",
        "conditional, perhaps, cannot set conditional",
        "colour, red, settings are"
    })
    void aSettingThatWouldNotHoldIsRefusedWithTheCauseAndNothingChanges(String key, String value, String cause) {
        connect(cluster.set("retention.time", "7d")
                .set("retention.bytes", "1GiB")
                .start());
        cluster.await(topics.create("t", Map.of("retention.time", "7d", "compact", "false")));
        Map<String, String> settings = Map.of("max.message.bytes", "100", key, value);

        assertThatThrownBy(() -> cluster.await(topics.set("t", settings))).hasMessageContaining(cause);
        assertThatThrownBy(() -> cluster.await(topics.create("u", settings))).hasMessageContaining(cause);
        assertThat(cluster.await(topics.describe("t")).settings()).isEqualTo(Map.of("retention.time", "7d"));
        assertThat(cluster.await(weft.topicsAsync())).containsExactly("t");
    }

    @Test
    void aUserSeesOnlyItsOwnTopicsAndChangesNone() {
        connect(cluster.start());
        List.of("own", "secret").forEach(this::publish);
        cluster.clientMachine("guest").actAs(new ReaderOf("own"));
        TopicAdmin guest = cluster.client("guest").admin().topics();

        assertThat(cluster.await(guest.records(List.of("own", "secret"))))
                .extracting(Topic::name)
                .containsExactly("own");
        assertThatThrownBy(() -> cluster.await(guest.delete("own"))).hasMessageContaining("admin right");
        assertThatThrownBy(() -> cluster.await(guest.use(List.of("new")))).hasMessageContaining("right to publish");
    }

    @Test
    void deletedTopicsMakeRoomOnceTheLogHasLostTheirMessages() {
        connect(cluster.start());
        for (int i = 0; i < 48; i++) {
            cluster.await(topics.create("wide-" + i, 4096, Map.of()));
            publish("wide-" + i);
            cluster.await(topics.delete("wide-" + i));
        }
        long end = publish("other") + 1;
        cluster.await(topics.create("last", 4096, Map.of()));
        assertThatThrownBy(() -> cluster.await(topics.delete("last"))).hasMessageContaining("weft admin trim");

        cluster.await(weft.admin().trim(end));
        cluster.await(topics.delete("last"));

        assertThat(cluster.await(topics.records(List.of("wide-0")))).isEmpty();
        cluster.await(topics.create("wide-0", Map.of()));
        assertThat(record("wide-0").base()).isEqualTo(end);
    }

    @Test
    void tensOfThousandsAreCreatedInOneCall() {
        connect(cluster.set("topics.max", "30000")
                .set("root.snapshot.entries", "1000")
                .start());
        List<TopicChange> many = IntStream.rangeClosed(0, 30_000)
                .<TopicChange>mapToObj(i -> new TopicChange.Create("topic-" + i, 2, List.of()))
                .toList();

        assertThat(cluster.await(topics.change(many, false)))
                .singleElement()
                .matches(refused ->
                        refused.change() == 30_000 && refused.message().contains("topics.max"));
        assertThat(record("topic-29999").partitions()).isEqualTo(2);
        assertThat(publish("topic-7")).isZero();
    }

    @Test
    void theTopicsOfRelease3AreAdopted() throws IOException {
        StoredKafkaCluster stored = new StoredKafkaCluster();
        cluster = stored.load();
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        connect(cluster);
        List<String> names = List.copyOf(StoredKafkaCluster.PARTITIONS.keySet());
        long end = stored.messages().size();
        cluster.world().run(ofSeconds(3));
        List.of("later", "deleted").forEach(name -> cluster.await(topics.create(name, Map.of())));

        assertThat(partitions(names)).isEqualTo(StoredKafkaCluster.PARTITIONS);
        assertThat(List.of("orders", "deleted", "later"))
                .extracting(name -> record(name).base())
                .containsExactly(end, end, 0L);
    }

    private Map<String, Integer> partitions(List<String> names) {
        return cluster.await(topics.records(names)).stream().collect(Collectors.toMap(Topic::name, Topic::partitions));
    }

    private void connect(SimCluster started) {
        weft = started.client("operator");
        topics = weft.admin().topics();
    }

    private Topic record(String name) {
        return cluster.await(topics.records(List.of(name))).get(0);
    }

    private long publish(String topic) {
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        return cluster.await(publisher.publish(topic, new byte[1]));
    }
}
