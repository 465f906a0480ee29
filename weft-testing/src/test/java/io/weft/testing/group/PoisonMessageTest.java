package io.weft.testing.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Groups;
import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.ReaderBuilder;
import io.weft.protocol.batch.Compression;
import io.weft.testing.read.App;
import io.weft.testing.read.Scene;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The two ways past a message that fails its work: the member sees its count, or an operator skips it. */
class PoisonMessageTest {
    private static final long POISON = 17;

    private final Scene scene = new Scene(1, 0).start();
    private final Groups groups = scene.cluster.client("operator").groups();
    private final Map<Long, Integer> handed = new HashMap<>();
    private int members;

    @ParameterizedTest
    @ValueSource(ints = {1, 7, Integer.MAX_VALUE})
    void countsAreExactThroughCrashesAndOnlyThePoisonMessageReachesThree(int perPoll) {
        scene.publish(40);
        List<Long> setAside = new ArrayList<>();
        App worker = member(ReaderBuilder::countDeliveries).polling(false);

        while (worker.reader.position() < scene.end()) {
            List<Message> messages = pollChecked(worker, perPoll);
            if (messages.stream()
                    .anyMatch(message -> message.position() == POISON && message.earlierDeliveries() < 3)) {
                worker.machine.pause();
                worker = member(ReaderBuilder::countDeliveries).polling(false);
            } else {
                messages.stream()
                        .filter(message -> message.earlierDeliveries() >= 3)
                        .forEach(message -> setAside.add(message.position()));
                scene.cluster.await(worker.reader.commitAsync());
            }
        }

        assertThat(setAside).containsExactly(POISON);
        assertThat(handed).containsOnlyKeys(scene.log.keySet()).containsEntry(POISON, 4);
    }

    @Test
    void countsFollowTheirKeysToOtherMembersAndOutliveARestartOfTheCluster() {
        scene.publish(200);
        App first = member(builder -> builder.countDeliveries().sharedByKey()).polling(false);
        readOn(first, 30);
        App second = member(builder -> builder.countDeliveries().sharedByKey()).polling(false);
        scene.run(400);
        readOn(first, 50);
        readOn(second, 20);
        scene.cluster.await(second.close());
        scene.run(400);
        readOn(first, 60);
        scene.cluster.await(first.close());
        restartCluster();

        readOn(member(builder -> builder.countDeliveries().sharedByKey()).polling(false), scene.log.size());

        assertThat(handed.values()).contains(1, 2, 3, 4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void messagesForWhichAPollHadNoRoomAreNotCounted(boolean commits) {
        Publisher publisher = scene.cluster.await(scene.cluster
                .client("packer")
                .publisher()
                .compression(Compression.ZSTD)
                .openAsync());
        List<CompletableFuture<Long>> sent = IntStream.range(0, 400)
                .mapToObj(i -> publisher.publish("t", null, new byte[30_000]))
                .toList();
        sent.forEach(scene.cluster::await);

        for (int polls = 1; handed.size() < sent.size(); polls++) {
            App worker = member(ReaderBuilder::countDeliveries).polling(false);
            scene.run(400);
            for (int poll = 0; poll < (commits ? 1 : polls) && handed.size() < sent.size(); poll++) {
                assertThat(pollChecked(worker, Integer.MAX_VALUE)).hasSizeLessThan(sent.size() / 2);
            }
            if (commits || polls == 2) {
                scene.cluster.await(worker.reader.commitAsync());
            }
            scene.cluster.await(worker.close());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void aWindowThatNoPollReturnedIsNotCountedAfterAClose(int pauseMs) {
        scene.publish(40);
        for (int round = 0; round < 8; round++) {
            App worker = member(ReaderBuilder::countDeliveries).polling(false);
            pollChecked(worker, 3);
            if (round % 2 == 1) {
                scene.cluster.await(worker.reader.commitAsync());
            }
            scene.run(100);
            assertThat(worker.reader.poll(Duration.ZERO)).isEmpty();
            if (pauseMs > 0) {
                scene.run(pauseMs);
            }
            scene.cluster.await(worker.close());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWindowThatNoPollReturnedIsNotCountedAfterASeekOrARelease(boolean seeks) {
        scene.publish(200);
        App first = member(builder -> builder.countDeliveries().sharedByKey()).polling(false);
        pollChecked(first, 3);
        scene.run(100);
        assertThat(first.reader.poll(Duration.ZERO)).isEmpty();

        if (seeks) {
            first.reader.seek(0);
        } else {
            App second =
                    member(builder -> builder.countDeliveries().sharedByKey()).polling(false);
            scene.run(400);
            readOn(first, 10);
            readOn(second, 20);
        }
        readOn(first, 20);
    }

    @Test
    void aHandlerThatThrowsCountsToo() {
        scene.publish(3);
        App worker = member(ReaderBuilder::countDeliveries).polling(false);
        List<Integer> seen = new ArrayList<>();

        scene.runUntil("the message has come five times", () -> {
            try {
                worker.reader.poll(Duration.ZERO, view -> {
                    seen.add(view.earlierDeliveries());
                    throw new ArithmeticException();
                });
            } catch (ArithmeticException expected) {
                assertThat(worker.reader.position()).isZero();
            }
            return seen.size() == 5;
        });

        assertThat(seen).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void aReaderThatDoesNotCountSaysSo() {
        scene.publish(1);
        App app = member(builder -> builder);
        scene.awaitEnd(app);

        assertThatThrownBy(app.messages.get(0)::earlierDeliveries).hasMessageContaining("countDeliveries()");
    }

    @Test
    void aRunningMemberSkipsOneMessageAndNoCommitMoves() {
        scene.publish(40);
        App app = member(ReaderBuilder::sharedByKey).polling(false);

        scene.cluster.await(groups.skipAsync("g", POISON));
        scene.run(400);
        assertThat(scene.cluster.await(groups.describeAsync("g")).position()).hasValue(0);
        scene.awaitEnd(app.polling(true));

        assertThat(app.positions()).isEqualTo(allBut(POISON));
        scene.cluster.await(app.reader.commitAsync());
        assertThat(scene.cluster.await(groups.describeAsync("g")).skipped()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 400})
    void aRunningMemberForgetsASkipWhenItsGroupDoes(int msBeforeSeek) {
        scene.publish(40);
        App app = member(builder -> builder).polling(false);
        scene.cluster.await(groups.skipAsync("g", POISON));
        scene.run(400);
        scene.awaitEnd(app.polling(true));
        scene.cluster.await(app.reader.commitAsync());
        scene.run(msBeforeSeek);
        assertThat(app.positions()).isEqualTo(allBut(POISON));

        app.messages.clear();
        app.reader.seek(0);
        scene.awaitEnd(app);
        assertThat(app.positions()).containsExactlyElementsOf(scene.log.keySet());
    }

    @Test
    void aSkipOutlivesARestartOfTheClusterButNotAReset() {
        scene.publish(40);
        scene.cluster.await(groups.resetAsync("g", 0));
        scene.cluster.await(groups.skipAsync("g", POISON));
        scene.cluster.await(groups.skipAsync("g", POISON));
        restartCluster();
        App app = member(builder -> builder);
        scene.awaitEnd(app);
        assertThat(app.positions()).isEqualTo(allBut(POISON));
        assertThat(scene.cluster.await(groups.describeAsync("g")).skipped()).containsExactly(POISON);

        scene.cluster.await(app.close());
        scene.cluster.await(groups.resetAsync("g", 0));

        scene.assertReadAll(member(builder -> builder));
    }

    @Test
    void onlyAMessageThatExistsIsSkippedInAGroupThatExists() {
        scene.publish(3);
        assertThatThrownBy(() -> scene.cluster.await(groups.skipAsync("g", 1))).hasMessageContaining("no group g");
        scene.cluster.await(groups.resetAsync("g", 0));

        assertThatThrownBy(() -> scene.cluster.await(groups.skipAsync("g", scene.end())))
                .hasMessageContaining("no message at");
    }

    /** The resharding takes the group through a checkpoint. */
    private void restartCluster() {
        scene.cluster.await(scene.cluster.client("admin").admin().reshard(7));
        scene.run(3_000);
        for (int node = 1; node <= scene.cluster.machines().size(); node++) {
            scene.cluster.stop(node);
        }
        for (int node = 1; node <= scene.cluster.machines().size(); node++) {
            scene.cluster.start(node);
        }
        scene.cluster.awaitHealthy();
    }

    private void readOn(App member, int messages) {
        for (int left = messages; left > 0; ) {
            left -= pollChecked(member, Math.min(left, 9)).size();
        }
    }

    private List<Message> pollChecked(App member, int most) {
        List<Message> messages = new ArrayList<>();
        scene.runUntil(
                "a poll has messages",
                () -> !messages.isEmpty() || messages.addAll(member.reader.poll(Duration.ZERO, most)));
        for (Message message : messages) {
            assertThat(message.earlierDeliveries())
                    .as("the count of %s", message)
                    .isEqualTo(handed.merge(message.position(), 1, Integer::sum) - 1);
        }
        return messages;
    }

    private List<Long> allBut(long position) {
        return scene.log.keySet().stream().filter(at -> at != position).toList();
    }

    private App member(UnaryOperator<ReaderBuilder> settings) {
        return scene.app(
                "member-" + members++,
                builder -> settings.apply(builder.group("g").sessionTimeout(ofSeconds(1))));
    }
}
