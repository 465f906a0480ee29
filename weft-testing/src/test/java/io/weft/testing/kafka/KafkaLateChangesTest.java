package io.weft.testing.kafka;

import static io.weft.testing.kafka.AdminCalls.delete;
import static io.weft.testing.kafka.AdminCalls.deletion;
import static io.weft.testing.kafka.AdminCalls.purge;
import static io.weft.testing.kafka.AdminCalls.retain;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.weft.client.Groups;
import io.weft.client.TopicAdmin;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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

    /** The repeat found no topic, or never arrived. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void javasClientMustRepeatADeletionThatCouldUndoAnyChange(boolean existed) throws Exception {
        String topic = "java-" + existed;
        if (existed) {
            cluster.create(topic, 1);
        }
        try (Line tool = named(1, "apache-kafka-java", "4")) {
            Thread.sleep(HELD_MS);
            (existed ? topics().set(topic, Map.of("retention.time", "30d")) : topics().create(topic, Map.of())).join();
            tool.send(deletion(topic), 4);
            assertThat(tool.isClosedByListener()).isTrue();
        }
        assertThat(exists(topic)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"sarama", "apache-kafka-java"})
    void aDeletionIsMadeOnlyIfTheEndOfItsConnectionDoesNotFollow(String software) throws Exception {
        cluster.create("abandoned-" + software, 1);
        cluster.create("meant", 1);
        metadata(1, 3, null);
        try (Line live = named(1, software, "1")) {
            try (Line abandoned = named(1, software, "1")) {
                Thread.sleep(HELD_MS);
                abandoned.send(deletion("abandoned-" + software), 4);
            }
            Thread.sleep(HELD_MS);
            live.call(deletion("meant"), 4, DeleteTopicsResponseData.class);
        }
        assertThat(exists("abandoned-" + software)).isTrue();
        assertThat(exists("meant")).isFalse();
    }

    @Test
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
    void javasTimelyChangeAfterASilenceNeedsNoRetry() throws Exception {
        cluster.create("once", 1);
        metadata(1, 3, null);
        try (Line tool = named(1, "apache-kafka-java", "4")) {
            Thread.sleep(HELD_MS);
            tool.call(deletion("once"), 4, DeleteTopicsResponseData.class);
        }
        assertThat(exists("once")).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/retest-java-admin-without-retries-fails.md",
            withExceptions = IOException.class)
    void norDoesItsDeletionOfATopicThatWasCreatedMeanwhile() throws Exception {
        try (Line tool = named(1, "apache-kafka-java", "4")) {
            Thread.sleep(HELD_MS);
            cluster.create("fresh", 1);
            assertThat(delete(tool, "fresh")).isEqualTo(Errors.NONE);
        }
    }

    @Test
    void aHeldDeletionWhoseRepeatFoundNothingElsewhereSparesANewerTopic() throws Exception {
        assertThat(survivesRepeatAt(2, "sarama", 0, "first-elsewhere")).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/kafka-held-change-on-open-connection.md",
            withExceptions = AssertionError.class)
    void evenIfItsClientRepeatsNoRefusedCall() throws Exception {
        assertThat(survivesRepeatAt(2, "librdkafka", 0, "never-again")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"sarama", "librdkafka"})
    void oneWhoseRepeatFoundNothingAtTheSameListenerDoes(String software) throws Exception {
        assertThat(survivesRepeatAt(1, software, 0, "first-here-" + software)).isTrue();
    }

    @Test
    void soDoesJavasWhereverItWasRepeated() throws Exception {
        assertThat(survivesRepeatAt(2, "apache-kafka-java", HELD_MS, "java-elsewhere"))
                .isTrue();
    }

    /** A busy machine can miss the silence's first second, so it takes several rounds. */
    @Test
    void evenIfItWasRepeatedAtOnce() throws Exception {
        for (int round = 0; round < 20; round++) {
            assertThat(survivesRepeatAt(2, "apache-kafka-java", 0, "java-at-once-" + round))
                    .isTrue();
        }
    }

    @Test
    void javasClientMustRepeatOtherCallsThatCouldUndoAChange() throws Exception {
        cluster.create("tuned", 1);
        try (Line changer = named(1, "apache-kafka-java", "4");
                Line purger = named(1, "apache-kafka-java", "4")) {
            Thread.sleep(HELD_MS);
            topics().set("tuned", Map.of("retention.time", "30d")).join();
            assertThatIOException().isThrownBy(() -> retain(changer, "tuned", 3_600_000));
            assertThatIOException().isThrownBy(() -> purge(purger, "purged", 0));
        }
        assertThat(topics().describe("tuned").join().settings()).containsEntry("retention.time", "30d");
    }

    @Test
    void aCreationDestroysNothingAndIsMadeAfterAnySilence() throws Exception {
        cluster.create("dropped", 1);
        try (Line creator = named(1, "apache-kafka-java", "4")) {
            Thread.sleep(HELD_MS);
            topics().delete("dropped").join();
            assertThat(creator.call(creation("dropped"), 4, CreateTopicsResponseData.class)
                            .topics())
                    .allMatch(made -> made.errorCode() == 0);
        }
        assertThat(exists("dropped")).isTrue();
    }

    private static boolean survivesRepeatAt(int node, String software, long afterMs, String topic) throws Exception {
        try (Line held = named(1, software, "1");
                Line second = named(node, software, "1")) {
            Thread.sleep(afterMs);
            delete(second, topic);
            cluster.create(topic, 1);
            Thread.sleep(HELD_MS);
            held.send(deletion(topic), 4);
            held.isClosedByListener();
            return exists(topic);
        }
    }

    @Test
    void anIdleToolChangesAndDeletesWhatOthersHaveCreatedAndChanged() throws Exception {
        cluster.create("theirs", 1);
        try (Line changer = named(1, "librdkafka", "2.13.2");
                Line deleter = named(1, "librdkafka", "2.13.2")) {
            cluster.create("theirs-too", 1);
            topics().set("theirs", Map.of("retention.time", "30d")).join();
            Thread.sleep(HELD_MS);
            assertThat(retain(changer, "theirs", 3_600_000)).isEqualTo(Errors.NONE);
            deleter.call(
                    new DeleteTopicsRequestData().setTopicNames(List.of("theirs", "theirs-too")),
                    4,
                    DeleteTopicsResponseData.class);
        }
        assertThat(List.of("theirs", "theirs-too")).noneMatch(KafkaLateChangesTest::exists);
    }

    @Test
    void aRefusedDeletionPassesWhenItIsRepeatedOnItsConnection() throws Exception {
        cluster.create("twice", 1);
        try (Line tool = named(1, "sarama", "1")) {
            topics().delete("twice").join();
            cluster.create("twice", 1);
            Thread.sleep(HELD_MS);
            assertThat(delete(tool, "twice")).isEqualTo(Errors.NOT_CONTROLLER);
            assertThat(delete(tool, "twice")).isEqualTo(Errors.NONE);
        }
    }

    @Test
    void aPipelinedDeletionDoesNotConflictWithThoseBeforeIt() throws Exception {
        cluster.create("cycled", 1);
        try (Line tool = named(1, "librdkafka", "2.13.2")) {
            Thread.sleep(HELD_MS);
            tool.send(deletion("cycled"), 4);
            tool.send(creation("cycled"), 4);
            tool.send(deletion("cycled"), 4);
            tool.receive(DeleteTopicsResponseData.class);
            assertThat(tool.receive(CreateTopicsResponseData.class).topics()).allMatch(made -> made.errorCode() == 0);
            tool.receive(DeleteTopicsResponseData.class);
        }
        assertThat(exists("cycled")).isFalse();
    }

    /** {@link KafkaTimelyChangesTest} has this without the gap. */
    @Test
    void aHeldSettingThatWasRepeatedDoesNotUndoALaterOne() throws Exception {
        String topic = cluster.create("retained", 1).get(0).topic();
        metadata(1, 3, null);
        try (Line held = named(1, "librdkafka", "2.13.2")) {
            topics().set(topic, Map.of("retention.time", "1h")).join();
            Thread.sleep(HELD_MS);
            topics().set(topic, Map.of("retention.time", "default")).join();
            Thread.sleep(HELD_MS);
            assertThat(retain(held, topic, 3_600_000)).isEqualTo(Errors.NOT_CONTROLLER);
        }
        assertThat(topics().describe(topic).join().settings()).isEmpty();
    }

    @Test
    void aHeldDeletionOfAllRecordsThatWasRepeatedSparesNewerOnes() throws Exception {
        cluster.create("purged", 2);
        try (KafkaProducer<String, String> producer = cluster.producer()) {
            producer.send(new ProducerRecord<>("purged", 0, null, "old")).get();
            producer.send(new ProducerRecord<>("purged", 1, null, "other")).get();
            metadata(1, 3, null);
            try (Line held = named(1, "librdkafka", "2.13.2");
                    Line timely = named(1, "librdkafka", "2.13.2");
                    Line second = named(2, "librdkafka", "2.13.2")) {
                assertThat(purge(second, "purged", 0)).isEqualTo(Errors.NONE);
                producer.send(new ProducerRecord<>("purged", 0, null, "new")).get();
                Thread.sleep(HELD_MS);
                assertThat(purge(held, "purged", 0)).isEqualTo(Errors.NOT_CONTROLLER);
                assertThat(purge(timely, "purged", 1)).isEqualTo(Errors.NONE);
            }
        }
        assertThat(cluster.values("purged")).containsExactly("new");
    }

    /** So many names go to the root in several pieces, each of which learns a revision. */
    @Test
    void aDeletionThatAPauseInterruptsDoesNotGoOn() throws Exception {
        cluster.create("begun", 1);
        List<String> names = new ArrayList<>(List.of("begun"));
        IntStream.range(0, 16_000).forEach(i -> names.add("none-" + i));
        names.add("later");
        try (Line tool = named(3, "librdkafka", "2.13.2")) {
            tool.send(new DeleteTopicsRequestData().setTopicNames(names), 4);
            while (exists("begun")) {
                Thread.sleep(1);
            }
            cluster.nodes.node(3).pause();
            try {
                Thread.sleep(HELD_MS);
                topics().create("later", Map.of()).join();
            } finally {
                cluster.nodes.node(3).resume();
            }
            tool.receive(DeleteTopicsResponseData.class);
        } finally {
            cluster.nodes.awaitReady();
        }
        assertThat(exists("later")).isTrue();
    }

    @Test
    void aJoinThatMayPrecedeItsGroupsDeletionIsRepeatedOnItsConnection() throws Exception {
        String group = cluster.create("rejoined", 1).get(0).topic();
        int node = coordinator(coordinator(1, 0, group), 0, group);
        try (Line idle = named(node, "librdkafka", "2.13.2")) {
            Thread.sleep(HELD_MS);
            try (Line tool = line(node)) {
                commit(tool, group, new JoinGroupResponseData(), 100).maybeThrow();
                tool.call(
                        new DeleteGroupsRequestData().setGroupsNames(List.of(group)),
                        2,
                        DeleteGroupsResponseData.class);
            }

            assertThat(idle.call(joining(group, ""), 7, JoinGroupResponseData.class)
                            .errorCode())
                    .isEqualTo(Errors.NOT_COORDINATOR.code());
            assertThat(cluster.weft.groups().list()).doesNotContain(group);
            assertThat(join(idle, group, "").errorCode()).isZero();
        }
    }

    @Test
    void aCommitThatLayInAPausedListenerIsRefusedBeforeItsConnectionCloses() throws Exception {
        String group = cluster.create("lain", 1).get(0).topic();
        int node = coordinator(coordinator(1, 0, group), 0, group);
        try (Line consumer = named(node, "librdkafka", "2.13.2")) {
            cluster.nodes.node(node).pause();
            try {
                Thread.sleep(HELD_MS);
                consumer.send(commitOf(group, new JoinGroupResponseData(), 100), 8);
            } finally {
                cluster.nodes.node(node).resume();
            }
            assertThat(error(consumer.receive(OffsetCommitResponseData.class))).isEqualTo(Errors.NOT_COORDINATOR);
            assertThat(consumer.isClosedByListener()).isTrue();
        } finally {
            cluster.nodes.awaitReady();
        }
        assertThat(cluster.weft.groups().list()).doesNotContain(group);
    }

    @Test
    void aLateCommitDoesNotBringBackAGroupThatWeftsToolsHaveDeleted() throws Exception {
        String group = cluster.create("by-weft", 1).get(0).topic();
        int node = coordinator(coordinator(1, 0, group), 0, group);
        try (Line abandoned = named(node, "apache-kafka-java", "4")) {
            Thread.sleep(HELD_MS);
            try (Line later = named(node, "apache-kafka-java", "4")) {
                commit(later, group, new JoinGroupResponseData(), 100).maybeThrow();
                Groups groups = cluster.weft.groups();
                groups.commitOffsets(group, groups.fence(group) + (1L << 40), Map.of());
                assertThat(commit(later, group, new JoinGroupResponseData(), 100))
                        .as("the coordinator lets the group go")
                        .isEqualTo(Errors.NOT_COORDINATOR);
                groups.delete(group);
            }
            assertCommitIsLate(abandoned, group);
        }
    }

    @Test
    void norOneThatWasDeletedAtAnotherCoordinator() throws Exception {
        String group = cluster.create("elsewhere", 1).get(0).topic();
        int usual = coordinator(1, 0, group);
        cluster.nodes.node(usual).kill();
        int standIn = coordinator(coordinator(1, usual, group), usual, group);
        try (Line abandoned = named(standIn, "apache-kafka-java", "4")) {
            cluster.nodes.up();
            coordinator(standIn, 0, group);
            try (Line later = line(coordinator(usual, 0, group))) {
                commit(later, group, new JoinGroupResponseData(), 100).maybeThrow();
                later.call(
                        new DeleteGroupsRequestData().setGroupsNames(List.of(group)),
                        2,
                        DeleteGroupsResponseData.class);
            }
            cluster.nodes.node(usual).kill();
            coordinator(standIn, usual, group);
            assertCommitIsLate(abandoned, group);
        } finally {
            cluster.nodes.up();
        }
    }

    @Test
    void javasClientMustRepeatARemovalOfOffsetsThatCouldUndoACommit() throws Exception {
        String group = cluster.create("removed", 1).get(0).topic();
        int node = coordinator(coordinator(1, 0, group), 0, group);
        OffsetDeleteRequestData removal = new OffsetDeleteRequestData().setGroupId(group);
        removal.topics()
                .add(new OffsetDeleteRequestTopic()
                        .setName(group)
                        .setPartitions(List.of(new OffsetDeleteRequestPartition())));
        try (Line consumer = named(node, "apache-kafka-java", "4");
                Line held = named(node, "apache-kafka-java", "4")) {
            commit(consumer, group, new JoinGroupResponseData(), 7).maybeThrow();
            Thread.sleep(HELD_MS);
            held.send(removal, 0);
            assertThat(held.isClosedByListener()).isTrue();
        }
        assertThat(cluster.weft.groups().describe(group).partitionOffsets()).containsEntry(group + "/0", 7L);
    }

    @Test
    void andADeletionOfOneOfWeftsOwnGroups() throws Exception {
        try (Line held = named(1, "apache-kafka-java", "4")) {
            cluster.weft.groups().resetToKept("wefts", 0);
            Thread.sleep(HELD_MS);
            held.send(new DeleteGroupsRequestData().setGroupsNames(List.of("wefts")), 2);
            assertThat(held.isClosedByListener()).isTrue();
        }
        assertThat(cluster.weft.groups().listAsync().join()).contains("wefts");
    }

    private static void assertCommitIsLate(Line line, String group) throws IOException {
        line.send(commitOf(group, new JoinGroupResponseData(), 100), 8);
        boolean refused = line.isClosedByListener();
        assertThat(cluster.weft.groups().listAsync().join()).doesNotContain(group);
        assertThat(refused).isTrue();
    }

    private static TopicAdmin topics() {
        return cluster.weft.admin().topics();
    }

    private static CreateTopicsRequestData creation(String topic) {
        CreateTopicsRequestData creation = new CreateTopicsRequestData();
        creation.topics()
                .add(new CreatableTopic().setName(topic).setNumPartitions(1).setReplicationFactor((short) 1));
        return creation;
    }

    private static boolean exists(String name) {
        return cluster.weft.admin().topics().records(List.of(name)).join().stream()
                .anyMatch(topic -> !topic.isDeleted());
    }
}
