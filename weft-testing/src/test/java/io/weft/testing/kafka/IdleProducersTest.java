package io.weft.testing.kafka;

import static io.weft.testing.kafka.ProducerDesk.OUT;
import static io.weft.testing.kafka.ProducerDesk.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.memory.MemoryUse;
import io.weft.testing.kafka.SimTransactions.Connection;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What transactional producers keep between their transactions, and after their ids are forgotten. */
class IdleProducersTest {
    private static final int PARTITIONS = 40;

    private final ProducerDesk desk = new ProducerDesk();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void finishedJobsMakeRoomAndOneThatWasOnlyIdleGoesOnExactly(boolean restarts) {
        startWithMemory(64 << 10);
        desk.await(desk.weft.admin().topics().create("wide", PARTITIONS, Map.of()));
        ProducerEpoch idle = desk.open("idle");
        Connection line = desk.connect(1);
        desk.make(line, idle.add(OUT), send(idle, 0, "a"), idle.end(true));
        desk.make(line, idle.add(OUT), send(idle, 1, "b"), idle.end(true));

        for (int job = 0; job < 12; job++) {
            desk.run(2_000);
            runJob(desk.open("job-" + job));
        }
        if (restarts) {
            desk.restartAll();
            line = desk.connect(1);
        }

        desk.make(line, idle.end(true), idle.add(OUT));
        assertThat(desk.errorOf(desk.connect(2), send(idle, 0, "a"))).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        desk.make(line, send(idle, 2, "c"), idle.end(true));
        assertThat(desk.texts()).containsExactly("a", "b", "c");
    }

    @Test
    void aCheckpointGetsItsNextIdWhileItsBatchesTakeNearlyAllMemory() {
        startWithMemory(64 << 10);
        ProducerEpoch first = desk.open("task-0-1");
        Connection line = desk.connect(1);
        for (int sequence = 0; sequence < 560; sequence++) {
            desk.make(line, send(first, sequence, "x"));
        }

        ProducerEpoch next = desk.open("task-0-2");

        desk.make(line, first.end(true), send(next, 0, "x"), next.end(true));
        assertThat(desk.texts()).hasSize(561);
    }

    @Test
    void aForgottenIdsCommitIsConfirmedIfOnlyAnEarlierEpochWasAborted() {
        desk.cluster.set("name.expiry", "1m").set("shard.checkpoint.time", "5s");
        ProducerEpoch committed = desk.start().open("pooled");
        desk.make(desk.connect(1), send(committed, 0, "first"), committed.end(true));
        ProducerEpoch crashed = desk.open("pooled");
        desk.make(desk.connect(1), send(crashed, 0, "aborted"));
        ProducerEpoch saved = desk.open("pooled");
        desk.make(desk.connect(1), send(saved, 0, "saved"), saved.end(true));
        desk.run(10_000);
        desk.restartAll();
        desk.run(100_000);
        desk.restartAll();
        Connection line = desk.connect(1);

        assertThat(desk.errorOf(line, saved.add(OUT))).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
        desk.make(line, saved.end(true));
        assertThat(desk.errorOf(line, crashed.end(true))).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
        assertThat(desk.errorOf(line, committed.end(true))).isEqualTo(Errors.PRODUCER_FENCED);
        assertThat(desk.texts()).containsExactly("first", "saved");
    }

    private void startWithMemory(int bytes) {
        desk.cluster.set("shards", "1").set("shard.checkpoint.time", "5s");
        desk.cluster.machines().forEach(node -> node.limitMemory(MemoryUse.TRANSACTIONS, bytes));
        desk.start();
    }

    private void runJob(ProducerEpoch job) {
        Connection line = desk.connect(2);
        for (int sequence = 0; sequence < 2; sequence++) {
            desk.make(line, job.add(new TopicPartition("wide", 0)));
            for (int index = 0; index < PARTITIONS; index++) {
                desk.make(
                        line,
                        job.produce(new TopicPartition("wide", index), sequence, new SimpleRecord(0, new byte[1])));
            }
            desk.make(line, job.end(true));
        }
    }
}
