package io.weft.testing.kafka;

import static io.weft.testing.kafka.ProducerDesk.GROUP;
import static io.weft.testing.kafka.ProducerDesk.IN;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.kafka.SimTransactions.Answer;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No thread of Streams gets a task whose changelog a thread that has left may still add to. That transaction need have no offsets. */
class StreamsTakeoverTest {
    private static final UUID PROCESS = new UUID(7, 7);
    private static final String CHANGELOG = GROUP + "-timers-changelog";

    private final ProducerDesk desk = new ProducerDesk().start();
    private ProducerEpoch firstThread;

    @BeforeEach
    void open() {
        desk.await(desk.weft.admin().topics().create(CHANGELOG, 2, Map.of()));
        firstThread = desk.open(GROUP + "-" + PROCESS + "-1");
    }

    @ParameterizedTest
    @CsvSource({"true,false", "false,false", "true,true"})
    void theSuccessorWaitsForTheTransactionsEnd(boolean commits, boolean restarts) {
        stage(new TopicPartition(CHANGELOG, 0));
        JoinGroupResponseData successor = join(2);
        CompletableFuture<Answer> assigned = sync(successor);
        desk.run(2_000);
        if (restarts) {
            desk.restartAll();
            assigned = sync(successor);
            desk.run(2_000);
        }
        assertThat(assigned).isNotDone();

        desk.make(desk.connect(1), firstThread.end(commits));

        assertThat(desk.await(assigned).error()).isEqualTo(Errors.NONE);
    }

    /** A member commits nothing during a rebalance, so it would wait for itself. */
    @ParameterizedTest
    @CsvSource({"1," + CHANGELOG + ",0", "2," + CHANGELOG + ",1", "2,out,0"})
    void nobodyWaitsForAMemberOrAnotherTaskOrOutput(int thread, String topic, int partition) {
        stage(new TopicPartition(topic, partition));

        CompletableFuture<Answer> assigned = sync(join(thread));
        desk.run(1_000);

        assertThat(assigned).isCompletedWithValueMatching(answer -> answer.error() == Errors.NONE);
    }

    @Test
    void aThreadThatStartsAgainDoesNotWaitForItsOwnTransaction() {
        stage(new TopicPartition(CHANGELOG, 0));
        desk.make(desk.toGroup(), firstThread.offset(GROUP, IN, 1));

        JoinGroupResponseData restarted = join(1);
        CompletableFuture<Answer> assigned = sync(restarted);
        desk.run(2_000);

        assertThat(assigned).isCompletedWithValueMatching(answer -> answer.error() == Errors.NONE);
        assertThat(desk.errorOf(desk.connect(1), firstThread.end(true))).isEqualTo(Errors.PRODUCER_FENCED);
        assertThat(desk.committed()).isEqualTo(-1L);

        firstThread = desk.open(firstThread.name());
        stage(new TopicPartition(CHANGELOG, 0));
        desk.await(sync(join(1, restarted.memberId())));
        desk.make(desk.connect(1), firstThread.end(true));
    }

    private void stage(TopicPartition partition) {
        desk.make(desk.connect(1), firstThread.produce(partition, 0, new SimpleRecord(0, new byte[1])));
    }

    private JoinGroupResponseData join(int thread) {
        return join(thread, "");
    }

    private JoinGroupResponseData join(int thread, String memberId) {
        ByteBuffer data = ByteBuffer.allocate(24)
                .putInt(11)
                .putInt(11)
                .putLong(PROCESS.getMostSignificantBits())
                .putLong(PROCESS.getLeastSignificantBits())
                .flip();
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setGroupId(GROUP)
                .setMemberId(memberId)
                .setSessionTimeoutMs(60_000)
                .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE);
        request.protocols()
                .add(new JoinGroupRequestProtocol()
                        .setName("stream")
                        .setMetadata(Utils.toArray(
                                ConsumerProtocol.serializeSubscription(new Subscription(List.of(IN.topic()), data)))));
        SimTransactions.Connection line = desk.toGroup().named("app-StreamThread-" + thread + "-consumer");
        return (JoinGroupResponseData) desk.call(line, request).response();
    }

    private CompletableFuture<Answer> sync(JoinGroupResponseData member) {
        SyncGroupRequestAssignment task = new SyncGroupRequestAssignment()
                .setMemberId(member.memberId())
                .setAssignment(Utils.toArray(ConsumerProtocol.serializeAssignment(new Assignment(List.of(IN)))));
        return desk.toGroup()
                .call(new SyncGroupRequestData()
                        .setGroupId(GROUP)
                        .setMemberId(member.memberId())
                        .setGenerationId(member.generationId())
                        .setAssignments(List.of(task)));
    }
}
