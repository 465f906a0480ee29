package io.weft.testing.kafka;

import static io.weft.client.KafkaGroups.PARTITION_COUNTS;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.SharedSettings;
import io.weft.kafka.topic.TopicAdmin;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.summary.Summary;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** The most topics with the longest names are more than one request to the cluster may hold. */
class LargeTopicTableTest {
    private static final int MOST = 10_000;
    private static final long NONE = Long.MAX_VALUE;
    private static final SharedSettings SETTINGS = new SharedSettings(1, 1, NONE, NONE, NONE, NONE, NONE);

    private final SimCluster cluster = new SimCluster(1, 1);
    private Weft client;
    private Loop loop;

    @Test
    void aListenerThatStartsHasEveryTopicSummarized() {
        start();
        fillTable(MOST);

        startListener();
        cluster.world().run(ofSeconds(3));

        assertThat(countByPartitionsSet(names(0, MOST))).isEqualTo(Map.of(2, (long) MOST));
    }

    @Test
    void aTrimIsToldForEveryTopicThoughTheRootRefusesEachPieceForLackOfMemory() {
        cluster.machines().forEach(machine -> machine.limitMemory(MemoryUse.SUMMARIES, 1 << 16));
        start();
        fillTable(3000);
        startListener();
        cluster.world().run(ofSeconds(3));
        List<Partitioned> some = IntStream.range(0, 30)
                .mapToObj(i -> new Partitioned(name(100 * i), 2))
                .toList();
        Publisher publisher = cluster.await(client.publisher().openAsync());
        List<Long> ends = some.stream()
                .map(topic -> cluster.await(publisher.publish(topic.topic(), 1, 0, null, List.of(), null)) + 1)
                .toList();

        cluster.await(client.admin().trim(ends.get(ends.size() - 1)));

        List<Summary> summaries = cluster.await(client.log().summarizeAsync(some));
        assertThat(summaries)
                .extracting(summary -> summary.contents(1).earliest())
                .isEqualTo(ends);
        assertThat(summaries).allMatch(summary -> summary.contents(0).earliest() == 0);
    }

    @Test
    void oneRequestCreatesTopicsUpToTheLimit() {
        start();
        TopicAdmin admin = startListener();
        CreateTopicsRequestData request = new CreateTopicsRequestData();
        names(0, MOST + 7)
                .forEach(name -> request.topics()
                        .add(new CreatableTopic()
                                .setName(name)
                                .setNumPartitions(1)
                                .setReplicationFactor((short) -1)));

        Map<Errors, Long> outcomes =
                cluster.await(Futures.on(loop, () -> admin.create(Caller.SELF, request))).topics().stream()
                        .collect(Collectors.groupingBy(
                                topic -> Errors.forCode(topic.errorCode()), Collectors.counting()));

        assertThat(outcomes).isEqualTo(Map.of(Errors.NONE, (long) MOST, Errors.POLICY_VIOLATION, 7L));
    }

    /** A refusal of its size would be taken for that of a cluster which keeps no summaries. */
    @Test
    void aQuestionAboutManyLongNamesIsAnswered() {
        start();
        List<String> names = names(0, 20_000);
        cluster.await(client.log().setPartitionsAsync(List.of(new Partitioned(names.get(0), 2))));

        assertThat(countByPartitionsSet(names)).isEqualTo(Map.of(2, 1L, 0, 19_999L));
    }

    private void start() {
        client = cluster.start().client("operator");
        loop = Objects.requireNonNull(cluster.machine(1).host()).newLoop("kafka");
    }

    private void fillTable(int topics) {
        for (int from = 0; from < topics; from += 1000) {
            Map<String, Offset> entries = names(from, from + 1000).stream()
                    .collect(Collectors.toMap(name -> name, name -> new Offset(2, "")));
            cluster.await(client.groups().commitOffsetsAsync(PARTITION_COUNTS, 1, entries));
        }
    }

    private TopicAdmin startListener() {
        Weft weft = Weft.on(List.of(loop), List.of(cluster.machine(1).address()));
        return new TopicAdmin(new TopicTable(loop, weft, 1, () -> SETTINGS), () -> SETTINGS);
    }

    /** Those without a summary count under -1. */
    private Map<Integer, Long> countByPartitionsSet(List<String> names) {
        List<Partitioned> asked =
                names.stream().map(name -> new Partitioned(name, 1)).toList();
        return cluster.await(client.log().summarizeAsync(asked)).stream()
                .collect(Collectors.groupingBy(
                        summary ->
                                summary.topic() == null ? -1 : summary.topic().partitionsSet(),
                        Collectors.counting()));
    }

    private static List<String> names(int from, int to) {
        return IntStream.range(from, to).mapToObj(LargeTopicTableTest::name).toList();
    }

    private static String name(int number) {
        return "%0249d".formatted(number);
    }
}
