package io.weft.testing.shard;

import static io.weft.protocol.publish.Outcomes.HELD;
import static io.weft.protocol.publish.Outcomes.INVALID;
import static io.weft.protocol.publish.Outcomes.LOST;
import static io.weft.protocol.publish.Outcomes.ORDERED;
import static io.weft.protocol.publish.Outcomes.RESEND;
import static io.weft.protocol.publish.Outcomes.RETRY;
import static io.weft.protocol.publish.Outcomes.STALE;
import static io.weft.protocol.publish.Outcomes.STILL_HELD;
import static io.weft.protocol.publish.Outcomes.UNKNOWN;
import static io.weft.protocol.publish.Outcomes.WINDOW_BATCHES;
import static io.weft.testing.shard.ShardRig.ask;
import static io.weft.testing.shard.ShardRig.giveUp;
import static io.weft.testing.shard.ShardRig.order;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.Buckets;
import io.weft.testing.shard.ScriptedBroker.Answer;
import io.weft.testing.shard.ScriptedBroker.Sent;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Early, missing, repeated and wrong descriptors. */
class GapTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void secondBatchOfANewPublisherArrivesFirst(int faults) {
        ShardRig rig = new ShardRig(1, faults);
        long publisher = rig.open();

        Sent second = rig.send(order(publisher, 3, 2));
        assertThat(rig.firstAnswer(second)).isEqualTo(new Answer(HELD, 0));
        assertThat(rig.answer(ask(publisher, 3, 2))).isEqualTo(new Answer(STILL_HELD, 0));
        assertThat(rig.answer(ask(publisher, 0, 3))).isEqualTo(new Answer(RESEND, 0));
        Sent first = rig.send(order(publisher, 0, 3));

        assertThat(rig.lastAnswer(first)).isEqualTo(new Answer(ORDERED, 0));
        assertThat(rig.lastAnswer(second)).isEqualTo(new Answer(ORDERED, 3));
        assertThat(rig.log()).containsExactly(first, second);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void missingBatchArrivesJustBeforeOrAfterItsPublisherGivesUp(int faults) {
        ShardRig rig = new ShardRig(2, faults);
        Set<Byte> seen = new HashSet<>();
        for (int leadUs = 0; leadUs < 8000; leadUs += 100) {
            long publisher = rig.open();
            Sent later = rig.send(order(publisher, 2, 1));
            rig.firstAnswer(later);
            Sent missing = rig.send(order(publisher, 0, 2));
            rig.world.run(Duration.ofNanos(leadUs * 1000L));
            Answer outcome = rig.answer(giveUp(publisher, 0, 2));

            assertThat(rig.lastAnswer(missing)).isEqualTo(outcome);
            assertThat(rig.lastAnswer(later).code()).isEqualTo(ORDERED);
            assertThat(rig.log().contains(missing)).isEqualTo(outcome.code() == ORDERED);
            seen.add(outcome.code());
        }
        assertThat(seen).containsExactlyInAnyOrder(ORDERED, LOST);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void batchAndItsGiveUpAreBothHeld(int faults) {
        ShardRig rig = new ShardRig(3, faults);
        long publisher = rig.open();
        Sent batch = rig.send(order(publisher, 1, 1));
        Sent givenUp = rig.send(giveUp(publisher, 1, 1));
        rig.firstAnswer(batch);
        rig.firstAnswer(givenUp);

        rig.answer(order(publisher, 0, 1));

        assertThat(rig.lastAnswer(batch)).isEqualTo(rig.lastAnswer(givenUp));
        assertThat(rig.log().contains(batch)).isEqualTo(batch.last().code() == ORDERED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void heldBatchWhoseSegmentClosesIsOrderedOnceWhenResent(int faults) {
        ShardRig rig = new ShardRig(4, faults, "shard.hold.time=1h");
        long publisher = rig.open();
        Sent seen = rig.send(order(publisher, 1, 1));
        rig.firstAnswer(seen);

        rig.broker.abandon(seen.record.segment());
        assertThat(rig.lastAnswer(seen).code()).isEqualTo(RESEND);
        rig.until("its segment is closed", () -> !rig.view().unclosedSegments().containsKey(seen.record.segment()));
        Sent first = rig.send(order(publisher, 0, 1));
        Sent resent = rig.send(order(publisher, 1, 1));

        assertThat(rig.lastAnswer(resent)).isEqualTo(new Answer(ORDERED, 1));
        assertThat(rig.log()).containsExactly(first, resent);
    }

    @Test
    void aShardThatHasConfirmedAClosingSegmentReleasesNothingMoreFromIt() {
        ShardRig rig = new ShardRig(9, "shard.hold.time=1h", "failure.timeout=10s", ShardRig.SPREAD);
        SimMachine laggard = rig.ownerOf(rig.openAwayFromRootLeader());
        long publisher = LongStream.generate(rig::open)
                .filter(id -> rig.ownerOf(id) != laggard)
                .findFirst()
                .orElseThrow();
        Sent early = rig.send(order(publisher, 1, 1));
        rig.firstAnswer(early);
        long segment = early.record.segment();
        rig.dropProposalsFrom(laggard);
        rig.broker.abandon(segment);
        rig.until(
                "it is closing",
                () -> rig.view().unclosedSegments().get(segment).closing());
        rig.world.run(Duration.ofMillis(5));

        rig.answer(giveUp(publisher, 0, 1));

        assertThat(rig.lastAnswer(early).code()).isEqualTo(RESEND);
        assertThat(rig.view().unclosedSegments()).containsKey(segment);
    }

    @Test
    void aShardSendsBackWhatItHasHeldTooLongAndNeverSkips() {
        ShardRig rig = new ShardRig(5, "shard.hold.time=300ms");
        long publisher = rig.open();

        assertThat(rig.answer(order(publisher, 5, 1))).isEqualTo(new Answer(RETRY, 0));

        assertThat(rig.metric("holds")).isZero();
        assertThat(rig.log()).isEmpty();
        assertThat(rig.answer(order(publisher, 0, 5))).isEqualTo(new Answer(ORDERED, 0));
    }

    @Test
    void aPublisherThatFloodsTheHoldsLeavesRoomForOthers() {
        ShardRig rig = new ShardRig(6, "shards=1", "shard.holds=40", "shard.hold.time=1h");
        long flooder = rig.open();
        long quiet = rig.open();
        List<Sent> flood = IntStream.rangeClosed(1, 200)
                .mapToObj(i -> rig.send(order(flooder, i, 1)))
                .toList();
        flood.forEach(rig::firstAnswer);

        assertThat(rig.metric("holds")).isEqualTo(30);
        assertThat(flood).filteredOn(sent -> sent.last().code() == RETRY).hasSize(170);
        assertThat(rig.firstAnswer(rig.send(order(quiet, 1, 1))).code()).isEqualTo(HELD);
    }

    @Test
    void theWindowCountsFromTheConfirmedMark() {
        ShardRig rig = new ShardRig(7);
        long publisher = rig.open();
        List<Sent> window = new ArrayList<>();
        for (int i = 0; i < WINDOW_BATCHES; i++) {
            window.add(rig.send(giveUp(publisher, i, 1)));
        }
        assertThat(window).allMatch(sent -> rig.lastAnswer(sent).code() == LOST);

        assertThat(rig.answer(order(publisher, WINDOW_BATCHES, 1)).code()).isEqualTo(RETRY);
        assertThat(rig.answer(order(publisher, WINDOW_BATCHES, 1).confirming(1)))
                .isEqualTo(new Answer(ORDERED, 0));
        assertThat(rig.answer(order(publisher, 0, 1)).code()).isEqualTo(STALE);
        assertThat(rig.answer(order(publisher, 1, 1)).code()).isEqualTo(LOST);
    }

    @Test
    void wrongDescriptorsAreRefusedAndChangeNothing() {
        ShardRig rig = new ShardRig(8);
        long publisher = rig.open();
        Sent good = rig.send(order(publisher, 0, 10));
        rig.lastAnswer(good);
        Sent stranger = giveUp(publisher, 10, 1).confirming(10);
        stranger.principal = 7;

        for (Sent wrong : List.of(
                order(publisher, 5, 5),
                order(publisher, 0, 9),
                order(publisher, -1, 1),
                giveUp(publisher, 10, 0),
                giveUp(publisher, 10, -3),
                giveUp(publisher, Long.MAX_VALUE, Integer.MAX_VALUE),
                new Sent((byte) 9, publisher, 10, 1),
                stranger)) {
            assertThat(rig.answer(wrong).code()).as("%s", wrong).isEqualTo(INVALID);
        }
        for (long unknown : new long[] {0, -1, Long.MIN_VALUE, publisher + Buckets.COUNT, publisher + (1L << 40)}) {
            assertThat(rig.answer(order(unknown, 0, 1)).code()).isEqualTo(UNKNOWN);
        }

        assertThat(rig.answer(ask(publisher, 0, 10))).isEqualTo(new Answer(ORDERED, 0));
        Sent boastful = order(publisher, 10, 1).confirming(Long.MAX_VALUE);
        assertThat(rig.answer(boastful)).isEqualTo(new Answer(ORDERED, 10));
        assertThat(rig.log()).containsExactly(good, boastful);
    }
}
