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
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.junit.jupiter.api.Test;

/** A search by time while the log cannot be read. Only the right answer may come, since librdkafka takes a refusal for the end. */
class SlowSearchTest {
    private static final String TOPIC = "orders";
    private static final Duration STEP = Duration.ofMillis(100);

    private final SimCluster cluster = new SimCluster(1, 1).start();
    private final Publisher publisher =
            cluster.await(cluster.client("app").publisher().openAsync());
    private final Fetcher.Context listener = SimFetching.on(cluster);

    @Test
    void itIsWaitedFor() {
        publish(100);
        long sought = publish(300);
        delayReads(8);

        CompletableFuture<ListOffsetsPartitionResponse> answer = search(200);
        cluster.world().run(ofSeconds(7));
        assertThat(answer).isNotDone();
        cluster.world().network().intercept(frame -> Verdict.DELIVER);

        assertThat(cluster.await(answer))
                .isEqualTo(new ListOffsetsPartitionResponse().setOffset(sought).setTimestamp(300));
    }

    @Test
    void oneThatTakesTooLongGetsNoAnswerAndTheNextTryTheRightOne() {
        publish(100);
        long sought = publish(300);
        delayReads(40);

        Object outcome =
                cluster.await(search(200).handle((answer, thrown) -> thrown == null ? answer : Futures.cause(thrown)));
        assertThat(outcome).isInstanceOf(TimeoutException.class);

        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        cluster.world().run(ofSeconds(60));
        assertThat(cluster.await(search(200)).offset()).isEqualTo(sought);
    }

    /** The record comes while the search's last read is on its way back. */
    @Test
    void itFindsARecordThatCameMeanwhile() {
        int steps = new SlowSearchTest().stepsOfAFruitlessSearch();
        CompletableFuture<ListOffsetsPartitionResponse> answer = beginFruitlessSearch();
        cluster.world().run(STEP.multipliedBy(steps - 5L));
        long sought = publish(400);
        assertThat(answer).isNotDone();

        assertThat(cluster.await(answer).offset()).isEqualTo(sought);
    }

    private int stepsOfAFruitlessSearch() {
        CompletableFuture<?> answer = beginFruitlessSearch();
        int steps = 0;
        for (; !answer.isDone(); steps++) {
            cluster.world().run(STEP);
        }
        return steps;
    }

    private CompletableFuture<ListOffsetsPartitionResponse> beginFruitlessSearch() {
        publish(100);
        cluster.await(publisher.publish(TOPIC, 1, 300, null, List.of(), new byte[1]));
        delayReads(1);
        return search(200);
    }

    private long publish(long timestampMs) {
        return cluster.await(publisher.publish(TOPIC, 0, timestampMs, null, List.of(), new byte[1]));
    }

    private void delayReads(int seconds) {
        cluster.world().run(ofSeconds(2));
        cluster.world()
                .network()
                .intercept(frame ->
                        frame.service() == Service.FETCH ? Verdict.delay(ofSeconds(seconds)) : Verdict.DELIVER);
        cluster.await(Futures.on(listener.loop(), () -> listener.topics().resolve(List.of(TOPIC))));
    }

    private CompletableFuture<ListOffsetsPartitionResponse> search(long timeMs) {
        ListOffsetsTopic topic = new ListOffsetsTopic()
                .setName(TOPIC)
                .setPartitions(List.of(new ListOffsetsPartition().setTimestamp(timeMs)));
        ListOffsetsRequestData request = new ListOffsetsRequestData().setTopics(List.of(topic));
        return Futures.on(listener.loop(), () -> new OffsetFinder(listener, Caller.SELF).find(request))
                .thenApply(response -> response.topics().get(0).partitions().get(0));
    }
}
