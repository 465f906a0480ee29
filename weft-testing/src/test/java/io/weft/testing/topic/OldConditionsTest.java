package io.weft.testing.topic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.ConditionalBatch;
import io.weft.client.Decision;
import io.weft.client.LostException;
import io.weft.client.Weft;
import io.weft.core.shard.ShardOutcomes;
import io.weft.protocol.front.Status;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.cluster.Contender;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Conditions below what their shard knows, on topics that have lost messages. */
class OldConditionsTest {
    private static final Map<String, String> CONDITIONAL = Map.of("conditional", "true");

    private final SimCluster cluster = new SimCluster(1, 1);
    private KeptLog log;

    @Test
    void aNewOwnerLoadsTheKeysAboveHiddenMessages() {
        start(CONDITIONAL);
        IntStream.range(0, 20).forEach(i -> publishIf("early-" + i, 0, 1));
        cluster.await(log.weft.admin().topics().delete("loads"));
        log.create("loads", CONDITIONAL);
        IntStream.range(0, 100).forEach(i -> publishIf("key-" + i, 0, 1));
        restart();
        cluster.awaitGathered();
        IntStream.range(0, 20).forEach(i -> publishIf("key-" + i, 0, 1));
        log.world.run(ofSeconds(2));
        double answers = cluster.metric("weft.shard.conditions");

        for (int i = 0; i < 100; i++) {
            assertThat(publishIf("key-" + i, 0, 1)).isEqualTo(new Decision(true, 20 + i));
            assertThat(publishIf("new-" + i, 0, 1)).isEqualTo(new Decision(false, 120 + i));
        }
        assertThat(cluster.metric("weft.shard.conditions") - answers)
                .as("one answer for each call")
                .isEqualTo(200);
    }

    @Test
    void manyConditionsThatAreTooOldAreAllLostAndNoneUnknown() {
        startWithTrimmedKeys();
        log.world.network().setDelay(ofMillis(2));

        List<CompletableFuture<String>> calls = IntStream.range(0, 1000)
                .mapToObj(i -> call(log.weft, "key-" + i, 0, 1)
                        .handle((decision, thrown) -> thrown.getClass().getSimpleName()))
                .toList();

        assertThat(calls.stream().map(cluster::await).distinct()).containsExactly("LostException");
    }

    @Test
    void soIsOneThatANewOwnerPutsOffWhileItTakesOver() {
        start(CONDITIONAL);
        publishIf("key", 0, 1);
        log.trimAll();
        log.world.run(ofSeconds(5));
        int owner = cluster.status().rootLeader() % 3 + 1;
        List<Status.Shard> shards = cluster.status().shards();
        AtomicInteger putOff = new AtomicInteger();
        log.world.network().intercept(frame -> {
            if (frame.type() == FrameType.ANSWERS
                    && ShardOutcomes.code(frame.body(), frame.body().readerIndex()) == ShardOutcomes.NOT_NOW) {
                putOff.incrementAndGet();
            }
            boolean loads = frame.service() == Service.FETCH || frame.service() == Service.ROOT;
            return loads && frame.from() == cluster.machine(owner) ? Verdict.delay(ofMillis(100)) : Verdict.DELIVER;
        });
        shards.forEach(shard -> log.weft.admin().move(shard.id(), owner));
        for (int i = 0; i < 200 && putOff.get() == 0; i++) {
            call(log.weft, "key", 0, 1);
            log.world.run(ofMillis(20));
        }
        assertThat(putOff).as("the new owner is taking over").hasPositiveValue();

        CompletableFuture<Throwable> late = call(log.weft, "key", 0, 1).handle((decision, thrown) -> thrown);

        assertThat(cluster.await(late)).isInstanceOf(LostException.class).hasMessageContaining("too old");
    }

    @Test
    @ExpectedToFail("too-old-conditions-refused-slowly")
    void tooOldConditionsAreRefusedSoonThoughTheVotersAreFarApart() {
        startWithTrimmedKeys();
        log.world
                .network()
                .intercept(frame -> frame.service() == Service.RAFT ? Verdict.delay(ofMillis(100)) : Verdict.DELIVER);

        List<CompletableFuture<Decision>> calls = IntStream.range(0, 500)
                .mapToObj(i -> call(log.weft, "key-" + i, 0, 1))
                .toList();
        log.world.run(ofSeconds(30));

        assertThat(calls).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    @Test
    void aConflictNamesNoReplacedMessageThoughCompactionOvertakesItsSearch() {
        cluster.machines().forEach(machine -> machine.limitMemory(MemoryUse.CONDITION_KEYS, 1));
        start(Map.of("conditional", "true", "retention.time", "unlimited"));
        List<String> keys = Contender.keys(50, 1);
        String key = keys.get(0);
        publishIf(key, 0, 2_500_000);
        publishIf(key, 1, 2_500_000);
        keys.stream().skip(1).forEach(other -> publishIf(other, 0, 1));
        log.trimAll();
        AtomicInteger answers = new AtomicInteger();
        log.world.network().intercept(frame -> {
            boolean toSlow = frame.to() == cluster.clientMachine("slow");
            if (toSlow && frame.body().readableBytes() > 2_500_000 && answers.getAndIncrement() == 0) {
                cluster.clientMachine("slow").pause();
            }
            return Verdict.DELIVER;
        });
        CompletableFuture<Decision> late = call(cluster.client("slow"), key, 0, 1);
        log.world.runUntil("it has found the first message", ofSeconds(10), () -> answers.get() > 0);

        long newest = publishIf(key, 2, 2_500_000).position();
        keys.stream().skip(1).forEach(other -> publishIf(other, newest, 1));
        log.set("loads", Map.of("compact", "true"));
        while (log.read("loads").size() > keys.size()) {
            log.world.run(ofSeconds(1));
        }
        cluster.clientMachine("slow").resume();

        assertThat(cluster.await(late)).isIn(new Decision(true, 1), new Decision(true, newest));
    }

    private void start(Map<String, String> settings) {
        log = new KeptLog(cluster);
        log.create("loads", settings);
    }

    private void startWithTrimmedKeys() {
        start(CONDITIONAL);
        IntStream.range(0, 3000)
                .mapToObj(i -> call(log.weft, "key-" + i, 0, 1))
                .toList()
                .forEach(cluster::await);
        log.trimAll();
        log.world.run(ofSeconds(5));
        restart();
        log.world.run(ofSeconds(5));
    }

    private void restart() {
        cluster.machines().forEach(SimMachine::kill);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
    }

    private Decision publishIf(String key, long unchangedSince, int bytes) {
        return cluster.await(call(log.weft, key, unchangedSince, bytes));
    }

    private static CompletableFuture<Decision> call(Weft weft, String key, long unchangedSince, int bytes) {
        return weft.publishIf(new ConditionalBatch("loads", key.getBytes(UTF_8), unchangedSince)
                .add(new byte[bytes])
                .timeout(ofSeconds(600)));
    }
}
