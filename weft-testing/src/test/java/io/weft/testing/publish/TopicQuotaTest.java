package io.weft.testing.publish;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.net.FrameType;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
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
    private static final int REGISTER_TOPICS = 0xA907F9C7;
    private static final int QUOTA = 1000;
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

    /** Several brokers meet many new topics in the same moment. */
    @Test
    void noTopicBeyondTheQuotaTakesAMessage() {
        SimCluster cluster = new SimCluster(1, 2)
                .set("topics.max", "" + QUOTA)
                .set("lanes", "8")
                .start();
        List<Publisher> publishers = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            publishers.add(cluster.await(cluster.client("app" + i).publisher().openAsync()));
        }
        cluster.world()
                .network()
                .intercept(frame ->
                        frame.type() == FrameType.REQUEST && frame.body().getInt(0) == REGISTER_TOPICS
                                ? Verdict.delay(ofMillis(50))
                                : Verdict.DELIVER);

        List<CompletableFuture<Long>> positions = new ArrayList<>();
        for (int i = 0; i < 2 * QUOTA; i++) {
            positions.add(publishers.get(i % publishers.size()).publish("topic-" + i, new byte[1]));
        }
        cluster.world().run(ofSeconds(5));

        assertThat(positions.stream().filter(position -> position.isDone() && !position.isCompletedExceptionally()))
                .hasSizeBetween(1, QUOTA);
    }

    /** One lane's question to the root gets no answer, and the others use up the quota meanwhile. */
    @Test
    void norDoesOneWhoseLaneIsOvertaken() {
        SimCluster cluster = new SimCluster(1, 2)
                .set("topics.max", "" + QUOTA)
                .set("lanes", "8")
                .start();
        List<Publisher> publishers = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            publishers.add(cluster.await(cluster.client("app" + i).publisher().openAsync()));
        }
        cluster.world()
                .network()
                .intercept(frame -> frame.type() == FrameType.REQUEST
                                && frame.body().getInt(0) == REGISTER_TOPICS
                                && frame.body().toString(US_ASCII).contains("overtaken")
                        ? Verdict.DROP
                        : Verdict.DELIVER);

        List<CompletableFuture<Long>> positions = new ArrayList<>();
        positions.add(publishers.get(0).publish("overtaken", new byte[1]));
        cluster.world().run(ofMillis(5));
        for (int i = 0; i < 4 * QUOTA; i++) {
            positions.add(publishers.get(1 + i % (publishers.size() - 1)).publish("topic-" + i, new byte[1]));
        }
        cluster.world().run(ofSeconds(5));

        assertThat(positions.stream()
                        .filter(position -> position.isDone() && !position.isCompletedExceptionally())
                        .count())
                .isBetween(1L, (long) QUOTA);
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
