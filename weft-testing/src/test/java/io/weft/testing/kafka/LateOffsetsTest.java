package io.weft.testing.kafka;

import static io.weft.testing.kafka.ProducerDesk.GROUP;
import static io.weft.testing.kafka.ProducerDesk.IN;
import static io.weft.testing.kafka.ProducerDesk.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.kafka.common.Software;
import io.weft.protocol.net.Principal;
import io.weft.testing.kafka.SimTransactions.Connection;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction's timely offsets are taken at once, and those that their producer has left behind are never committed. */
class LateOffsetsTest {
    private final ProducerDesk desk = new ProducerDesk();
    private ProducerEpoch producer;
    private Connection ends;

    @BeforeEach
    void open() {
        desk.cluster.set("shard.checkpoint.time", "2s");
        producer = desk.start().open("t");
        ends = connect(GROUP, Software.PERHAPS_LIBRDKAFKA);
    }

    @ParameterizedTest
    @EnumSource(Software.class)
    void withNoFaultNoneAreRefused(Software software) {
        Connection adds = connect(GROUP, software);
        Connection one = connect(GROUP, software);
        Connection other = connect("other", software);
        for (int round = 0; round < 6; round++) {
            desk.make(adds, producer.add(GROUP));
            desk.make(one, producer.offset(GROUP, IN, 10 * round));
            desk.make(adds, producer.add("other"), producer.add(GROUP));
            desk.make(other, producer.offset("other", IN, round));
            desk.make(one, producer.offset(GROUP, IN, 10 * round + 1));
            desk.make(adds, producer.end(round % 3 == 2));
        }

        assertThat(desk.committed()).isEqualTo(51L);
    }

    /** The held request is the first that would have been taken, with or without a refusal before it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHeldRequestDoesNotUndoLaterOffsetsOfItsTransaction(boolean followsRefusal) {
        Connection left = connect(GROUP, Software.PERHAPS_LIBRDKAFKA);
        desk.make(ends, producer.add(OUT), producer.end(false));
        if (followsRefusal) {
            assertThat(desk.errorOf(left, producer.offset(GROUP, IN, 10)))
                    .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        }
        Connection used = connect(GROUP, Software.PERHAPS_LIBRDKAFKA);
        for (int offset : List.of(10, 20)) {
            desk.make(ends, producer.add(GROUP));
            assertThat(desk.repeat(used, producer.offset(GROUP, IN, offset))).isEqualTo(Errors.NONE);
        }

        assertThat(desk.errorOf(left, producer.offset(GROUP, IN, 10))).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

        desk.make(ends, producer.end(true));
        assertThat(desk.committed()).isEqualTo(20L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thoseThatOvertakeTheMeantOnesEndTheTransaction(boolean restarts) {
        desk.make(abortAndAnnounce(Software.PERHAPS_LIBRDKAFKA), producer.offset(GROUP, IN, 9));
        if (restarts) {
            desk.run(5_000);
            desk.restartAll();
        }

        assertNothingIsCommitted(connect(GROUP, Software.PERHAPS_LIBRDKAFKA));
    }

    @Test
    void alsoIfTheAnnouncementWasRepeated() {
        Connection left = abortAndAnnounce(Software.PERHAPS_LIBRDKAFKA);
        desk.make(ends, producer.add(GROUP));
        desk.make(left, producer.offset(GROUP, IN, 9));

        assertNothingIsCommitted(connect(GROUP, Software.PERHAPS_LIBRDKAFKA));
    }

    @Test
    void thoseForTheSamePartitionsAreReplaced() {
        desk.make(abortAndAnnounce(Software.PERHAPS_LIBRDKAFKA), producer.offset(GROUP, IN, 9));

        desk.make(connect(GROUP, Software.PERHAPS_LIBRDKAFKA), producer.offset(GROUP, IN, 5));

        desk.make(ends, producer.end(true));
        assertThat(desk.committed()).isEqualTo(5L);
    }

    @Test
    void aTryAtTheWrongListenerIsNoChangeOfConnection() {
        Connection used = abortAndAnnounce(Software.JAVA);
        desk.make(used, producer.offset(GROUP, IN, 9));
        desk.make(ends, producer.add(GROUP));

        for (int node : desk.cluster.ids()) {
            if (!desk.listener(node).coordinates(GROUP)) {
                assertThat(desk.errorOf(desk.connect(node), producer.offset(GROUP, OUT, 1)))
                        .isEqualTo(Errors.NOT_COORDINATOR);
            }
        }

        desk.make(used, producer.offset(GROUP, OUT, 1), producer.end(true));
    }

    @Test
    void anotherGroupsAnnouncementAdmitsNone() {
        Connection left = connect(GROUP, Software.PERHAPS_LIBRDKAFKA);
        desk.make(ends, producer.add(GROUP), producer.end(false), producer.add("other"));

        assertThat(desk.errorOf(left, producer.offset(GROUP, IN, 9))).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }

    @Test
    void alsoOnTheSameConnectionOfKafkaJs() {
        Connection stalled = abortAndAnnounce(Software.PERHAPS_KAFKAJS);
        desk.make(stalled, producer.offset(GROUP, IN, 9));

        assertNothingIsCommitted(stalled);
    }

    @Test
    void aTransactionGoesOnIfTheAnswerToItsFirstOffsetsIsLost() {
        desk.make(abortAndAnnounce(Software.PERHAPS_LIBRDKAFKA), producer.offset(GROUP, IN, 9));

        desk.make(connect(GROUP, Software.PERHAPS_LIBRDKAFKA), producer.offset(GROUP, IN, 9));

        desk.make(ends, producer.end(true));
        assertThat(desk.committed()).isEqualTo(9L);
    }

    @Test
    void kafkaJsIsRefusedWithTheErrorThatItRetries() {
        Connection elsewhere = connect(GROUP, Software.PERHAPS_KAFKAJS);
        desk.make(ends, producer.offset(GROUP, IN, 1));

        assertThat(desk.errorOf(elsewhere, producer.offset(GROUP, IN, 2))).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
        desk.make(elsewhere, producer.offset(GROUP, IN, 2));
    }

    /** Returns a connection from before the abort. */
    private Connection abortAndAnnounce(Software software) {
        Connection old = connect(GROUP, software);
        desk.make(ends, producer.add(GROUP), producer.end(false), producer.add(GROUP));
        return old;
    }

    private void assertNothingIsCommitted(Connection used) {
        assertThat(desk.errorOf(used, producer.offset(GROUP, OUT, 1))).isEqualTo(Errors.TRANSACTION_ABORTABLE);
        assertThat(desk.repeat(used, producer.end(true))).isEqualTo(Errors.TRANSACTION_ABORTABLE);
        desk.run(3_000);
        assertThat(desk.committed()).isEqualTo(-1L);
    }

    private Connection connect(String group, Software software) {
        SimTransactions listener = desk.cluster.ids().stream()
                .map(desk::listener)
                .filter(each -> each.coordinates(group))
                .findFirst()
                .orElseThrow();
        return listener.new Connection(software, Principal.TRUSTED);
    }
}
