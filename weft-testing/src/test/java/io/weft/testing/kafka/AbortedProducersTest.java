package io.weft.testing.kafka;

import static io.weft.testing.kafka.ProducerDesk.GROUP;
import static io.weft.testing.kafka.ProducerDesk.IN;
import static io.weft.testing.kafka.ProducerDesk.OUT;
import static io.weft.testing.kafka.ProducerDesk.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.kafka.common.Software;
import io.weft.protocol.net.Principal;
import io.weft.testing.kafka.SimTransactions.Connection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster aborts no transaction of Kafka's for a deletion or a passing shortage, and calls no abort a fencing that is none. */
class AbortedProducersTest {
    private static final TopicPartition OLD = new TopicPartition("old", 0);

    private final ProducerDesk desk = new ProducerDesk().start();
    private final ProducerEpoch producer = desk.open("t");
    private final Connection line = desk.connect(1);

    @ParameterizedTest
    @CsvSource({"JAVA,ILLEGAL_GENERATION", "PERHAPS_LIBRDKAFKA,TRANSACTION_ABORTABLE"})
    void afterAnAdminsAbortEachRequestSaysToAbortAndTheProducerGoesOn(Software software, Errors forOffsets) {
        Connection own = desk.coordinator().new Connection(software, Principal.TRUSTED);
        desk.make(own, send(producer, 0, "aborted"));

        desk.await(desk.weft.admin().transactions().abort("t"));

        assertThat(List.of(producer.add(OUT), send(producer, 1, "more"), producer.end(true)))
                .extracting(request -> desk.errorOf(own, request))
                .containsOnly(Errors.TRANSACTION_ABORTABLE);
        assertThat(desk.errorOf(own, producer.offset(GROUP, IN, 1))).isEqualTo(forOffsets);
        desk.make(own, producer.end(false), producer.add(OUT));
        assertThat(desk.repeat(own, send(producer, 1, "again"))).isEqualTo(Errors.NONE);
        desk.make(own, producer.end(true));
        assertThat(desk.texts()).containsExactly("again");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTopicsDeletionWaitsForTheTransactionAndHoldsUpNoOther(boolean commit) {
        stageAndDeleteOld();
        desk.await(desk.weft.admin().topics().delete(IN.topic()));
        desk.await(desk.weft.admin().topics().create(IN.topic(), 3, Map.of()));
        desk.run(20_000);
        desk.restartAll();
        desk.run(20_000);
        assertThat(desk.await(desk.weft.topicsAsync())).containsExactly("in", "out");

        desk.make(desk.connect(2), producer.end(commit));
        desk.run(2_000);

        assertThat(desk.texts()).isEqualTo(commit ? List.of("checkpointed") : List.of());
        assertThat(desk.await(desk.weft.topicsAsync()).contains("old")).isEqualTo(commit);
    }

    @Test
    void aProducerThatAsksForTheDeletedTopicAgainBringsItBack() {
        stageAndDeleteOld();

        desk.await(desk.weft.admin().topics().use(List.of("old")));

        desk.make(line, producer.produce(OLD, 1, new SimpleRecord(0, new byte[1])), producer.end(true));
        assertThat(desk.texts()).containsExactly("checkpointed");
    }

    @Test
    void addingAPartitionBringsBackOnlyATopicThatTheTransactionHasWritten() {
        stageAndDeleteOld();
        desk.await(desk.weft.admin().topics().delete(IN.topic()));
        desk.run(1_000);

        assertThat(desk.errorOf(line, producer.add(IN))).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
        assertThat(desk.repeat(line, producer.add(OLD))).isEqualTo(Errors.NONE);

        desk.make(line, producer.end(true));
        assertThat(desk.await(desk.weft.topicsAsync())).containsExactly("old", "out");
    }

    @Test
    void aGroupsDeletionWaitsForATransactionThatHasOffsetsThere() {
        desk.make(desk.toGroup(), send(producer, 0, "one"), producer.offset(GROUP, IN, 1));

        CompletableFuture<Void> deleted = desk.weft.groups().deleteAsync(GROUP);
        desk.run(5_000);

        assertThat(deleted).isNotDone();
        desk.make(line, producer.end(true));
        desk.await(deleted);
        assertThat(desk.texts()).containsExactly("one");
        assertThat(desk.committed()).isEqualTo(-1L);
    }

    @Test
    void offsetsThatFindNoRoomAreTakenOnceAnotherTransactionHasEnded() {
        desk.await(desk.weft.admin().topics().create("wide", 150, Map.of()));
        ProducerEpoch other = desk.open("other");
        Connection toGroup = desk.toGroup();
        desk.make(toGroup, withLargeNotes(other));

        assertThat(desk.errorOf(toGroup, withLargeNotes(producer))).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

        desk.make(line, other.end(false));
        desk.run(2_000);
        desk.make(toGroup, withLargeNotes(producer), producer.end(true));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void offsetsThatAreSentAgainAndAgainReplaceEachOther(boolean commit) {
        desk.await(desk.weft.admin().topics().create("wide", 150, Map.of()));
        Connection toGroup = desk.toGroup();
        desk.make(toGroup, producer.offset(GROUP, IN, 5));
        for (int round = 0; round < 300; round++) {
            desk.make(toGroup, wide(producer, round, ""));
        }
        desk.restartAll();

        desk.make(desk.connect(1), producer.end(commit));
        desk.run(2_000);

        assertThat(desk.committed()).isEqualTo(commit ? 5L : -1L);
        assertThat(desk.call(desk.connect(1), ProducerEpoch.stableOffset(GROUP, new TopicPartition("wide", 149)))
                        .offset())
                .isEqualTo(commit ? 299 : -1);
    }

    private void stageAndDeleteOld() {
        desk.await(desk.weft.admin().topics().create(OLD.topic(), 1, Map.of()));
        desk.make(line, send(producer, 0, "checkpointed"), producer.produce(OLD, 0, new SimpleRecord(0, new byte[1])));
        desk.await(desk.weft.admin().topics().delete(OLD.topic()));
    }

    private static TxnOffsetCommitRequestData withLargeNotes(ProducerEpoch of) {
        return wide(of, 0, "x".repeat(4_000));
    }

    private static TxnOffsetCommitRequestData wide(ProducerEpoch of, long offset, String note) {
        TxnOffsetCommitRequestData request = of.offset(GROUP, new TopicPartition("wide", 0), 1);
        request.topics()
                .get(0)
                .setPartitions(IntStream.range(0, 150)
                        .mapToObj(index -> new TxnOffsetCommitRequestPartition()
                                .setPartitionIndex(index)
                                .setCommittedOffset(offset)
                                .setCommittedMetadata(note))
                        .toList());
        return request;
    }
}
