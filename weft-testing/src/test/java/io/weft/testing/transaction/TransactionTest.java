package io.weft.testing.transaction;

import static io.weft.testing.transaction.Desk.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.OutcomeUnknownException;
import io.weft.client.Transaction;
import io.weft.client.Transactor;
import io.weft.client.Weft;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.transaction.TransactionId;
import io.weft.protocol.transaction.TransactionMessages;
import io.weft.protocol.transaction.TransactionMessages.AbortTransaction;
import io.weft.protocol.transaction.TransactionMessages.CommittedRun;
import io.weft.protocol.transaction.TransactionMessages.EndTransaction;
import io.weft.protocol.transaction.TransactionMessages.OpenTransactor;
import io.weft.protocol.transaction.TransactionMessages.TransactionEnd;
import io.weft.protocol.wire.Request;
import io.weft.testing.formats.StoredCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that only publish: their order, their ends, their limits and who may do what. */
class TransactionTest {
    private final Desk desk = new Desk();

    @Test
    void messagesGetOneRunAtTheCommitAndHoldUpNobodyBefore() {
        Transactor first = desk.start().transactor("first");
        Transaction slow = desk.stage(first, "a1");
        Transaction quick = desk.stage(desk.transactor("second"), "b1", "b2");
        slow.publish("other", bytes("a2"));
        desk.publish("out", List.of("plain"));
        assertThat(desk.texts()).containsExactly("plain");

        assertThat(desk.await(quick.commitAsync())).isEqualTo(new CommittedRun(1, 2));
        slow.publish("out", bytes("a3"));
        assertThat(desk.await(slow.commitAsync())).isEqualTo(new CommittedRun(3, 3));
        assertThat(desk.await(desk.stage(first, "a4").commitAsync())).isEqualTo(new CommittedRun(6, 1));
        assertThat(desk.await(desk.stage(first).commitAsync())).isEqualTo(new CommittedRun(-1, 0));

        assertThat(desk.texts()).containsExactly("plain", "b1", "b2", "a1", "a2", "a3", "a4");
        assertThat(desk.open()).isEmpty();
    }

    @Test
    void anAbortLeavesNothingAndTheTransactorGoesOn() {
        Transactor transactor = desk.start().transactor("t");
        Transaction aborted = desk.stage(transactor, "stored");
        aborted.publish("out", bytes("on its way"));
        assertThatThrownBy(transactor::beginAsync).hasMessageContaining("has a transaction open");

        desk.await(aborted.abortAsync());

        assertThat(desk.open()).isEmpty();
        assertThatThrownBy(aborted::commitAsync).hasMessageContaining("has ended");
        desk.await(desk.stage(transactor, "next").commitAsync());
        assertThat(desk.texts()).containsExactly("next");
    }

    @Test
    void openingANameFencesItsTransactorForGoodAndTellsTheLastCommit() {
        Transactor old = desk.start().transactor("t");
        CommittedRun run = desk.await(desk.stage(old, "kept").commitAsync());
        Transaction open = desk.stage(old, "dropped");

        Transactor successor = desk.transactor("t");

        assertThat(successor.lastCommit()).contains(run);
        desk.assertAborted(open.commitAsync(), "another program has opened");
        assertThatThrownBy(() -> desk.await(old.beginAsync())).hasMessageContaining("another program has opened");
        desk.await(desk.stage(successor, "new").commitAsync());
        assertThat(desk.texts()).containsExactly("kept", "new");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplacedProgramIsToldTheOutcomeOfItsLastCommitHoweverItsSuccessorHasGoneOn(boolean wasMade) {
        desk.cluster.set("shard.checkpoint.time", "2s");
        desk.start().stage(desk.transactor("t"), "in doubt");
        EndTransaction commit = new EndTransaction(desk.open().get(0).id(), true, 1, List.of());
        TransactionEnd outcome = wasMade ? desk.cluster.ask(1, commit) : new TransactionEnd(null, AbortCause.REOPENED);

        Transactor successor = desk.transactor("t");
        for (int i = 0; i < 12; i++) {
            desk.await(desk.stage(successor, "committed").commitAsync());
            desk.await(desk.stage(successor, "aborted").abortAsync());
        }

        assertThat(desk.cluster.ask(1, commit)).isEqualTo(outcome);
        desk.restartAll();
        assertThat(desk.cluster.ask(1, commit)).isEqualTo(outcome);
        assertThat(desk.texts().contains("in doubt")).isEqualTo(wasMade);
    }

    @Test
    void lateCopiesOfRequestsGetTheFirstAnswerAndLeaveTheNextTransactionAlone() {
        Transactor transactor = desk.start().transactor("t");
        Transaction first = desk.stage(transactor, "one");
        TransactionId id = desk.open().get(0).id();
        CommittedRun run = desk.await(first.commitAsync());
        Transaction second = desk.stage(transactor, "two");
        desk.restartAll();

        for (Request<TransactionEnd> late : List.<Request<TransactionEnd>>of(
                new EndTransaction(id, true, 1, List.of()),
                new EndTransaction(id, true, 2, List.of()),
                new EndTransaction(id, false, 0, List.of()),
                new AbortTransaction(id, AbortCause.BY_ADMIN))) {
            assertThat(desk.cluster.ask(1, late).run()).isEqualTo(run);
        }
        assertThat(desk.cluster.ask(1, new OpenTransactor("t", 7, 0, 1_000)).opened())
                .isFalse();

        assertThat(desk.texts()).containsExactly("one");
        desk.await(second.commitAsync());
        assertThat(desk.texts()).containsExactly("one", "two");
    }

    @Test
    void aCommitThatNamesABatchWhichIsMissingAborts() {
        desk.start().stage(desk.transactor("t"), "one");

        TransactionEnd end =
                desk.cluster.ask(1, new EndTransaction(desk.open().get(0).id(), true, 2, List.of()));

        assertThat(end.cause()).isEqualTo(AbortCause.INCOMPLETE);
        assertThat(desk.texts()).isEmpty();
    }

    @Test
    void aTimeoutAddsUpAcrossOwnersAndIsNeverEarly() {
        Transactor transactor = desk.await(desk.start()
                .weft
                .transactor("t")
                .timeout(Duration.ofSeconds(20))
                .openAsync());
        long startNs = desk.cluster.world().nowNs();
        Transaction forgotten = desk.stage(transactor, "late");

        for (int moves = 0; !desk.open().isEmpty(); moves++) {
            assertThat(moves).isLessThan(12);
            desk.await(desk.weft.admin().reshard(3 - moves % 2 * 2));
            desk.run(4_000);
        }

        assertThat(desk.cluster.world().nowNs() - startNs).isGreaterThan(20_000_000_000L);
        desk.assertAborted(forgotten.commitAsync(), "timeout");
        assertThat(desk.texts()).isEmpty();
    }

    @Test
    void anOpenTransactionOutlastsTheExpiryOfPublishersAndAnIdleNameIsForgotten() {
        desk.cluster.set("publisher.expiry", "2s").set("name.expiry", "5s");
        Transactor transactor = desk.start().transactor("t");
        Transaction open = desk.stage(transactor, "one");
        desk.run(15_000);
        desk.await(open.commitAsync());
        assertThat(desk.cluster.metric("weft.shard.publishers")).isEqualTo(1);

        desk.run(15_000);

        assertThat(desk.cluster.metric("weft.shard.publishers")).isZero();
        desk.assertAborted(desk.stage(transactor, "two").commitAsync(), "expired");
        desk.await(desk.stage(transactor, "three").commitAsync());
        assertThat(desk.texts()).containsExactly("one", "three");
    }

    @Test
    void anAdminSeesWhatIsOpenAndAbortsOne() {
        Transactor transactor = desk.start().transactor("t");
        Transaction stuck = desk.stage(transactor, "one", "two");
        Transaction other = desk.stage(desk.transactor("u"), "three");

        assertThat(desk.open()).extracting(open -> open.id().transactor()).containsExactly("t", "u");
        assertThat(desk.open().get(0)).satisfies(open -> {
            assertThat(List.of(open.batches(), open.messages(), open.pinnedSegments()))
                    .containsExactly(1, 2, 1);
            assertThat(open.ageMs()).isBetween(1_500, 2_500);
        });
        assertThat(desk.await(desk.weft.admin().transactions().abort("t"))).isPresent();
        assertThat(desk.await(desk.weft.admin().transactions().abort("t"))).isEmpty();

        stuck.publish("out", bytes("more"));
        desk.run(1_000);
        assertThatThrownBy(() -> stuck.publish("out", bytes("still more"))).hasMessageContaining("weft admin abort");
        desk.assertAborted(stuck.commitAsync(), "weft admin abort");
        desk.await(other.commitAsync());
        assertThat(desk.texts()).containsExactly("three");
    }

    @Test
    void oneThatIsLargerThanTheSettingIsAborted() {
        Transactor transactor = desk.start().transactor("t");
        desk.await(desk.weft.admin().changeSettings(Map.of("transaction.bytes", "200KiB")));
        desk.run(1_000);

        desk.assertAborted(desk.stageKilobytes(transactor, 300).commitAsync(), "transaction.bytes");

        assertThat(desk.open()).isEmpty();
        assertThat(desk.await(desk.stageKilobytes(transactor, 150).commitAsync()))
                .isEqualTo(new CommittedRun(0, 150));
    }

    @Test
    void theMostBatchesAreCommittedAfterARestartAndOneMoreIsAborted() {
        desk.cluster.set("segment.bytes", "4MiB").set("shard.checkpoint.time", "5s");
        Transactor transactor = desk.await(desk.start()
                .weft
                .transactor("t")
                .batchBytes(1)
                .timeout(Duration.ofHours(1))
                .openAsync());
        Transaction largest = stageSingly(transactor, TransactionMessages.MAX_BATCHES);
        desk.run(10_000);
        desk.restartAll();

        desk.await(largest.commitAsync());
        desk.assertAborted(
                stageSingly(transactor, TransactionMessages.MAX_BATCHES + 1).commitAsync(), "batches");

        assertThat(desk.texts())
                .isEqualTo(IntStream.range(0, TransactionMessages.MAX_BATCHES)
                        .mapToObj(String::valueOf)
                        .toList());
    }

    @Test
    void memoryRefusesNewTransactorsFirstAndThenAbortsWhatGrows() {
        desk.cluster.set("shards", "1").machines().forEach(node -> node.limitMemory(MemoryUse.TRANSACTIONS, 8 << 10));
        Transactor transactor =
                desk.await(desk.start().weft.transactor("t").batchBytes(1).openAsync());
        assertThatThrownBy(() -> IntStream.range(0, 8).forEach(name -> desk.transactor("more-" + name)))
                .hasMessageContaining("too many transactors");

        desk.assertAborted(stageSingly(transactor, 100).commitAsync(), "no memory");

        assertThat(desk.await(stageSingly(transactor, 20).commitAsync())).isEqualTo(new CommittedRun(0, 20));
    }

    @Test
    void aRefusedBatchAbortsAllOfIt() {
        desk.start().await(desk.weft.admin().topics().create("guarded", 1, Map.of("conditional", "true")));
        Transaction transaction = desk.stage(desk.transactor("t"), "fine");
        transaction.publish("guarded", bytes("key"), bytes("refused"));

        desk.assertAborted(transaction.commitAsync(), "is conditional");

        assertThat(desk.open()).isEmpty();
        assertThat(desk.texts()).isEmpty();
    }

    @Test
    void aUserReachesOnlyItsOwnTransactorsAndTopics() {
        Transaction others = desk.start().stage(desk.transactor("t"), "kept");
        desk.cluster.clientMachine("user").actAs(new PublishesOut(7));
        Weft user = desk.cluster.client("user");

        assertThatThrownBy(() -> desk.await(user.transactor("t").openAsync()))
                .hasMessageContaining("another principal");
        assertThatThrownBy(() -> desk.await(user.transactor("__weft_t").openAsync()))
                .hasMessageContaining("Weft's own");
        assertThatThrownBy(() -> desk.await(user.admin().transactions().abort("t")))
                .hasMessageContaining("admin right");
        Transaction denied = desk.stage(desk.await(user.transactor("own").openAsync()), "allowed");
        denied.publish("secret", bytes("denied"));
        desk.assertAborted(denied.commitAsync(), "no right to publish to 'secret'");

        desk.await(others.commitAsync());
        assertThat(desk.texts()).containsExactly("kept");
    }

    @Test
    void aCommitThatNobodyAnswersIsUnknownAndTheNextOpenTellsOfIt() {
        Transaction transaction = desk.start().stage(desk.transactor("t"), "one");
        desk.cluster
                .machines()
                .forEach(node -> desk.cluster.world().network().cut(node, desk.cluster.clientMachine("app")));

        assertThatThrownBy(() -> desk.await(transaction.commitAsync()))
                .hasCauseInstanceOf(OutcomeUnknownException.class);

        desk.cluster.world().network().heal();
        assertThat(desk.transactor("t").lastCommit()).contains(new CommittedRun(0, 1));
    }

    @Test
    void transactorsWaitForTheEndOfAnUpgrade() throws IOException {
        Desk old = new Desk(StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("c8f3c50e.zip"))));
        old.cluster.machine(3).speakRelease(5);
        old.cluster.ids().forEach(old.cluster::start);
        long end = old.cluster.awaitHealthy().end();
        old.reconnect();
        assertThatThrownBy(() -> old.transactor("t")).hasMessageContaining("upgrade them first");

        old.cluster.stop(3);
        old.cluster.machine(3).speakRelease(Connection.RELEASE);
        old.cluster.start(3);
        old.run(10_000);

        old.await(old.stage(old.transactor("t"), "one").commitAsync());
        assertThat(Desk.texts(old.log(end))).containsExactly("one");
    }

    @Test
    void namesAndTimeoutsAreChecked() {
        desk.start();
        for (String name : List.of("", "a\nb", "x".repeat(256))) {
            assertThatThrownBy(() -> desk.weft.transactor(name)).hasMessage(TransactionMessages.NAME_RULE);
        }
        for (Duration timeout : List.of(Duration.ZERO, Duration.ofDays(2))) {
            assertThatThrownBy(() -> desk.weft.transactor("t").timeout(timeout)).hasMessageContaining("to a day");
        }
    }

    private Transaction stageSingly(Transactor transactor, int batches) {
        Transaction transaction = desk.await(transactor.beginAsync());
        for (int i = 0; i < batches; i++) {
            transaction.publish("out", bytes(String.valueOf(i)));
            if (i % 1_000 == 999) {
                desk.run(200);
            }
        }
        return transaction;
    }

    private record PublishesOut(long id) implements Principal {
        @Override
        public boolean may(Right right, String name) {
            return right == Right.PUBLISH && name.equals("out");
        }

        @Override
        public boolean mayAll(Right right) {
            return false;
        }
    }
}
