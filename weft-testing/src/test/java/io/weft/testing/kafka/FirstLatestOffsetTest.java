package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Futures;
import io.weft.kafka.fetch.Fetcher;
import io.weft.kafka.fetch.OffsetFinder;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;

/** Weft's own publisher has filled a topic, which takes long to read when a Kafka client first uses it. */
class FirstLatestOffsetTest {
    private static final String TOPIC = "orders";

    private final SimCluster cluster = new SimCluster(1, 1).start();
    private final Publisher publisher =
            cluster.await(cluster.client("app").publisher().openAsync());
    private final Fetcher.Context listener = SimFetching.on(cluster);

    @Test
    void aLatestOffsetIsExactOrIsPutOff() {
        long quiet = publish(0);
        IntStream.range(0, 100).forEach(i -> publish(1));
        cluster.world().run(ofSeconds(2));
        cluster.world()
                .network()
                .intercept(frame -> frame.service() == Service.FETCH ? Verdict.delay(ofSeconds(20)) : Verdict.DELIVER);
        cluster.await(Futures.on(listener.loop(), () -> listener.topics().resolve(List.of(TOPIC))));

        assertThat(latest()).containsOnly(Errors.LEADER_NOT_AVAILABLE);

        long busy = publish(1);
        assertThat(latest()).containsExactly(Errors.LEADER_NOT_AVAILABLE, busy + 1);

        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        // The reader rests for three times as long as its last step took.
        cluster.world().run(ofSeconds(120));
        assertThat(latest()).containsExactly(quiet + 1, busy + 1);
    }

    /** librdkafka's offsets_for_times gives the program such a row as a success. */
    @Test
    void oneThatIsPutOffHasAnOffsetThatSkipsNothing() {
        long quiet = publish(0);
        long last = IntStream.range(0, 100).mapToLong(i -> publish(1)).max().orElseThrow();
        cluster.world().run(ofSeconds(2));
        cluster.world()
                .network()
                .intercept(frame -> frame.service() == Service.FETCH ? Verdict.delay(ofSeconds(20)) : Verdict.DELIVER);
        cluster.await(Futures.on(listener.loop(), () -> listener.topics().resolve(List.of(TOPIC))));

        ListOffsetsPartitionResponse answer = answers().get(0);

        assertThat(answer.errorCode()).isNotZero();
        assertThat(answer.offset()).isBetween(quiet + 1, last + 1);
    }

    private long publish(int partition) {
        return cluster.await(publisher.publish(TOPIC, partition, 0, null, List.of(), new byte[1]));
    }

    /** For each partition, its offset or its error. */
    private List<Object> latest() {
        return answers().stream()
                .map(answer -> answer.errorCode() == 0 ? (Object) answer.offset() : Errors.forCode(answer.errorCode()))
                .toList();
    }

    private List<ListOffsetsPartitionResponse> answers() {
        ListOffsetsTopic topic = new ListOffsetsTopic().setName(TOPIC);
        IntStream.range(0, 2)
                .mapToObj(index -> new ListOffsetsPartition()
                        .setPartitionIndex(index)
                        .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP))
                .forEach(topic.partitions()::add);
        ListOffsetsRequestData request = new ListOffsetsRequestData().setTopics(List.of(topic));
        return cluster.await(Futures.on(listener.loop(), () -> new OffsetFinder(listener, Caller.SELF).find(request)))
                .topics()
                .get(0)
                .partitions();
    }
}
