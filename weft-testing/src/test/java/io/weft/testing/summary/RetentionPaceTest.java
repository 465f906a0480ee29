package io.weft.testing.summary;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.front.AskRetention;
import io.weft.protocol.front.AskRetention.RetentionState;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.segment.FetchMessages;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One partition never gets a message, so the root's leader must read all that retention takes. */
class RetentionPaceTest {
    private static final List<Integer> VOTERS = List.of(1, 2, 3);
    private static final List<Integer> BROKERS = List.of(4, 5, 6);

    private final SimCluster cluster = new SimCluster(1, 1);
    private Weft weft;
    private Publisher publisher;

    @BeforeEach
    void start() {
        VOTERS.forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        BROKERS.forEach(id -> cluster.addNode("broker"));
        weft = cluster.start().client("client");
        set("kafka.partitions", "5");
        publisher =
                cluster.await(weft.publisher().deliveryTimeout(ofSeconds(120)).openAsync());
    }

    @ParameterizedTest
    @CsvSource({"retention.bytes, 256KiB, false", "retention.time, 1s, false", "retention.bytes, 256KiB, true"})
    void aLoadThatOutrunsTheLeaderIsSlowedAndLosesNothing(String key, String limit, boolean leadersChange) {
        set(key, limit);
        slowReading();
        List<CompletableFuture<Long>> all = new ArrayList<>();
        for (int second = 0; second < 15; second++) {
            all.addAll(load(1, 200));
            Status.Report report = cluster.status();
            assertThat(report.end() - report.start()).as("of 30,000").isLessThan(12_000);
            if (leadersChange) {
                cluster.stop(report.rootLeader());
                cluster.start(report.rootLeader());
            }
        }
        assertThat(isBehind()).isTrue();

        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        assertThat(all.stream().map(cluster::await).toList()).isSorted().doesNotHaveDuplicates();
        cluster.world().run(ofSeconds(3));
        assertThat(isBehind()).isFalse();
    }

    @Test
    void largerMessagesDoNotFillTheRoomThatSmallOnesLeave() {
        load(10, 200);
        slowReading();
        set("retention.bytes", "256KiB");
        cluster.world().run(ofSeconds(3));
        long before = usedBytes();

        for (int round = 0; round < 100; round++) {
            publish(5, 20_000);
            cluster.world().run(ofMillis(100));
            assertThat(usedBytes()).isLessThan(2 * before);
        }
    }

    @ParameterizedTest
    @CsvSource({"retention.bytes, 1TiB, 256KiB", "retention.time, 30s, 1s"})
    void aLoweredLimitDoesNotStopPublishersUntilItIsMet(String key, String before, String after) {
        set(key, before);
        load(10, 200);
        slowReading();
        set(key, after);
        cluster.world().run(ofSeconds(3));

        for (int round = 0; round < 8; round++) {
            publish(500, 200).forEach(cluster::await);
        }
        assertThat(isBehind()).isTrue();
        assertThat(cluster.status().start()).as("of 20,000").isLessThan(10_000);
    }

    @Test
    void statusSaysWhenPublishersWaitForATrimThatGetsNowhere() {
        set("retention.time", "20s");
        publish(1000, 200).forEach(cluster::await);
        cluster.world().run(ofSeconds(2));
        BROKERS.forEach(id -> cluster.machine(id).kill());
        cluster.start(cluster.addNode("broker"));
        cluster.start(cluster.addNode("broker"));

        cluster.awaitStatus("it waits", report -> report.waitingFor().startsWith("retention, which is behind"));
        BROKERS.forEach(cluster::start);
        cluster.awaitStatus("all is trimmed", report -> report.ready() && report.start() == 1000);
        publish(1, 1).forEach(cluster::await);
    }

    @Test
    void aQuietPublisherGetsThroughWhileLargeMessagesAreReadOverThinLinks() {
        Publisher quiet =
                cluster.await(weft.publisher().deliveryTimeout(ofSeconds(5)).openAsync());
        for (int round = 0; round < 8; round++) {
            publish(100, 100_000).forEach(cluster::await);
        }
        cluster.machines().forEach(machine -> cluster.world().network().cap(machine, 2_000_000));
        set("retention.time", "1s");

        int roundsBehind = 0;
        for (int round = 0; round < 75; round++) {
            cluster.await(quiet.publish("plain", 0, 0, null, List.of(), new byte[100]));
            cluster.world().run(ofMillis(200));
            roundsBehind += isBehind() ? 1 : 0;
        }
        assertThat(roundsBehind).isGreaterThan(25);
    }

    @Test
    void soItDoesHoweverLongOneStepTakes() {
        Publisher quiet =
                cluster.await(weft.publisher().deliveryTimeout(ofSeconds(3)).openAsync());
        publish(100, 100_000).forEach(cluster::await);
        cluster.world().network().intercept(frame -> frame.type() == FrameType.FETCH ? Verdict.DROP : Verdict.DELIVER);
        set("retention.time", "1s");
        cluster.world().run(ofSeconds(5));

        for (int round = 0; round < 100; round++) {
            cluster.await(quiet.publish("plain", 0, 0, null, List.of(), new byte[100]));
            cluster.world().run(ofMillis(200));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 20_000})
    void andThoughALoudOneWantsAllTheRoom(int bytesOfLoudMessages) {
        Publisher quiet =
                cluster.await(weft.publisher().deliveryTimeout(ofSeconds(3)).openAsync());
        fallBehindAndReadNothing();

        for (int round = 0; round < 200; round++) {
            publish(50_000 / bytesOfLoudMessages, bytesOfLoudMessages);
            cluster.await(quiet.publish("plain", 0, 0, null, List.of(), new byte[100]));
            cluster.world().run(ofMillis(200));
        }
        Status.Report report = cluster.status();
        assertThat(report.start()).isZero();
        assertThat((report.end() - 300) * bytesOfLoudMessages).as("of 10 MB").isLessThan(2_000_000);
        assertThat(report.waitingFor()).startsWith("retention, which is behind").doesNotContain("Start");
    }

    @Test
    void manyShortLivedPublishersCannotOutrunTheDisks() {
        fallBehindAndReadNothing();

        for (int round = 0; round < 200; round++) {
            cluster.await(weft.publisher().openAsync()).publish("plain", new byte[50_000]);
            cluster.world().run(ofMillis(200));
        }
        assertThat((cluster.status().end() - 100) * 50_000).as("of 10 MB").isLessThan(2_000_000);
    }

    /** The leader trims some 30 messages a second, and the publisher sends 500. */
    @Test
    void smallMessagesAreNotHeldToTheNumberOfLargeOnesThatGo() {
        publishLarge();
        cluster.machines().forEach(machine -> cluster.world().network().cap(machine, 2_000_000));
        set("retention.time", "1s");
        cluster.world().run(ofSeconds(4));

        assertAllGetThrough(100, 100);
        assertThat(isBehind()).isTrue();
    }

    /** Steps grow to thousands of positions, and then meet 80 MB in 800. */
    @Test
    void aStepThatHasGrownOnSmallMessagesIsCutShortAtLargeOnes() {
        publish(8200, 10).forEach(cluster::await);
        publishLarge();
        cluster.world().run(ofSeconds(2));
        cluster.machines().forEach(machine -> cluster.world().network().cap(machine, 2_000_000));
        set("retention.time", "1s");

        assertTrimsNeverPause();
    }

    /** The brokers' tallies are lost, which leaves a hole in the summaries that is read before the trim. */
    @Test
    void soIsAStepThroughAHole() {
        cluster.world()
                .network()
                .intercept(frame -> frame.service() == Service.SUMMARY ? Verdict.DROP : Verdict.DELIVER);
        publish(8200, 10).forEach(cluster::await);
        publishLarge();
        cluster.world().run(ofSeconds(40));
        cluster.world()
                .network()
                .intercept(frame -> frame.type() == FrameType.FETCH ? Verdict.delay(ofMillis(120)) : Verdict.DELIVER);
        set("retention.time", "1s");

        assertTrimsNeverPause();
    }

    private void assertTrimsNeverPause() {
        for (long start = 0; start < 8500; ) {
            cluster.world().run(ofSeconds(10));
            assertThat(cluster.status().start()).isGreaterThan(start);
            start = cluster.status().start();
        }
    }

    private void assertAllGetThrough(int messages, int bytes) {
        publisher = cluster.await(weft.publisher().deliveryTimeout(ofSeconds(3)).openAsync());
        List<CompletableFuture<Long>> all = new ArrayList<>();
        for (int round = 0; round < 75; round++) {
            all.addAll(publish(messages, bytes));
            cluster.world().run(ofMillis(200));
        }
        all.forEach(cluster::await);
    }

    private void publishLarge() {
        for (int round = 0; round < 8; round++) {
            publish(100, 100_000).forEach(cluster::await);
        }
    }

    private void fallBehindAndReadNothing() {
        publish(100, 100_000).forEach(cluster::await);
        cluster.world().network().intercept(frame -> frame.type() == FrameType.FETCH ? Verdict.DROP : Verdict.DELIVER);
        set("retention.time", "1s");
        cluster.world().run(ofSeconds(5));
        assertThat(isBehind()).isTrue();
    }

    @Test
    void aLeadersReadingEndsWithItsTerm() {
        publish(1000, 200).forEach(cluster::await);
        SimMachine leader = cluster.machine(cluster.status().rootLeader());
        AtomicInteger fetches = new AtomicInteger();
        cluster.world().network().intercept(frame -> {
            // Only the reading of topics has a filter, which makes the frame longer.
            boolean isFetch =
                    frame.type() == FrameType.FETCH && frame.body().readableBytes() > FetchMessages.FETCH_BYTES;
            fetches.addAndGet(isFetch && frame.from() == leader ? 1 : 0);
            return isFetch ? Verdict.DROP : Verdict.DELIVER;
        });
        set("retention.time", "1s");
        cluster.world().run(ofSeconds(3));
        assertThat(fetches).hasPositiveValue();

        leader.pause();
        cluster.world().run(ofSeconds(2));
        leader.resume();
        cluster.world().run(ofSeconds(2));
        assertThat(cluster.machine(cluster.status().rootLeader())).isNotSameAs(leader);
        fetches.set(0);
        // A fetch is repeated once its connection has been silent for 20 s.
        cluster.world().run(ofSeconds(30));
        assertThat(fetches).hasValue(0);
    }

    private void slowReading() {
        cluster.world()
                .network()
                .intercept(frame -> frame.type() == FrameType.FETCH ? Verdict.delay(ofMillis(1000)) : Verdict.DELIVER);
    }

    private void set(String key, String value) {
        cluster.await(weft.admin().changeSettings(Map.of(key, value)));
    }

    private long usedBytes() {
        return BROKERS.stream()
                .mapToLong(id -> cluster.machine(id).disk().usedBytes())
                .sum();
    }

    private boolean isBehind() {
        Loop loop = cluster.clientMachine("operator").newLoop();
        CompletableFuture<RetentionState> answer = new CompletableFuture<>();
        loop.execute(() -> OneCall.send(
                loop,
                new Endpoint("n5:7400", Service.FRONT),
                new AskRetention(),
                1_000_000_000L,
                answer::complete,
                failure -> answer.completeExceptionally(new AssertionError(failure))));
        return cluster.await(answer).behind();
    }

    /** 2,000 messages a second. */
    private List<CompletableFuture<Long>> load(int seconds, int bytes) {
        List<CompletableFuture<Long>> all = new ArrayList<>();
        for (int round = 0; round < 10 * seconds; round++) {
            all.addAll(publish(200, bytes));
            cluster.world().run(ofMillis(100));
        }
        return all;
    }

    private List<CompletableFuture<Long>> publish(int messages, int bytes) {
        return IntStream.range(0, messages)
                .mapToObj(i -> publisher.publish("plain", i % 4, 0, null, List.of(), new byte[bytes]))
                .toList();
    }
}
