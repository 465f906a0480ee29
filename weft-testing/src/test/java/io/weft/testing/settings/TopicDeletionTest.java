package io.weft.testing.settings;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.List;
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
