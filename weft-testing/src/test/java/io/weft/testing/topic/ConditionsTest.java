package io.weft.testing.topic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.weft.client.ConditionalBatch;
import io.weft.client.Decision;
import io.weft.client.LostException;
import io.weft.client.Publisher;
import io.weft.client.TopicAdmin;
import io.weft.client.Weft;
import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.front.Status;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.KeyedBatches;
import io.weft.testing.cluster.ConditionHistory;
import io.weft.testing.cluster.ConditionSimulation;
import io.weft.testing.cluster.Contender;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConditionsTest {
    private static final Map<String, String> CONDITIONAL = Map.of("conditional", "true");

    private final SimCluster cluster = new SimCluster(1, 1);
    private Weft weft;

    private void start(Map<String, String> settings) {
        weft = cluster.start().client("app");
        cluster.await(weft.admin().topics().create("loads", settings));
    }

    @Test
    void aConflictNamesTheKeysLastMessageAndTakesNoPosition() {
        start(CONDITIONAL);
        cluster.await(weft.admin().topics().create("trucks", CONDITIONAL));

        assertThat(cluster.await(weft.publishIf(
                        new ConditionalBatch("loads", bytes("a"), 0).add(null).add(null))))
                .isEqualTo(ordered(0));
        assertThat(publishIf("a", 0)).isEqualTo(conflict(1));
        assertThat(publishIf("a", 1)).isEqualTo(conflict(1));
        assertThat(publishIf("b", 0)).isEqualTo(ordered(2));
        assertThat(publishIf("a", 2)).isEqualTo(ordered(3));
        assertThat(cluster.await(weft.publishIf("trucks", bytes("a"), 0, null))).isEqualTo(ordered(4));
    }

    @Test
    void ofManyCallsAtOnceOneWinsAndClosingWaitsForAll() {
        start(CONDITIONAL);
        List<CompletableFuture<Decision>> calls = IntStream.range(0, 500)
                .mapToObj(i -> weft.publishIf("loads", bytes("a"), 0, null))
                .toList();
        cluster.await(weft.closeAsync());

        assertThat(calls)
                .map(call -> call.getNow(null))
                .containsOnlyOnce(ordered(0))
                .containsOnly(ordered(0), conflict(0));
    }

    @Test
    void aConditionThatCannotBeCheckedIsLostWithItsCause() {
        cluster.set("batch.max.bytes", "1MiB");
        start(CONDITIONAL);
        cluster.await(weft.admin().topics().create("plain", Map.of()));

        assertLost(weft.publishIf("loads", bytes("a"), 1, null), "past the end");
        assertLost(weft.publishIf("plain", bytes("a"), 0, null), "is not conditional");
        assertLost(weft.publishIf("missing", bytes("a"), 0, null), "there is no topic");
        assertLost(weft.publishIf("loads", bytes("a"), 0, new byte[2 << 20]), "batch.max.bytes");
        assertThat(cluster.await(weft.topicsAsync())).containsExactly("loads", "plain");
        assertThat(publishIf("a", 0)).isEqualTo(ordered(0));
    }

    @ParameterizedTest
    @EnumSource(names = {"PUBLISH", "READ"})
    void aCallTakesBothRights(Principal.Right only) {
        start(CONDITIONAL);
        cluster.clientMachine("guest").actAs(new WithOneRight(only));

        assertLost(cluster.client("guest").publishIf("loads", bytes("a"), 0, null), "credentials that have both");
    }

    @ParameterizedTest
    @ValueSource(strings = {"key", "topic", "routing", "bucket"})
    void aBrokerRefusesABatchThatWouldPassItsKeysShardUnseen(String other) {
        start(CONDITIONAL);
        Loop loop = cluster.clientMachine("odd").newLoop();
        CompletableFuture<Byte> report = new CompletableFuture<>();
        loop.execute(() -> {
            int routing = Routing.ofKey(bytes("a"));
            BatchBuilder builder = new BatchBuilder(loop.allocator(), 0);
            builder.add("loads", routing, 0, bytes("a"), List.of(), null, 0, 0);
            builder.add(
                    other.equals("topic") ? "plain" : "loads",
                    other.equals("routing") ? 0 : routing,
                    0,
                    bytes(other.equals("key") ? "b" : "a"),
                    List.of(),
                    null,
                    0,
                    0);
            ByteBuf batch = builder.finish(Compression.NONE);
            Batches.stamp(batch, 0, KeyedBatches.publisher(other.equals("bucket") ? routing + 1 : routing), 0);
            BareBatches.send(loop, batch, report);
        });

        assertThat(cluster.await(report)).isEqualTo(BrokerOutcomes.MALFORMED);
    }

    @Test
    void aPlainMessageIsRefusedAndTakesNoOtherWithIt() {
        start(CONDITIONAL);
        publishIf("a", 0);
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        CompletableFuture<Long> before = publisher.publish("plain", null);
        CompletableFuture<Long> refused = publisher.publish("loads", bytes("a"), null);
        CompletableFuture<Long> after = publisher.publish("plain", null);

        assertLost(refused, "'loads' is conditional");
        assertThat(List.of(cluster.await(before), cluster.await(after))).containsExactly(1L, 2L);
    }

    @Test
    void aNameStaysConditionalOrPlainAndADeletedTopicsKeysAreFree() {
        start(CONDITIONAL);
        TopicAdmin topics = weft.admin().topics();
        cluster.await(topics.create("plain", Map.of()));
        publishIf("a", 0);

        assertCannotChange(topics.set("plain", CONDITIONAL));
        assertCannotChange(topics.set("loads", Map.of("conditional", "default")));
        cluster.await(topics.delete("plain"));
        cluster.await(topics.delete("loads"));
        assertCannotChange(topics.create("plain", CONDITIONAL));
        assertCannotChange(topics.create("loads", Map.of()));
        assertLost(cluster.await(weft.publisher().openAsync()).publish("loads", null), "is conditional");

        cluster.await(topics.create("loads", CONDITIONAL));
        weft = cluster.client("later");
        assertThat(publishIf("a", 0)).isEqualTo(ordered(1));
    }

    @Test
    void nothingButAnAdminCreatesADeletedTopicAgain() {
        start(Map.of("conditional", "true", "retention.time", "unlimited"));
        Publisher plain = cluster.await(weft.publisher().openAsync());
        publishIf("a", 0);
        cluster.await(weft.admin().topics().delete("loads"));
        cluster.world().run(Duration.ofMillis(100));

        assertLost(weft.publishIf("loads", bytes("b"), 0, null), "there is no topic");
        assertLost(plain.publish("loads", null), "is conditional");
        cluster.await(weft.admin().topics().use(List.of("loads")));

        assertThat(cluster.await(plain.publish("new", null))).isEqualTo(1);
        assertThat(cluster.await(weft.topicsAsync())).containsExactly("new");
    }

    /** The shard either remembers the earlier topic's key, or has the client look for it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 49})
    void aRunningClientFindsTheKeysOfATopicThatIsCreatedAgainFreeAtOnce(int which) {
        cluster.machines().forEach(machine -> machine.limitMemory(MemoryUse.CONDITION_KEYS, 1));
        start(CONDITIONAL);
        List<String> keys = Contender.keys(50, 1);
        keys.forEach(key -> publishIf(key, 0));
        cluster.await(weft.admin().topics().delete("loads"));
        cluster.await(weft.admin().topics().create("loads", CONDITIONAL));

        assertThat(publishIf(keys.get(which), 0)).isEqualTo(ordered(50));
        assertThat(publishIf(keys.get(which), 0)).isEqualTo(conflict(50));
    }

    @Test
    void theKeysAreAlsoFreeIfTheTopicWasDeletedOnceItsMessagesWereTrimmed() {
        start(CONDITIONAL);
        publishIf("a", 0);
        trim(1);
        cluster.world().run(Duration.ofSeconds(5));
        cluster.await(weft.admin().deleteEmptyTopics(List.of("loads")));
        cluster.await(weft.admin().topics().create("loads", CONDITIONAL));
        weft = cluster.client("later");

        assertThat(publishIf("a", 0)).isEqualTo(ordered(1));
    }

    @Test
    void aNewOwnerKnowsNoKeyAndYetDecidesRightlyAlsoBelowTheLogsStart() {
        start(Map.of("conditional", "true", "retention.time", "unlimited"));
        List.of("a", "b", "c").forEach(key -> publishIf(key, 0));
        publishIf("a", 1);
        replaceShards(3);
        assertThat(publishIf("a", 0)).isEqualTo(conflict(3));
        trim(4);

        assertThat(publishIf("a", 1)).isEqualTo(conflict(3));
        assertThat(publishIf("b", 2)).isEqualTo(ordered(4));
        assertThat(publishIf("new", 0)).isEqualTo(ordered(5));
    }

    @Test
    void aNewOwnerLoadsItsKeysOnceItIsAskedForAnOldOne() {
        start(Map.of("conditional", "true", "retention.time", "unlimited"));
        IntStream.range(0, 100).forEach(i -> publishIf("key-" + i, 0));
        trim(50);
        replaceShards(3);
        cluster.awaitGathered();
        IntStream.range(0, 20).forEach(i -> publishIf("key-" + i, 0));
        cluster.world().run(Duration.ofSeconds(2));
        double answers = cluster.metric("weft.shard.conditions");

        for (int i = 0; i < 100; i++) {
            assertThat(publishIf("key-" + i, 0)).isEqualTo(conflict(i));
            assertThat(publishIf("new-" + i, 0)).isEqualTo(ordered(100 + i));
        }
        assertThat(cluster.metric("weft.shard.conditions"))
                .as("one answer for each call")
                .isEqualTo(answers + 200);
    }

    /** Another publisher keeps the log growing, so the brokers pace readers that are behind. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewOwnerIsNotPacedWhileCallsWaitForItsKeys(boolean archived) {
        start(CONDITIONAL);
        List<Long> positions = fill(30, 1000);
        cluster.world().run(Duration.ofSeconds(archived ? 10 : 2));
        double answers = cluster.metric("weft.shard.conditions");

        assertThat(longestCallThroughAReshard(1)).isLessThan(Duration.ofSeconds(1));
        assertThat(cluster.metric("weft.shard.conditions") - answers)
                .as("answers to 800 calls, of which those below the floor get two or more")
                .isLessThan(1000);
        assertThat(cluster.metric("weft.archive.fetched.bytes")).as("of 30 MB").isLessThan(3_000_000);
        for (int i = 0; i < positions.size(); i += 101) {
            assertThat(publishIf("key-" + i, 0)).isEqualTo(conflict(positions.get(i)));
        }
    }

    @Test
    void aLongLoadCausesNoFurtherTakeoverAndFewRepeats() {
        startLargeTopic();
        double answers = cluster.metric("weft.shard.conditions");
        long generation = lastGeneration();

        longestCallThroughAReshard(10);

        assertThat(lastGeneration() - generation)
                .as("three shards begin, and gather on one node")
                .isLessThanOrEqualTo(6);
        assertThat(cluster.metric("weft.shard.conditions") - answers)
                .as("answers to 8,000 calls")
                .isLessThan(20_000);
    }

    @Test
    @ExpectedToFail("publishing/old-conditions-stall-after-takeover")
    void aTakeoverCostsLittleHoweverManyMessagesTheTopicHas() {
        startLargeTopic();

        assertThat(longestCallThroughAReshard(10)).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void aConditionBelowWhatIsKeptIsTooOldAndFailsNoOther() {
        start(CONDITIONAL);
        List.of("a", "b", "c").forEach(key -> publishIf(key, 0));
        trim(2);
        cluster.world().run(Duration.ofSeconds(5));
        replaceShards(3);
        CompletableFuture<Decision> old = weft.publishIf("loads", bytes("a"), 0, null);
        CompletableFuture<Decision> kept = weft.publishIf("loads", bytes("a"), 2, null);

        assertLost(old, "too old");
        assertThat(cluster.await(kept)).isEqualTo(ordered(3));
    }

    @Test
    void keysThatAShardHasForgottenStillConflict() {
        cluster.machines().forEach(machine -> machine.limitMemory(MemoryUse.CONDITION_KEYS, 1));
        start(CONDITIONAL);
        List<String> keys = Contender.keys(50, 1);

        for (int i = 0; i < keys.size(); i++) {
            assertThat(publishIf(keys.get(i), 0)).isEqualTo(ordered(i));
        }
        for (int i = 0; i < keys.size(); i++) {
            assertThat(publishIf(keys.get(i), i)).isEqualTo(conflict(i));
            assertThat(publishIf(keys.get(i), i + 1)).isEqualTo(ordered(keys.size() + i));
        }
    }

    /** Some of these faults fall between a commit and its answer, so that a second copy meets the first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCallNeverConflictsWithItself(boolean atNodes) {
        start(CONDITIONAL);
        for (int position = 0; position < 60; position++) {
            CompletableFuture<Decision> call = weft.publishIf("loads", bytes("a"), position, null);
            cluster.world().run(Duration.ofNanos(position * 60_000L));
            SimMachine machine = atNodes ? cluster.machine(1 + position % 3) : cluster.clientMachine("app");
            machine.host().resetConnections();
            assertThat(cluster.await(call)).isEqualTo(ordered(position));
            cluster.world().run(Duration.ofMillis(300));
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void contendedCallsAreLinearizableThroughRandomFaults(long seed) {
        ConditionHistory.Totals totals = ConditionSimulation.run(seed);

        assertThat(totals.ordered()).isPositive();
        assertThat(totals.conflicts()).isPositive();
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("weft.seeds", 8));
    }

    private record WithOneRight(Right only) implements Principal {
        @Override
        public long id() {
            return 1;
        }

        @Override
        public boolean may(Right right, String name) {
            return mayAll(right);
        }

        @Override
        public boolean mayAll(Right right) {
            return right == only;
        }
    }

    /** Thin links stand in for many millions of messages. */
    private void startLargeTopic() {
        start(CONDITIONAL);
        fill(100, 1);
        cluster.world().run(Duration.ofSeconds(10));
        cluster.machines().forEach(machine -> cluster.world().network().cap(machine, 2 << 20));
    }

    private long lastGeneration() {
        return cluster.status().shards().stream()
                .mapToLong(Status.Shard::generation)
                .max()
                .orElseThrow();
    }

    /** Returns the position of each key's message. */
    private List<Long> fill(int thousands, int valueBytes) {
        List<Long> positions = new ArrayList<>();
        byte[] value = new byte[valueBytes];
        Random random = new Random(1);
        for (int round = 0; round < thousands; round++) {
            IntStream.range(1000 * round, 1000 * (round + 1))
                    .mapToObj(i -> {
                        random.nextBytes(value);
                        return weft.publishIf("loads", bytes("key-" + i), 0, value);
                    })
                    .toList()
                    .forEach(call -> positions.add(cluster.await(call).position()));
        }
        return positions;
    }

    private Duration longestCallThroughAReshard(int callsInAStep) {
        Publisher plain = cluster.await(weft.publisher().openAsync());
        List<CompletableFuture<Long>> waitsNs = new ArrayList<>();
        for (int step = 0; step < 800; step++) {
            if (step == 200) {
                weft.admin().reshard(3);
            }
            long startNs = cluster.world().nowNs();
            for (int i = 0; i < callsInAStep; i++) {
                waitsNs.add(weft.publishIf("loads", bytes("new-" + waitsNs.size()), 0, null)
                        .thenApply(decision -> cluster.world().nowNs() - startNs));
            }
            plain.publish("plain", null);
            cluster.world().run(Duration.ofMillis(5));
        }
        long longestNs = waitsNs.stream().mapToLong(cluster::await).max().orElseThrow();
        assertThat(cluster.status().shards()).hasSize(3);
        return Duration.ofNanos(longestNs);
    }

    private void replaceShards(int count) {
        cluster.await(weft.admin().reshard(count));
        cluster.awaitStatus("it has resharded", report -> report.shards().size() == count);
        cluster.machines().forEach(SimMachine::kill);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
    }

    private void trim(long position) {
        weft.admin().trim(position);
        cluster.awaitStatus("the log is trimmed", report -> report.start() == position);
    }

    private Decision publishIf(String key, long unchangedSince) {
        return cluster.await(weft.publishIf("loads", bytes(key), unchangedSince, bytes("value")));
    }

    private void assertLost(CompletableFuture<?> call, String cause) {
        assertThatThrownBy(() -> cluster.await(call))
                .hasCauseInstanceOf(LostException.class)
                .hasMessageContaining(cause);
    }

    private void assertCannotChange(CompletableFuture<?> change) {
        assertThatThrownBy(() -> cluster.await(change)).hasMessageContaining("cannot change");
    }

    private static Decision ordered(long position) {
        return new Decision(false, position);
    }

    private static Decision conflict(long position) {
        return new Decision(true, position);
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }
}
