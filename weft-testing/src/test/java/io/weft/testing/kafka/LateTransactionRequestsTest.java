package io.weft.testing.kafka;

import static io.weft.testing.kafka.ProducerDesk.GROUP;
import static io.weft.testing.kafka.ProducerDesk.IN;
import static io.weft.testing.kafka.ProducerDesk.OUT;
import static io.weft.testing.kafka.ProducerDesk.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.kafka.common.Software;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.net.Principal;
import io.weft.protocol.transaction.HoldOffsets;
import io.weft.protocol.transaction.TransactionId;
import io.weft.testing.kafka.SimTransactions.Connection;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No request of one transaction acts on a later one. */
class LateTransactionRequestsTest {
    private final ProducerDesk desk = new ProducerDesk().start();
    private final ProducerEpoch producer = desk.open("t");
    private final Connection left = desk.connect(1);
    private final Connection next = desk.connect(2);

    @Test
    void aLateCommitDoesNotTearTheNextTransaction() {
        desk.make(left, producer.add(OUT), send(producer, 0, "first"));
        desk.make(next, producer.end(true), producer.add(OUT), send(producer, 1, "half"));

        assertThat(desk.errorOf(left, producer.end(true))).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

        desk.make(next, producer.end(false));
        assertThat(desk.texts()).containsExactly("first");
    }

    @Test
    void aLateAbortSparesTheNextTransaction() {
        desk.make(left, producer.add(OUT), send(producer, 0, "aborted"));
        desk.make(next, producer.end(false), producer.add(OUT));
        assertThat(desk.repeat(next, send(producer, 1, "one"))).isEqualTo(Errors.NONE);

        assertThat(desk.errorOf(left, producer.end(false))).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

        desk.make(next, send(producer, 2, "two"), producer.end(true));
        assertThat(desk.texts()).containsExactly("one", "two");
    }

    @Test
    void anEndIsTakenAtOnceOnAConnectionThatIsYoungerThanItsTransaction() {
        desk.make(left, producer.add(OUT), send(producer, 0, "one"), producer.end(true));
        Connection ofARepeat = desk.connect(3);
        desk.run(100);
        desk.make(left, producer.add(OUT), send(producer, 1, "two"));

        assertThat(desk.errorOf(ofARepeat, producer.end(true))).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        desk.make(desk.connect(3), producer.end(true));

        assertThat(desk.texts()).containsExactly("one", "two");
    }

    @Test
    void kafkaJsEndsItsTransactionOnAnyConnectionAtItsOnlyTry() {
        desk.make(left, producer.add(OUT), send(producer, 0, "one"), producer.end(true));
        desk.make(left, producer.add(OUT), send(producer, 1, "two"));
        desk.restartAll();
        desk.make(toEndAsKafkaJs(1), producer.end(true));
        Connection idle = toEndAsKafkaJs(2);
        desk.make(desk.connect(3), producer.add(OUT), send(producer, 2, "aborted"));

        desk.make(idle, producer.end(false));

        assertThat(desk.texts()).containsExactly("one", "two");
    }

    @Test
    void anEndThatAClientLikeKafkaJsHasRepeatedIsStillLate() {
        Connection held = toEndAsKafkaJs(1);
        desk.make(held, producer.add(OUT), send(producer, 0, "first"));
        desk.make(toEndAsKafkaJs(2), producer.end(true), producer.add(OUT), send(producer, 1, "half"));

        assertThat(desk.errorOf(held, producer.end(true))).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        assertThat(desk.texts()).containsExactly("first");
    }

    @Test
    void anEndThatIsMeantIsTakenOnAnotherConnectionAtTheSecondTry() {
        desk.make(left, producer.add(OUT), send(producer, 0, "one"), producer.end(true));
        desk.make(left, producer.add(OUT), send(producer, 1, "two"));

        assertThat(desk.errorOf(next, producer.end(true))).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        desk.make(next, producer.end(true));

        assertThat(desk.texts()).containsExactly("one", "two");
    }

    /** The client has had no answer to its end, and asks for the other. */
    @ParameterizedTest
    @CsvSource({"PERHAPS_LIBRDKAFKA, true", "PERHAPS_LIBRDKAFKA, false", "PERHAPS_KAFKAJS, true", "UNNAMED, false"})
    void aLateBeginningDoesNotHideHowItsTransactionEnded(Software software, boolean committed) {
        Connection held = connect(1, software);
        Connection heldOffsets = connect(3, software);
        Connection used = connect(2, software);
        desk.make(used, producer.add(OUT), send(producer, 0, "one"), producer.end(committed));
        desk.call(held, producer.add(OUT));
        desk.call(heldOffsets, producer.add(GROUP));

        for (Connection line : List.of(connect(3, software), used, held, heldOffsets)) {
            assertThat(desk.repeat(line, producer.end(!committed))).isEqualTo(Errors.INVALID_TXN_STATE);
        }
        assertThat(desk.texts()).hasSize(committed ? 1 : 0);
    }

    @Test
    void norDoesOneThatWaitedForItsConnectionToBeAccepted() {
        desk.make(next, producer.add(OUT), send(producer, 0, "one"), producer.end(true));
        desk.run(1_000);
        desk.call(connect(1, Software.PERHAPS_KAFKAJS), producer.add(OUT));

        assertThat(desk.repeat(connect(3, Software.PERHAPS_KAFKAJS), producer.end(false)))
                .isEqualTo(Errors.INVALID_TXN_STATE);
    }

    @Test
    void aBeginningIsRefusedOnlyOnAConnectionThatWasSilentAtTheLastEndAndThenCanBeAbortedAnywhere() {
        Connection other = connect(2, Software.PERHAPS_LIBRDKAFKA);
        Connection used = connect(1, Software.PERHAPS_LIBRDKAFKA);
        desk.make(used, producer.add(OUT), send(producer, 0, "one"), producer.end(true));
        desk.make(used, producer.add(OUT), producer.end(false), producer.add(GROUP), producer.end(true));

        assertThat(desk.errorOf(other, producer.add(OUT))).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        desk.make(other, producer.add(OUT));
        assertThat(desk.repeat(connect(3, Software.PERHAPS_LIBRDKAFKA), producer.end(false)))
                .isEqualTo(Errors.NONE);
    }

    @Test
    void kafkaJsIsNotRefusedThereWhenItBeginsWithOffsets() {
        Connection js = connect(2, Software.PERHAPS_KAFKAJS);
        Connection group = desk.toGroup();
        desk.make(group, producer.offset(GROUP, IN, 5));
        desk.make(left, producer.end(true));

        desk.make(js, producer.add(GROUP));
        desk.make(group, producer.offset(GROUP, IN, 9));
        desk.make(js, producer.end(true));
        assertThat(desk.committed()).isEqualTo(9L);
    }

    /** Its listener never sees the connection close. */
    @ParameterizedTest
    @ValueSource(ints = {0, 60_000})
    void aLateOpeningDoesNotFenceTheProducerThatItsRepeatOpened(int heldMs) {
        ProducerEpoch unopened = ProducerEpoch.unopened("new");
        ProducerEpoch opened = unopened.after(desk.call(next, unopened.init(Duration.ofHours(1))));
        desk.run(heldMs);

        assertThat(desk.errorOf(left, unopened.init(Duration.ofHours(1))))
                .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        desk.make(next, opened.add(OUT), send(opened, 0, "one"), opened.end(true));
    }

    @Test
    void anOpeningThatIsMeantFencesAtOnceOnANewConnectionAndAtTheSecondTryOnAnOldOne() {
        ProducerEpoch unopened = ProducerEpoch.unopened(producer.name());
        desk.run(100);
        ProducerEpoch second = unopened.after(desk.call(desk.connect(3), unopened.init(Duration.ofHours(1))));
        assertThat(desk.errorOf(next, producer.add(OUT))).isEqualTo(Errors.PRODUCER_FENCED);

        assertThat(desk.repeat(left, unopened.init(Duration.ofHours(1)))).isEqualTo(Errors.NONE);
        assertThat(desk.errorOf(next, second.add(OUT))).isEqualTo(Errors.PRODUCER_FENCED);
    }

    @Test
    void aBatchThatWasGivenUpStaysOutOfTheNextTransaction() {
        Connection unused = desk.connect(3);
        desk.make(left, producer.add(OUT), send(producer, 0, "aborted"));
        desk.make(next, producer.end(false), producer.add(new TopicPartition(OUT.topic(), 1)));

        assertThat(desk.errorOf(left, send(producer, 1, "late"))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        assertThat(desk.errorOf(unused, send(producer, 1, "late"))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);

        desk.make(next, producer.end(true));
        assertThat(desk.texts()).isEmpty();
    }

    @Test
    void aRepeatIsAcknowledgedOnlyInItsOwnTransaction() {
        desk.make(left, send(producer, 0, "a"), send(producer, 1, "b", "c"));

        assertThat(desk.call(next, send(producer, 1, "b", "c")).offset()).isEqualTo(1);
        desk.make(next, producer.end(true));
        assertThat(desk.errorOf(next, send(producer, 1, "b", "c"))).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(desk.texts()).containsExactly("a", "b", "c");
    }

    @Test
    void kafkaJsIsNotToldThatOtherRecordsUnderAUsedSequenceAreStaged() {
        Connection js = connect(1, Software.PERHAPS_KAFKAJS);
        desk.make(js, producer.add(OUT), send(producer, 0, "given up"), send(producer, 0, "given up"));

        assertThat(desk.errorOf(js, send(producer, 0, "other"))).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);

        desk.make(js, producer.end(false), producer.add(OUT));
        assertThat(desk.repeat(js, send(producer, 0, "other"))).isEqualTo(Errors.NONE);
        desk.make(js, producer.end(true));
        assertThat(desk.texts()).containsExactly("other");
    }

    @Test
    void lateOffsetsDoNotJoinTheNextTransaction() {
        Connection first = desk.toGroup();
        desk.make(first, producer.offset(GROUP, IN, 5));
        desk.make(left, producer.end(true), producer.add(GROUP), producer.end(false));
        desk.make(left, producer.add(OUT));

        assertThat(desk.errorOf(first, producer.offset(GROUP, IN, 9))).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

        desk.make(left, producer.end(true));
        assertThat(desk.committed()).isEqualTo(5L);
    }

    @Test
    void offsetsThatTheTransactionNeverEnlistedAreDropped() {
        desk.make(desk.toGroup(), producer.offset(GROUP, IN, 5));
        TransactionId id =
                desk.await(desk.weft.admin().transactions().list()).get(0).id();
        desk.make(left, producer.end(true));
        long fence = desk.await(desk.weft.groups().fenceAsync(GROUP));

        HoldOffsets.Held late = new HoldOffsets.Held(id, 0, 1, List.of(new GroupMessages.Offset("in/0", 9, "")));
        desk.await(desk.weft.groups().holdOffsetsAsync(new HoldOffsets(GROUP, fence + 1, List.of(late))));
        desk.run(2_000);

        assertThat(desk.committed()).isEqualTo(5L);
    }

    private Connection connect(int node, Software software) {
        return desk.listener(node).new Connection(software, Principal.TRUSTED);
    }

    private Connection toEndAsKafkaJs(int node) {
        return desk.listener(node).new Connection(Software.PERHAPS_KAFKAJS, Principal.TRUSTED, (short) 1);
    }
}
