package io.weft.testing.topic;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Publisher;
import io.weft.client.TopicInfo;
import io.weft.client.Weft;
import io.weft.protocol.admin.DeleteTopics;
import io.weft.protocol.net.FrameType;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TopicDeletionTest {
    private final SimCluster cluster =
            new SimCluster(1, 1).set("topics.max", "3").start();
    private final Weft weft = cluster.client("app");
    private final Publisher publisher = cluster.await(weft.publisher().openAsync());

    @Test
    void topicsThatHoldNoMessagesMakeRoomForOthers() {
        List.of("a", "b", "c").forEach(this::publish);
        assertThatThrownBy(() -> {
                    for (int i = 0; i < 20; i++) {
                        publish("x" + i);
                    }
                })
                .hasMessageContaining("topics.max");
        assertThat(delete("a", "b", "c")).isEmpty();

        cluster.await(weft.admin().trim(2));
        assertThat(delete("a", "b", "c")).containsExactly("a", "b");
        cluster.world().run(ofMillis(100));
        assertThat(topics()).containsExactly("c");

        List.of("new", "a").forEach(this::publish);
        cluster.machines().forEach(SimMachine::cutPower);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        assertThat(topics()).containsExactly("a", "c", "new");
    }

    @Test
    void aMessageThatRacesWithTheDeletionKeepsItsTopicListed() {
        for (int micros = 0; micros < 6000; micros += 250) {
            cluster.await(weft.admin().trim(publish("a") + 1));
            CompletableFuture<List<String>> deleted = weft.admin().deleteEmptyTopics(List.of("a"));
            cluster.world().run(Duration.ofNanos(micros * 1000L));
            publish("a");
            cluster.await(deleted);
            cluster.world().run(ofSeconds(2));
            assertThat(topics()).as("after " + micros + " us").containsExactly("a");
        }
    }

    @Test
    void oneThatIsOrderedAfterTheDeletionBringsItsTopicBackAsItWas() {
        cluster.await(weft.admin().topics().create("a", 5, Map.of("retention.time", "1h")));
        long hidden = publish("a");
        cluster.world()
                .network()
                .intercept(frame ->
                        frame.type() == FrameType.DESCRIPTORS ? Verdict.delay(ofMillis(200)) : Verdict.DELIVER);
        CompletableFuture<Long> late = publisher.publish("a", new byte[1]);
        cluster.world().run(ofMillis(20));
        cluster.await(weft.admin().topics().delete("a"));
        assertThat(late).isNotDone();
        cluster.await(late);
        cluster.world().run(ofSeconds(1));

        assertThat(cluster.await(weft.admin().topics().describe("a")))
                .isEqualTo(new TopicInfo("a", 5, Map.of("retention.time", "1h"), Collections.nCopies(5, hidden + 1)));
    }

    @Test
    void aClientOfRelease3DeletesInOneStepAndHidesNothing() {
        cluster.await(weft.admin().trim(publish("a") + 1));
        publish("b");

        assertThat(cluster.await(weft.admin().change(new DeleteTopics(List.of("a", "b"), 7, false)))
                        .marked())
                .isEmpty();
        cluster.world().run(ofSeconds(1));
        assertThat(topics()).containsExactly("b");
    }

    private long publish(String topic) {
        return cluster.await(publisher.publish(topic, new byte[1]));
    }

    private List<String> delete(String... topics) {
        return cluster.await(weft.admin().deleteEmptyTopics(List.of(topics)));
    }

    private List<String> topics() {
        return cluster.await(weft.topicsAsync());
    }
}
