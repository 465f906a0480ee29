package io.weft.testing.transaction;

import static io.weft.testing.transaction.Desk.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.PlannedRecovery;
import io.weft.client.Transaction;
import io.weft.client.TransactionAbortedException;
import io.weft.client.Transactor;
import io.weft.core.store.StoredCopies;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.transaction.TransactionId;
import io.weft.protocol.transaction.TransactionMessages.CommittedRun;
import io.weft.protocol.transaction.TransactionMessages.EndTransaction;
import io.weft.testing.recovery.Site;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of an open transaction's segments and topics amid trims, repairs, deletions, restores and full disks. */
class PinnedSegmentsTest {
    private static final int KILOBYTES = 2_000;

    private final Desk desk = new Desk();

    @Test
    void trimsAndALostDiskLeaveWhatIsStagedAndTakeItAfterItsCommit() {
        Transaction open = desk.start().stageKilobytes(transactor(), KILOBYTES);
        List<Long> pinned = pinnedSegments();
        long start = trimAll();
        for (int node : desk.cluster.ids()) {
            desk.cluster.machine(node).cutPower();
            desk.cluster.machine(node).disk().wipe();
            desk.cluster.start(node);
            desk.run(5_000);
            desk.cluster.awaitHealthy();
        }

        desk.await(open.commitAsync());
        desk.run(5_000);

        assertThat(desk.log(start)).hasSize(KILOBYTES);
        trimAll();
        assertThat(desk.withFiles(pinned)).isEmpty();
    }

    @Test
    void anAbortFreesTheSegmentsThatHoldNothingElseWithNoTrim() {
        Transaction open = desk.start().stageKilobytes(transactor(), KILOBYTES);
        List<Long> pinned = pinnedSegments();

        desk.await(open.abortAsync());
        desk.run(5_000);

        assertThat(desk.withFiles(pinned)).isEmpty();
    }

    @Test
    void aSegmentStaysUntilItsLastTransactionHasEnded() {
        desk.cluster.set("segment.bytes", "16KiB");
        desk.start();
        List<Transaction> open = IntStream.range(0, 12)
                .mapToObj(number -> desk.stage(desk.transactor("t" + number), "m" + number))
                .toList();
        desk.restartAll();
        open.subList(0, 11).forEach(transaction -> desk.await(transaction.commitAsync()));
        long start = trimAll();

        desk.await(open.get(11).commitAsync());
        desk.run(5_000);

        assertThat(Desk.texts(desk.log(start))).containsExactly("m11");
    }

    @Test
    void stagedBytesTrimNoAcknowledgedMessage() {
        desk.cluster.set("retention.bytes", "512KiB");
        desk.start().publish("plain", List.of("kept"));

        Transaction open = desk.stageKilobytes(transactor(), KILOBYTES);
        desk.run(10_000);

        assertThat(desk.texts()).containsExactly("kept");
        desk.await(open.commitAsync());
        desk.cluster.awaitStatus("the committed bytes count", report -> report.start() > 0);
    }

    @ParameterizedTest
    @CsvSource({"true, 100", "false, 100", "true, 150", "false, 150"})
    void oldBytesBesideALongTransactionDoNotCountAsNew(boolean trimsFirst, int turns) {
        desk.cluster.set("retention.bytes", "512KiB");
        Transaction open = desk.start().stage(desk.transactor("t"), "first");
        long last = 0;
        for (int turn = 0; turn < turns; turn++) {
            last = desk.publishKilobytes(60);
            open.publish("plain", bytes("small"));
            desk.run(200);
        }
        if (trimsFirst) {
            desk.await(desk.weft.admin().trim(last));
        }
        long recent = desk.publish("plain", List.of("recent"));
        List<Long> pinned = pinnedSegments();

        desk.await(open.commitAsync());
        desk.run(10_000);
        desk.restartAll();
        desk.publishKilobytes(300);
        desk.run(10_000);

        assertThat(desk.cluster.status().start()).isBetween(last / 2, trimsFirst ? last : last - 100);
        assertThat(Desk.texts(desk.log(recent))).startsWith("recent", "first").hasSize(302 + turns);
        desk.publishKilobytes(4_000);
        desk.run(10_000);
        assertThat(desk.withFiles(pinned)).isEmpty();
    }

    @Test
    void retentionCountsFromTheCommit() {
        desk.cluster.set("retention.time", "20s");
        Transaction open = desk.start().stage(desk.transactor("t"), "slow");
        desk.publishKilobytes(300);
        desk.run(40_000);

        long position = desk.await(open.commitAsync()).firstPosition();
        desk.run(10_000);

        assertThat(desk.cluster.status().start()).isEqualTo(position);
        assertThat(Desk.texts(desk.log(position))).containsExactly("slow");
    }

    @Test
    void aRestoreAbortsWhatWasOpenAndDropsItsPins() {
        Transactor transactor = desk.start().transactor("t");
        CommittedRun run = desk.await(desk.stage(transactor, "committed").commitAsync());
        Transaction open = desk.stageKilobytes(transactor, KILOBYTES);
        TransactionId id = desk.open().get(0).id();
        Site site = new Site(desk.cluster);
        site.backUp("backup");
        List<Long> pinned = pinnedSegments();
        desk.await(open.commitAsync());

        site.wipeAll();
        site.restore("backup", 1, 2, 3);
        site.restartAll();
        desk.reconnect();
        desk.run(10_000);

        assertThat(desk.open()).isEmpty();
        assertThat(desk.cluster
                        .ask(1, new EndTransaction(id, true, 1 + KILOBYTES, List.of()))
                        .cause())
                .isEqualTo(AbortCause.RECOVERED);
        assertThat(desk.pinnedSegments()).isEmpty();
        assertThat(desk.withFiles(pinned))
                .as("besides the one with the committed message")
                .hasSizeLessThan(2);
        Transactor again = desk.transactor("t");
        assertThat(again.lastCommit()).contains(run);
        desk.await(desk.stage(again, "afterwards").commitAsync());
        assertThat(desk.texts()).containsExactly("committed", "afterwards");
    }

    /** The only lost segment is one that no message of the log is in. */
    @Test
    void aRecoverysPlanNamesTheTransactionsThatItAborts() throws IOException {
        desk.start().stageKilobytes(desk.transactor("loses its batches"), KILOBYTES);
        desk.stage(desk.transactor("whole"), "one");
        desk.transactor("idle");
        List<Long> lost = pinnedSegments().subList(0, 1);
        new Site(desk.cluster).killAll();
        for (SimMachine node : desk.cluster.machines()) {
            StoredCopies.lose(node.disk(), lost);
        }
        desk.cluster.ids().forEach(desk.cluster::start);
        desk.run(10_000);
        desk.reconnect();

        PlannedRecovery recovery = desk.await(desk.weft.admin().planRecovery(work -> {}));

        assertThat(recovery.plan().lostMessages()).isZero();
        assertThat(recovery.abortedTransactions()).containsExactly("loses its batches", "whole");
        desk.await(recovery.accept());
        desk.cluster.awaitHealthy();
        desk.reconnect();
        assertThat(desk.open()).isEmpty();
    }

    @Test
    void aDeletionWaitsForACommitWhichBringsTheTopicBack() {
        Transaction open = desk.start().stage(desk.transactor("t"), "one");

        CompletableFuture<List<String>> deleted = desk.weft.admin().deleteEmptyTopics(List.of("out"));
        desk.run(2_000);
        assertThat(deleted).isNotDone();
        desk.await(open.commitAsync());

        assertThat(desk.await(deleted)).isEmpty();
        assertThat(desk.await(desk.weft.topicsAsync())).containsExactly("out");
        assertThat(desk.poll(desk.await(desk.weft.reader().topics("out").openAsync())))
                .containsExactly("one");
    }

    @Test
    void aDeletionAbortsOnlyTheTransactionsOfItsTopicThatStayOpen() {
        Transaction doomed = desk.start().stage(desk.transactor("t"), "one");
        Transaction other = desk.await(desk.transactor("u").beginAsync());
        other.publish("elsewhere", bytes("two"));
        desk.run(1_000);

        desk.await(desk.weft.admin().topics().delete("out"));
        desk.run(7_000);

        desk.assertAborted(doomed.commitAsync(), "was being deleted");
        desk.await(other.commitAsync());
        assertThat(desk.await(desk.weft.topicsAsync())).containsExactly("elsewhere");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTransactionThatGoesOnPublishingToADeletedTopicIsNotHeldUp(boolean batchesAreMixed) {
        Transaction open = desk.await(desk.start().transactor("t").beginAsync());
        open.publish("out", bytes("one"));
        open.publish(batchesAreMixed ? "elsewhere" : "out", bytes("two"));
        desk.run(1_000);
        desk.await(desk.weft.admin().topics().delete("out"));
        desk.run(300);

        open.publish("out", bytes("three"));
        desk.run(7_000);

        desk.await(open.commitAsync());
        assertThat(desk.poll(desk.await(desk.weft.reader().topics("out").openAsync())))
                .startsWith("one")
                .endsWith("three");
    }

    @Test
    void theOneThatWouldFillTheDisksIsAbortedBeforeAnyPublishIsRefused() {
        startWithSmallDisks();
        Transaction small = desk.stage(desk.transactor("small"), "kept");
        Transaction large = desk.await(desk.transactor("large").beginAsync());

        assertThatThrownBy(() -> {
                    for (int megabytes = 0; megabytes < 200; megabytes++) {
                        large.publish("out", new byte[1 << 20]);
                        desk.run(500);
                        desk.publish("plain", List.of("accepted"));
                    }
                })
                .isInstanceOf(TransactionAbortedException.class)
                .hasMessageContaining("free space");

        desk.run(20_000);
        assertThat(desk.await(small.commitAsync()).messages()).isOne();
    }

    @Test
    void aSmallOneInEverySegmentIsAbortedBeforeAnyPublishIsRefused() {
        List<Transaction> open = beginOnSmallDisks("12MiB", 1);

        assertThatThrownBy(() -> fillBeside(open, 64))
                .isInstanceOf(TransactionAbortedException.class)
                .hasMessageContaining("free space");

        long end = desk.cluster.status().end();
        desk.run(10_000);
        assertThat(desk.cluster.status().start()).isPositive();
        assertThat(desk.log(end - 200)).as("what the limit keeps").hasSize(200);
        desk.publishKilobytes(300);
    }

    /** With the low limit the disks have room. With the high one they have little, but retention would free none. */
    @ParameterizedTest
    @CsvSource({"12MiB, 22", "40MiB, 36"})
    void aSmallOneInEverySegmentStaysWhileItsAbortIsNotNeeded(String limit, int mebibytes) {
        List<Transaction> open = beginOnSmallDisks(limit, 1);

        int turns = fillBeside(open, mebibytes);
        desk.run(20_000);

        assertThat(desk.cluster.status().start()).isZero();
        assertThat(desk.await(open.get(0).commitAsync()).messages()).isEqualTo(1 + turns);
    }

    /** Disks that are full send no more reports. */
    @Test
    void severalInEverySegmentAreAbortedInTurnOnFullDisks() {
        fillBeside(beginOnSmallDisks("12MiB", 6), 26);
        assertThat(desk.open()).hasSize(6);
        desk.cluster
                .machines()
                .forEach(node -> node.disk().setCapacity(node.disk().usedBytes() + (16 << 20)));

        desk.run(120_000);

        assertThat(desk.open()).isEmpty();
        desk.publish("plain", List.of("x".repeat(500_000)));
    }

    @Test
    void onFullDisksWhatIsStoredCanBeCommittedOrAbortedAndMoreIsRefused() {
        startWithSmallDisks();
        Transaction stored = desk.stage(desk.transactor("stored"), "kept");
        Transaction stuck = desk.stage(desk.transactor("stuck"), "dropped");
        Transaction growing = desk.stage(desk.transactor("growing"), "dropped");
        List<String> megabyte = List.of("x".repeat(500_000));
        assertThatThrownBy(() -> IntStream.range(0, 200).forEach(turn -> desk.publish("plain", megabyte)))
                .hasMessageContaining("disks are full");

        growing.publish("out", new byte[1 << 20]);
        desk.assertAborted(growing.commitAsync(), "disks are full");
        assertThat(desk.await(desk.weft.admin().transactions().abort("stuck"))).isPresent();
        desk.assertAborted(stuck.commitAsync(), "admin");
        long position = desk.await(stored.commitAsync()).firstPosition();

        assertThat(Desk.texts(desk.log(position))).containsExactly("kept");
    }

    /** With one shard, all share their segments. The timeout is short enough for batches to leave every 100 ms. */
    private List<Transaction> beginOnSmallDisks(String limit, int count) {
        desk.cluster.set("retention.bytes", limit).set("shards", "1");
        startWithSmallDisks();
        return IntStream.range(0, count)
                .mapToObj(number -> desk.weft.transactor("t" + number).timeout(Duration.ofMinutes(14)))
                .map(transactor -> desk.stage(desk.await(transactor.openAsync()), "first"))
                .toList();
    }

    /** Publishes in turns, with a few bytes of each transaction, until a disk holds so much more. Returns the number of turns. */
    private int fillBeside(List<Transaction> open, int mebibytes) {
        long goal = mostUsedBytes() + ((long) mebibytes << 20);
        int turns = 0;
        for (; turns < 3_000 && mostUsedBytes() < goal; turns++) {
            desk.publish("plain", List.of("x".repeat(40_000)));
            open.forEach(transaction -> transaction.publish("out", bytes("small")));
            desk.run(110);
        }
        return turns;
    }

    private long mostUsedBytes() {
        return desk.cluster.machines().stream()
                .mapToLong(node -> node.disk().usedBytes())
                .max()
                .orElseThrow();
    }

    private void startWithSmallDisks() {
        desk.cluster.set("segment.bytes", "1MiB").set("disk.reserved.bytes", "16MiB");
        desk.start().publish("plain", List.of("before"));
        desk.cluster
                .machines()
                .forEach(node -> node.disk().setCapacity(node.disk().usedBytes() + (64 << 20)));
    }

    /** Those of {@link #KILOBYTES}. */
    private List<Long> pinnedSegments() {
        List<Long> pinned = desk.pinnedSegments();
        assertThat(desk.withFiles(pinned)).hasSizeGreaterThan(10);
        return pinned;
    }

    private Transactor transactor() {
        return desk.await(desk.weft
                .transactor("t")
                .batchBytes(8 << 10)
                .timeout(Duration.ofHours(1))
                .openAsync());
    }

    /** Returns the log's new start, when the brokers have had time to delete. */
    private long trimAll() {
        long start = desk.await(desk.weft.admin().trim(desk.publishKilobytes(300) + 1));
        desk.run(5_000);
        return start;
    }
}
