package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.weft.client.TopicAdmin;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes that end a silence and conflict with nothing, from clients that repeat no call, and the held ones that look the same. */
class KafkaTimelyChangesTest extends OnThreeListeners {
    private static final long IDLE_MS = 1_500;
    private static final long FAR_MS = 400;

    @Test
    void thePartsOfOnePurgeDoNotRefuseEachOther() throws Exception {
        cluster.create("parts", 2);
        try (KafkaProducer<String, String> producer = cluster.producer()) {
            producer.send(new ProducerRecord<>("parts", 0, null, "old")).get();
        }
        try (Line first = idle(1, "librdkafka");
                Line second = idle(2, "librdkafka")) {
            Thread.sleep(IDLE_MS);
            assertThat(AdminCalls.purge(second, "parts", 1)).isEqualTo(Errors.NONE);
            assertThat(AdminCalls.purge(first, "parts", 0)).isEqualTo(Errors.NONE);
        }
        assertThat(cluster.values("parts")).isEmpty();
    }

    @Test
    void aSettingIsChangedAfterPurgesThatFoundNothing() throws Exception {
        cluster.create("set", 1);
        try (Line tool = idle(1, "librdkafka")) {
            purgeInVain("set");
            assertThat(AdminCalls.retain(tool, "set", 3_600_000)).isEqualTo(Errors.NONE);
        }
    }

    @Test
    void soIsATopicDeletedWhoseNameWasUsedBefore() throws Exception {
        cluster.create("reused", 1);
        topics().delete("reused").join();
        cluster.create("reused", 1);
        try (KafkaProducer<String, String> producer = cluster.producer()) {
            producer.send(new ProducerRecord<>("reused", 0, null, "old")).get();
        }
        topics().delete("reused").join();
        cluster.create("reused", 1);
        try (Line tool = idle(1, "librdkafka")) {
            purgeInVain("reused");
            assertThat(AdminCalls.delete(tool, "reused")).isEqualTo(Errors.NONE);
        }
    }

    @Test
    void aClientThatPicksAnyListenerForASettingIsNotRefusedForItsOwnChanges() throws Exception {
        cluster.create("anywhere", 1);
        try (Line first = idle(1, "sarama");
                Line second = idle(2, "sarama")) {
            for (long retentionMs : List.of(3_600_000L, 7_200_000L)) {
                assertThat(AdminCalls.retain(second, "anywhere", retentionMs)).isEqualTo(Errors.NONE);
                Thread.sleep(IDLE_MS);
            }
            assertThat(AdminCalls.retain(first, "anywhere", 3_600_000)).isEqualTo(Errors.NONE);
        }
    }

    @Test
    void aNewGroupTakesItsFirstCommitAfterItsCoordinatorHasMoved() throws Exception {
        String group = cluster.create("moved", 1).get(0).topic();
        int usual = coordinator(1, 0, group);
        // Node 1 coordinates nothing while there is another.
        int standIn = usual == 2 ? 3 : 2;
        try (Line tool = idle(standIn, "librdkafka")) {
            Thread.sleep(IDLE_MS);
            cluster.nodes.node(usual).kill();
            assertThat(coordinator(standIn, usual, group)).isEqualTo(standIn);
            Errors outcome = commit(tool, group, new JoinGroupResponseData(), 100);
            while (outcome == Errors.COORDINATOR_NOT_AVAILABLE || outcome == Errors.NOT_COORDINATOR) {
                outcome = commit(tool, group, new JoinGroupResponseData(), 100);
            }
            assertThat(outcome).isEqualTo(Errors.NONE);
        } finally {
            cluster.nodes.up();
        }
    }

    @Test
    void javasHeldSettingDoesNotUndoTwoThatTheListenerLearnedOfAtOnce() throws Exception {
        cluster.create("by-java", 1);
        try (Line held = idle(1, "apache-kafka-java")) {
            setAndReset("by-java");
            assertThatIOException().isThrownBy(() -> AdminCalls.retain(held, "by-java", 3_600_000));
        }
        assertThat(topics().describe("by-java").join().settings()).isEmpty();
    }

    /** A poll can fall between the two, so it takes several rounds. */
    @Test
    @ExpectedToFail(
            value = "journal/bugs/kafka-held-change-on-open-connection.md",
            withExceptions = AssertionError.class)
    void norDoesLibrdkafkas() throws Exception {
        for (int round = 0; round < 20; round++) {
            String topic = cluster.create("by-librdkafka-" + round, 1).get(0).topic();
            try (Line held = idle(1, "librdkafka")) {
                setAndReset(topic);
                assertThat(AdminCalls.retain(held, topic, 3_600_000)).isEqualTo(Errors.NOT_CONTROLLER);
            }
            assertThat(topics().describe(topic).join().settings()).isEmpty();
        }
    }

    @Test
    void javasDistantClientDeletesOneOfWeftsOwnGroups() throws Exception {
        assertThat(deletesWeftsOwn("distant", FAR_MS)).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/kafka-java-admin-a-second-away-never-deletes.md",
            withExceptions = AssertionError.class)
    void evenIfARoundTripTakesMoreThanASecond() throws Exception {
        assertThat(deletesWeftsOwn("remote", IDLE_MS)).isTrue();
    }

    @Test
    void javasDistantClientRemovesTheOldOffsetsOfABusyGroup() throws Exception {
        String group = cluster.create("busy", 1).get(0).topic();
        int node = coordinator(coordinator(1, 0, group), 0, group);
        OffsetDeleteRequestData removal = new OffsetDeleteRequestData().setGroupId(group);
        removal.topics()
                .add(new OffsetDeleteRequestTopic()
                        .setName(group)
                        .setPartitions(List.of(new OffsetDeleteRequestPartition())));
        try (Line consumer = named(node, "librdkafka", "1")) {
            assertThat(passesWhenRepeated(node, tool -> {
                        commit(consumer, group, new JoinGroupResponseData(), 7).maybeThrow();
                        Thread.sleep(FAR_MS);
                        tool.call(removal, 0, OffsetDeleteResponseData.class);
                    }))
                    .isTrue();
        }
        assertThat(cluster.weft.groups().describe(group).partitionOffsets()).doesNotContainEntry(group + "/0", 7L);
    }

    @Test
    void aHeldPurgeThatWasRepeatedSparesNewerRecordsUnderRetentionBySize() throws Exception {
        cluster.create("sized", 2);
        topics().set("sized", Map.of("retention.bytes", "1000000000")).join();
        try (KafkaProducer<String, String> producer = cluster.producer()) {
            producer.send(new ProducerRecord<>("sized", 0, null, "old")).get();
            try (Line held = idle(1, "librdkafka");
                    Line second = idle(2, "librdkafka")) {
                AdminCalls.purge(second, "sized", 0).maybeThrow();
                producer.send(new ProducerRecord<>("sized", 0, null, "new")).get();
                Thread.sleep(IDLE_MS);
                assertThat(AdminCalls.purge(held, "sized", 0)).isEqualTo(Errors.NOT_CONTROLLER);
            }
        }
        assertThat(cluster.values("sized")).containsExactly("new");
    }

    @Test
    void aPurgeIsNotRefusedForWhatRetentionBySizeHasTaken() throws Exception {
        cluster.create("shrunk", 1);
        try (KafkaProducer<String, String> producer = cluster.producer();
                Line tool = idle(1, "librdkafka")) {
            for (int i = 0; i < 20; i++) {
                producer.send(new ProducerRecord<>("shrunk", 0, null, "x".repeat(1000)))
                        .get();
            }
            topics().set("shrunk", Map.of("retention.bytes", "1")).join();
            while (topics().records(List.of("shrunk")).join().get(0).highestFloor() == 0) {
                Thread.sleep(50);
            }
            Thread.sleep(IDLE_MS);
            assertThat(AdminCalls.purge(tool, "shrunk", 0)).isEqualTo(Errors.NONE);
        }
        assertThat(cluster.values("shrunk")).isEmpty();
    }

    @Test
    @ExpectedToFail("journal/bugs/fourth-own-purge-refused-after-listener-stops.md")
    void aPurgeIsNotRefusedForTheClientsOwnAtTheFormerLeader() throws Exception {
        cluster.create("own", 2);
        try (KafkaProducer<String, String> producer = cluster.producer()) {
            producer.send(new ProducerRecord<>("own", 0, null, "old")).get();
        }
        int former = leader("own");
        try (Line one = idle(1, "librdkafka");
                Line two = idle(2, "librdkafka");
                Line three = idle(3, "librdkafka")) {
            List<Line> tool = List.of(one, two, three);
            AdminCalls.purge(tool.get(former - 1), "own", 0).maybeThrow();
            Thread.sleep(IDLE_MS);
            cluster.nodes.node(former).kill();
            int next = leader(former % 3 + 1, 2, "own");
            assertThat(AdminCalls.purge(tool.get(next - 1), "own", 0)).isEqualTo(Errors.NONE);
        } finally {
            cluster.nodes.up();
        }
    }

    private static boolean deletesWeftsOwn(String group, long roundTripMs) throws Exception {
        cluster.weft.groups().resetToKept(group, 0);
        return passesWhenRepeated(1, tool -> {
                    Thread.sleep(roundTripMs);
                    tool.call(
                            new DeleteGroupsRequestData().setGroupsNames(List.of(group)),
                            2,
                            DeleteGroupsResponseData.class);
                })
                && !cluster.weft.groups().listAsync().join().contains(group);
    }

    private interface Call {
        void makeOn(Line tool) throws IOException, InterruptedException;
    }

    /** Java's client repeats a call on a new connection. */
    private static boolean passesWhenRepeated(int node, Call call) throws IOException, InterruptedException {
        for (int tries = 0; tries < 5; tries++) {
            try (Line tool = named(node, "apache-kafka-java", "3.9.1")) {
                call.makeOn(tool);
                return true;
            } catch (IOException refused) {
                // The listener has closed the connection.
            }
        }
        return false;
    }

    private static void setAndReset(String topic) throws InterruptedException {
        topics().set(topic, Map.of("retention.time", "1h")).join();
        topics().set(topic, Map.of("retention.time", "default")).join();
        Thread.sleep(IDLE_MS);
    }

    private static TopicAdmin topics() {
        return cluster.weft.admin().topics();
    }

    /** So many, that other listeners learn of several at once. */
    private static void purgeInVain(String topic) throws IOException, InterruptedException {
        try (Line other = named(2, "librdkafka", "1")) {
            for (int i = 0; i < 20; i++) {
                assertThat(AdminCalls.purge(other, topic, 0)).isEqualTo(Errors.NONE);
            }
        }
        Thread.sleep(IDLE_MS);
    }

    /** Its listener knows of all that was done before its silence. */
    private static Line idle(int node, String software) throws IOException, InterruptedException {
        metadata(node, 3, null);
        return named(node, software, "1");
    }
}
