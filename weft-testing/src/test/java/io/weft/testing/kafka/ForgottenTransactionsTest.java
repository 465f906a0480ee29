package io.weft.testing.kafka;

import static io.weft.testing.kafka.ProducerDesk.GROUP;
import static io.weft.testing.kafka.ProducerDesk.IN;
import static io.weft.testing.kafka.ProducerDesk.OUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Lag;
import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Transaction;
import io.weft.client.Transactor;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.recovery.Site;
import io.weft.testing.sim.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The root goes back to an old log, and only later checkpoints are left. No commit outlives its transaction's messages. */
class ForgottenTransactionsTest {
    private static final List<Integer> VOTERS = List.of(1, 2, 3);
    private static final List<Integer> BROKERS = List.of(4, 5);
    private static final List<String> ORDERS =
            IntStream.range(0, 20).mapToObj(i -> "order-" + i).toList();

    private final SimCluster cluster = new SimCluster(41, 1);
    private final ProducerDesk desk = new ProducerDesk(cluster);
    private List<SimDisk.Backup> old = List.of();

    ForgottenTransactionsTest() {
        VOTERS.forEach(node -> cluster.set(node, "roles", "root,sequencer"));
        BROKERS.forEach(node -> cluster.addNode("broker"));
        desk.start();
        publish("clicks", ORDERS);
        desk.run(2_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 8})
    void aWorkerMakesTheForgottenOutputAgainAndNoOther(int doneBefore) {
        trim();
        publish(IN.topic(), ORDERS.subList(0, doneBefore));
        if (doneBefore > 0) {
            work();
        }
        publish(IN.topic(), ORDERS.subList(doneBefore, ORDERS.size()));
        copyVoters();
        work();

        goBack();

        assertThat(desk.texts()).isEqualTo(ORDERS.subList(0, doneBefore));
        work();
        assertThat(desk.texts()).isEqualTo(ORDERS);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 8})
    void kafkasOffsetsGoBackToTheLastTransactionThatIsKept(long doneBefore) {
        trim();
        publish(IN.topic(), ORDERS);
        if (doneBefore > 0) {
            commit(IN, doneBefore);
        }
        copyVoters();
        commit(IN, ORDERS.size());

        goBack();

        assertThat(offsetOf(IN)).isEqualTo(doneBefore);
    }

    @Test
    void aQuietPartitionKeepsACommitFromBeforeTheLogsStart() {
        TopicPartition quiet = new TopicPartition("quiet", 0);
        desk.await(desk.weft.admin().topics().create(quiet.topic(), 1, Map.of()));
        publish(quiet.topic(), ORDERS);
        commit(quiet, ORDERS.size());
        publish("clicks", ORDERS);
        trim();
        publish(IN.topic(), ORDERS);
        commit(IN, 8);
        copyVoters();
        commit(IN, ORDERS.size());

        goBack();

        assertThat(List.of(offsetOf(quiet), offsetOf(IN))).containsExactly(20L, 8L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommitNeverGoesBackBelowTheEarliestOffset(boolean isIdle) {
        commitBelowTheLogsStart(ORDERS.size());
        if (!isIdle) {
            commit(IN, 2L * ORDERS.size());
        }

        goBack();

        assertThat(offsetOf(IN)).isEqualTo(ORDERS.size());
        assertThat(fetchAtCommit().records()).hasSameSizeAs(ORDERS);
        assertThat(behind()).containsExactly(20L, 0L);
    }

    @Test
    void aGroupThatHadLostRecordsBeforeIsStillTold() {
        commitBelowTheLogsStart(8);

        goBack();

        assertThat(offsetOf(IN)).isEqualTo(8);
        assertThat(fetchAtCommit().error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
        assertThat(behind()).containsExactly(20L, 12L);
    }

    @Test
    void soIsOneThatLosesThemAfterTheRecovery() {
        commitBelowTheLogsStart(ORDERS.size());
        commit(IN, 2L * ORDERS.size());
        goBack();

        trim();

        assertThat(fetchAtCommit().error()).isIn(Errors.OFFSET_OUT_OF_RANGE, Errors.CORRUPT_MESSAGE);
    }

    private void commitBelowTheLogsStart(long offset) {
        publish(IN.topic(), ORDERS);
        commit(IN, offset);
        publish("clicks", ORDERS);
        trim();
        publish(IN.topic(), ORDERS);
        copyVoters();
        publish("clicks", ORDERS);
    }

    private SimFetching.Fetched fetchAtCommit() {
        return desk.await(new SimFetching(cluster, 1).connect().fetch(Map.of(IN, offsetOf(IN)), 30_000, 100))
                .get(0);
    }

    private List<Long> behind() {
        Lag lag = desk.await(desk.weft
                        .groups()
                        .lagsAsync(List.of(desk.await(desk.weft.groups().describeAsync(GROUP))), false))
                .get(GROUP);
        return List.of(lag.messages(), lag.lost());
    }

    private void publish(String topic, List<String> texts) {
        Publisher publisher = desk.await(desk.weft.publisher().openAsync());
        texts.forEach(text -> publisher.publish(topic, text.getBytes(UTF_8)));
        desk.await(publisher.closeAsync());
    }

    private void trim() {
        desk.await(desk.weft.admin().trim(cluster.status().end()));
    }

    /** Copies all input that the group has yet to read, in one transaction. */
    private void work() {
        Transactor transactor = desk.await(desk.weft.transactor("worker").openAsync());
        Reader reader = desk.await(
                desk.weft.reader().topics(IN.topic()).group("billing").openAsync());
        List<Message> input = new ArrayList<>();
        for (int polls = 0; polls < 200; polls++) {
            desk.run(10);
            input.addAll(reader.poll(Duration.ZERO));
        }
        Transaction transaction = desk.await(transactor.beginAsync(reader));
        input.forEach(message -> transaction.publish(OUT.topic(), message.value()));
        desk.await(transaction.commitAsync());
        desk.await(reader.closeAsync());
    }

    private void commit(TopicPartition partition, long offset) {
        ProducerEpoch producer = desk.open("t");
        desk.make(
                desk.connect(1),
                producer.add(OUT),
                ProducerDesk.send(producer, 0, "up to " + offset),
                producer.add(GROUP));
        desk.make(desk.toGroup(), producer.offset(GROUP, partition, offset));
        desk.make(desk.connect(1), producer.end(true));
        desk.run(2_000);
    }

    private long offsetOf(TopicPartition partition) {
        return desk.await(new SimFetching(cluster, 1).committed(GROUP, partition));
    }

    private void copyVoters() {
        desk.run(12_000);
        old = VOTERS.stream().map(node -> cluster.machine(node).disk().backUp()).toList();
    }

    /** By then later checkpoints have replaced those that the old log names. */
    private void goBack() {
        desk.run(90_000);
        Site site = new Site(cluster);
        site.killAll();
        VOTERS.forEach(node -> cluster.machine(node).disk().restore(old.get(node - 1)));
        BROKERS.forEach(node -> cluster.set(node, "accept.root.loss", "true"));
        cluster.ids().forEach(cluster::start);
        cluster.awaitStatus("segments are lost", report -> report.waitingFor().contains("lost all their copies"));
        desk.run(15_000);
        desk.await(desk.await(cluster.client("operator").admin().planRecovery(work -> {}))
                .accept());
        cluster.awaitStatus("it goes on", Status.Report::ready);
        desk.listen();
    }
}
