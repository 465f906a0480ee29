package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.cli.local.Layout;
import io.weft.client.GroupInfo.Offset;
import io.weft.protocol.front.Buckets;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients are told when the listener cannot serve them. */
class KafkaOutageTest extends OnThreeListeners {
    /** To the listener, the others' silence is the same as a cut. */
    @Test
    void aListenerThatIsCutOffSendsItsClientsAwayAndTakesThemBackLater() throws Exception {
        cluster.create("cut", 1);
        try (Line idle = line(1);
                Line producing = line(1)) {
            long id = newProducer(idle);
            assertThat(producing.append("cut", batch(id, 0, 0))).isInstanceOf(Long.class);
            cluster.nodes.node(2).pause();
            cluster.nodes.node(3).pause();
            try {
                producing.send(Line.produce("cut", batch(id, 0, 2)), 9);

                assertThat(producing.isClosedByListener()).isTrue();
                assertThat(idle.isClosedByListener()).isTrue();
                try (Line later = line(1)) {
                    assertThat(later.isClosedByListener()).isTrue();
                }
            } finally {
                cluster.nodes.node(2).resume();
                cluster.nodes.node(3).resume();
            }
        }
        cluster.nodes.awaitReady();
        try (KafkaProducer<String, String> producer = cluster.producer()) {
            for (TopicPartition partition : cluster.create("healed", 3)) {
                producer.send(new ProducerRecord<>("healed", partition.partition(), null, "v"))
                        .get();
            }
        }
        assertThat(cluster.values("healed")).hasSize(3);
    }

    /** kafkajs never uses a broker again whose first request has timed out. */
    @Test
    void soDoesOneThatHasYetToReachItsCluster(@TempDir Path folder) throws Exception {
        try (KafkaCluster stopped = new KafkaCluster(folder, 3, false)) {
            stopped.nodes.down();
            stopped.nodes.node(1).start();

            for (int tenths = 0; ; tenths++) {
                try (Line early = new Line(stopped.port(1))) {
                    assertThat(early.isClosedByListener()).isTrue();
                    return;
                } catch (ConnectException e) {
                    assertThat(tenths).as("it listens").isLessThan(600);
                    Thread.sleep(100);
                }
            }
        }
    }

    /** The root answers, so the listener keeps its clients, but no shard does. */
    @Test
    void requestsAboutGroupsGetTheErrorsThatClientsRetry(@TempDir Path folder) throws Exception {
        Layout apart = new Layout();
        IntStream.of(1, 2).forEach(node -> apart.set(node, "roles", "root,broker"));
        try (KafkaCluster split = new KafkaCluster(folder, 3, apart)) {
            split.create("g", 1);
            split.nodes.node(3).kill();
            try (Line fetching = new Line(split.port(1));
                    Line committing = new Line(split.port(2));
                    Line listing = new Line(split.port(1));
                    Line looking = new Line(split.port(1));
                    Line seeking = new Line(split.port(1))) {
                OffsetFetchRequestTopic topic =
                        new OffsetFetchRequestTopic().setName("g").setPartitionIndexes(List.of(0));
                fetching.send(
                        new OffsetFetchRequestData()
                                .setGroupId("g")
                                .setRequireStable(true)
                                .setTopics(List.of(topic)),
                        7);
                committing.send(commitOf("g", new JoinGroupResponseData(), 1), 8);
                listing.send(new ListGroupsRequestData(), 4);
                ListOffsetsTopic sought =
                        new ListOffsetsTopic().setName("g").setPartitions(List.of(new ListOffsetsPartition()));
                seeking.send(new ListOffsetsRequestData().setTopics(List.of(sought)), 5);
                looking.send(new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName("g"))), 8);

                OffsetFetchResponseData fetched = fetching.receive(OffsetFetchResponseData.class);
                assertThat(List.of(
                                Errors.forCode(fetched.errorCode()),
                                Errors.forCode(listing.receive(ListGroupsResponseData.class)
                                        .errorCode())))
                        .containsOnly(Errors.COORDINATOR_LOAD_IN_PROGRESS);
                assertThat(error(committing.receive(OffsetCommitResponseData.class)))
                        .isIn(Errors.COORDINATOR_NOT_AVAILABLE, Errors.NOT_COORDINATOR);
                assertThat(Errors.forCode(
                                fetched.topics().get(0).partitions().get(0).errorCode()))
                        .isEqualTo(Errors.UNSTABLE_OFFSET_COMMIT);
                assertThat(fetched.topics().get(0).partitions().get(0).committedOffset())
                        .as("librdkafka's OFFSET_STORED, and not the -1 on which it can reset the partition")
                        .isEqualTo(-1000);
                assertThat(seeking.isClosedByListener()).isTrue();
                assertThat(looking.receive(MetadataResponseData.class).topics())
                        .extracting(found -> Errors.forCode(found.errorCode()))
                        .containsExactly(Errors.NONE);
            }
        }
    }

    @Test
    void aProduceRequestWaitsForItsOwnTimeoutAndNoLonger(@TempDir Path folder) throws Exception {
        Layout apart = new Layout();
        IntStream.of(1, 2).forEach(node -> apart.set(node, "roles", "root,broker"));
        try (KafkaCluster split = new KafkaCluster(folder, 3, apart);
                Line hasty = new Line(split.port(1));
                Line patient = new Line(split.port(1))) {
            split.create("waits", 1);
            long hastyId = newProducer(hasty);
            long patientId = newProducer(patient);
            patient.send(Line.produce("waits", batch(patientId, 0, 0)).setTimeoutMs(60_000), 9);
            assertThat(patient.outcome()).isInstanceOf(Long.class);
            appendSurely(hasty, "waits", batch(hastyId, 0, 0));
            split.nodes.node(3).pause();
            patient.send(Line.produce("waits", batch(patientId, 0, 2)).setTimeoutMs(60_000), 9);
            hasty.send(Line.produce("waits", batch(hastyId, 0, 2)).setTimeoutMs(200), 9);

            assertThat(hasty.outcome()).isEqualTo(Errors.REQUEST_TIMED_OUT);
            assertThat(patient.staysSilentFor(Duration.ofSeconds(12))).isTrue();
            split.nodes.node(3).resume();
            assertThat(patient.outcome()).isInstanceOf(Long.class);
            appendSurely(hasty, "waits", batch(hastyId, 0, 2));
            assertThat(split.readAll("waits")).hasSize(8);
        }
    }

    /** librdkafka ends if it hears of a gap right after a batch that may have been written. */
    @Test
    void theBatchBehindOneThatTimedOutUnseenIsNotCalledOutOfOrder(@TempDir Path folder) throws Exception {
        Layout apart = new Layout();
        IntStream.of(1, 2).forEach(node -> apart.set(node, "roles", "root,broker"));
        try (KafkaCluster split = new KafkaCluster(folder, 3, apart);
                Line line = new Line(split.port(1))) {
            split.create("unseen", 1);
            long id = newProducer(line);
            split.nodes.node(3).kill();
            assertThat(line.append("unseen", batch(id, 0, 0))).isEqualTo(Errors.REQUEST_TIMED_OUT);
            split.nodes.up();

            assertThat(line.append("unseen", batch(id, 0, 2))).isEqualTo(Errors.REQUEST_TIMED_OUT);
            appendSurely(line, "unseen", batch(id, 0, 0));
            appendSurely(line, "unseen", batch(id, 0, 2));
        }
    }

    @Test
    void aMemberWhoseGroupHasNoRoomIsToldToTryLater() throws Exception {
        Iterator<String> neighbours = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "full-" + i)
                .filter(name -> Buckets.ofName(name) == 7)
                .iterator();
        for (int i = 0; i < 3; i++) {
            cluster.weft
                    .groups()
                    .commitOffsets(neighbours.next(), 1, Map.of("filler", new Offset(0, "x".repeat(330_000))));
        }
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setGroupId(neighbours.next())
                .setSessionTimeoutMs(10_000)
                .setProtocolType("test");
        request.protocols().add(new JoinGroupRequestProtocol().setName("only"));

        try (Line line = line(coordinator(coordinator(1, 0, request.groupId()), 0, request.groupId()))) {
            assertThat(Errors.forCode(
                            line.call(request, 7, JoinGroupResponseData.class).errorCode()))
                    .isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
        }
    }

    @Test
    void theNewGroupProtocolIsRefusedWithItsRemedy() throws Exception {
        try (KafkaConsumer<String, String> consumer = cluster.consumer("group.id=new", "group.protocol=consumer");
                Line line = line(1)) {
            ConsumerGroupHeartbeatResponseData answer = line.call(
                    new ConsumerGroupHeartbeatRequestData().setGroupId("new"),
                    1,
                    ConsumerGroupHeartbeatResponseData.class);
            assertThat(Errors.forCode(answer.errorCode())).isEqualTo(Errors.UNSUPPORTED_VERSION);
            assertThat(answer.errorMessage()).contains("group.protocol=classic");

            consumer.subscribe(List.of("any"));
            assertThatThrownBy(() -> consumer.poll(Duration.ofSeconds(60)))
                    .isInstanceOf(UnsupportedVersionException.class)
                    .hasMessageContaining("group.protocol");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"librdkafka", "built-on-it"})
    void librdkafkaIsRefusedABadTransactionalIdWithAnErrorThatItDoesNotRetry(String software) throws Exception {
        try (Line line = line(1)) {
            line.call(
                    new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion("2"),
                    3,
                    ApiVersionsResponseData.class);

            FindCoordinatorResponseData answer = line.call(
                    new FindCoordinatorRequestData().setKey("x".repeat(256)).setKeyType((byte) 1),
                    2,
                    FindCoordinatorResponseData.class);

            assertThat(Errors.forCode(answer.errorCode())).isEqualTo(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
            assertThat(answer.errorMessage()).contains("1 to 255 characters");
        }
    }

    @Test
    void aNodeThatCannotLoadItsCodecsDoesNotStart(@TempDir Path folder) throws Exception {
        Path file = Files.createFile(folder.resolve("no-folder"));
        Layout layout = new Layout().jvmOption(1, "-Djava.io.tmpdir=" + file);

        assertThatThrownBy(() -> new KafkaCluster(folder, 1, layout).close())
                .hasMessageContaining(file.toString())
                .hasMessageContaining("java.io.tmpdir");
    }
}
