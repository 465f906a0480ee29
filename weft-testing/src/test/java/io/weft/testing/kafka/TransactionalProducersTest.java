package io.weft.testing.kafka;

import static io.weft.testing.kafka.ProducerDesk.GROUP;
import static io.weft.testing.kafka.ProducerDesk.IN;
import static io.weft.testing.kafka.ProducerDesk.OUT;
import static io.weft.testing.kafka.ProducerDesk.send;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Gateway;
import io.weft.kafka.common.Software;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.transaction.ProducerMessages;
import io.weft.testing.formats.StoredCluster;
import io.weft.testing.kafka.SimTransactions.Answer;
import io.weft.testing.kafka.SimTransactions.Connection;
import io.weft.testing.recovery.Site;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Epochs, limits, forgetting, restores and upgrades of Kafka's transactional producers. */
class TransactionalProducersTest {
    private final ProducerDesk desk = new ProducerDesk();

    @Test
    void anIdBeginsAtEpochZeroAndEachOpenFencesTheOneBefore() {
        ProducerEpoch first = desk.start().open("t");
        Connection line = desk.connect(2);
        desk.make(line, first.add(OUT), send(first, 0, "fenced"));

        ProducerEpoch second = desk.open("t");

        assertThat(first.epoch()).isZero();
        assertThat(second).isEqualTo(new ProducerEpoch("t", first.id(), (short) 1));
        assertThat(desk.errorOf(line, send(first, 1, "more"))).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
        assertThat(desk.errorOf(line, first.end(true))).isEqualTo(Errors.PRODUCER_FENCED);
        assertThat(desk.errorOf(line, first.init(ofSeconds(1)))).isEqualTo(Errors.PRODUCER_FENCED);
        desk.make(line, send(second, 0, "kept"), second.end(true));
        assertThat(desk.texts()).containsExactly("kept");
    }

    @Test
    void aProducerThatRaisesItsOwnEpochMayRepeatThat() {
        ProducerEpoch first = desk.start().open("t");

        ProducerEpoch second = desk.open(first, ofSeconds(1));

        assertThat(second.epoch()).isEqualTo((short) 1);
        assertThat(desk.open(first, ofSeconds(1))).isEqualTo(second);
    }

    @Test
    void anOffsetIsThePartitionsEndPlusWhatTheTransactionHasThere() {
        ProducerEpoch one = desk.start().open("one");
        ProducerEpoch other = desk.open("other");
        Connection line = desk.connect(1);

        assertThat(desk.call(line, send(one, 0, "c", "d")).offset()).isEqualTo(0);
        desk.make(line, send(other, 0, "a", "b"), other.end(true));
        assertThat(desk.call(line, send(one, 2, "e")).offset()).isEqualTo(4);
        desk.make(line, one.end(true));
        assertThat(desk.call(line, send(one, 3, "f")).offset()).isEqualTo(5);
        assertThat(desk.texts()).containsExactly("a", "b", "c", "d", "e");
    }

    @Test
    @ExpectedToFail("journal/bugs/kafka-transactional-send-told-low-offset.md")
    void aSendToASharedPartitionIsToldItsOffsetOrNone() {
        ProducerEpoch one = desk.start().open("one");
        ProducerEpoch other = desk.open("other");
        Connection line = desk.connect(1);

        long told = desk.call(line, send(one, 0, "second")).offset();
        desk.make(line, send(other, 0, "first"), other.end(true), one.end(true));

        assertThat(told).isIn(-1L, (long) desk.texts().indexOf("second"));
    }

    @Test
    void afterATimeoutNoPartOfTheTransactionIsCommittedAndAnAbortLetsItsProducerGoOn() {
        ProducerEpoch producer = desk.start().open(ProducerEpoch.unopened("t"), ofSeconds(2));
        Connection line = desk.connect(1);
        desk.make(line, producer.add(OUT), send(producer, 0, "slow"));
        desk.run(3_000);

        Answer refused = desk.call(line, send(producer, 1, "rest"));
        assertThat(refused.error()).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
        assertThat(refused.response().toString()).contains("timeout");
        assertThat(desk.errorOf(line, producer.end(true))).isEqualTo(Errors.PRODUCER_FENCED);

        desk.make(line, producer.end(false), producer.add(OUT));
        assertThat(desk.repeat(line, send(producer, 1, "quick"))).isEqualTo(Errors.NONE);
        desk.make(line, producer.end(true));
        assertThat(desk.texts()).containsExactly("quick");
    }

    @Test
    void aCommitIsResumedAfterARestartWithOnlyTheIdAndMayBeRepeated() {
        desk.cluster.set("shard.checkpoint.time", "2s");
        ProducerEpoch producer = desk.start().open("flink-0-1");
        desk.make(desk.connect(1), send(producer, 0, "one"));
        desk.make(desk.toGroup(), producer.offset(GROUP, IN, 7));
        desk.run(5_000);
        desk.restartAll();
        assertThat(desk.committed()).isEqualTo(Errors.UNSTABLE_OFFSET_COMMIT);

        desk.make(desk.connect(2), send(producer, 1, "two"), producer.end(true));
        desk.restartAll();
        desk.make(desk.connect(3), producer.end(true));

        assertThat(desk.texts()).containsExactly("one", "two");
        assertThat(desk.committed()).isEqualTo(7L);
    }

    @Test
    void anAbortAfterACommitFailsUnlessAnotherTransactionHasBegun() {
        ProducerEpoch producer = desk.start().open("t");
        Supplier<Connection> sarama =
                () -> desk.listener(1).new Connection(Software.SARAMA_OR_PYTHON, Principal.TRUSTED);
        desk.make(sarama.get(), producer.add(OUT), send(producer, 0, "one"), producer.end(true));

        assertThat(desk.errorOf(sarama.get(), producer.end(false))).isEqualTo(Errors.INVALID_TXN_STATE);

        desk.make(sarama.get(), producer.add(OUT));
        desk.restartAll();
        assertThat(desk.repeat(sarama.get(), producer.end(false))).isEqualTo(Errors.NONE);
        assertThat(desk.errorOf(sarama.get(), producer.end(true))).isEqualTo(Errors.INVALID_TXN_STATE);
    }

    @Test
    void offsetsTakeEffectInTheOrderInWhichTheyWereWritten() {
        ProducerEpoch earlier = desk.start().open("earlier");
        ProducerEpoch later = desk.open("later");
        ProducerEpoch overridden = desk.open("overridden");
        Connection line = desk.toGroup();
        desk.make(line, earlier.offset(GROUP, IN, 1), later.offset(GROUP, IN, 2), later.end(true), earlier.end(true));
        assertThat(desk.committed()).isEqualTo(2L);

        OffsetCommitRequestData plain = new OffsetCommitRequestData()
                .setGroupId(GROUP)
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName(IN.topic())
                        .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(4)))));
        desk.make(line, overridden.offset(GROUP, IN, 3), plain, overridden.end(true));

        assertThat(desk.committed()).isEqualTo(4L);
    }

    @Test
    void aForgottenIdsCommitIsGrantedOnlyIfItWasIssuedAndNothingOfItWasAborted() {
        desk.cluster.set("name.expiry", "20m").set("shard.checkpoint.time", "30s");
        ProducerEpoch clean = desk.start().open("clean");
        ProducerEpoch late = desk.open(ProducerEpoch.unopened("late"), ofSeconds(1));
        desk.make(desk.connect(1), send(clean, 0, "kept"), clean.end(true), send(late, 0, "timed out"));
        desk.run(Duration.ofMinutes(23).toMillis());
        desk.restartAll();
        Connection line = desk.connect(1);

        assertThat(desk.errorOf(line, clean.add(OUT))).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
        desk.make(line, clean.end(true));
        assertThat(desk.errorOf(line, late.end(true))).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
        ProducerEpoch neverIssued = new ProducerEpoch("clean", clean.id() + (1L << 40), (short) 0);
        assertThat(desk.errorOf(line, neverIssued.end(true))).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
    }

    @Test
    void idsThatWereUsedOnceMakeRoomForNewOnes() {
        desk.cluster.set("shards", "1").machines().forEach(node -> node.limitMemory(MemoryUse.TRANSACTIONS, 16 << 10));
        ProducerEpoch lasting = desk.start().open("lasting");
        Connection line = desk.connect(1);
        desk.make(line, lasting.add(OUT), lasting.end(true), lasting.add(OUT), lasting.end(true));
        List<ProducerEpoch> used = new ArrayList<>();
        for (int checkpoint = 0; checkpoint < 20; checkpoint++) {
            ProducerEpoch producer = desk.open("flink-" + checkpoint);
            desk.make(line, send(producer, 0, "x"), producer.end(true));
            used.add(producer);
            desk.run(4_000);
        }

        assertThat(desk.errorOf(line, used.get(0).add(OUT))).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
        used.forEach(producer -> desk.make(desk.connect(2), producer.end(true)));
        desk.make(line, lasting.add(OUT), send(lasting, 0, "x"), lasting.end(true));
        assertThat(desk.texts()).hasSize(21);
    }

    @Test
    void smallBatchesOfALongTransactionAreAnsweredLaterUnlessTheyComeOneAtATime() {
        ProducerEpoch producer = desk.start().open("t");
        Connection line = desk.connect(1);
        int sent = 0;
        while (sent < 13_000) {
            List<CompletableFuture<Answer>> window = new ArrayList<>();
            while (window.size() < 500) {
                window.add(line.call(send(producer, sent++, "x")));
            }
            window.forEach(answer -> assertThat(desk.await(answer).error()).isEqualTo(Errors.NONE));
        }

        CompletableFuture<Answer> alone = line.call(send(producer, sent, "x"));
        CompletableFuture<Answer> small = line.call(send(producer, sent + 1, "x"));
        CompletableFuture<Answer> full = line.call(send(producer, sent + 2, "x".repeat(10_000)));
        desk.run(300);

        assertThat(List.of(alone, small, full))
                .extracting(CompletableFuture::isDone)
                .containsExactly(true, false, true);
        assertThat(desk.await(small).offset()).isEqualTo(sent + 1);
    }

    @Test
    void aListenerThatHasRunThroughARecoveryFencesOldProducersAndOpensNewOnes() {
        desk.cluster.ids().forEach(id -> desk.cluster.set(id, "roles", "root,sequencer"));
        List<Integer> brokers = List.of(desk.cluster.addNode("broker"), desk.cluster.addNode("broker"));
        ProducerEpoch old = desk.start().open("t");
        desk.make(desk.connect(1), send(old, 0, "lost"), old.end(true));
        for (int broker : brokers) {
            desk.cluster.machine(broker).cutPower();
            desk.cluster.machine(broker).disk().wipe();
        }
        brokers.forEach(desk.cluster::start);
        desk.cluster.awaitStatus(
                "the loss is known", report -> report.waitingFor().contains("weft admin recover"));
        KafkaOffsetsTest.recover(desk.cluster);
        desk.cluster.awaitHealthy();
        desk.run(2_000);

        Connection line = desk.connect(1);
        assertThat(desk.errorOf(line, old.end(true))).isEqualTo(Errors.PRODUCER_FENCED);
        ProducerEpoch again = desk.open("t");
        desk.make(line, send(again, 0, "afterwards"), again.end(true));
    }

    @Test
    void aRestoreConfirmsNoCommitThatItHasLost() {
        ProducerEpoch open = desk.start().open("open");
        desk.make(desk.toGroup(), send(open, 0, "lost"), open.offset(GROUP, IN, 1));
        Site site = new Site(desk.cluster);
        site.backUp("backup");
        ProducerEpoch unknown = desk.open("unknown");
        desk.make(desk.connect(1), open.end(true), send(unknown, 0, "lost too"), unknown.end(true));

        site.wipeAll();
        site.restore("backup", 1, 2, 3);
        site.restartAll();
        desk.listen();

        Connection line = desk.connect(1);
        ProducerEpoch again = desk.open("unknown");
        for (ProducerEpoch old : List.of(open, unknown)) {
            assertThat(desk.errorOf(line, old.end(true))).isEqualTo(Errors.PRODUCER_FENCED);
            assertThat(desk.errorOf(line, old.init(ofSeconds(1)))).isEqualTo(Errors.PRODUCER_FENCED);
        }
        assertThat(desk.open("open").id()).isNotEqualTo(open.id());
        desk.make(line, send(again, 0, "afterwards"), again.end(true));
        assertThat(desk.texts()).containsExactly("afterwards");
        assertThat(desk.committed()).isEqualTo(-1L);
    }

    @Test
    void anIdBelongsToItsFirstUser() {
        ProducerEpoch producer = desk.start().open("t");
        Connection other = desk.listener(1).new Connection(Software.JAVA, new Writer(7));

        for (ApiMessage request : List.of(
                ProducerEpoch.unopened("t").init(ofSeconds(1)),
                ProducerEpoch.unopened("__weft_t").init(ofSeconds(1)),
                producer.add(OUT),
                send(producer, 0, "x"),
                producer.end(true))) {
            assertThat(desk.errorOf(other, request)).isEqualTo(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
        }
        assertThat(desk.errorOf(other, producer.add(GROUP))).isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED);
        desk.cluster.clientMachine("user").actAs(new Writer(7));
        ProducerMessages.Claim forged = new ProducerMessages.Claim("t", 0, producer.id(), 0);
        assertThatThrownBy(() -> desk.await(Gateway.ask(
                        desk.cluster.client("user"),
                        new ProducerMessages.CheckProducer(forged, false, 0, List.of(), ""))))
                .hasMessageContaining("only a Kafka listener");
    }

    @Test
    void namesAndTimeoutsAreChecked() {
        Connection line = desk.start().connect(1);

        for (String name : List.of("", "a\nb", "x".repeat(256))) {
            assertThat(desk.errorOf(line, ProducerEpoch.unopened(name).init(ofSeconds(1))))
                    .isEqualTo(Errors.INVALID_REQUEST);
        }
        for (Duration timeout : List.of(Duration.ZERO, Duration.ofDays(2))) {
            assertThat(desk.errorOf(line, ProducerEpoch.unopened("t").init(timeout)))
                    .isEqualTo(Errors.INVALID_TRANSACTION_TIMEOUT);
        }
    }

    @Test
    void producersWaitForTheEndOfAnUpgrade() throws IOException {
        ProducerDesk old =
                new ProducerDesk(StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("c8f3c50e.zip"))));
        old.cluster.machine(3).speakRelease(5);
        old.cluster.ids().forEach(old.cluster::start);
        old.cluster.awaitHealthy();
        old.listen();
        assertThat(old.errorOf(old.connect(1), ProducerEpoch.unopened("t").init(ofSeconds(1))))
                .isEqualTo(Errors.UNSUPPORTED_VERSION);

        old.cluster.stop(3);
        old.cluster.machine(3).speakRelease(io.weft.protocol.net.Connection.RELEASE);
        old.cluster.start(3);
        old.run(10_000);
        old.await(old.weft.admin().topics().create(OUT.topic(), 1, Map.of()));
        ProducerEpoch producer = old.open("t");
        old.make(old.connect(2), send(producer, 0, "one"), producer.end(true));

        assertThat(old.texts()).containsExactly("one");
    }

    private record Writer(long id) implements Principal {
        @Override
        public boolean may(Right right, String name) {
            return right == Right.PUBLISH;
        }

        @Override
        public boolean mayAll(Right right) {
            return false;
        }
    }
}
