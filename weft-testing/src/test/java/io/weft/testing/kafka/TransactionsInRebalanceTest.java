package io.weft.testing.kafka;

import static io.weft.testing.kafka.ProducerDesk.GROUP;
import static io.weft.testing.kafka.ProducerDesk.IN;
import static io.weft.testing.kafka.ProducerDesk.OUT;
import static io.weft.testing.kafka.ProducerDesk.send;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.kafka.common.Software;
import io.weft.protocol.net.Principal;
import io.weft.testing.kafka.SimTransactions.Answer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A rebalance aborts no transaction, and no partition's new owner goes on from an offset or a state that one may still change. */
class TransactionsInRebalanceTest {
    private static final TopicPartition OTHER = new TopicPartition(OUT.topic(), 1);

    private final ProducerDesk desk = new ProducerDesk().start();
    private ProducerEpoch producer = desk.open("t");
    private Software software = Software.JAVA;
    private String protocol = "cooperative-sticky";

    @ParameterizedTest
    @CsvSource({"JAVA,cooperative-sticky", "JAVA,stream", "PERHAPS_LIBRDKAFKA,range", "PERHAPS_KAFKAJS,RoundRobin"})
    void aMemberThatKeepsItsPartitionCommitsLongAfterAnotherHasJoined(Software client, String assignor) {
        software = client;
        protocol = assignor;
        JoinGroupResponseData slow = beginAsOwnerOf(IN, OTHER);

        CompletableFuture<JoinGroupResponseData> joining = join("");
        desk.run(100);
        slow = desk.await(join(slow.memberId()));
        JoinGroupResponseData newcomer = desk.await(joining);
        CompletableFuture<Answer> kept =
                sync(slow, Map.of(slow.memberId(), List.of(IN), newcomer.memberId(), List.of(OTHER)));
        assertThat(desk.await(sync(newcomer, Map.of())).error()).isEqualTo(Errors.NONE);
        assertThat(desk.await(kept).error()).isEqualTo(Errors.NONE);
        desk.run(3_000);

        assertCommits();
    }

    @ParameterizedTest
    @EnumSource(names = {"JAVA", "PERHAPS_LIBRDKAFKA"})
    void aSuccessorThatAsksForStableOffsetsWaitsThere(Software client) {
        software = client;
        JoinGroupResponseData frozen = beginAsOwnerOf(IN);

        assertThat(desk.await(succeed(IN)).error()).isEqualTo(Errors.NONE);
        desk.run(3_000);

        assertThat(desk.committed()).isEqualTo(Errors.UNSTABLE_OFFSET_COMMIT);
        assertCommits();
        assertThat(desk.repeat(desk.toGroup(), offsetOf(frozen, 12))).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    }

    /** The last two get a partition for which the transaction has no offset, though it may have output. */
    @ParameterizedTest
    @CsvSource({"JAVA,stream,true", "PERHAPS_KAFKAJS,RoundRobin,true", "JAVA,stream,false", "UNNAMED,range,false"})
    void anyOtherSuccessorIsAssignedOnlyOnceTheTransactionHasEnded(Software client, String assignor, boolean getsIn) {
        software = client;
        protocol = assignor;
        beginAsOwnerOf(IN, OTHER);

        CompletableFuture<Answer> assigned = succeed(getsIn ? IN : OTHER);
        desk.run(10_000);

        assertThat(assigned).isNotDone();
        assertCommits();
        assertThat(desk.await(assigned).error()).isEqualTo(Errors.NONE);
    }

    @Test
    void theWaitOutlastsAnotherRebalanceAndTheCoordinatorAndEndsWithTheTimeout() {
        protocol = "stream";
        producer = desk.open(producer, ofSeconds(60));
        beginAsOwnerOf(IN);
        JoinGroupResponseData successor = desk.await(join(""));
        sync(successor, Map.of(successor.memberId(), List.of(IN)));
        desk.run(1_000);
        successor = desk.await(join(successor.memberId()));
        CompletableFuture<Answer> assigned = sync(successor, Map.of(successor.memberId(), List.of(IN)));
        desk.run(2_000);
        assertThat(assigned).isNotDone();

        desk.restartAll();
        assigned = sync(successor, Map.of());
        desk.run(2_000);
        assertThat(assigned).isNotDone();

        assertThat(desk.await(assigned).error()).isEqualTo(Errors.NONE);
        assertThat(desk.errorOf(desk.connect(1), producer.end(true))).isEqualTo(Errors.PRODUCER_FENCED);
        assertThat(desk.committed()).isEqualTo(-1L);
        assertThat(desk.texts()).isEmpty();
    }

    @Test
    void aMemberOfAnotherHistoryIsToldToAbort() {
        TxnOffsetCommitRequestData offset =
                producer.offset(GROUP, IN, 1).setMemberId("m.1@elsewhere").setGenerationIdOrMemberEpoch(1);

        assertThat(desk.errorOf(desk.toGroup(), offset)).isEqualTo(Errors.ILLEGAL_GENERATION);
    }

    private JoinGroupResponseData beginAsOwnerOf(TopicPartition... partitions) {
        JoinGroupResponseData member = desk.await(join(""));
        desk.await(sync(member, Map.of(member.memberId(), List.of(partitions))));
        desk.make(desk.connect(1), producer.add(OUT), send(producer, 0, "count 11"));
        desk.make(desk.toGroup(), offsetOf(member, 11));
        return member;
    }

    /** Its join is answered once the earlier member's session has ended. */
    private CompletableFuture<Answer> succeed(TopicPartition partition) {
        JoinGroupResponseData successor = desk.await(join(""));
        assertThat(successor.members()).hasSize(1);
        return sync(successor, Map.of(successor.memberId(), List.of(partition)));
    }

    private void assertCommits() {
        desk.make(desk.connect(1), producer.end(true));
        assertThat(desk.texts()).containsExactly("count 11");
        assertThat(desk.committed()).isEqualTo(11L);
    }

    private TxnOffsetCommitRequestData offsetOf(JoinGroupResponseData member, long offset) {
        return producer.offset(GROUP, IN, offset)
                .setMemberId(member.memberId())
                .setGenerationIdOrMemberEpoch(member.generationId());
    }

    private CompletableFuture<JoinGroupResponseData> join(String memberId) {
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setGroupId(GROUP)
                .setMemberId(memberId)
                .setSessionTimeoutMs(6_000)
                .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE);
        request.protocols().add(new JoinGroupRequestProtocol().setName(protocol));
        return desk.toGroup().call(request).thenApply(answer -> (JoinGroupResponseData) answer.response());
    }

    private CompletableFuture<Answer> sync(JoinGroupResponseData member, Map<String, List<TopicPartition>> owners) {
        SyncGroupRequestData request = new SyncGroupRequestData()
                .setGroupId(GROUP)
                .setMemberId(member.memberId())
                .setGenerationId(member.generationId());
        owners.forEach((id, partitions) -> request.assignments()
                .add(new SyncGroupRequestAssignment()
                        .setMemberId(id)
                        .setAssignment(
                                Utils.toArray(ConsumerProtocol.serializeAssignment(new Assignment(partitions))))));
        return desk.coordinator().new Connection(software, Principal.TRUSTED).call(request);
    }
}
