package io.weft.testing.store;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.ListUnfitBrokers.FailedDisk;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimDisk.Operation;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** There are two brokers and f = 1, so node 4 must have every segment on one of its two disks. */
class SeveralDisksTest {
    private static final long CAPACITY_BYTES = 8L << 30;

    private final FilledCluster filled = start();
    private final SimMachine broker = filled.cluster.machine(4);
    private final SimDisk first = broker.disk();
    private final SimDisk second = broker.disks().get("second");

    @Test
    void copiesAreSpreadAndOutliveAPowerCut() {
        assertThat(copies(first))
                .hasSizeGreaterThan(copies(second).size() / 3)
                .doesNotContainAnyElementsOf(copies(second));
        assertThat(copies(second)).hasSizeGreaterThan(copies(first).size() / 3);

        filled.publish(20);
        restart(machine -> {});
        assertThat(repairedBytes()).isZero();
        assertTheBrokerHasEverything();
    }

    @ParameterizedTest
    @ValueSource(strings = {"first", "second"})
    void aDiskThatDiesIsShownAndOnlyItsCopiesAreMadeAgain(String name) {
        SimDisk dead = broker.disks().get(name);
        filled.publish(20);
        dead.failWhere((operation, path) -> true);
        filled.publish(40).settle().settle();

        assertThat(filled.unfitBrokers().failedDisks()).containsExactly(new FailedDisk(4, name));
        assertThat(filled.unfitBrokers().includes(4)).isFalse();
        assertThat(repairedBytes()).isBetween(1L, dead.usedBytes());
        assertTheBrokerHasEverything();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDiskThatComesBackLeavesOneOfEachCopy(boolean restarts) {
        second.failWhere((operation, path) -> true);
        filled.settle().settle();
        second.failWhere((operation, path) -> false);
        if (restarts) {
            restart(machine -> {});
            assertThat(copies(second)).noneMatch(copies(first)::contains);
        }

        assertThat(filled.settle().unfitBrokers().failedDisks()).isEmpty();
        assertTheBrokerHasEverything();
    }

    @Test
    void damagedCopiesOnADiskThatComesBackDoNotTakeThePlaceOfGoodOnes() {
        restart(machine -> machine.disks().remove("first"));
        copies(first).forEach(path -> first.flipBit(path, 50));
        restart(machine -> {
            machine.disks().put("first", first);
            machine.disks().put("second", machine.disks().remove("second"));
        });

        assertThat(filled.cluster.metric("weft.store.damaged"))
                .as("left for the scrub to find")
                .isZero();
        assertTheBrokerHasEverything();
    }

    @Test
    void theLastCopiesOnAFailedDiskAreKeptUntilItWorksAgain() {
        filled.destroy(5);
        second.failWhere((operation, path) -> operation == Operation.WRITE);
        filled.run(20);
        second.failWhere((operation, path) -> false);
        filled.cluster.start(5);

        filled.settle().settle().readAll();
    }

    @Test
    void theScrubGoesOnPastTheLastCopiesOnAFailedDisk() {
        filled.destroy(5);
        boolean[] failed = {false};
        second.failWhere((operation, path) -> {
            failed[0] |= operation == Operation.READ && path.endsWith(".segment");
            return failed[0];
        });
        filled.run(30);
        double rounds = filled.cluster.metric("weft.store.scrub.rounds");

        filled.run(40);

        assertThat(failed[0]).isTrue();
        assertThat(filled.cluster.metric("weft.store.scrub.rounds")).isGreaterThan(rounds);
    }

    @Test
    void aDiskIsReplacedAtARestart() {
        restart(machine -> machine.addDisk("second"));

        assertThat(repairedBytes()).isBetween(1L, second.usedBytes());
        assertThat(copies(broker.disks().get("second"))).isNotEmpty();
        assertTheBrokerHasEverything();
    }

    @Test
    void aBrokerStartsWithADeadDisk() {
        restart(machine -> first.failWhere((operation, path) -> true));

        assertThat(filled.unfitBrokers().failedDisks()).containsExactly(new FailedDisk(4, "first"));
        assertTheBrokerHasEverything();
    }

    @ParameterizedTest
    @ValueSource(strings = {"first", "second"})
    void aFullDiskLeavesTheOtherToPublishers(String name) {
        broker.disks().get(name).takeAllFreeSpace(true);
        filled.publish(100).settle();

        assertThat(repairedBytes()).isZero();
        assertTheBrokerHasEverything();
    }

    @Test
    void aDiskThatHangsLeavesTheOtherToPublishersAndThenCountsAsFailed() {
        second.stall(ofSeconds(3600));
        filled.run(9);

        assertThat(filled.takesAPublish()).isTrue();
        filled.run(30);
        assertThat(filled.settle().unfitBrokers().failedDisks()).containsExactly(new FailedDisk(4, "second"));
        assertTheBrokerHasEverything();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void disksThatComeAndGoAmidRepairsEndUpWithEverything(long seed) {
        Random random = new Random(seed);
        for (int step = 0; step < 12; step++) {
            SimDisk victim = random.nextBoolean() ? first : second;
            boolean onlyWrites = random.nextBoolean();
            victim.garbleSomeTornBlocks();
            filled.publish(20);
            victim.failWhere((operation, path) -> !onlyWrites || operation == Operation.WRITE);
            filled.cluster.world().run(ofMillis(random.nextInt(15_000)));
            if (random.nextBoolean()) {
                broker.cutPower();
                if (random.nextInt(3) == 0) {
                    victim.wipe();
                }
                filled.cluster.start(4);
                filled.cluster.world().run(ofMillis(random.nextInt(5_000)));
            }
            filled.publish(random.nextInt(2) * 20);
            victim.failWhere((operation, path) -> false);
            if (random.nextBoolean()
                    || !filled.settle().unfitBrokers().failedDisks().isEmpty()) {
                broker.kill();
                filled.cluster.start(4);
            }
        }
        filled.settle().settle();
        assertTheBrokerHasEverything();
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("weft.seeds", 3));
    }

    private void restart(Consumer<SimMachine> meanwhile) {
        broker.cutPower();
        meanwhile.accept(broker);
        filled.cluster.start(4);
        filled.settle().settle();
    }

    private void assertTheBrokerHasEverything() {
        filled.publish(20).destroy(5);
        filled.readAll();
    }

    private long repairedBytes() {
        return (long) filled.cluster.metric("weft.store.repaired.bytes");
    }

    private static List<String> copies(SimDisk disk) {
        return disk.paths().stream().filter(path -> path.endsWith(".segment")).toList();
    }

    private static FilledCluster start() {
        SimCluster cluster = FilledCluster.withBrokers(2);
        cluster.machine(4).addDisk("second");
        cluster.machine(4).disks().values().forEach(disk -> disk.setCapacity(CAPACITY_BYTES));
        return new FilledCluster(cluster).publish(200).settle();
    }
}
