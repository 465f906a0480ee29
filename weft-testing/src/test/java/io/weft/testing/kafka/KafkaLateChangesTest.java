package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes of topics and groups that reach a listener after their senders have given them up. */
class KafkaLateChangesTest extends OnThreeListeners {
    private static final long HELD_MS = 1_500;

    @Test
    void aDeletionThatLayInAPausedListenerIsNotMade() throws Exception {
        cluster.create("paused", 1);
        try (Line tool = named(3, "librdkafka", "2.13.2")) {
            cluster.nodes.node(3).pause();
            try {
                Thread.sleep(HELD_MS);
                tool.send(deletion("paused"), 4);
            } finally {
                cluster.nodes.node(3).resume();
            }
            assertThat(tool.isClosedByListener()).isTrue();
        } finally {
            cluster.nodes.awaitReady();
        }
        assertThat(exists("paused")).isTrue();
    }

    @Test
    void javasClientMustRepeatADeletionThatTheNetworkMayHaveHeld() throws Exception {
        cluster.create("java", 1);
        try (Line tool = named(1, "apache-kafka-java", "4")) {
            Thread.sleep(HELD_MS);
            tool.send(deletion("java"), 4);
            assertThat(tool.isClosedByListener()).isTrue();
        }
        assertThat(exists("java")).isTrue();
    }

    @Test
    void anothersIsMadeOnlyIfTheEndOfItsConnectionDoesNotFollow() throws Exception {
        cluster.create("abandoned", 1);
        cluster.create("meant", 1);
        try (Line live = named(1, "sarama", "1")) {
            try (Line abandoned = named(1, "sarama", "1")) {
                Thread.sleep(HELD_MS);
                abandoned.send(deletion("abandoned"), 4);
            }
            Thread.sleep(HELD_MS);
            live.call(deletion("meant"), 4, DeleteTopicsResponseData.class);
        }
        assertThat(exists("abandoned")).isTrue();
        assertThat(exists("meant")).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/kafka-held-change-on-open-connection.md",
            withExceptions = AssertionError.class)
    void aHeldDeletionOnAConnectionThatStaysOpenSparesANewerTopic() throws Exception {
        cluster.create("again", 1);
        try (Line held = named(1, "sarama", "1");
                Line second = named(2, "librdkafka", "2.13.2")) {
            second.call(deletion("again"), 4, DeleteTopicsResponseData.class);
            cluster.create("again", 1);
            Thread.sleep(HELD_MS);
            held.send(deletion("again"), 4);
            boolean refused = held.isClosedByListener();
            assertThat(exists("again")).as("refused: %s", refused).isTrue();
        }
    }

    @Test
    void aLateCommitDoesNotBringADeletedGroupBack() throws Exception {
        String group = cluster.create("replay", 1).get(0).topic();
        int node = coordinator(coordinator(1, 0, group), 0, group);
        try (Line abandoned = named(node, "apache-kafka-java", "4")) {
            Thread.sleep(HELD_MS);
            try (Line later = named(node, "librdkafka", "2.13.2")) {
                commit(later, group, new JoinGroupResponseData(), 100).maybeThrow();
                later.call(
                        new DeleteGroupsRequestData().setGroupsNames(List.of(group)),
                        2,
                        DeleteGroupsResponseData.class);
            }
            abandoned.send(commitOf(group, new JoinGroupResponseData(), 100), 8);
            assertThat(abandoned.isClosedByListener()).isTrue();
        }
        assertThat(cluster.weft.groups().listAsync().join()).doesNotContain(group);
    }

    /** With half a second for each, they would outlast the minute that librdkafka gives them. */
    @Test
    @Timeout(60)
    void pipelinedChangesShareOneWait() throws Exception {
        int calls = 150;
        cluster.create("last", 1);
        try (Line tool = named(1, "librdkafka", "2.13.2")) {
            Thread.sleep(HELD_MS);
            for (int i = 0; i < calls; i++) {
                tool.send(deletion("absent-" + i), 4);
            }
            tool.send(deletion("last"), 4);
            while (exists("last")) {
                Thread.sleep(50);
            }
        }
        assertThat(exists("last")).isFalse();
    }

    @Test
    @ExpectedToFail("journal/bugs/retest-java-admin-without-retries-fails.md")
    void javasTimelyChangeAfterASilenceNeedsNoRetry() throws Exception {
        cluster.create("once", 1);
        try (Line tool = named(1, "apache-kafka-java", "4")) {
            Thread.sleep(HELD_MS);
            tool.call(deletion("once"), 4, DeleteTopicsResponseData.class);
        }
        assertThat(exists("once")).isFalse();
    }

    private static DeleteTopicsRequestData deletion(String topic) {
        return new DeleteTopicsRequestData().setTopicNames(List.of(topic));
    }

    private static boolean exists(String name) {
        return cluster.weft.admin().topics().records(List.of(name)).join().stream()
                .anyMatch(topic -> !topic.isDeleted());
    }
}
