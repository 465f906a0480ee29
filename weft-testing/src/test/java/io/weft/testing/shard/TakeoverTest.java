package io.weft.testing.shard;

import static io.weft.protocol.publish.Outcomes.LOST;
import static io.weft.protocol.publish.Outcomes.ORDERED;
import static io.weft.protocol.publish.Outcomes.RESEND;
import static io.weft.testing.shard.ShardRig.ask;
import static io.weft.testing.shard.ShardRig.giveUp;
import static io.weft.testing.shard.ShardRig.order;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.shard.Checkpoints;
import io.weft.core.shard.ShardOutcomes;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.FrameType;
import io.weft.testing.shard.ScriptedBroker.Answer;
import io.weft.testing.shard.ScriptedBroker.Sent;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard dies or is deposed, and its successor has to give the same answers. */
class TakeoverTest {
    @ParameterizedTest
    @CsvSource({"1, 64", "1, 1MiB", "2, 64", "2, 1MiB"})
    void committedBatchWhoseAcknowledgementIsLostKeepsItsPosition(int faults, String inlineBytes) {
        ShardRig rig = new ShardRig(1, faults, "shard.inline.bytes=" + inlineBytes);
        long publisher = rig.open();
        rig.answer(order(rig.open(), 0, 7));
        SimMachine owner = rig.ownerOf(publisher);
        rig.world
                .network()
                .intercept(frame ->
                        frame.from() == owner && frame.type() == FrameType.ANSWERS ? Verdict.DROP : Verdict.DELIVER);
        List<Sent> batches = new ArrayList<>();
        for (int i = 0; i < 5; i++) {
            batches.add(rig.send(order(publisher, 2 * i, 2)));
        }
        rig.until("they are committed", () -> rig.seenLog().size() == 6);
        assertThat(batches).noneMatch(Sent::isDone);

        owner.kill();

        for (int i = 0; i < 5; i++) {
            assertThat(rig.lastAnswer(batches.get(i))).isEqualTo(new Answer(ORDERED, 7 + 2 * i));
            assertThat(rig.answer(order(publisher, 2 * i, 2))).isEqualTo(new Answer(ORDERED, 7 + 2 * i));
        }
        assertThat(rig.log()).hasSize(6);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void releasedBatchWhoseSliceNeverCommitsIsOrderedOnceWhenResent(int faults) {
        ShardRig rig = new ShardRig(2, faults, ShardRig.SPREAD);
        long publisher = rig.openAwayFromRootLeader();
        SimMachine owner = rig.ownerOf(publisher);
        rig.dropProposalsFrom(owner);
        Sent batch = order(publisher, 0, 1);
        // The kill may close its segment, and then the shard asks for the payload again.
        batch.persistent = true;
        rig.send(batch);
        rig.until("it is released", () -> rig.metric("released") == 1);

        owner.kill();

        assertThat(rig.lastAnswer(batch)).isEqualTo(new Answer(ORDERED, 0));
        assertThat(rig.log()).containsExactly(batch);
    }

    @Test
    void aShardThatCannotCommitGivesNoFinalAnswerEvenToARepeat() {
        ShardRig rig = new ShardRig(3, "failure.timeout=10s", ShardRig.SPREAD);
        long publisher = rig.openAwayFromRootLeader();
        rig.answer(order(publisher, 0, 1));
        SimMachine owner = rig.ownerOf(publisher);
        rig.dropProposalsFrom(owner);

        List<Sent> waiting = List.of(
                rig.send(ask(publisher, 0, 1)),
                rig.send(giveUp(publisher, 1, 1)),
                rig.send(ask(publisher + (1L << 40), 0, 1)));
        rig.world.run(Duration.ofSeconds(3));
        assertThat(waiting).allMatch(sent -> sent.answers.isEmpty());

        rig.world.network().intercept(frame -> Verdict.DELIVER);
        assertThat(rig.lastAnswer(waiting.get(0))).isEqualTo(new Answer(ORDERED, 0));
        assertThat(rig.lastAnswer(waiting.get(1)).code()).isEqualTo(LOST);
    }

    @Test
    void aPausedShardWakesWithABatchThatItsSuccessorHasSkipped() {
        ShardRig rig = new ShardRig(4);
        long publisher = rig.open();
        SimMachine owner = rig.ownerOf(publisher);
        Sent batch = order(publisher, 0, 1);
        batch.once = true;
        rig.send(batch);
        rig.until("it is on its way", () -> batch.record != null);
        owner.pause();
        rig.until("the shard has moved", () -> rig.ownerOf(publisher) != owner);
        assertThat(rig.answer(giveUp(publisher, 0, 1)).code()).isEqualTo(LOST);

        owner.resume();

        assertThat(rig.lastAnswer(batch).code()).isIn(ShardOutcomes.NOT_NOW, RESEND);
        assertThat(rig.log()).isEmpty();
    }

    @Test
    void checkpointsMoveOnWhileIdleAndOutliveEveryNode() {
        ShardRig rig = new ShardRig(5, "shard.checkpoint.time=1s");
        long publisher = rig.open();
        rig.answer(order(publisher, 0, 4));
        rig.answer(giveUp(publisher, 4, 1));
        rig.world.run(Duration.ofSeconds(2));
        long oldest = oldestCheckpoint(rig);
        rig.world.run(Duration.ofSeconds(2));
        assertThat(oldestCheckpoint(rig)).isGreaterThan(oldest);

        rig.restartAll();

        assertThat(rig.answer(ask(publisher, 0, 4))).isEqualTo(new Answer(ORDERED, 0));
        assertThat(rig.answer(order(publisher, 4, 1)).code()).isEqualTo(LOST);
        Sent next = order(publisher, 5, 1);
        next.persistent = true;
        assertThat(rig.answer(next)).isEqualTo(new Answer(ORDERED, 4));
    }

    /** With the pipeline full, checkpoints refer to positions that have no grant yet. */
    @ParameterizedTest
    @ValueSource(strings = {"shard.inline.bytes=64", "shard.inline.bytes=1MiB"})
    void checkpointsTakenWithSlicesInFlightGiveTheSameAnswers(String slices) {
        ShardRig rig = new ShardRig(6, slices, "shards=1", "shard.checkpoint.time=100ms");
        List<Long> publishers = Stream.generate(rig::open).limit(100).toList();
        rig.world.network().setDelay(Duration.ofMillis(4));
        List<Sent> batches = new ArrayList<>();
        for (int sequence = 0; sequence < 200; sequence++) {
            for (long publisher : publishers) {
                Sent batch = order(publisher, sequence, 1);
                batch.persistent = true;
                batches.add(rig.send(batch));
                rig.world.run(Duration.ofNanos(50_000));
            }
        }

        rig.restartAll();

        batches.forEach(rig::lastAnswer);
        List<Sent> log = rig.log();
        List<Sent> asks = batches.stream()
                .map(batch -> rig.send(ask(batch.publisher, batch.sequence, 1)))
                .toList();
        assertThat(log).hasSameSizeAs(batches);
        for (int i = 0; i < batches.size(); i++) {
            assertThat(rig.lastAnswer(asks.get(i))).isEqualTo(batches.get(i).last());
            assertThat(log.get((int) asks.get(i).last().value())).isSameAs(batches.get(i));
        }
    }

    /** A step's expiries are in the very slice that its checkpoint ends with, which must not be replayed again. */
    @Test
    void expiriesThatACheckpointCoversAreNotReplayed() {
        ShardRig rig = new ShardRig(7, "publisher.expiry=4s");
        List<Long> publishers = Stream.generate(rig::open).limit(100).toList();
        rig.until("some have expired", () -> rig.metric("publishers") < 70);
        rig.world.run(Duration.ofMillis(100));

        rig.restartAll();

        long known = publishers.stream()
                .filter(publisher -> rig.answer(ask(publisher, 0, 1)).code() == RESEND)
                .count();
        assertThat(known).isBetween(1L, 69L);
    }

    private static long oldestCheckpoint(ShardRig rig) {
        List<Checkpoints.Run> runs =
                rig.askRoot(new Checkpoints.AskCheckpoints(0, Buckets.COUNT)).runs();
        assertThat(runs.stream()
                        .mapToInt(run -> run.endBucket() - run.firstBucket())
                        .sum())
                .isEqualTo(Buckets.COUNT);
        return runs.stream().mapToLong(run -> run.checkpoint().epoch()).min().orElseThrow();
    }
}
