package io.weft.testing.transaction;

import static io.weft.testing.transaction.Desk.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.weft.client.GroupListener;
import io.weft.client.Message;
import io.weft.client.OutcomeUnknownException;
import io.weft.client.Reader;
import io.weft.client.Receipt;
import io.weft.client.Transaction;
import io.weft.client.Transactor;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.CommitPassing;
import io.weft.protocol.group.GroupMessages.CommitSlots;
import io.weft.protocol.group.GroupMessages.DescribeGroup;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.group.GroupMessages.Progress;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.transaction.PrepareCommit;
import io.weft.protocol.transaction.TransactionId;
import io.weft.protocol.transaction.TransactionMessages.CommittedRun;
import io.weft.protocol.transaction.TransactionMessages.EndTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group's commit within a transaction. */
class GroupCommitTest {
    private static final List<String> INPUT =
            IntStream.range(0, 20).mapToObj(i -> "in" + i).toList();

    private final Desk desk = new Desk().start();
    private final Transactor transactor = desk.transactor("t");

    GroupCommitTest() {
        desk.publish("in", INPUT);
    }

    @Test
    void theGroupHasMovedWhenTheCommitReturns() {
        Reader reader = member(desk.weft);
        desk.poll(reader);
        Transaction transaction = begin(reader);
        assertThatThrownBy(reader::commitAsync).hasMessageContaining("in a transaction");

        desk.await(transaction.commitAsync());

        assertThat(group().positions()).containsOnly(INPUT.size());
        assertThat(desk.poll(reader)).isEmpty();
    }

    @Test
    void anAbortTakesTheReaderBackToItsLastCommitAndVoidsItsReceipts() {
        Reader reader = member(desk.weft);
        desk.run(1_000);
        assertThat(reader.poll(Duration.ZERO, 1)).hasSizeLessThan(2);
        desk.run(1_000);
        Receipt fifth = reader.poll(Duration.ZERO).stream()
                .filter(message -> message.position() == 4)
                .findAny()
                .orElseThrow()
                .receipt();
        Receipt all = reader.receipt();
        desk.await(begin(reader).commitAsync(fifth));
        assertThat(group().positions()).containsOnly(5);

        desk.await(begin(reader).abortAsync());
        desk.assertAborted(begin(reader).commitAsync(all), "keys");

        assertThat(desk.poll(reader)).isEqualTo(INPUT.subList(5, INPUT.size()));
        assertThat(group().positions()).containsOnly(5);
    }

    @Test
    void aCommitThatIsPendingWhenItsTransactionIsAbortedNeverCounts() {
        Reader reader = member(desk.weft);
        desk.poll(reader);
        Transaction transaction = begin(reader);
        desk.run(1_000);
        desk.await(desk.weft.admin().transactions().abort("t"));

        desk.assertAborted(transaction.commitAsync(), "admin");

        assertThat(desk.poll(reader)).isEqualTo(INPUT);
        assertThat(group().positions()).containsOnly(0);
        desk.await(begin(reader).commitAsync());
        assertThat(group().positions()).containsOnly(INPUT.size());
        assertThat(desk.log(INPUT.size())).hasSize(1);
    }

    /** A plain commit would store the slots that are left, and the others' messages would be worked on twice. */
    @Test
    void itIsAbortedIfAnyOfItsKeysHaveGoneToAnotherMember() {
        Reader reader = member(desk.weft);
        assertThat(desk.poll(reader)).isEqualTo(INPUT);
        Transaction transaction = begin(reader);
        Reader second = member(desk.weft);
        desk.poll(reader);

        desk.assertAborted(transaction.commitAsync(), "another member");

        assertThat(Stream.concat(desk.poll(reader).stream(), desk.poll(second).stream()))
                .containsExactlyInAnyOrderElementsOf(INPUT);
    }

    @Test
    void aMemberThatWasDroppedCommitsNothing() {
        Reader reader = member(desk.weft);
        desk.poll(reader);
        Transaction transaction = begin(reader);
        desk.cluster.clientMachine("app").pause();
        desk.run(5_000);
        assertThat(desk.poll(member(desk.cluster.client("successor")))).isEqualTo(INPUT);
        desk.cluster.clientMachine("app").resume();

        desk.assertAborted(transaction.commitAsync(), "dropped this reader");

        assertThat(desk.log(INPUT.size())).isEmpty();
    }

    /** Its successor must not begin while the commit could still land. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMemberThatFreezesBetweenItsGroupAndItsCommitKeepsItsKeysUntilThatIsDecided(boolean commitsInTime) {
        member(desk.cluster.client("frozen"));
        desk.stage(transactor, "out");
        TransactionId id = desk.open().get(0).id();
        GroupState before = group();
        CommitSlots commit = new CommitSlots(
                "g", before.members()[0], 1_000, before.generation(), List.of(new Progress(Slots.ALL, INPUT.size())));
        desk.cluster.ask(1, new PrepareCommit(id, new CommitPassing(commit, Slots.NONE, List.of(), 0), false, 0));
        desk.run(3_000);
        desk.restartAll();
        assertThat(group().positions()).containsOnly(0);
        desk.cluster.clientMachine("frozen").pause();
        // It names no group, as if its shard had gone before it could tell that one.
        EndTransaction end = new EndTransaction(id, true, 1, List.of());
        if (commitsInTime) {
            desk.cluster.ask(1, end);
        }

        Reader successor = member(desk.weft);
        desk.run(5_000);

        assertThat(desk.poll(successor)).isEqualTo(commitsInTime ? List.of() : INPUT);
        assertThat(successor.slots()).hasSize(Slots.COUNT);
        assertThat(desk.cluster.ask(1, end).cause()).isEqualTo(commitsInTime ? null : AbortCause.KEYS_MOVED);
    }

    @Test
    void afterAnUnknownOutcomeTheReaderRefusesToGoOn() {
        Reader reader = desk.await(desk.weft
                .reader()
                .topics("in")
                .group("g")
                .sessionTimeout(Duration.ofMinutes(5))
                .openAsync());
        desk.poll(reader);
        Transaction transaction = begin(reader);
        desk.run(1_000);
        CompletableFuture<CommittedRun> commit = transaction.commitAsync();
        assertThatThrownBy(() -> reader.poll(Duration.ZERO)).hasMessageContaining("being committed");
        desk.cluster
                .world()
                .runUntil(
                        "it is decided",
                        Duration.ofSeconds(5),
                        () -> desk.cluster.metric("weft.shard.transactions") > 0);
        desk.cluster
                .machines()
                .forEach(node -> desk.cluster.world().network().cut(node, desk.cluster.clientMachine("app")));

        assertThatThrownBy(() -> desk.await(commit)).hasCauseInstanceOf(OutcomeUnknownException.class);

        assertThatThrownBy(() -> reader.poll(Duration.ZERO)).hasMessageContaining("open another");
        assertThat(group().positions()).containsOnly(INPUT.size());
    }

    @Test
    void anAbortAlsoTakesBackASeekPastWhatItCovered() {
        Reader reader = member(desk.weft);
        desk.poll(reader);
        Transaction transaction = begin(reader);
        reader.seek(INPUT.size());

        desk.await(transaction.abortAsync());

        assertThat(desk.poll(reader)).isEqualTo(INPUT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptingOneTopicsLossPassesNoAbortedMessageOfAnother(boolean abortsFirst) {
        desk.publish("gone", List.of("lost"));
        desk.publish("in", List.of("last"));
        Reader reader =
                desk.await(desk.weft.reader().topics("in", "gone").group("g").openAsync());
        List<Message> first = new ArrayList<>();
        while (first.size() < 4) {
            desk.run(100);
            first.addAll(reader.poll(Duration.ZERO, 4 - first.size()));
        }
        Transaction transaction = begin(reader);
        desk.await(desk.weft.admin().topics().delete("gone"));
        desk.run(5_000);
        reader.freeBuffers();
        TrimmedException told = catchThrowableOfType(TrimmedException.class, () -> desk.poll(reader));

        if (!abortsFirst) {
            reader.seek(told.start());
        }
        desk.await(transaction.abortAsync());
        transaction.close();
        if (abortsFirst) {
            reader.seek(told.start());
        }

        assertThat(desk.poll(reader))
                .startsWith(INPUT.toArray(String[]::new))
                .endsWith("last")
                .hasSize(INPUT.size() + 1);
    }

    @Test
    void aLossCanStillBeAcceptedOnceTheReaderHasShownThatItIsBack() {
        Reader reader = member(desk.weft);
        Transaction transaction = begin(reader);
        TrimmedException told = trimAhead(reader);

        desk.await(transaction.abortAsync());
        assertThat(reader.position()).isZero();
        reader.seek(told.start());
        desk.await(begin(reader).abortAsync());

        assertThat(desk.poll(reader)).containsExactly("kept");
    }

    @Test
    void anAbortTakesBackTheLossesThatASeekToWhatIsKeptPassedOver() {
        desk.publish("gone", List.of("lost"));
        Reader reader = desk.await(desk.weft.reader().topics("gone").group("g").openAsync());
        assertThat(desk.poll(reader)).containsExactly("lost");
        Transaction transaction = begin(reader);
        desk.await(desk.weft.admin().topics().delete("gone"));
        desk.run(5_000);
        reader.seekToKept(0);
        assertThat(desk.poll(reader)).isEmpty();

        desk.await(transaction.abortAsync());

        assertThatThrownBy(() -> desk.poll(reader)).isInstanceOf(TrimmedException.class);
    }

    @Test
    void anAbortInAPollsHandlerEndsThatPoll() {
        Reader reader = member(desk.weft);
        Transaction transaction = begin(reader);
        int shown = 0;
        while (shown == 0) {
            desk.run(1_000);
            shown = reader.poll(Duration.ZERO, view -> transaction.abortAsync());
        }

        assertThat(shown).isOne();
        assertThat(desk.poll(reader)).isEqualTo(INPUT);
    }

    @Test
    void afterAnAbortInAListenerThatPollGoesOnFromTheLastCommit() {
        List<Transaction> open = new ArrayList<>();
        Reader reader = desk.await(desk.weft
                .reader()
                .topics("in")
                .group("g")
                .sharedByKey()
                .listener(new GroupListener() {
                    @Override
                    public void onRevoked(Reader same, Set<Integer> slots) {
                        open.forEach(Transaction::abortAsync);
                        same.commitAsync();
                    }
                })
                .openAsync());
        assertThat(desk.poll(reader)).isEqualTo(INPUT);
        open.add(begin(reader));

        Reader second = member(desk.weft);

        assertThat(Stream.concat(desk.poll(reader).stream(), desk.poll(second).stream()))
                .containsExactlyInAnyOrderElementsOf(INPUT);
    }

    /** It could be of another cluster, or of a user whom the transactor's shard tells nothing. */
    @Test
    void aReaderOfAnotherClientIsRefused() {
        Reader foreign = member(desk.cluster.client("other"));

        assertThatThrownBy(() -> transactor.beginAsync(foreign)).hasMessageContaining("the same Weft");

        desk.await(desk.stage(transactor, "goes on").commitAsync());
    }

    /** Trims all that the reader has yet to return, but for a last message. */
    private TrimmedException trimAhead(Reader reader) {
        reader.freeBuffers();
        desk.await(desk.weft.admin().trim(desk.publishKilobytes(300) + 1));
        desk.publish("in", List.of("kept"));
        desk.run(5_000);
        return catchThrowableOfType(TrimmedException.class, () -> desk.poll(reader));
    }

    private Reader member(Weft weft) {
        return desk.await(weft.reader()
                .topics("in")
                .group("g")
                .sharedByKey()
                .sessionTimeout(Duration.ofSeconds(3))
                .openAsync());
    }

    private Transaction begin(Reader reader) {
        Transaction transaction = desk.await(transactor.beginAsync(reader));
        transaction.publish("out", bytes("result"));
        return transaction;
    }

    private GroupState group() {
        return desk.cluster.ask(1, new DescribeGroup("g"));
    }
}
