package io.weft.testing.topic;

import static io.weft.testing.archive.KeptLog.FOR_EVER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.client.Decision;
import io.weft.client.Publisher;
import io.weft.client.TopicAdmin;
import io.weft.client.TopicInfo;
import io.weft.core.broker.TopicRegistration.RegisterTopics;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicChange;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A topic is deleted as empty only if it is, whatever its deleter has seen. */
class EmptyTopicDeletionTest {
    private final KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
    private final TopicAdmin topics = log.weft.admin().topics();

    @Test
    void aForcedTrimDoesNotMakeAnArchivedTopicEmpty() {
        log.create("t", FOR_EVER);
        log.publish("t", 20);
        log.trimAll();
        log.publish("other", 20);
        log.cluster.await(log.weft.admin().forceTrim(40));
        log.world.run(ofSeconds(2));

        assertThat(deleteEmpty("t", "other")).containsExactly("other");

        assertIsAsItWas();
    }

    @Test
    void aMessageThatIsArchivedAfterTheCheckKeepsItsTopic() {
        log.create("t", FOR_EVER);
        log.publish("t", 1);
        log.trimAll();

        change(new TopicChange.DeleteEmpty("t", 0));

        assertIsAsItWas();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesOneOnItsWayThatAnotherOvertakes(boolean withMessages) {
        log.create("t", FOR_EVER);
        Publisher other =
                log.cluster.await(log.cluster.client("other").publisher().openAsync());
        AtomicBoolean isFirst = new AtomicBoolean(true);
        log.world
                .network()
                .intercept(frame -> frame.type() == FrameType.DESCRIPTORS && isFirst.getAndSet(false)
                        ? Verdict.delay(ofMillis(200))
                        : Verdict.DELIVER);
        log.send("t", "key", 100);
        log.world.run(ofMillis(20));

        change(withMessages ? new TopicChange.Delete("t") : new TopicChange.DeleteEmpty("t", 0));
        assertThat(log.sent("t")).isEmpty();
        log.cluster.await(other.publish("t", new byte[1]));

        assertIsAsItWas();
    }

    @ParameterizedTest
    @CsvSource({"other, false", "other, true", "t, false", "t, true"})
    void soDoesOneThatWaitsForItsPublishersEarlierBatch(String earlierTopic, boolean withMessages) {
        log.create("t", FOR_EVER);
        Publisher publisher =
                log.cluster.await(log.cluster.client("late").publisher().openAsync());
        log.cluster.await(publisher.publish("other", new byte[1]));
        byte[] missing = "the missing batch".getBytes(UTF_8);
        log.world
                .network()
                .intercept(frame -> ByteBufUtil.indexOf(Unpooled.wrappedBuffer(missing), frame.body()) >= 0
                        ? Verdict.DROP
                        : Verdict.DELIVER);
        publisher.publish(earlierTopic, missing);
        log.world.run(ofMillis(20));
        CompletableFuture<Long> held = publisher.publish("t", new byte[1]);
        log.world.run(ofMillis(50));

        change(withMessages ? new TopicChange.Delete("t") : new TopicChange.DeleteEmpty("t", 1));
        log.world.run(ofMillis(200));
        log.publish("t", 1);
        assertThat(held).isNotDone();
        log.world.network().intercept(frame -> Verdict.DELIVER);
        long position = log.cluster.await(held);
        log.world.run(ofSeconds(2));
        log.trimAll();

        assertThat(log.read("t")).map(KeptLog.Sent::position).contains(position);
    }

    @Test
    void aMessageAtAnyMomentOfTheCallKeepsItsTopicOrFollowsTheDeletion() {
        int undone = 0;
        List<String> kept = new ArrayList<>();
        for (int micros = 0; micros < 20_000; micros += 100) {
            String name = "t" + micros;
            log.create(name, FOR_EVER);
            long version = record(name).version();
            CompletableFuture<List<String>> deleted = log.weft.admin().deleteEmptyTopics(List.of(name));
            log.world.run(Duration.ofNanos(1000L * micros));
            log.publish(name, 1);
            boolean raced = !deleted.isDone();
            boolean isGone = log.cluster.await(deleted).contains(name);
            log.publish(name, 1);

            assertThat(record(name).settings().outlivesLog()).as(name).isEqualTo(raced || !isGone);
            undone += !isGone && record(name).version() > version ? 1 : 0;
            if (raced || !isGone) {
                kept.add(name);
            }
        }
        assertThat(undone).as("deletions that the root began and undid").isPositive();

        log.trimAll();
        for (String name : kept) {
            assertThat(record(name).partitions()).as(name).isEqualTo(3);
            assertThat(log.read(name)).hasSize(2).isEqualTo(log.sent(name));
        }
    }

    @Test
    void aLateCopyOfARegistrationDoesNotCreateItAgain() {
        log.create("t", FOR_EVER);
        assertThat(deleteEmpty("t")).containsExactly("t");

        Loop loop = log.cluster.clientMachine("late").newLoop();
        Endpoint root = new Endpoint(
                log.cluster.machine(log.cluster.status().rootLeader()).address(), Service.ROOT);
        CompletableFuture<Object> answer = new CompletableFuture<>();
        RegisterTopics late = new RegisterTopics(List.of("t", "new"), 100, "", 1, false);
        loop.execute(() -> OneCall.send(loop, root, late, Times.CALL_NS, answer::complete, answer::complete));
        log.cluster.await(answer);

        assertThat(log.cluster.await(log.weft.topicsAsync())).containsExactly("new");
    }

    @Test
    void aMessageOnItsWayWinsAgainstACreationWithFewerPartitions() {
        log.create("t", FOR_EVER);
        log.world
                .network()
                .intercept(frame ->
                        frame.type() == FrameType.DESCRIPTORS ? Verdict.delay(ofMillis(200)) : Verdict.DELIVER);
        log.send("t", KeptLog.keyOf(2, 3), 100);
        log.world.run(ofMillis(20));
        change(new TopicChange.Delete("t"));

        assertThatThrownBy(() -> log.cluster.await(topics.create("t", 1, Map.of())))
                .hasMessageContaining("already exists");
        assertIsAsItWas();
    }

    private Topic record(String name) {
        return log.cluster.await(topics.records(List.of(name))).get(0);
    }

    /** A paused node keeps the deletions from being settled at once. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionsAreSettledAfterAFailure(boolean cutsPower) {
        log.create("t", FOR_EVER);
        log.create("empty", FOR_EVER);
        log.publish("t", 1);
        log.trimAll();
        int paused = log.cluster.status().rootLeader() == 3 ? 2 : 3;
        log.cluster.machine(paused).pause();
        log.cluster.await(topics.change(
                List.of(new TopicChange.DeleteEmpty("t", 1), new TopicChange.DeleteEmpty("empty", 1)), false));
        assertThat(log.cluster.await(log.weft.topicsAsync())).isEmpty();

        if (cutsPower) {
            log.cluster.machines().forEach(SimMachine::cutPower);
            log.cluster.ids().forEach(log.cluster::start);
        }
        log.world.run(ofSeconds(15));

        assertThat(log.cluster.await(log.weft.topicsAsync())).containsExactly("t");
        assertIsAsItWas();
    }

    @Test
    void aTopicWhosePartitionsHideAllTheirMessagesIsEmpty() {
        log.cluster.await(topics.create("t", 1, Map.of()));
        log.publish("t", 20);
        change(new TopicChange.RaiseFloors("t", 0, 0, new long[] {19}));
        assertThat(deleteEmpty("t")).isEmpty();
        log.cluster.await(topics.setPartitions("t", 2));

        change(new TopicChange.RaiseFloors("t", 0, 0, new long[] {20}));

        assertThat(deleteEmpty("t")).containsExactly("t");
    }

    @Test
    void soIsOneThatCompactionHasEmptiedOnceTheLogIsTrimmed() {
        List<String> names = List.of("t", "live");
        names.forEach(name -> log.create(name, Map.of("compact", "true", "delete.retention.ms", "1000")));
        names.forEach(name -> log.publish(name, 5));
        IntStream.range(0, 5).forEach(key -> log.send("t", "key-" + key, 0));
        IntStream.range(0, 4).forEach(key -> log.send("live", "key-" + key, 0));
        log.world.run(ofSeconds(40));
        long version = record("live").version();
        assertThat(log.read("t")).isEmpty();
        assertThat(deleteEmpty("t", "live")).isEmpty();

        log.trimAll();

        assertThat(deleteEmpty("t", "live")).containsExactly("t");
        assertThat(record("live").version()).isEqualTo(version);
        change(new TopicChange.DeleteEmpty("live", 0));
        log.world.run(ofSeconds(2));
        assertThat(log.read("live")).map(KeptLog.Sent::key).containsExactly("key-4");
    }

    @Test
    void theKeysOfAConditionalTopicAreFreeAfterwards() {
        Map<String, String> settings = Map.of("conditional", "true", "retention.time", "unlimited");
        log.create("t", settings);
        publishFirstOfKey();
        log.cluster.await(log.weft.admin().forceTrim(1));
        assertThat(deleteEmpty("t")).containsExactly("t");

        log.create("t", settings);

        assertThat(publishFirstOfKey()).isEqualTo(new Decision(false, 1));
    }

    private Decision publishFirstOfKey() {
        return log.cluster.await(log.weft.publishIf("t", new byte[1], 0, new byte[1]));
    }

    private void assertIsAsItWas() {
        log.world.run(ofSeconds(2));
        log.trimAll();
        assertThat(log.read("t")).isNotEmpty().containsAll(log.sent("t"));
        assertThat(log.cluster.await(topics.describe("t")))
                .isEqualTo(new TopicInfo("t", 3, FOR_EVER, List.of(0L, 0L, 0L)));
    }

    private void change(TopicChange change) {
        log.cluster.await(topics.change(List.of(change), false));
    }

    private List<String> deleteEmpty(String... names) {
        return log.cluster.await(log.weft.admin().deleteEmptyTopics(List.of(names)));
    }
}
