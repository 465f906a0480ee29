package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** An idempotent producer that sends a batch again, at other listeners and much later. */
class KafkaRetriesTest extends OnThreeListeners {
    @AutoClose
    private Line one;

    @AutoClose
    private Line two;

    private String topic;
    private long id;

    @BeforeEach
    void connectToANewTopic(TestInfo test) throws Exception {
        topic = test.getTestMethod().orElseThrow().getName();
        cluster.create(topic, 1);
        one = line(1);
        two = line(2);
        id = newProducer(one);
    }

    /** No retry of the refused batch can fill such a gap, and sarama would go on retrying a timeout. */
    @Test
    void aRefusalExcusesNoGapInALaterEpoch() throws Exception {
        assertThat(one.append(topic, batch(id, 5, 0))).isInstanceOf(Long.class);
        assertThat(one.append(topic, batch(id, 3, 0))).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);

        for (int epoch = 6; epoch < 9; epoch++) {
            assertThat(one.append(topic, batch(id, epoch, 2))).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        }
    }

    @Test
    void aProducerThatMovesBetweenListenersGetsItsFirstOffsets() throws Exception {
        List<Object> offsets = new ArrayList<>();
        for (int sequence = 0; sequence < 40; sequence += 2) {
            offsets.add(one.append(topic, batch(id, 0, sequence)));
        }

        for (int sequence = 30; sequence < 40; sequence += 2) {
            assertThat(two.append(topic, batch(id, 0, sequence))).isEqualTo(offsets.get(sequence / 2));
        }
        assertThat(two.append(topic, batch(id, 0, 0))).isEqualTo(offsets.get(0));
        assertThat(two.append(topic, batch(id, 0, 42))).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        offsets.add(two.append(topic, batch(id, 0, 40)));
        // The first listener still believes that 40 comes next.
        offsets.add(one.append(topic, batch(id, 0, 42)));
        assertThat(two.append(topic, batch(id, 0, 42))).isEqualTo(Errors.REQUEST_TIMED_OUT);
        assertThat(two.append(topic, batch(id, 0, 42))).isEqualTo(offsets.get(21));

        assertThat(cluster.values(topic))
                .isEqualTo(IntStream.range(0, 44).mapToObj(i -> "0." + i).toList());
        assertThat(offsets)
                .isEqualTo(IntStream.range(0, 22).mapToObj(i -> 2L * i).toList());
    }

    @Test
    void aRetryThatComesManyBatchesAfterAMoveGetsItsFirstOffset() throws Exception {
        Object first = one.append(topic, batch(id, 0, 0));
        for (int sequence = 2; sequence < 60; sequence += 2) {
            appendSurely(two, topic, batch(id, 0, sequence));
        }

        assertThat(two.append(topic, batch(id, 0, 0))).isInstanceOf(Long.class).isEqualTo(first);
        assertThat(cluster.readAll(topic)).hasSize(60);
    }

    @Test
    void retriesGetTheirFirstOffsetsAfterManyMovesAndReconnects() throws Exception {
        for (int move = 0; move < 140; move++) {
            try (Line line = line(move / 2 % 3 + 1)) {
                for (int i = 0; i < 12; i++) {
                    appendSurely(line, topic, batch(id, 0, 2 * (12 * move + i)));
                }
            }
        }

        try (Line line = line(2)) {
            for (int move = 0; move < 140; move++) {
                for (int unanswered = 7; unanswered < 12; unanswered++) {
                    int sequence = 2 * (12 * move + unanswered);
                    assertThat(line.append(topic, batch(id, 0, sequence))).isEqualTo((long) sequence);
                }
            }
        }
        assertThat(cluster.readAll(topic)).hasSize(140 * 24);
    }

    @Test
    void aRetryWhoseOutcomeTheShardHasForgottenGetsItsFirstOffsetFromTheLog() throws Exception {
        List<Object> offsets = new ArrayList<>();
        try (Publisher other = cluster.weft.publisher().open()) {
            for (int sequence = 0; sequence < 40; sequence += 2) {
                offsets.add(one.append(topic, batch(id, 0, sequence)));
                IntStream.range(0, 10_000).forEach(i -> other.publish(topic, new byte[0]));
                other.flush();
            }

            for (int sequence : new int[] {0, 2, 18}) {
                assertThat(one.append(topic, batch(id, 0, sequence)))
                        .isInstanceOf(Long.class)
                        .isEqualTo(offsets.get(sequence / 2));
            }
        }
        assertThat(cluster.readAll(topic)).hasSize(200_040);
    }

    @Test
    void aPausedListenerWakesAndDuplicatesNothing() throws Exception {
        try (Line paused = line(3)) {
            long steady = newProducer(paused);
            long bumped = newProducer(paused);
            paused.append(topic, batch(steady, 0, 0));
            cluster.nodes.node(3).pause();
            try {
                paused.send(Line.produce(topic, batch(steady, 0, 2)), 9);
                paused.send(Line.produce(topic, batch(steady, 0, 4)), 9);
                paused.send(Line.produce(topic, batch(bumped, 0, 0)), 9);
                appendSurely(one, topic, batch(steady, 0, 2));
                appendSurely(one, topic, batch(steady, 0, 4));
                appendSurely(one, topic, batch(bumped, 1, 0));
            } finally {
                cluster.nodes.node(3).resume();
            }

            paused.outcome();
            paused.outcome();
            assertThat(paused.outcome()).isIn(Errors.INVALID_PRODUCER_EPOCH, Errors.REQUEST_TIMED_OUT);
            appendSurely(one, topic, batch(steady, 0, 6));
            assertThat(cluster.values(topic))
                    .containsExactly("0.0", "0.1", "0.2", "0.3", "0.4", "0.5", "1.0", "1.1", "0.6", "0.7");
        }
        cluster.nodes.awaitReady();
    }
}
