package io.weft.testing.root;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.membership.MemberMessages.Accuse;
import io.weft.core.view.Member;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.wire.Wire;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader's remedies come in rounds, which take longer in a large cluster, and it grows patient when they are in vain. */
class RemediesTest {
    private static final int LARGE = 150;

    private ControlCluster cluster;

    private void start(int size, int racks) {
        cluster = new ControlCluster(1, size, 5, Map.of()).inRacks(racks).startAll();
        cluster.world.run(ofSeconds(3));
    }

    /** Those with no role but to be there. */
    private List<Integer> plain() {
        return cluster.ids().stream()
                .filter(id -> id > 5
                        && cluster.view().shards().stream()
                                .noneMatch(shard -> shard.node() == id || shard.standby() == id))
                .toList();
    }

    private List<Integer> down() {
        return cluster.view().members().values().stream()
                .filter(member -> !member.up())
                .map(Member::id)
                .toList();
    }

    private void pause(int node, Duration time) {
        cluster.machine(node).pause();
        cluster.world.after(time, cluster.machine(node)::resume);
    }

    private Duration timeUntilDown(List<Integer> nodes) {
        return cluster.await("the verdicts", ofSeconds(10), () -> down().containsAll(nodes));
    }

    @Test
    void amongManyANodeThatPausesIsSparedAndOneThatStaysSilentIsNot() {
        start(LARGE, 10);
        List<Long> before = cluster.incarnations(id -> true);
        List<Integer> plain = plain();
        for (int i = 0; i < 8; i++) {
            pause(plain.get(7 * i), ofMillis(400 + 200 * i));
        }
        cluster.world.run(ofSeconds(3));
        assertThat(cluster.incarnations(id -> true)).isEqualTo(before);

        cluster.machine(plain.get(1)).cutPower();
        assertThat(timeUntilDown(List.of(plain.get(1)))).isLessThan(ofMillis(2500));
    }

    @Test
    void norIsOneDeclaredDeadThatOnlyItsWatchersCannotReach() {
        start(64, 10);
        int node = plain().get(0);
        List<Long> before = cluster.incarnations(id -> id == node);
        cluster.world
                .network()
                .partition(List.of(cluster.machine(node)), cluster.machines(id -> id != node && plain().contains(id)));
        cluster.world.run(ofSeconds(5));

        assertThat(cluster.incarnations(id -> id == node)).isEqualTo(before);
    }

    /** Each report is then stale before the next arrives. */
    @ParameterizedTest
    @ValueSource(ints = {110, 150, 190})
    void aDeadOneIsFoundAlthoughItsWatchersAreFarFromTheLeader(int roundTripMs) {
        start(64, 10);
        cluster.world
                .network()
                .intercept(frame ->
                        frame.type() == FrameType.REQUEST && frame.body().getInt(0) == Wire.tag(Accuse.class)
                                ? Verdict.delay(ofMillis(roundTripMs))
                                : Verdict.DELIVER);
        int node = plain().get(0);
        cluster.machine(node).cutPower();

        assertThat(timeUntilDown(List.of(node))).isLessThan(ofSeconds(3));
    }

    @Test
    void aSlowLeaderIsReplacedAlthoughMembersKeepChanging() {
        start(64, 10);
        int leader = cluster.leader();
        int node = plain().get(0);
        cluster.world.network().slow(cluster.machine(leader), ofMillis(30));
        for (int i = 0; i < 30 && cluster.view().leader() == leader; i++) {
            cluster.machine(node).kill();
            cluster.start(node);
            cluster.world.run(ofMillis(600));
        }

        assertThat(cluster.view().leader()).isNotEqualTo(leader);
    }

    @Test
    void aSilentOwnerGetsNoMoreTimeThere() {
        start(LARGE, 10);
        int owner = cluster.view().shards().stream()
                .filter(shard -> shard.node() != cluster.leader())
                .findFirst()
                .orElseThrow()
                .node();
        cluster.machine(owner).cutPower();

        assertThat(cluster.longestStall(ofSeconds(1))).isLessThan(ofMillis(250));
    }

    @Test
    void processesThatEndOneByOneAreDeclaredDeadSoonAndInFewRounds() {
        start(LARGE, 10);
        List<Integer> lost = plain().stream().filter(id -> id % 10 == 8).toList();
        lost.forEach(id -> cluster.world.after(ofMillis(2L * id), cluster.machine(id)::kill));
        Set<List<Integer>> steps = new HashSet<>();

        cluster.await("the verdicts", ofMillis(750), () -> {
            steps.add(down());
            return down().equals(lost);
        });

        assertThat(steps).hasSizeLessThanOrEqualTo(4);
    }

    /** No segment can be opened until then. */
    @Test
    void aSilentRackOfTwoIsDeclaredDeadAtOnce() {
        start(LARGE, 2);
        List<Integer> lost = cluster.ids().stream().filter(id -> id % 2 == 0).toList();
        lost.forEach(id -> cluster.machine(id).cutPower());

        assertThat(timeUntilDown(lost)).isLessThan(ofMillis(800));
    }

    @Test
    void amongManyTheLeadMovesOnlyIfItsSlownessLasts() {
        start(LARGE, 10);
        int leader = cluster.leader();
        cluster.world.network().slow(cluster.machine(leader), ofMillis(20));
        cluster.world.run(ofMillis(1200));
        cluster.world.network().heal();
        cluster.world.run(ofSeconds(3));
        assertThat(cluster.leader()).isEqualTo(leader);

        cluster.world.network().slow(cluster.machine(leader), ofMillis(60));
        cluster.await("the lead moves", ofSeconds(4), () -> cluster.view().leader() != leader);
    }

    /** Their work may have been what made the last leader slow. */
    @Test
    void shardsAreNotGatheredOnTheNextLeaderWhileTheLastIsListedAsSlow() {
        SimCluster small = new SimCluster(1, 1).start();
        SimLoad load = new SimLoad(small);
        Predicate<Status.Report> isGathered =
                status -> status.shards().stream().allMatch(shard -> shard.node() == status.rootLeader());
        int first = small.awaitStatus("the shards are gathered", isGathered).rootLeader();

        small.world().network().slow(small.machine(first), ofMillis(30));
        small.world().run(ofSeconds(7));
        assertThat(small.status())
                .matches(status -> status.rootLeader() != first)
                .matches(isGathered.negate());

        small.world().network().heal();
        small.awaitStatus("they are gathered again", isGathered);
        load.finish();
    }

    @Test
    void whileTheLeadChurnsAFrozenLeaderIsWaitedForOnlyOnce() {
        start(7, 7);
        for (int i = 0; i < 3; i++) {
            int late = cluster.view().leader();
            pause(late, ofMillis(90));
            cluster.world.run(ofMillis(100));
            cluster.machine(late).pause();
            cluster.await("another leads", ofSeconds(2), () -> cluster.view().leader() != late);
            cluster.machine(late).resume();
            cluster.world.run(ofMillis(600));
        }
        int frozen = cluster.view().leader();
        cluster.machine(frozen).pause();

        assertThat(cluster.await(
                        "another leads", ofSeconds(3), () -> cluster.view().leader() != frozen))
                .isGreaterThan(ofMillis(450));
        assertThat(timeUntilDown(List.of(frozen))).isLessThan(ofMillis(200));
    }

    @Test
    void verdictsThatAreInVainEndAndThePatienceIsForgottenAgain() {
        start(12, 12);
        int node = plain().get(0);
        Set<Long> incarnations = new HashSet<>();
        for (int i = 0; i < 15; i++) {
            pause(node, ofMillis(600));
            cluster.world.run(ofMillis(1500));
            incarnations.add(cluster.member(node).incarnation());
        }
        assertThat(incarnations).hasSizeBetween(1, 5);

        int killed = plain().get(1);
        cluster.machine(killed).kill();
        assertThat(timeUntilDown(List.of(killed))).isLessThan(ofMillis(150));

        cluster.world.run(ofSeconds(80));
        cluster.machine(node).cutPower();
        assertThat(timeUntilDown(List.of(node))).isLessThan(ofMillis(320));
    }
}
