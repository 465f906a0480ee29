package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.Crc32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests as kafkajs 2.2.4 makes them. */
class KafkaJsTest extends OnThreeListeners {
    private static final int PRODUCER_ID_OFFSET = 43;

    @Test
    void oneListenerLeadsAllItsPartitionsAndTakesTheirBatches() throws Exception {
        cluster.create("spread", 6);
        List<Integer> leaders = leaders(1, "spread");
        assertThat(leaders).hasSize(1).isEqualTo(leaders(2, "spread")).isEqualTo(leaders(3, "spread"));

        try (Line line = line(leaders.get(0))) {
            for (int partition = 0; partition < 6; partition++) {
                assertThat(send(line, "spread", partition, -1, 0, "v")).isInstanceOf(Long.class);
            }
        }
    }

    /** Its metadata is from before an upgrade. It retries no refused part once the home has answered its own. */
    @Test
    void aSendThatGoesToEarlierLeadersIsStoredWhole() throws Exception {
        cluster.create("stale", 9);
        assertThat(leaders(1, "stale")).hasSize(1);
        for (int partition = 0; partition < 9; partition++) {
            // Each third of the partitions has another leader, and meets all three listeners.
            try (Line line = line(partition % 3 + 1)) {
                assertThat(send(line, "stale", partition, -1, 0, "v")).isInstanceOf(Long.class);
            }
        }
    }

    @Test
    void aRetryIsStoredOnceAtWhicheverListener() throws Exception {
        cluster.create("retried", 1);
        long id = newProducer();
        Object first = sendSurely(1, "retried", id, 0, "a", "b");

        assertThat(sendSurely(2, "retried", id, 0, "a", "b")).isEqualTo(first);
        sendSurely(3, "retried", id, 2, "c");

        assertThat(cluster.values("retried")).containsExactly("a", "b", "c");
    }

    @Test
    void aRetryGetsItsFirstOffset() throws Exception {
        cluster.create("answered", 1);
        long id = newProducer();

        assertThat(sendSurely(1, "answered", id, 0, "a")).isEqualTo(sendSurely(2, "answered", id, 0, "a"));
    }

    @Test
    @ExpectedToFail("kafkajs/kafkajs-equal-sends-lost-at-restart")
    void evenIfOtherRecordsHaveFollowedItInThePartition() throws Exception {
        cluster.create("shared", 1);
        long id = newProducer();
        Object first = sendSurely(1, "shared", id, 0, "a");
        sendSurely(1, "shared", newProducer(), 0, "b");

        assertThat(sendSurely(1, "shared", id, 0, "a")).isEqualTo(first);
    }

    /** The first send ran out of retries unseen, so the last looks like its retry. */
    @Test
    void aNewSendIsNotTakenForOneThatFailedWithEqualRecordsAndIsStoredByANewProducer() throws Exception {
        cluster.create("valve", 1);
        long id = newProducer();
        try (Line line = line(1)) {
            send(line, "valve", 0, id, 0, "open");
            send(line, "valve", 0, id, 0, "shut");

            sendUntilStored(line, "valve", id, 1, "open");
        }
        assertThat(cluster.values("valve")).containsExactly("open", "shut", "open");
    }

    @Test
    void aNewSendIsNotAcknowledgedForOneThatFailedAndHadEqualRecords() throws Exception {
        cluster.create("tap", 2);
        long id = newProducer();
        try (Line line = line(1)) {
            sendBesideAHugeRecord(line, "tap", id, "open");

            assertThat(send(line, "tap", 0, id, 0, "shut")).isInstanceOf(Long.class);
            sendUntilStored(line, "tap", id, 1, "open");
        }
        assertThat(cluster.values("tap")).containsExactly("open", "shut", "open");
    }

    @Test
    void aSendThatIsTooLargeForOneRequestIsToldSoAndTheNextIsStored() throws Exception {
        cluster.create("huge", 1);
        long id = newProducer();
        try (Line line = line(1)) {
            assertThat(send(line, "huge", 0, id, 0, "x".repeat(33 << 20))).isEqualTo(Errors.MESSAGE_TOO_LARGE);
            assertThat(send(line, "huge", 0, id, 0, "small")).isInstanceOf(Long.class);
        }
        assertThat(cluster.values("huge")).containsExactly("small");
    }

    @Test
    void aRequestWithNoTopicsIsNotAnsweredAsASuccess() throws Exception {
        try (Line line = line(1)) {
            line.send(new ProduceRequestData().setAcks((short) -1), 7);
            assertThat(line.outcome()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
            line.send(new ProduceRequestData().setAcks((short) -1), 7);

            assertThatThrownBy(() -> line.receive(ProduceResponseData.class)).isInstanceOf(IOException.class);
        }
    }

    /** sarama begins each epoch with one. */
    @Test
    void butTheConnectionGoesOnAfterIt() throws Exception {
        cluster.create("epochs", 1);
        long id = newProducer();
        try (Line line = line(1)) {
            for (int sequence = 0; sequence < 3; sequence++) {
                line.send(new ProduceRequestData().setAcks((short) -1), 7);
                line.outcome();

                assertThat(send(line, "epochs", 0, id, sequence, "v" + sequence))
                        .isInstanceOf(Long.class);
            }
        }
    }

    @Test
    void aSendThatOvertakesARetryIsStoredAndSoIsTheRetryOnce() throws Exception {
        cluster.create("overtaken", 1);
        long id = newProducer();
        Object first = sendSurely(1, "overtaken", id, 0, "a", "b");

        sendSurely(2, "overtaken", id, 0, "c");
        assertThat(sendSurely(3, "overtaken", id, 1, "a", "b")).isIn(first, Errors.DUPLICATE_SEQUENCE_NUMBER);
        assertThat(sendSurely(1, "overtaken", id, 1, "a", "b")).isIn(first, Errors.DUPLICATE_SEQUENCE_NUMBER);
        sendSurely(1, "overtaken", id, 3, "d");

        assertThat(cluster.values("overtaken")).containsExactly("a", "b", "c", "d");
    }

    @Test
    void aRetryThatWasSpreadOverThePartitionsAnewLosesNothing() throws Exception {
        cluster.create("shuffled", 1);
        long id = newProducer();
        sendSurely(1, "shuffled", id, 0, "a", "b");

        sendSurely(2, "shuffled", id, 0, "c");
        sendSurely(2, "shuffled", id, 1, "d");

        assertThat(cluster.values("shuffled")).containsExactly("a", "b", "c", "d");
    }

    @Test
    void equalRecordsOfTwoSendsAreBothStored() throws Exception {
        cluster.create("equal", 1);
        long id = newProducer();
        try (Line line = line(1)) {
            for (int sequence = 0; sequence < 3; sequence++) {
                assertThat(send(line, "equal", 0, id, sequence, "tick")).isInstanceOf(Long.class);
            }
        }
        assertThat(cluster.values("equal")).hasSize(3);
    }

    /** A send that no listener saw took the number 1, and gave it back after the next had succeeded. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNumberThatAnotherSendsFailureBringsBackIsNotAcknowledgedAsARetry(boolean sameConnection) throws Exception {
        String topic = cluster.create("unseen-" + sameConnection, 1).get(0).topic();
        long id = newProducer();
        try (Line line = line(1)) {
            send(line, topic, 0, id, 0, "first");
            send(line, topic, 0, id, 2, "click");

            assertThat(sameConnection ? send(line, topic, 0, id, 2, "click") : sendSurely(2, topic, id, 2, "click"))
                    .isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
        }
        assertThat(cluster.values(topic)).containsExactly("first", "click");
    }

    @Test
    void aRetryAfterATimeoutIsStoredOnceIfTheClientHasNeverMoved() throws Exception {
        cluster.create("slow", 1);
        long id = newProducer();
        try (Line line = line(1)) {
            send(line, "slow", 0, id, 0, "a");
            Object first = send(line, "slow", 0, id, 1, "b");

            assertThat(send(line, "slow", 0, id, 1, "b"))
                    .isInstanceOf(Long.class)
                    .isEqualTo(first);
        }
        assertThat(cluster.values("slow")).containsExactly("a", "b");
    }

    @Test
    void aRepeatThatWasRefusedIsStoredIfANewProducerSendsIt() throws Exception {
        cluster.create("again", 1);
        long id = newProducer();
        try (Line line = line(1)) {
            send(line, "again", 0, id, 0, "a");
            sendSurely(1, "again", newProducer(), 0, "neighbour");

            sendUntilStored(line, "again", id, 0, "a");
        }
        assertThat(cluster.values("again")).containsExactly("a", "neighbour", "a");
    }

    @Test
    void triesThatWaitedOutAPauseAreStoredOnce() throws Exception {
        try (Line line = line(1)) {
            tryTwiceInAPause(line, "paused");
        }
        assertThat(cluster.values("paused")).containsExactly("a", "b");
    }

    /** The client had timed out, so it heard none of their answers. */
    @Test
    void andSoIsATryThatFollowsThem() throws Exception {
        try (Line line = line(1)) {
            long id = tryTwiceInAPause(line, "woken");
            send(line, "woken", 0, id, 1, "b");
        }
        assertThat(cluster.values("woken")).containsExactly("a", "b");
    }

    /** Returns the producer's id. */
    private long tryTwiceInAPause(Line line, String topic) throws Exception {
        cluster.create(topic, 1);
        long id = newProducer();
        assertThat(send(line, topic, 0, id, 0, "a")).isInstanceOf(Long.class);
        cluster.nodes.node(1).pause();
        try {
            line.send(Line.produce(topic, batchOf(id, 1, "b")), 7);
            line.send(Line.produce(topic, batchOf(id, 1, "b")), 7);
        } finally {
            cluster.nodes.node(1).resume();
        }
        line.outcome();
        line.outcome();
        return id;
    }

    @Test
    void anEqualSendIsNotAcknowledgedForOneThatFailedForAnotherPartition() throws Exception {
        cluster.create("plant", 2);
        long id = newProducer();
        try (Line line = line(1)) {
            sendBesideAHugeRecord(line, "plant", id, "open");
            sendSurely(1, "plant", newProducer(), 0, "shut");

            sendUntilStored(line, "plant", id, 0, "open");
        }
        assertThat(cluster.values("plant")).containsExactly("open", "shut", "open");
    }

    /** The record is stored in the first partition, and its send fails for the second. */
    private static void sendBesideAHugeRecord(Line line, String name, long id, String value) throws IOException {
        ProduceRequestData request = Line.produce(name, batchOf(id, 0, value));
        TopicProduceData topic = request.topicData().iterator().next();
        topic.setPartitionData(List.of(
                topic.partitionData().get(0),
                new PartitionProduceData().setIndex(1).setRecords(batchOf(id, 0, "x".repeat(9 << 20)))));
        line.send(request, 7);
        assertThat(line.outcome()).isInstanceOf(Long.class);
    }

    @Test
    void aBatchOnAConnectionThatWasLeftIsNotStored() throws Exception {
        cluster.create("left", 1);
        try (Line old = line(1)) {
            long id = newProducer(old);
            sendSurely(2, "left", id, 0, "a");
            sendSurely(2, "left", id, 1, "b");

            assertThat(send(old, "left", 0, id, 0, "a")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        }
        assertThat(cluster.values("left")).containsExactly("a", "b");
    }

    /** Its newer releases make the same requests and batches, but keep a record's number through every retry. */
    @Test
    void saramaIsNotTakenForIt() throws Exception {
        cluster.create("go", 1);
        try (Line line = line(1)) {
            InitProducerIdRequestData init = new InitProducerIdRequestData().setTransactionalId(null);
            assertThat(line.call(init.duplicate().setTransactionTimeoutMs(60_000), 1, InitProducerIdResponseData.class)
                            .producerEpoch())
                    .isZero();
            InitProducerIdResponseData given = line.call(init, 1, InitProducerIdResponseData.class);
            SimpleRecord early = new SimpleRecord(System.currentTimeMillis(), new byte[1]);
            line.send(
                    Line.produce(
                            "go",
                            MemoryRecords.withIdempotentRecords(
                                    0, Compression.NONE, given.producerId(), given.producerEpoch(), 1, 0, early)),
                    7);

            assertThat(line.outcome()).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        }
    }

    private static long newProducer() throws IOException {
        try (Line line = line(1)) {
            return newProducer(line);
        }
    }

    private static List<Integer> leaders(int asked, String topic) throws Exception {
        List<MetadataRequestTopic> topics = List.of(new MetadataRequestTopic().setName(topic));
        metadata(asked, 3, topics);
        try (Line line = line(asked)) {
            return line
                    .call(new MetadataRequestData().setTopics(topics), 6, MetadataResponseData.class)
                    .topics()
                    .find(topic)
                    .partitions()
                    .stream()
                    .map(MetadataResponsePartition::leaderId)
                    .distinct()
                    .toList();
        }
    }

    /** It may be a retry, however often it comes, so only another producer can store it. */
    private static void sendUntilStored(Line line, String topic, long id, int sequence, String value) throws Exception {
        for (int tries = 0; tries < 3; tries++) {
            assertThat(send(line, topic, 0, id, sequence, value)).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
        }
        assertThat(send(line, topic, 0, newProducer(), 0, value)).isInstanceOf(Long.class);
    }

    /** Tries until the send would end, with an offset or an error. */
    static Object sendSurely(int node, String topic, long id, int sequence, String... values) throws IOException {
        while (true) {
            try (Line line = line(node)) {
                Object outcome = send(line, topic, 0, id, sequence, values);
                if (outcome instanceof Long || outcome == Errors.DUPLICATE_SEQUENCE_NUMBER) {
                    return outcome;
                }
                assertThat(outcome).isIn(Errors.NOT_LEADER_OR_FOLLOWER, Errors.REQUEST_TIMED_OUT);
            }
        }
    }

    private static Object send(Line line, String topic, int partition, long id, int sequence, String... values)
            throws IOException {
        ProduceRequestData request = Line.produce(topic, batchOf(id, sequence, values));
        request.topicData().iterator().next().partitionData().get(0).setIndex(partition);
        line.send(request, 7);
        return line.outcome();
    }

    /** A batch has an epoch and a sequence even without a producer id, and each try has new timestamps. */
    static MemoryRecords batchOf(long id, int sequence, String... values) {
        return batchOf(id, (short) 0, sequence, values);
    }

    static MemoryRecords batchOf(long id, short epoch, int sequence, String... values) {
        SimpleRecord[] records = Stream.of(values)
                .map(value -> new SimpleRecord(System.currentTimeMillis(), value.getBytes(UTF_8)))
                .toArray(SimpleRecord[]::new);
        MemoryRecords batch =
                MemoryRecords.withIdempotentRecords(0, Compression.NONE, 0, (short) 0, sequence, 0, records);
        int checked = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
        batch.buffer().putLong(PRODUCER_ID_OFFSET, id).putShort(PRODUCER_ID_OFFSET + Long.BYTES, epoch);
        batch.buffer().putInt(DefaultRecordBatch.CRC_OFFSET, (int)
                Crc32C.compute(batch.buffer(), checked, batch.sizeInBytes() - checked));
        return batch;
    }
}
