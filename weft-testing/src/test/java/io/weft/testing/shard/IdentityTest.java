package io.weft.testing.shard;

import static io.weft.protocol.publish.Outcomes.FENCED;
import static io.weft.protocol.publish.Outcomes.ORDERED;
import static io.weft.protocol.publish.Outcomes.UNKNOWN;
import static io.weft.testing.shard.ShardRig.ask;
import static io.weft.testing.shard.ShardRig.order;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.weft.core.context.ShardRequests;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.publish.ClosePublisher;
import io.weft.protocol.publish.DeleteName;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.publish.OpenPublisher.Conflict;
import io.weft.protocol.publish.OpenPublisher.Opened;
import io.weft.protocol.publish.OpenPublisher.Outcome;
import io.weft.protocol.publish.Stamps;
import io.weft.protocol.wire.Failure;
import io.weft.testing.shard.ScriptedBroker.Sent;
import io.weft.testing.sim.SimMachine;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opening, fencing, closing and expiring publishers. */
class IdentityTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void frozenNamedPublisherIsFencedByItsSuccessor(int faults) {
        ShardRig rig = new ShardRig(1, faults);
        long frozen = rig.openNamed("dispatch", 0).publisher();
        rig.answer(order(frozen, 0, 2));
        rig.answer(order(frozen, 2, 3).confirming(2));
        Sent early = rig.send(order(frozen, 6, 1));
        rig.firstAnswer(early);

        Opened successor = rig.openNamed("dispatch", frozen);

        assertThat(successor.ordered()).isEqualTo(5);
        assertThat(successor.unconfirmed()).containsExactly(new Outcome(2, 3, 2));
        assertThat(rig.answer(order(frozen, 5, 1)).code()).isEqualTo(FENCED);
        assertThat(rig.lastAnswer(early).code()).isEqualTo(FENCED);
        assertThat(rig.answer(order(successor.publisher(), 0, 1)).value()).isEqualTo(5);
        assertThat(rig.log()).hasSize(3);
    }

    @Test
    void aHigherTermStartsANameAfreshAndShutsOutLowerOnes() {
        ShardRig rig = new ShardRig(1);
        long first = ((Opened) rig.open(new OpenPublisher("gateway", 1, 0, true, 1))).publisher();
        rig.answer(order(first, 0, 2));

        Opened second = (Opened) rig.open(new OpenPublisher("gateway", 2, first, true, 2));
        rig.answer(order(second.publisher(), 0, 3));
        rig.ownerOf(first).kill();
        rig.world.run(Duration.ofSeconds(2));

        assertThat(second.ordered()).isZero();
        assertThat(second.unconfirmed()).isEmpty();
        OpenPublisher late = new OpenPublisher("gateway", 3, second.publisher(), true, 1);
        assertThat(rig.refusal(late.bucket(), new ShardRequests.Open(0, late))).isEqualTo(Failure.Code.FENCED);
        Opened again = (Opened) rig.open(new OpenPublisher("gateway", 4, second.publisher(), true, 2));
        assertThat(again.ordered()).isEqualTo(3);
        assertThat(again.unconfirmed()).containsExactly(new Outcome(0, 3, 2));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aTemporaryNameKeepsTheLastOutcomesOfItsEarlierIdentitiesThroughATakeover(int idleSeconds) {
        ShardRig rig = new ShardRig(1);
        List<Outcome> unconfirmed = new ArrayList<>();
        long publisher = 0;
        for (int i = 0; i < 130; i++) {
            publisher = ((Opened) rig.open(new OpenPublisher("gateway", i + 1, publisher, true, 1))).publisher();
            for (int sequence = 0; sequence < 10; sequence++) {
                rig.answer(order(publisher, sequence, 1).confirming(Math.max(0, sequence - 7)));
                if (sequence >= 2) {
                    unconfirmed.add(new Outcome(10 * i + sequence, 1, 10 * i + sequence));
                }
            }
        }
        rig.world.run(Duration.ofSeconds(idleSeconds));
        rig.ownerOf(publisher).kill();
        rig.world.run(Duration.ofSeconds(2));

        Opened last = (Opened) rig.open(new OpenPublisher("gateway", 1000, publisher, true, 1));

        assertThat(last.unconfirmed()).isEqualTo(unconfirmed.subList(16, 1040));
    }

    @Test
    void thatANameHasExpiredOutlivesItsShard() {
        ShardRig rig = new ShardRig(1, "name.expiry=1s");
        Opened first = (Opened) rig.open(new OpenPublisher("gateway", 1, 0, true, 2));
        rig.world.run(Duration.ofSeconds(5));
        rig.ownerOf(first.publisher()).kill();
        rig.world.run(Duration.ofSeconds(2));

        Opened stale = (Opened) rig.open(new OpenPublisher("gateway", 2, 0, true, 1));
        Opened later = (Opened) rig.open(new OpenPublisher("gateway", 3, stale.publisher(), true, 3));

        assertThat(first.mayHaveExpired()).isFalse();
        assertThat(stale.mayHaveExpired()).isTrue();
        assertThat(later.mayHaveExpired()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 100})
    void aStampedNameIsForgottenOnlyForRoomAndThenRefusesItsStampsUnderAnyOwner(int room) {
        ShardRig rig = new ShardRig(1, "name.expiry=1s", "shard.names=" + room, "shard.checkpoint.time=500ms");
        long first = ((Opened) rig.open(stamped(1, 500, 0))).publisher();
        long second = ((Opened) rig.open(stamped(2, 400, first))).publisher();
        rig.answer(order(second, 0, 3));
        rig.world.run(Duration.ofSeconds(5));
        rig.ownerOf(first).kill();
        rig.world.run(Duration.ofSeconds(2));

        if (room == 100) {
            assertThat(((Opened) rig.open(stamped(3, 500, second))).ordered()).isEqualTo(3);
        } else {
            OpenPublisher retry = stamped(3, 500, 0);
            assertThat(rig.refusal(retry.bucket(), new ShardRequests.Open(0, retry)))
                    .isEqualTo(Failure.Code.NOT_FOUND);
            assertThat(((Opened) rig.open(stamped(4, 501, 0))).ordered()).isZero();
        }
    }

    @Test
    void aBucketForgetsStampedNamesBeforeItIsFullHoweverMuchRoomItsShardHas() {
        ShardRig rig = new ShardRig(1, "name.expiry=1s", "shard.names=1000000", "shard.checkpoint.time=500ms");

        IntStream.iterate(0, i -> i + 1)
                .filter(i -> Buckets.ofName("producer-" + i) == 0)
                .limit(4097)
                .mapToObj(i -> new OpenPublisher("producer-" + i, Stamps.nonce(i, 1 + i / 1000), 0, true, 1))
                .forEach(open -> assertThat(rig.open(open)).isInstanceOf(Opened.class));
    }

    @Test
    void aRecentStampIsForgottenOnlyWhenTheShardNeedsTheRoom() {
        ShardRig rig = new ShardRig(1, "name.expiry=1s", "shards=1", "shard.names=100", "shard.checkpoint.time=500ms");
        List<OpenPublisher> recent = IntStream.range(0, 150)
                .mapToObj(i -> daysOld("producer-" + i, 2))
                .toList();
        OpenPublisher old = daysOld("old", 20);
        List<OpenPublisher.Result> first =
                recent.stream().limit(30).map(rig::open).toList();
        rig.open(old);

        rig.world.run(Duration.ofSeconds(3));

        assertThat(recent.stream().limit(30).map(rig::open)).isEqualTo(first);
        assertThat(rig.refusal(old.bucket(), new ShardRequests.Open(0, old))).isEqualTo(Failure.Code.NOT_FOUND);
        for (OpenPublisher more : recent.subList(30, 150)) {
            assertThat(rig.open(more)).isInstanceOf(Opened.class);
            rig.world.run(Duration.ofMillis(50));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {70, 87})
    void kafkasIdleProducersMakeRoomOnlyWhenNewOnesWouldBeRefused(int producers) {
        ShardRig rig = new ShardRig(1, "shards=1", "shard.names=100", "name.expiry=24m");
        int hour = (int) (SimMachine.FIRST_WALL_MS / Stamps.HOUR_MS);
        List<OpenPublisher> gone = IntStream.range(0, producers)
                .mapToObj(id -> ofKafka(id, hour - 4))
                .toList();
        gone.forEach(rig::open);

        rig.world.run(Duration.ofSeconds(90));

        assertThat(rig.metric("publishers")).isEqualTo(Math.min(producers, 84));
        assertThat(gone.stream().filter(retry -> catchThrowable(() -> rig.open(retry)) != null))
                .as("those that went cannot store a batch again")
                .hasSize(Math.max(0, producers - 84))
                .allMatch(retry ->
                        rig.refusal(retry.bucket(), new ShardRequests.Open(0, retry)) == Failure.Code.NOT_FOUND);
        assertThat(rig.open(ofKafka(100, hour))).isInstanceOf(Opened.class);
    }

    private static OpenPublisher ofKafka(int producer, int stamp) {
        return new OpenPublisher("kafka/0/" + producer + "/job/0", Stamps.nonce(1, stamp), 0, true, 1);
    }

    private static OpenPublisher daysOld(String name, int days) {
        int stamp = (int) (SimMachine.FIRST_WALL_MS / Stamps.HOUR_MS) - 24 * days;
        return new OpenPublisher(name, Stamps.nonce(1, stamp), 0, true, 1);
    }

    private static OpenPublisher stamped(long random, int stamp, long replaces) {
        return new OpenPublisher("gateway", Stamps.nonce(random, stamp), replaces, true, 1);
    }

    @Test
    void onlyIdleNamesWithATermExpire() {
        ShardRig rig = new ShardRig(1, "name.expiry=1s");
        long idle = ((Opened) rig.open(new OpenPublisher("idle", 1, 0, true, 1))).publisher();
        long busy = ((Opened) rig.open(new OpenPublisher("busy", 2, 0, true, 1))).publisher();
        long lasting = rig.openNamed("lasting", 0).publisher();
        for (int i = 0; i < 8; i++) {
            rig.world.run(Duration.ofMillis(500));
            assertThat(rig.answer(order(busy, i, 1)).code()).isEqualTo(ORDERED);
        }

        assertThat(rig.answer(order(idle, 0, 1)).code()).isEqualTo(UNKNOWN);
        assertThat(rig.answer(order(lasting, 0, 1)).code()).isEqualTo(ORDERED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void onlyIdlePublishersWithoutANameExpire(int faults) {
        ShardRig rig = new ShardRig(2, faults, "publisher.expiry=2s");
        long idle = rig.open();
        long busy = rig.open();
        long named = rig.openNamed("ledger", 0).publisher();
        rig.answer(order(idle, 0, 1));
        for (int i = 0; i < 8; i++) {
            rig.world.run(Duration.ofMillis(500));
            assertThat(rig.answer(order(busy, i, 1)).code()).isEqualTo(ORDERED);
        }
        assertThat(rig.metric("publishers")).isEqualTo(2);

        rig.ownerOf(idle).kill();

        assertThat(rig.answer(ask(idle, 0, 1)).code()).isEqualTo(UNKNOWN);
        Sent late = order(named, 0, 1);
        late.persistent = true;
        assertThat(rig.answer(late).code()).isEqualTo(ORDERED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void churnOfAMillionPublishersLevelsOffAndEvictsNobody(int faults) {
        ShardRig rig = new ShardRig(3, faults, "publisher.expiry=1s");
        List<Long> steady = Stream.generate(rig::open).limit(20).toList();
        LongSet identities = new LongOpenHashSet();
        long most = 0;
        for (int wave = 0; wave < 100; wave++) {
            for (int i = 0; i < 10_000; i++) {
                OpenPublisher open = new OpenPublisher("", rig.world.random().nextLong(), 0, false);
                rig.broker.call(
                        open.bucket(),
                        new ShardRequests.Open(0, open),
                        opened -> identities.add(((Opened) opened).publisher()),
                        failure -> {});
            }
            int sequence = wave;
            List<Sent> batches = steady.stream()
                    .map(publisher -> rig.send(order(publisher, sequence, 1).confirming(sequence)))
                    .toList();
            assertThat(batches).allMatch(batch -> rig.lastAnswer(batch).code() == ORDERED);
            rig.world.run(Duration.ofMillis(200));
            most = Math.max(most, rig.metric("publishers"));
        }

        assertThat(identities).as("identities, none used twice").hasSize(1_000_000);
        assertThat(most).as("two expiry times of churn").isLessThan(100_000);
    }

    @Test
    void aRepeatedOpenGetsTheSameIdentityAndADelayedOneFencesNobody() {
        ShardRig rig = new ShardRig(4);
        OpenPublisher first = new OpenPublisher("billing", 11, 0, true);
        Opened opened = (Opened) rig.open(first);
        assertThat(rig.open(first)).isEqualTo(opened);
        assertThat(rig.open(new OpenPublisher("billing", 12, 0, true))).isEqualTo(new Conflict(opened.publisher()));
        long second = rig.openNamed("billing", opened.publisher()).publisher();

        assertThat(rig.open(first)).isEqualTo(new Conflict(second));

        assertThat(rig.answer(order(second, 0, 1)).code()).isEqualTo(ORDERED);
    }

    @Test
    void aNameKeepsItsCountWhenClosedAndLosesItWhenDeleted() {
        ShardRig rig = new ShardRig(5);
        long first = rig.openNamed("audit", 0).publisher();
        rig.answer(order(first, 0, 4));
        ClosePublisher close = new ClosePublisher(first, 4);
        rig.call(close.bucket(), new ShardRequests.Close(0, close));
        assertThat(rig.answer(order(first, 4, 1)).code()).isEqualTo(UNKNOWN);

        Opened second = rig.openNamed("audit", first);
        assertThat(second.ordered()).isEqualTo(4);
        assertThat(second.unconfirmed()).isEmpty();

        DeleteName delete = new DeleteName("audit", second.publisher());
        rig.call(delete.bucket(), new ShardRequests.Delete(9, true, delete));
        Opened third = rig.openNamed("audit", 0);
        assertThat(third.ordered()).isZero();
        assertThat(third.publisher()).isNotIn(first, second.publisher());
        assertThat(rig.answer(order(second.publisher(), 0, 1)).code()).isEqualTo(UNKNOWN);
    }

    @Test
    void aDelayedCopyOfADeletionSparesTheNameOnceItIsOpenedAgain() {
        ShardRig rig = new ShardRig(5);
        long first = rig.openNamed("audit", 0).publisher();
        int bucket = new DeleteName("audit", 0).bucket();
        ShardRequests.Delete asking = new ShardRequests.Delete(0, false, new DeleteName("audit", 0));
        ShardRequests.Delete deleting = new ShardRequests.Delete(0, false, new DeleteName("audit", first));
        assertThat(rig.call(bucket, asking)).isEqualTo(new DeleteName.Remaining(first));
        assertThat(rig.call(bucket, deleting)).isEqualTo(new DeleteName.Remaining(0));
        long second = rig.openNamed("audit", 0).publisher();
        rig.answer(order(second, 0, 4));

        rig.call(bucket, asking);
        rig.call(bucket, deleting);

        assertThat(rig.openNamed("audit", second).ordered()).isEqualTo(4);
    }

    @Test
    void nobodyTakesClosesOrDeletesAnotherPrincipalsPublisher() {
        ShardRig rig = new ShardRig(6);
        long mine = rig.openNamed("mine", 0).publisher();
        int bucket = new DeleteName("mine", mine).bucket();

        assertThat(List.of(
                        rig.refusal(bucket, new ShardRequests.Open(7, new OpenPublisher("mine", 1, mine, true))),
                        rig.refusal(bucket, new ShardRequests.Close(7, new ClosePublisher(mine, 0))),
                        rig.refusal(bucket, new ShardRequests.Delete(7, false, new DeleteName("mine", mine)))))
                .containsOnly(Failure.Code.DENIED);

        assertThat(rig.answer(order(mine, 0, 1)).code()).isEqualTo(ORDERED);
    }

    @Test
    void limitsRefuseNewcomersUntilThereIsRoom() {
        ShardRig rig = new ShardRig(7, "shards=1", "shard.publishers=3", "shard.names=1");
        long named = rig.openNamed("one", 0).publisher();
        OpenPublisher secondName = new OpenPublisher("two", 1, 0, true);
        assertThat(rig.refusal(secondName.bucket(), new ShardRequests.Open(0, secondName)))
                .isEqualTo(Failure.Code.FULL);
        rig.open();
        ClosePublisher close = new ClosePublisher(rig.open(), 0);

        assertThat(rig.refusal(1, new ShardRequests.Open(0, new OpenPublisher("", 1, 0, false))))
                .isEqualTo(Failure.Code.FULL);
        assertThat(rig.openNamed("one", named).publisher()).isNotEqualTo(named);

        rig.call(close.bucket(), new ShardRequests.Close(0, close));
        assertThat(rig.answer(order(rig.open(), 0, 1)).code()).isEqualTo(ORDERED);
    }
}
