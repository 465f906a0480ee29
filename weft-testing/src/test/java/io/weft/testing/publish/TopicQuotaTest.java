package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The quota of topics costs only the messages of topics that are beyond it. */
class TopicQuotaTest {
    private final SimCluster cluster =
            new SimCluster(1, 1).set("topics.max", "1").start();
    private final Weft weft = cluster.client("app");

    @Test
    void thousandsOfRefusedTopicsTakeNoGoodMessageWithThem() {
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        cluster.await(publisher.publish("t", new byte[1]));
        cluster.world().network().setDelay(ofMillis(10));
        List<CompletableFuture<Long>> good = new ArrayList<>();
        List<CompletableFuture<Long>> refused = new ArrayList<>();

        for (int i = 0; i < 3000; i++) {
            good.add(publisher.publish("t", new byte[10]));
            refused.add(publisher.publish("order-" + i, new byte[10]));
        }
        cluster.await(publisher.flushAsync());

        assertThat(good.stream()
                        .filter(CompletableFuture::isCompletedExceptionally)
                        .count())
                .isZero();
        assertThat(refused).allSatisfy(each -> assertThatThrownBy(each::join).hasMessageContaining("topics.max"));
    }

    /** Between messages of two good topics, a refused one follows every so many, from so many topics. */
    @ParameterizedTest
    @CsvSource({"5000, 2", "100, 600", "1, 2", "1, 1"})
    void refusedTopicsCostNoGoodMessageItsTimeOnALongLink(int every, int refusedTopics) {
        SimCluster far = new SimCluster(1, 1).set("topics.max", "2").start();
        Publisher publisher = far.await(
                far.client("far").publisher().deliveryTimeout(ofSeconds(10)).openAsync());
        far.await(publisher.publish("t0", new byte[1]));
        far.await(publisher.publish("t1", new byte[1]));
        far.world().network().setDelay(ofMillis(50));
        List<CompletableFuture<Long>> good = new ArrayList<>();

        for (int i = 0; i < 30_000; i++) {
            if (i % every == 0) {
                publisher.publish("refused-" + i / every % refusedTopics, new byte[1]);
            }
            good.add(publisher.publish("t" + i % 2, new byte[1]));
        }
        CompletableFuture<Void> flushed = publisher.flushAsync();
        for (int second = 0; second < 300 && !flushed.isDone(); second++) {
            far.world().run(ofSeconds(1));
        }

        assertThat(flushed).isDone();
        assertThat(good.stream().map(CompletableFuture::join))
                .isEqualTo(LongStream.range(2, 30_002).boxed().toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aBrokerThatMissedAHigherQuotaTakesTheTopicThatWasCreatedUnderIt(int node) {
        SimMachine absent = cluster.machine(node);
        List<SimMachine> others =
                cluster.machines().stream().filter(each -> each != absent).toList();
        assertThat(publishThrough(absent, "t")).isCompletedWithValue(0L);
        assertThat(publishThrough(absent, "new")).isCompletedExceptionally();

        cluster.world().network().partition(List.of(absent), others);
        cluster.world().run(ofSeconds(10));
        setQuota(2, others);
        assertThat(publishThrough(others.get(0), "new")).isCompletedWithValue(1L);
        setQuota(1, others);
        cluster.world().network().heal();
        cluster.awaitHealthy();

        assertThat(publishThrough(absent, "new")).isCompletedWithValue(2L);
        assertThat(publishThrough(absent, "third")).isCompletedExceptionally();
    }

    private void setQuota(int topics, List<SimMachine> through) {
        Weft admin = clientOf(through.get(0));
        cluster.await(admin.admin().changeSettings(Map.of("topics.max", "" + topics)));
        cluster.world().run(ofSeconds(1));
    }

    private CompletableFuture<Long> publishThrough(SimMachine broker, String topic) {
        Publisher publisher = cluster.await(clientOf(broker).publisher().openAsync());
        CompletableFuture<Long> outcome = publisher.publish(topic, new byte[1]);
        cluster.await(publisher.closeAsync());
        return outcome;
    }

    /** A client that reaches no other node. */
    private Weft clientOf(SimMachine node) {
        String name = "near-" + node.address().replaceAll("\\W", "");
        Weft client = cluster.client(name);
        cluster.world()
                .network()
                .partition(
                        List.of(cluster.clientMachine(name)),
                        cluster.machines().stream().filter(each -> each != node).toList());
        return client;
    }
}
