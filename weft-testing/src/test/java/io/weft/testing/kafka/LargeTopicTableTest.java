package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Internals;
import io.weft.client.Weft;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.LeaderEpochs;
import io.weft.kafka.common.SharedSettings;
import io.weft.kafka.topic.TopicIds;
import io.weft.kafka.topic.TopicRequests;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.net.Loop;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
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
    private Loop loop;

    @Test
    void oneRequestCreatesTopicsUpToTheLimit() {
        start();
        TopicTable own = startListener();
        TopicRequests admin = new TopicRequests(own, new TopicIds(own, () -> LeaderEpochs.NONE), () -> SETTINGS);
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
        TopicTable another = startListener();
        cluster.await(another.refresh());
        assertThat(another.all()).extracting(Topic::name).isEqualTo(names(0, MOST));
    }

    @Test
    void aQuestionAboutManyLongNamesIsAnswered() {
        start();
        Weft client = cluster.client("operator");
        cluster.await(client.admin().topics().create(name(0), 2, Map.of()));
        List<Question> questions = names(0, 20_000).stream()
                .map(name -> new Question(name, List.of(Lookup.end(0))))
                .toList();

        assertThat(cluster.await(client.log().placesAsync(AskPlaces.FRESH, questions))
                        .orElseThrow())
                .hasSize(20_000)
                .filteredOn(answer -> answer.topicVersion() >= 0)
                .hasSize(1);
    }

    private void start() {
        cluster.start();
        loop = Objects.requireNonNull(cluster.machine(1).host()).newLoop("kafka");
    }

    private TopicTable startListener() {
        return new TopicTable(
                loop, Internals.on(List.of(loop), List.of(cluster.machine(1).address())), 1);
    }

    private static List<String> names(int from, int to) {
        return IntStream.range(from, to).mapToObj(LargeTopicTableTest::name).toList();
    }

    private static String name(int number) {
        return "%0249d".formatted(number);
    }
}
