package io.weft.testing.kafka;

import static io.weft.testing.kafka.ProducerDesk.OUT;
import static io.weft.testing.kafka.ProducerDesk.send;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.kafka.common.Software;
import io.weft.protocol.net.Principal;
import io.weft.testing.kafka.SimTransactions.Connection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After an abort, a producer's next batches are taken at once, and those that it has given up are never committed. */
class LateBatchesTest {
    private static final TopicPartition OTHER = new TopicPartition(OUT.topic(), 1);

    private final ProducerDesk desk = new ProducerDesk();
    private ProducerEpoch producer;
    private Connection coordinator;

    @BeforeEach
    void open() {
        desk.cluster.set("shard.checkpoint.time", "2s");
        producer = desk.start().open("t");
        coordinator = connect(Software.PERHAPS_LIBRDKAFKA);
    }

    @ParameterizedTest
    @EnumSource(Software.class)
    void withNoFaultNoBatchIsRefused(Software software) {
        Connection ends = connect(software);
        Connection leader = connect(software);
        for (int round = 0; round < 6; round++) {
            desk.make(ends, producer.add(OUT));
            desk.make(leader, send(producer, 2 * round, "a" + round), send(producer, 2 * round + 1, "b" + round));
            if (round > 0) {
                desk.make(ends, producer.add(OTHER));
                desk.make(leader, producer.produce(OTHER, round - 1, record("c" + round)));
            }
            desk.make(ends, producer.end(round % 3 == 2));
        }

        assertThat(desk.texts()).containsExactly("a2", "b2", "c2", "a5", "b5", "c5");
    }

    @Test
    void aRefusalDoesNotAdmitTheNextLateBatch() {
        Connection left = abortAfterFirst(Software.PERHAPS_LIBRDKAFKA);
        Connection used = connect(Software.PERHAPS_LIBRDKAFKA);
        desk.make(used, send(producer, 1, "committed 1"));

        assertThat(desk.errorOf(left, send(producer, 1, "aborted 1"))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        assertThat(desk.errorOf(left, send(producer, 2, "aborted 2"))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);

        assertThat(left.isRetired).isTrue();
        desk.make(used, send(producer, 2, "committed 2"));
        desk.make(coordinator, producer.end(true));
        assertThat(desk.texts()).containsExactly("first", "committed 1", "committed 2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateBatchThatOvertakesTheRightOneEndsTheTransaction(boolean restarts) {
        desk.make(abortAfterFirst(Software.PERHAPS_LIBRDKAFKA), send(producer, 1, "aborted"));
        if (restarts) {
            desk.run(5_000);
            desk.restartAll();
        }

        assertNothingIsCommittedAfter(send(producer, 1, "meant"));
    }

    @Test
    void alsoIfOnlyTheBatchBehindItIsWrong() {
        desk.make(
                abortAfterFirst(Software.PERHAPS_LIBRDKAFKA), send(producer, 1, "same"), send(producer, 2, "aborted"));

        assertNothingIsCommittedAfter(send(producer, 1, "same"));
    }

    @Test
    void alsoIfItIsKafkaJssCopyOfOneThatWasAnswered() {
        desk.make(abortAfterFirst(Software.PERHAPS_KAFKAJS), send(producer, 0, "first"));

        assertNothingIsCommittedAfter(send(producer, 1, "meant"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTransactionGoesOnWhenItsFirstConnectionFails(boolean wasAnswered) {
        desk.make(abortAfterFirst(Software.PERHAPS_LIBRDKAFKA), send(producer, 1, "one"));
        Connection used = connect(Software.PERHAPS_LIBRDKAFKA);
        if (!wasAnswered) {
            desk.make(used, send(producer, 1, "one"));
        }

        desk.make(used, send(producer, 2, "two"));
        desk.make(coordinator, producer.end(true));

        assertThat(desk.texts()).containsExactly("first", "one", "two");
    }

    @Test
    void kafkaJsGoesOnAfterALateCopyHasTakenItsStreamBack() {
        Connection used = connect(Software.PERHAPS_KAFKAJS);
        Connection left = abortAfterFirst(Software.PERHAPS_KAFKAJS);
        desk.make(used, send(producer, 1, "second"));
        desk.make(coordinator, producer.end(true), producer.add(OUT), producer.end(false), producer.add(OUT));
        desk.make(left, send(producer, 0, "first"));
        assertThat(desk.errorOf(connect(Software.PERHAPS_KAFKAJS), send(producer, 2, "third")))
                .isEqualTo(Errors.TRANSACTION_ABORTABLE);

        desk.make(coordinator, producer.end(false), producer.add(OUT));
        desk.make(used, send(producer, 2, "third"));

        desk.make(coordinator, producer.end(true));
        assertThat(desk.texts()).containsExactly("first", "second", "third");
    }

    /** A proxy accepts a connection before it makes its own. kafkajs asks for no versions first, and repeats a send behind the last. */
    @Test
    void aConnectionThatIsAcceptedLateIsNotYoungForKafkaJs() {
        desk.make(coordinator, producer.add(OUT), producer.end(false), producer.add(OTHER));
        desk.run(1_000);
        Connection late = connect(Software.PERHAPS_KAFKAJS);

        for (int copy = 0; copy < 3; copy++) {
            assertThat(desk.errorOf(late, send(producer, 0, "aborted"))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        }

        desk.make(coordinator, producer.end(true));
        assertThat(desk.texts()).isEmpty();
    }

    @Test
    void kafkaJsGoesOnThroughRestartsAfterAnAbort() {
        abortAfterFirst(Software.PERHAPS_KAFKAJS);
        for (int sequence = 1; sequence <= 2; sequence++) {
            desk.run(5_000);
            desk.restartAll();
            desk.make(connect(Software.PERHAPS_KAFKAJS), send(producer, sequence, "next"));
        }

        assertThat(desk.repeat(desk.connect(1), producer.end(true))).isEqualTo(Errors.NONE);
        assertThat(desk.texts()).containsExactly("first", "next", "next");
    }

    /** librdkafka does so with a batch whose answer was lost, and that its abort has purged. */
    @Test
    void theSequenceOfAStagedBatchMayBeUsedAgainAfterItsAbort() {
        Connection old = connect(Software.PERHAPS_LIBRDKAFKA);
        desk.make(coordinator, producer.add(OUT), send(producer, 0, "purged"), producer.end(false), producer.add(OUT));

        assertThat(desk.errorOf(old, send(producer, 0, "purged"))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        desk.make(connect(Software.PERHAPS_LIBRDKAFKA), send(producer, 0, "meant"));

        desk.make(coordinator, producer.end(true));
        assertThat(desk.texts()).containsExactly("meant");
    }

    @Test
    void kafkaJsIsNotAskedToRepeatASendThatIsPartlyStaged() {
        ProduceRequestData both = send(producer, 0, "staged");
        both.topicData()
                .add(producer.produce(new TopicPartition("absent", 0), 0, record("refused"))
                        .topicData()
                        .iterator()
                        .next()
                        .duplicate());

        ProduceResponseData response = (ProduceResponseData)
                desk.call(connect(Software.PERHAPS_KAFKAJS), both).response();

        assertThat(response.responses())
                .extracting(topic ->
                        Errors.forCode(topic.partitionResponses().get(0).errorCode()))
                .containsExactly(Errors.NONE, Errors.DUPLICATE_SEQUENCE_NUMBER);
    }

    /** Commits "first", aborts a transaction, and adds the partition to the next. Returns a connection from before all that. */
    private Connection abortAfterFirst(Software software) {
        Connection old = connect(software);
        desk.make(coordinator, producer.add(OUT), send(producer, 0, "first"), producer.end(true));
        desk.make(coordinator, producer.add(OUT), producer.end(false), producer.add(OUT));
        return old;
    }

    private void assertNothingIsCommittedAfter(ProduceRequestData meant) {
        Connection used = connect(Software.PERHAPS_LIBRDKAFKA);
        SimTransactions.Answer answer = desk.call(used, meant);

        assertThat(answer.error().exception()).isNotNull().isNotInstanceOf(RetriableException.class);
        assertThat(answer.response().toString()).contains("held up");
        assertThat(desk.repeat(used, producer.end(true))).isNotEqualTo(Errors.NONE);
        assertThat(desk.texts()).containsExactly("first");
    }

    private Connection connect(Software software) {
        return desk.listener(2).new Connection(software, Principal.TRUSTED);
    }

    private static SimpleRecord record(String text) {
        return new SimpleRecord(0, text.getBytes(UTF_8));
    }
}
