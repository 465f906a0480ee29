package io.weft.testing.settings;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.protocol.net.FrameType;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Several brokers meet many new topics in the same moment. */
class TopicFloodTest {
    private static final int REGISTER_TOPICS = 0xA907F9C7;
    private static final int QUOTA = 1000;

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
}
