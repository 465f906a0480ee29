package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.GroupListener;
import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Receipt;
import io.weft.client.TrimmedException;
import io.weft.client.WeftException;
import io.weft.protocol.wire.Failure;
import io.weft.testing.read.App;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a receipt or a chosen position stands for after keys have moved or the reader has sought, and what the advised seeks move. */
class ChosenCommitTest extends InOneGroup {
    private App laggard;

    @Test
    void anIdleMembersPositionDoesNotCountForKeysGainedSince() {
        App slow = member("slow");
        App quick = member("quick");
        scene.run(1_000);
        scene.publish(300);
        scene.awaitEnd(quick);
        scene.cluster.await(quick.reader.commitAsync());
        scene.cluster.await(quick.close());
        scene.cluster.await(slow.close());
        // A member that joins second gets the same half again.
        App lagging = member("lagging");
        App idle = member("idle");
        scene.run(1_000);
        assertThat(idle.messages).isEmpty();
        long noted = idle.reader.position();
        Receipt receipt = idle.reader.receipt();
        scene.cluster.await(lagging.close());
        scene.runUntil("it has the backlog", () -> idle.messages.size() == scene.end() - quick.messages.size());

        scene.cluster.await(idle.reader.commitAsync(noted).exceptionally(inDoubt -> null));
        scene.cluster.await(idle.reader.commitAsync(receipt));

        assertThat(leftAfter(idle)).isEqualTo(idle.positions()).isNotEmpty();
    }

    @Test
    void aLateCommitAfterTheSeekThatFollowsATrimDoesNotCountForKeysGainedSince() {
        App worker = besideALaggard();
        List<Long> own = worker.positions();
        Receipt late = lastReceipt(worker);
        scene.cluster.await(scene.cluster.client("admin").admin().trim(10));
        scene.run(1_000);
        scene.cluster.await(laggard.close());
        scene.runUntil("it meets the trim", () -> worker.failure instanceof TrimmedException);

        worker.reader.seek(((TrimmedException) worker.failure).start());
        scene.run(1_000);
        scene.cluster.await(worker.reader.commitAsync(late));

        List<Long> others = scene.log.tailMap(10L).keySet().stream()
                .filter(position -> !own.contains(position))
                .toList();
        assertThat(leftAfter(worker)).isEqualTo(others);
    }

    /** It gives the same position as the member above, but has dropped its work at the trim and done all that came since. */
    @Test
    void aPositionThatWasGivenTwiceIsRefusedAndItsReceiptStoresTheKeysGainedBetween() {
        App worker = besideALaggard();
        List<Long> own = worker.positions();
        long twice = own.get(own.size() - 1) + 1;
        scene.cluster.await(scene.cluster.client("admin").admin().trim(10));
        scene.run(1_000);
        scene.cluster.await(laggard.close());
        scene.runUntil("it meets the trim", () -> worker.failure instanceof TrimmedException);

        worker.reader.seek(((TrimmedException) worker.failure).start());
        scene.run(1_000);
        assertInDoubt(worker.reader.commitAsync(twice));
        Message again = worker.messages.get(worker.positions().lastIndexOf(twice - 1));
        scene.cluster.await(worker.reader.commitAsync(again.receipt()));

        assertThat(leftAfter(worker))
                .containsExactlyElementsOf(scene.log.tailMap(twice).keySet());
    }

    @Test
    void aCommitJustAfterThatSeekCountsForKeysHeldAllAlong() {
        App worker = besideALaggard();
        List<Long> own = worker.positions();
        scene.cluster.await(scene.cluster.client("admin").admin().trim(10));
        scene.run(1_000);
        scene.cluster.await(laggard.close());
        scene.runUntil("it meets the trim", () -> worker.failure instanceof TrimmedException);

        worker.reader.seek(((TrimmedException) worker.failure).start());
        scene.cluster.await(worker.reader.commitAsync(own.get(own.size() - 1) + 1));

        assertThat(leftAfter(worker)).doesNotContainAnyElementsOf(own);
    }

    @Test
    void andSoDoesOneOfWorkFromBothSidesOfARebalance() {
        App worker = besideALaggard();
        App visitor = member("visitor");
        scene.runUntil("it has keys", () -> visitor.reader.isActive());
        Set<Integer> kept = worker.reader.slots();
        scene.publish(300);
        scene.run(1_000);
        List<Long> own = worker.messages.stream()
                .filter(message -> kept.contains(message.slot()))
                .map(Message::position)
                .toList();
        Receipt late = lastReceipt(worker);
        scene.cluster.await(scene.cluster.client("admin").admin().trim(10));
        scene.run(1_000);
        scene.cluster.await(visitor.close());
        scene.cluster.await(laggard.close());
        scene.run(1_000);

        worker.reader.seek(((TrimmedException) worker.failure).start());
        scene.run(1_000);
        scene.cluster.await(worker.reader.commitAsync(late));

        assertThat(leftAfter(worker)).doesNotContainAnyElementsOf(own).isNotEmpty();
    }

    @Test
    void aPositionThatTheReaderHasNotReachedSinceARewindIsRefused() {
        scene.publish(300);
        App app = member("app");
        scene.awaitEnd(app);
        app.reader.seek(100);

        assertThatThrownBy(() -> app.reader.commitAsync(200)).isInstanceOf(IllegalArgumentException.class);

        scene.cluster.await(app.reader.commitAsync(50));
        assertThat(leftAfter(app)).first().isEqualTo(50L);
    }

    @Test
    void oneThatItHasReachedCountsAfterItHasGoneBackForNewKeys() {
        App worker = besideALaggard();
        List<Long> own = worker.positions();
        worker.reader.seek(0);
        scene.runUntil("it has them again", () -> worker.messages.size() == 2 * own.size());
        worker.polling(false);
        scene.cluster.await(laggard.close());
        scene.run(1_000);
        worker.reader.poll(Duration.ZERO, 1);

        scene.cluster.await(worker.reader.commitAsync(own.get(own.size() - 1) + 1));

        assertThat(leftAfter(worker)).doesNotContainAnyElementsOf(own).isNotEmpty();
    }

    @Test
    void aLateCommitIsFencedIfAllItsKeysWereLostAndHaveOnlyJustComeBack() {
        scene.publish(300);
        App worker = member("worker");
        scene.awaitEnd(worker);
        worker.polling(false).machine.pause();
        scene.run(3_000);
        worker.machine.resume();
        scene.run(1_000);
        worker.reader.poll(Duration.ZERO, 1);
        assertThat(worker.reader.position()).isLessThan(200);
        assertThat(worker.reader.isActive()).isTrue();

        assertFenced(worker.reader.commitAsync(200));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void onceItHasBeenHandedThatPositionAgainOnlyTheNewReceiptCounts(int later) {
        App worker = handedAllAgainAfterALoss();
        int count = scene.log.size();
        int position = count - later;

        assertInDoubt(worker.reader.commitAsync(position));
        assertFenced(worker.reader.commitAsync(worker.messages.get(position - 1).receipt()));

        scene.cluster.await(worker.reader.commitAsync(
                worker.messages.get(count + position - 1).receipt()));
        assertThat(leftAfter(worker))
                .containsExactlyElementsOf(scene.log.tailMap((long) position).keySet());
    }

    @Test
    void alsoInAHandler() {
        App worker = handedAllAgainAfterALoss().polling(false);
        worker.reader.seek(0);
        scene.run(500);
        List<CompletableFuture<Void>> commits = new ArrayList<>();

        worker.reader.poll(Duration.ZERO, 1, view -> commits.add(worker.reader.commitAsync(view.receipt())));

        scene.cluster.await(commits.get(0));
        assertThat(leftAfter(worker)).first().isEqualTo(1L);
    }

    @Test
    void aLoopThatCommitsEachPositionGoesOnWhenTheMessageOfAFencedCommitComesAgain() {
        Publisher publisher =
                scene.cluster.await(scene.cluster.client("one").publisher().openAsync());
        scene.cluster.await(publisher.publish("t", new byte[1], new byte[1]));
        App worker = member("worker");
        scene.runUntil("it has it", () -> worker.messages.size() == 1);
        worker.polling(false).machine.pause();
        scene.run(3_000);
        worker.machine.resume();
        assertThatThrownBy(() -> scene.cluster.await(worker.reader.commitAsync(1)))
                .hasMessageContaining("dropped");
        worker.polling(true);
        scene.runUntil("it has it again", () -> worker.messages.size() == 2);

        scene.cluster.await(worker.reader.commitAsync(1));

        assertThat(leftAfter(worker)).isEmpty();
    }

    @Test
    void aReceiptFromBeforeARewindDoesNotEndTheReplay() {
        scene.publish(300);
        App app = member("app");
        scene.awaitEnd(app);
        Receipt before = app.reader.receipt();
        app.reader.seek(0);
        scene.awaitEnd(app);

        assertFenced(app.reader.commitAsync(before));

        assertThat(leftAfter(app)).containsExactlyElementsOf(scene.log.keySet());
    }

    @Test
    void anotherReadersReceiptIsRefused() {
        App worker = besideALaggard();

        assertThatThrownBy(() -> worker.reader.commitAsync(lastReceipt(laggard)))
                .isInstanceOf(IllegalArgumentException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommitCountsAfterARewindBelowWhereTheGroupStood(boolean committedBefore) {
        scene.publish(300);
        App app = scene.app("app", builder -> builder.group("g").sharedByKey().from(100));
        scene.awaitEnd(app);
        if (committedBefore) {
            scene.cluster.await(app.reader.commitAsync(200));
        }
        app.reader.seek(0);
        scene.awaitEnd(app);

        scene.cluster.await(app.reader.commitAsync(200));

        assertThat(leftAfter(app)).first().isEqualTo(200L);
    }

    @Test
    void aCommitAfterARewindCountsForKeysHeldAllAlongAndForThoseGainedBeforeIt() {
        App worker = besideALaggard();
        scene.cluster.await(laggard.close());
        scene.runUntil("it has all keys", () -> worker.reader.slots().size() == 256);
        scene.publish(100);
        scene.runUntil("it has everything", () -> worker.messages.size() == scene.end());
        worker.reader.seek(0);
        scene.runUntil("it has everything again", () -> worker.messages.size() == 2 * scene.end());

        scene.cluster.await(worker.reader.commitAsync(scene.end()));

        assertThat(leftAfter(worker)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100})
    void theSeekThatFollowsATrimBringsBackExactlyWhatIsKeptAndNotCommitted(int percentCommitted) {
        App worker = besideALaggard();
        List<Long> own = worker.positions();
        List<Long> committed = own.subList(0, own.size() * percentCommitted / 100);
        if (!committed.isEmpty()) {
            scene.cluster.await(worker.reader.commitAsync(committed.get(committed.size() - 1) + 1));
        }
        scene.cluster.await(scene.cluster.client("admin").admin().trim(10));
        scene.run(1_000);
        scene.cluster.await(laggard.close());
        scene.runUntil("it meets the trim", () -> worker.failure instanceof TrimmedException);

        worker.reader.seek(((TrimmedException) worker.failure).start());
        scene.run(1_000);

        assertThat(worker.positions().stream().skip(own.size()))
                .containsExactlyElementsOf(scene.log.tailMap(10L).keySet().stream()
                        .filter(position -> !committed.contains(position))
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateCommitAfterARewindIsRefusedIfKeysWereGainedSince(boolean bySlots) {
        App worker = besideALaggard();
        List<Long> own = worker.positions();
        scene.cluster.await(laggard.close());
        scene.runUntil("it has everything", () -> worker.messages.size() == scene.end());

        if (bySlots) {
            worker.reader.seek(worker.reader.slots(), 0);
        } else {
            worker.reader.seek(0);
        }
        scene.runUntil("it has everything again", () -> worker.messages.size() == 2 * scene.end());

        assertInDoubt(worker.reader.commitAsync(own.get(own.size() - 1) + 1));

        assertThat(leftAfter(worker)).containsExactlyElementsOf(scene.log.keySet());
    }

    @Test
    void commitsCountWhileItReadsAgainAfterARewind() {
        scene.publish(300);
        App app = member("app");
        scene.awaitEnd(app);
        app.reader.seek(0);
        scene.awaitEnd(app);

        scene.cluster.await(app.reader.commitAsync(120));

        assertThat(leftAfter(app)).first().isEqualTo(120L);
    }

    @Test
    void aPromptCommitCountsWhereTheMemberHadOnlyMovedOverAnothersMessages() {
        App stays = member("stays");
        App leaves = member("leaves").polling(false);
        scene.run(1_000);
        int key = 0;
        while (stays.reader.slots().contains(Message.slotOf(new byte[] {(byte) key}))) {
            key++;
        }
        Publisher publisher =
                scene.cluster.await(scene.cluster.client("burst").publisher().openAsync());
        for (int i = 0; i < 20; i++) {
            publisher.publish("t", new byte[] {(byte) key}, new byte[1]);
        }
        scene.run(1_000);
        assertThat(stays.reader.position()).isEqualTo(20);
        scene.cluster.await(leaves.close());
        scene.runUntil("it has them", () -> stays.messages.size() == 20);

        stays.positions().forEach(position -> scene.cluster.await(stays.reader.commitAsync(position + 1)));

        assertThat(leftAfter(stays)).isEmpty();
    }

    @Test
    void aLateCommitDoesNotCountForKeysWhoseWorkWasDroppedAndThatHaveComeBack() {
        scene.publish(300);
        App worker = member("worker");
        scene.awaitEnd(worker);
        Receipt late = worker.polling(false).reader.receipt();
        App other = member("other");
        scene.runUntil("the slots are taken", () -> other.reader.isActive());
        Set<Integer> lost = other.reader.slots();
        scene.cluster.await(other.close());
        worker.polling(true);
        scene.run(1_000);

        scene.cluster.await(worker.reader.commitAsync(late));

        assertThat(leftAfter(worker))
                .isEqualTo(scene.log.keySet().stream()
                        .filter(at ->
                                lost.contains(Message.slotOf(scene.log.get(at).key())))
                        .toList());
    }

    @Test
    void seekingToItsOwnPositionRepeatsNothing() {
        App worker = besideALaggard().polling(false);
        scene.cluster.await(worker.reader.commitAsync());
        scene.cluster.await(laggard.close());
        scene.run(1_000);
        assertThat(worker.reader.poll(Duration.ZERO)).isEmpty();

        worker.reader.seek(worker.reader.position());

        scene.awaitEnd(worker.polling(true));
        assertThat(worker.positions()).containsExactlyInAnyOrderElementsOf(scene.log.keySet());
    }

    @Test
    void aSeekToWhereTheLowestSlotHappensToBeRewindsAllSlots() {
        App worker = besideALaggard();
        scene.cluster.await(worker.reader.commitAsync());
        scene.cluster.await(worker.close());
        scene.cluster.await(laggard.close());
        App replay = member("replay");
        assertThat(replay.reader.position()).isZero();

        replay.reader.seek(0);

        scene.assertReadAll(replay);
    }

    @Test
    void aHandlerCanCommitItsOwnMessage() {
        scene.publish(20);
        App app = member("app").polling(false);
        scene.run(500);

        app.reader.poll(Duration.ZERO, 1, view -> {
            app.reader.commitAsync(view.position() + 1);
            assertThatThrownBy(() -> app.reader.commitAsync(view.position() + 2))
                    .isInstanceOf(IllegalArgumentException.class);
        });

        assertThat(leftAfter(app)).first().isEqualTo(1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slotsThatAreSentPastTheEndAreRefused(boolean inListener) {
        scene.publish(20);
        GroupListener listener = new GroupListener() {
            @Override
            public void onAssigned(Reader reader, Set<Integer> slots) {
                if (inListener) {
                    reader.seek(Set.of(7), scene.end() + 50);
                    reader.seek(Set.of(8), 1);
                }
            }
        };
        App app = scene.app("app", builder -> builder.group("g").listener(listener));
        if (!inListener) {
            app.reader.seek(Set.of(7), scene.end() + 50);
        }
        scene.run(1_000);

        assertThat(app.failure).isNotNull().hasMessageContaining("past the end");
        assertThat(app.failure.code()).isEqualTo(Failure.Code.INVALID);
        app.reader.seek(0);
        scene.assertReadAll(app);
    }

    /** A member that has been handed all messages of its half, while {@link #laggard} commits none of the other half. */
    private App besideALaggard() {
        laggard = member("laggard");
        App worker = member("worker");
        scene.run(1_000);
        scene.publish(300);
        scene.run(1_000);
        return worker;
    }

    private App handedAllAgainAfterALoss() {
        scene.publish(300);
        App worker = member("worker");
        scene.awaitEnd(worker);
        worker.machine.pause();
        scene.run(3_000);
        worker.machine.resume();
        scene.runUntil("it has them again", () -> worker.messages.size() == 2 * scene.end());
        return worker;
    }

    private static Receipt lastReceipt(App app) {
        return app.messages.get(app.messages.size() - 1).receipt();
    }

    private static void assertFenced(CompletableFuture<Void> commit) {
        assertRefused(commit, Failure.Code.FENCED);
    }

    private static void assertInDoubt(CompletableFuture<Void> commit) {
        assertRefused(commit, Failure.Code.INVALID);
    }

    private static void assertRefused(CompletableFuture<Void> commit, Failure.Code code) {
        assertThat(commit)
                .failsWithin(Duration.ZERO)
                .withThrowableThat()
                .havingCause()
                .withMessageContaining("receipt")
                .isInstanceOfSatisfying(
                        WeftException.class, e -> assertThat(e.code()).isEqualTo(code));
    }
}
