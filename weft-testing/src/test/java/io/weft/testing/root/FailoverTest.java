package io.weft.testing.root;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.epoch.Propose;
import io.weft.core.membership.PeerMessages.News;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Wire;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork;
import io.weft.testing.sim.SimNetwork.Frame;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whole nodes fail under checked load, and {@link SimLoad#finish} holds the record against every promise. Times are
 * simulated. {@code -Dweft.seeds=N} runs each case with more seeds.
 */
class FailoverTest {
    private SimCluster cluster;
    private SimWorld world;
    private SimLoad load;
    private Status.Report before;

    /** A frame on a batch's way, and which end of it dies. */
    enum Step {
        BROKER_WITH_A_BATCH_HALF_REPLICATED(Service.STORE, FrameType.APPEND, true),
        SHARD_AS_DESCRIPTORS_ARRIVE(Service.SHARD, FrameType.DESCRIPTORS, false),
        SHARD_AS_IT_PROPOSES(Service.ROOT, FrameType.REQUEST, true),
        LEADER_AS_A_PROPOSAL_ARRIVES(Service.ROOT, FrameType.REQUEST, false),
        LEADER_AS_IT_REPLICATES(Service.RAFT, FrameType.NOTICE, true),
        LEADER_AS_IT_GRANTS(Service.ROOT, FrameType.REPLY, true),
        SHARD_AS_A_GRANT_ARRIVES(Service.ROOT, FrameType.REPLY, false),
        SHARD_AS_IT_ANSWERS(Service.SHARD, FrameType.ANSWERS, true);

        private final Service service;
        private final FrameType type;
        private final boolean senderDies;

        Step(Service service, FrameType type, boolean senderDies) {
            this.service = service;
            this.type = type;
            this.senderDies = senderDies;
        }
    }

    enum Victim {
        SHARD,
        LEADER_WITH_A_SHARD,
        BROKER
    }

    enum Split {
        MINORITY_WITH_THE_LEADER,
        MINORITY_WITHOUT_THE_LEADER,
        MINORITY_THAT_CANNOT_SEND,
        MINORITY_THAT_CANNOT_HEAR,
        LEADER_REACHES_ONE_NODE_ONLY,
        CLIENTS_ON_BOTH_SIDES,
        FLAPPING
    }

    static Stream<Arguments> steps() {
        return cases(Step.values());
    }

    static Stream<Arguments> victims() {
        return cases(Victim.values());
    }

    static Stream<Arguments> splits() {
        return cases(Split.values())
                .map(Arguments::get)
                .flatMap(each -> Stream.of(false, true).map(gathered -> Arguments.of(each[0], each[1], gathered)));
    }

    static IntStream evenSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("weft.seeds", 2)).map(i -> 2 * i);
    }

    /** Odd seeds have f = 1 and even ones f = 2. */
    private static Stream<Arguments> cases(Object[] kinds) {
        return Arrays.stream(kinds)
                .flatMap(kind -> IntStream.rangeClosed(1, Integer.getInteger("weft.seeds", 2))
                        .mapToObj(seed -> Arguments.of(kind, seed)));
    }

    /** Every voter owns a shard, and the last node is only a broker. */
    private void start(int seed) {
        start(seed, false);
    }

    /** Gathered shards, which are the default, are all on the leader. */
    private void start(int seed, boolean gathered) {
        int faults = 2 - seed % 2;
        cluster = new SimCluster(seed, faults).set("shards", String.valueOf(2 * faults + 1));
        if (!gathered) {
            cluster.set("shard.gather.batches", "0");
        }
        cluster.addNode("broker");
        world = cluster.start().world();
        load = new SimLoad(cluster, 48, 400, ofSeconds(30));
        world.run(ofSeconds(2));
        load.takeLongestWait();
    }

    /** Returns the victim's id. */
    private int start(Victim victim, int seed) {
        start(seed);
        before = cluster.status();
        return switch (victim) {
            case SHARD -> before.rootLeader() == 1 ? 2 : 1;
            case LEADER_WITH_A_SHARD -> before.rootLeader();
            case BROKER -> cluster.ids().size();
        };
    }

    private void assertProgress() {
        long acknowledged = load.acknowledged();
        long delivered = load.delivered();
        world.run(ofSeconds(1));
        assertThat(load.acknowledged()).isGreaterThan(acknowledged + 100);
        assertThat(load.delivered()).isGreaterThan(delivered + 100);
    }

    private void finish() {
        cluster.awaitHealthy();
        assertThat(load.finish().acknowledged()).isEqualTo(cluster.status().end());
    }

    /** Fault row 6. With f = 1 the first victim is back before its successor dies. */
    @ParameterizedTest
    @MethodSource("steps")
    void noPositionIsReissuedOrLeftEmptyWhenANodeDiesAtAnyStepAndThenItsSuccessor(Step step, int seed) {
        start(seed);

        SimMachine first = killAt(step);
        if (cluster.faults() == 1) {
            world.run(ofSeconds(1));
            cluster.start(cluster.machines().indexOf(first) + 1);
            cluster.awaitHealthy();
            world.run(ofSeconds(1));
        } else {
            int victim = cluster.machines().indexOf(first);
            cluster.awaitStatus(
                    "it is replaced",
                    report -> report.ready() && !report.nodes().get(victim).up());
        }
        killAt(step);
        world.run(ofSeconds(2));

        assertProgress();
        cluster.ids().stream().filter(id -> !cluster.machine(id).isRunning()).forEach(cluster::start);
        finish();
    }

    private SimMachine killAt(Step step) {
        SimMachine leader = cluster.machine(cluster.status().rootLeader());
        List<SimMachine> victims = new ArrayList<>();
        world.network().intercept(frame -> {
            SimMachine victim = step.senderDies ? frame.from() : frame.to();
            boolean fits = !step.name().startsWith("LEADER") || victim == leader;
            if (victims.isEmpty()
                    && fits
                    && victim.isRunning()
                    && isAt(step, frame)
                    && world.random().nextInt(4) == 0) {
                victims.add(victim);
                world.after(
                        Duration.ofNanos(world.random().nextInt(200_000)),
                        world.random().nextBoolean() ? victim::kill : victim::cutPower);
                // The other copies of this batch go out, and this one never does.
                return step.type == FrameType.APPEND
                        ? SimNetwork.Verdict.delay(ofSeconds(1))
                        : SimNetwork.Verdict.DELIVER;
            }
            return SimNetwork.Verdict.DELIVER;
        });
        world.runUntil(
                "a node dies at " + step,
                ofSeconds(5),
                () -> !victims.isEmpty() && !victims.get(0).isRunning());
        return victims.get(0);
    }

    private static boolean isAt(Step step, Frame frame) {
        return frame.service() == step.service
                && frame.type() == step.type
                && (frame.type() != FrameType.REQUEST
                        || frame.body().getInt(frame.body().readerIndex()) == Wire.tag(Propose.class));
    }

    /** Fault row 7. */
    @ParameterizedTest
    @MethodSource("victims")
    void aNodeThatWakesAfterItWasReplacedIsNotBelieved(Victim victim, int seed) {
        int node = start(victim, seed);

        cluster.machine(node).pause();
        world.run(ofSeconds(2));
        Duration stall = load.takeLongestWait();
        System.out.println("Longest wait, " + victim + " paused: " + stall.toMillis() + " ms (simulated)");
        Status.Report during = cluster.status();
        cluster.machine(node).resume();
        world.run(ofSeconds(1));

        assertThat(during.nodes().get(node - 1).up()).isFalse();
        assertThat(during.shards()).noneMatch(shard -> shard.node() == node);
        assertProgress();
        assertThat(cluster.status().nodes().get(node - 1).incarnation())
                .isGreaterThan(before.nodes().get(node - 1).incarnation());
        finish();
        assertThat(stall).isLessThanOrEqualTo(victim == Victim.BROKER ? ofMillis(300) : ofSeconds(1));
    }

    @ParameterizedTest
    @MethodSource("victims")
    void noPublisherWaitsForAVerdictOnASilentNode(Victim victim, int seed) {
        int node = start(victim, seed);

        cluster.machine(node).pause();
        world.run(ofSeconds(2));

        assertThat(load.takeLongestWait()).isLessThan(ofMillis(190));
    }

    @ParameterizedTest
    @MethodSource("victims")
    void aWrongSuspicionCostsTheNodeNeitherItsIncarnationNorItsShareOfShards(Victim victim, int seed) {
        int node = start(victim, seed);

        cluster.machine(node).pause();
        world.run(ofMillis(170));
        cluster.machine(node).resume();
        world.run(ofSeconds(3));

        Status.Report after = cluster.status();
        assertThat(after.nodes()).isEqualTo(before.nodes());
        assertThat(after.shards()).extracting(Status.Shard::node).doesNotHaveDuplicates();
        assertThat(load.takeLongestWait()).isLessThan(ofMillis(190));
        finish();
    }

    @Test
    void shardsAreNotBalancedWhilePublishersCatchUp() {
        int node = start(Victim.SHARD, 2);
        pauseBriefly(node);

        world.run(ofMillis(1500));

        assertThat(cluster.status().shards()).noneMatch(shard -> shard.node() == node);
        finish();
    }

    @Test
    void suspicionMovesNoShardToAStandbyThatIsStillLoading() {
        int dead = start(Victim.SHARD, 2);
        Status.Shard orphan = before.shards().stream()
                .filter(shard -> shard.node() == dead)
                .findFirst()
                .orElseThrow();
        world.network()
                .intercept(frame -> frame.service() == Service.FETCH
                        ? SimNetwork.Verdict.delay(ofSeconds(2))
                        : SimNetwork.Verdict.DELIVER);
        cluster.machine(dead).kill();
        world.run(ofMillis(700));
        load.takeLongestWait();

        pauseBriefly(orphan.standby());
        world.run(ofMillis(700));

        assertThat(load.takeLongestWait()).isLessThan(ofMillis(250));
        world.network().intercept(frame -> SimNetwork.Verdict.DELIVER);
        cluster.start(dead);
        finish();
    }

    @Test
    void wrongSuspicionsMakeTheLeaderMorePatient() {
        start(2);
        before = cluster.status();
        List<Integer> owners = before.shards().stream()
                .map(Status.Shard::node)
                .filter(node -> node != before.rootLeader())
                .toList();

        for (int owner : owners) {
            pauseBriefly(owner);
            world.run(ofMillis(100));
        }

        List<Status.Shard> after = cluster.status().shards();
        assertThat(owners.subList(2, 4)).allMatch(owner -> after.stream().anyMatch(shard -> shard.node() == owner));
        finish();
    }

    @ParameterizedTest
    @MethodSource("evenSeeds")
    void aLeaderThatCannotReachHalfOfTheNodesHandsOver(int seed) {
        start(seed);
        int leader = cluster.status().rootLeader();
        List<SimMachine> beyond = Stream.of((leader + 2) % 5 + 1, (leader + 3) % 5 + 1, 6)
                .map(cluster::machine)
                .toList();

        world.network().partition(List.of(cluster.machine(leader)), beyond);
        world.run(ofSeconds(4));

        assertThat(load.takeLongestWait()).isLessThan(ofSeconds(1));
        assertThat(cluster.status().rootLeader()).isNotEqualTo(leader);
        world.network().heal();
        finish();
    }

    private void pauseBriefly(int node) {
        cluster.machine(node).pause();
        world.run(ofMillis(170));
        cluster.machine(node).resume();
    }

    /** A node that gave every source the same short time would reconnect for ever, and its shards would never start. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "1, true", "2, true"})
    void restartedNodesGetTheirEpochsFromSourcesThatAreSlowToBegin(int seed, boolean everyNode) {
        start(seed);
        int node = cluster.status().rootLeader() == 1 ? 2 : 1;
        List<Integer> restarted = everyNode ? cluster.ids() : List.of(node);
        restarted.forEach(id -> cluster.machine(id).kill());
        world.network()
                .intercept(frame ->
                        frame.service() == Service.EPOCHS && (everyNode || frame.from() == cluster.machine(node))
                                ? SimNetwork.Verdict.delay(ofMillis(everyNode ? 400 : 600))
                                : SimNetwork.Verdict.DELIVER);
        restarted.forEach(cluster::start);

        cluster.awaitStatus(
                "it has rejoined",
                report -> report.ready() && report.nodes().get(node - 1).up());
        world.run(ofSeconds(15));
        // Shards are not balanced onto a node that stays behind, as all do if every link is slow.
        assertThat(cluster.status().shards()).anyMatch(shard -> restarted.contains(shard.node()));
        load.takeLongestWait();
        assertProgress();

        assertThat(load.takeLongestWait()).isLessThan(ofMillis(100));
        finish();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aNodeGetsAViewThatTakesLongToArrive(int seed) {
        start(seed);
        int node = cluster.addNode("broker");
        world.network()
                .intercept(frame -> frame.to() == cluster.machine(node)
                                && frame.type() == FrameType.NOTICE
                                && frame.body().getInt(frame.body().readerIndex()) == Wire.tag(News.class)
                        ? SimNetwork.Verdict.delay(ofMillis(1500))
                        : SimNetwork.Verdict.DELIVER);
        cluster.start(node);

        world.runUntil(
                "its roles have started",
                ofSeconds(20),
                () -> cluster.machine(node)
                                .host()
                                .metrics()
                                .find("weft.broker.batches")
                                .meter()
                        != null);

        world.network().intercept(frame -> SimNetwork.Verdict.DELIVER);
        finish();
    }

    /** Fault row 8. */
    @ParameterizedTest
    @MethodSource("splits")
    void theConnectedSideOfAPartitionCarriesOn(Split split, int seed, boolean gathered) {
        start(seed, gathered);
        int voters = 2 * cluster.faults() + 1;
        int first = cluster.status().rootLeader() - (split == Split.MINORITY_WITHOUT_THE_LEADER ? 0 : 1);
        List<SimMachine> minority = IntStream.range(first, first + cluster.faults())
                .mapToObj(i -> cluster.machine(i % voters + 1))
                .toList();
        List<SimMachine> majority = new ArrayList<>(cluster.machines());
        majority.removeAll(minority);

        partition(split, minority, majority);
        world.run(ofSeconds(4));
        System.out.println("Longest wait, " + split + (gathered ? ", gathered: " : ": ")
                + load.takeLongestWait().toMillis() + " ms (simulated)");

        assertProgress();
        world.network().heal();
        finish();
    }

    /** Clients reach every node, but for one case. */
    private void partition(Split split, List<SimMachine> minority, List<SimMachine> majority) {
        SimNetwork network = world.network();
        switch (split) {
            case MINORITY_THAT_CANNOT_SEND -> minority.forEach(from -> majority.forEach(to -> network.cut(from, to)));
            case MINORITY_THAT_CANNOT_HEAR -> majority.forEach(from -> minority.forEach(to -> network.cut(from, to)));
            case LEADER_REACHES_ONE_NODE_ONLY ->
                network.partition(minority.subList(0, 1), majority.subList(1, majority.size()));
            case CLIENTS_ON_BOTH_SIDES -> {
                network.partition(minority, majority);
                network.partition(load.machines().subList(0, 2), minority);
                network.partition(load.machines().subList(2, 3), majority);
            }
            case FLAPPING -> {
                for (int flap = 0; flap < 12; flap++) {
                    network.heal();
                    world.run(ofMillis(world.random().nextInt(500)));
                    network.partition(minority, majority);
                    world.run(ofMillis(world.random().nextInt(700)));
                }
            }
            default -> network.partition(minority, majority);
        }
    }
}
