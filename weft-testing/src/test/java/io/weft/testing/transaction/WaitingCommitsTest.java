package io.weft.testing.transaction;

import static io.weft.testing.transaction.Desk.bytes;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Transaction;
import io.weft.client.Transactor;
import io.weft.protocol.transaction.TransactionMessages.CommittedRun;
import io.weft.testing.cluster.SimCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit waits for the copies and the room that a publish would need. */
class WaitingCommitsTest {
    private final Desk desk = new Desk();
    private final SimCluster cluster = desk.cluster;

    @Test
    void aCommitWaitsPastItsTimeoutUntilItsMessagesHaveTheirCopiesAgain() {
        List<Integer> brokers = startWithTwoBrokers();
        Transactor transactor =
                desk.await(desk.weft.transactor("t").timeout(ofSeconds(12)).openAsync());
        Transaction open = desk.stage(transactor, "one");
        destroy(brokers.get(0));
        List<Long> segments = desk.pinnedSegments();

        CompletableFuture<CommittedRun> commit = open.commitAsync();
        desk.run(20_000);
        assertThat(commit).isNotDone();
        cluster.start(cluster.addNode("broker"));
        desk.await(commit);

        assertNewestBrokerHas(segments);
    }

    @Test
    void aCommitThatCannotWaitAnyLongerNamesTheRepair() {
        List<Integer> brokers = startWithTwoBrokers();
        Transaction open = desk.stage(desk.transactor("t"), "one");
        destroy(brokers.get(0));

        desk.assertAborted(open.commitAsync(), "waits for their repair");
    }

    @Test
    void itsRepairDoesNotWaitForTheBrokerToComeBack() {
        cluster.set("repair.delay", "1h");
        List<Integer> brokers = startWithTwoBrokers();
        Transaction open = desk.stage(desk.transactor("t"), "one");
        cluster.start(cluster.addNode("broker"));
        destroy(brokers.get(0));
        List<Long> segments = desk.pinnedSegments();

        desk.await(open.commitAsync());

        assertNewestBrokerHas(segments);
    }

    /** Together they have more entries than the voters' files take. With no pause, they come before anybody has noticed. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5_000})
    void largeCommitsOnFullDisksWaitForATrim(int pauseMs) {
        cluster.set("shard.gather.batches", "0")
                .set("disk.reserved.bytes", "256KiB")
                .set("segment.bytes", "4MiB");
        desk.start();
        IntStream.range(0, 7).forEach(round -> desk.publishKilobytes(5_000));
        long lastOld = desk.publishKilobytes(5_000);
        List<Transaction> open = new ArrayList<>();
        IntStream.range(0, 24).forEach(number -> open.add(stageSingly("t" + number, 20_000)));
        desk.run(2_000);
        cluster.machines().forEach(machine -> machine.disk().takeAllFreeSpace(true));
        desk.run(pauseMs);

        List<CompletableFuture<CommittedRun>> commits =
                open.stream().map(Transaction::commitAsync).toList();
        desk.run(15_000);

        assertThat(commits).anyMatch(commit -> !commit.isDone());
        assertThat(cluster.status().waitingFor()).contains("disk space");
        cluster.machines().forEach(machine -> machine.disk().takeAllFreeSpace(false));
        desk.await(desk.weft.admin().trim(lastOld + 1));
        // The guard against pins that fill a disk has aborted a few.
        int committed = commits.stream()
                .mapToInt(commit ->
                        desk.await(commit.thenApply(CommittedRun::messages).exceptionally(aborted -> 0)))
                .sum();
        assertThat(committed).isGreaterThanOrEqualTo(4 * 20_000);
        assertThat(cluster.status().end()).isEqualTo(lastOld + 1 + committed);
    }

    private Transaction stageSingly(String name, int batches) {
        Transactor transactor = desk.await(desk.weft
                .transactor(name)
                .timeout(ofHours(1))
                .batchBytes(64)
                .bufferBytes(64 << 20)
                .openAsync());
        Transaction transaction = desk.await(transactor.beginAsync());
        for (int i = 0; i < batches; i++) {
            transaction.publish("out", bytes("key" + i), new byte[70]);
            desk.run(i % 500 == 0 ? 50 : 0);
        }
        return transaction;
    }

    private List<Integer> startWithTwoBrokers() {
        cluster.ids().forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        List<Integer> brokers = List.of(cluster.addNode("broker"), cluster.addNode("broker"));
        desk.start();
        return brokers;
    }

    private void assertNewestBrokerHas(List<Long> segments) {
        assertThat(segments)
                .isNotEmpty()
                .allSatisfy(segment -> assertThat(cluster.machine(6).disk().paths())
                        .anyMatch(path -> path.matches(".*/0*" + segment + "\\D.*")));
        assertThat(desk.texts()).containsExactly("one");
    }

    private void destroy(int broker) {
        cluster.machine(broker).cutPower();
        cluster.machine(broker).disk().wipe();
        desk.run(5_000);
    }
}
