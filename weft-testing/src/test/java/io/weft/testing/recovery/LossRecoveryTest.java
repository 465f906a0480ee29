package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Admin;
import io.weft.client.PlannedRecovery;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.core.store.OldJournals;
import io.weft.protocol.admin.RecoveryMessages.RecoveryPlan;
import io.weft.protocol.admin.RecoveryMessages.RootRemains;
import io.weft.protocol.admin.RecoveryMessages.SetBack;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.wire.Failure;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Losses beyond f under load. A recovery must give up exactly what its plan said, and leave a cluster that works. */
class LossRecoveryTest {
    private static final List<Integer> VOTERS = List.of(1, 2, 3);
    static final List<Integer> BROKERS = List.of(4, 5, 6, 7);

    enum Loss {
        TWO_DISKS_WIPED,
        ALL_DISKS_WIPED,
        ALL_DISKS_OLD,
        THREE_BROKERS_GONE
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("weft.seeds", 16));
    }

    static SimCluster cluster(long seed) {
        SimCluster cluster = new SimCluster(seed, 1);
        VOTERS.forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        BROKERS.forEach(id -> cluster.addNode("broker"));
        return cluster;
    }

    /** The seed's bits choose the loss, whether the voters restart too, the form of slices, and a trim. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aRecoveryGivesUpWhatItSaidAndKeepsTheRest(int seed) {
        Loss loss = Loss.values()[seed % 4];
        SimCluster cluster = cluster(seed)
                .set("segment.bytes", "16KiB")
                .set("shard.inline.bytes", seed / 8 % 2 == 0 ? "4KiB" : "64")
                .start();
        Ledger ledger = new Ledger(cluster);
        cluster.world().run(ofSeconds(4));
        if (seed % 3 == 1) {
            cluster.await(ledger.weft.admin().trim(ledger.acknowledged.lastKey()));
        }
        cluster.world().run(ofSeconds(2));
        lose(cluster, loss, seed / 4 % 2 == 1);
        cluster.world().run(ofSeconds(2));
        ledger.stop();

        RecoveryPlan plan = recover(cluster);

        assertThat(plan.lostSegments()).isPositive();
        assertThatThrownBy(() -> cluster.await(ledger.weft.log().boundsAsync()))
                .hasMessageContaining("replaced or recovered");
        check(cluster, ledger, plan);
    }

    @Test
    void aPlanChangesNothingAndIsRefusedOnceADiskIsBack() {
        SimCluster cluster = cluster(1).start();
        SimLoad load = new SimLoad(cluster);
        cluster.world().run(ofSeconds(3));
        lose(cluster, Loss.THREE_BROKERS_GONE, false);
        PlannedRecovery recovery =
                cluster.await(cluster.client("operator").admin().planRecovery(work -> {}));
        assertThat(recovery.plan().downNodes()).containsExactly(4, 5, 6);
        assertThat(recovery.plan().lostMessages()).isPositive();

        List.of(4, 5, 6).forEach(cluster::start);
        cluster.awaitHealthy();

        assertThatThrownBy(() -> cluster.await(recovery.accept())).hasMessageContaining("has changed since");
        assertThat(recover(cluster).lostSegments()).isZero();
        load.finish();
    }

    /** The first plan is made while the brokers that have the journals are down. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void whatIsStillInAnEarlierReleasesJournalIsNotGivenUp(int seed) throws IOException {
        SimCluster cluster = cluster(seed).set("segment.bytes", "128MiB").start();
        Ledger ledger = new Ledger(cluster);
        cluster.world().run(Duration.ofMillis(3300));
        ledger.stop();
        for (int id : BROKERS) {
            cluster.machine(id).cutPower();
            OldJournals.leaveOn(cluster.machine(id).disk());
            cluster.machine(id).disk().takeAllFreeSpace(true);
        }
        cluster.start(cluster.addNode("broker"));
        cluster.start(cluster.addNode("broker"));
        cluster.world().run(ofSeconds(5));
        Admin admin = cluster.client("operator").admin();
        PlannedRecovery early = cluster.await(admin.planRecovery(work -> {}));
        BROKERS.forEach(cluster::start);
        cluster.world().run(ofSeconds(5));

        assertThatThrownBy(() -> cluster.await(early.accept())).hasMessageContaining("has changed since");
        assertThat(cluster.status().waitingFor()).contains("journal").doesNotContain("admin recover");
        assertThatThrownBy(() -> recover(cluster)).hasMessageContaining("journal");

        for (int id : BROKERS) {
            cluster.machine(id).disk().takeAllFreeSpace(false);
            cluster.machine(id).disk().setCapacity(Long.MAX_VALUE);
        }
        cluster.awaitHealthy();
        assertThat(recover(cluster).lostSegments()).isZero();
        assertThat(Ledger.read(
                        cluster, ledger.weft.reader().from(0), cluster.status().end()))
                .containsAllEntriesOf(ledger.acknowledged);
    }

    @Test
    void theStartOfASegmentOutlivesItsEnd() {
        SimCluster cluster = cluster(2).set("segment.bytes", "64MiB").start();
        Ledger ledger = new Ledger(cluster);
        cluster.world().run(ofSeconds(4));
        long safe = ledger.acknowledged.lastKey();
        cluster.world().run(ofSeconds(1));
        lose(cluster, Loss.ALL_DISKS_OLD, true);
        ledger.stop();

        RecoveryPlan plan = recover(cluster);

        assertThat(plan.lostPositions().get(0).first()).isGreaterThan(safe);
        assertThat(plan.emptiedBuckets()).isEmpty();
        assertThat(plan.groups()).noneMatch(group -> group.to() == SetBack.GONE);
        check(cluster, ledger, plan);
    }

    @Test
    void whatRunningNodesRememberIsKept() {
        SimCluster cluster = cluster(3).set("index.cache.bytes", "16MiB").start();
        Ledger ledger = new Ledger(cluster);
        cluster.world().run(ofSeconds(4));
        cluster.await(ledger.weft.admin().trim(ledger.acknowledged.lastKey()));
        cluster.world().run(ofSeconds(2));
        lose(cluster, Loss.ALL_DISKS_WIPED, false);
        ledger.stop();

        RecoveryPlan plan = recover(cluster);

        assertThat(plan.setBackBuckets()).isEmpty();
        assertThat(plan.emptiedBuckets()).isEmpty();
        check(cluster, ledger, plan);
    }

    /** There is no standby, and the shards that the loss holds up get new generations, which cannot load. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void whatALoneSequencerRemembersIsKept(int seed) {
        SimCluster cluster = cluster(seed).set(2, "roles", "root").set(3, "roles", "root");
        Ledger ledger = new Ledger(cluster.start());
        cluster.world().run(ofSeconds(4));
        cluster.await(ledger.weft.admin().trim(ledger.acknowledged.lastKey()));
        cluster.world().run(ofSeconds(2));
        lose(cluster, Loss.ALL_DISKS_WIPED, false);
        cluster.world().run(ofSeconds(6));
        ledger.stop();

        RecoveryPlan plan = recover(cluster);

        assertThat(plan.groups()).allMatch(group -> isInLostBucket(plan, group.name()));
        Weft weft = cluster.client("after");
        for (int i = 0; i < Ledger.GROUPS; i++) {
            assertThat(cluster.await(weft.groups().describeAsync(Ledger.group(i)))
                            .position()
                            .orElseThrow())
                    .isGreaterThanOrEqualTo(ledger.commits[i]);
        }
        check(cluster, ledger, plan);
    }

    /** The seed's bits choose the loss, whether the voters restart too, and the form of slices. */
    @ParameterizedTest
    @MethodSource("seeds")
    void noNameResumesPastAMessageThatWasGivenUp(int seed) {
        SimCluster cluster = cluster(seed)
                .set("segment.bytes", "16KiB")
                .set("shard.inline.bytes", seed / 8 % 2 == 0 ? "4KiB" : "64")
                .start();
        Ledger ledger = new Ledger(cluster);
        cluster.world().run(ofSeconds(4));
        lose(cluster, Loss.values()[seed % 4], seed / 4 % 2 == 1);
        ledger.stop();

        checkNoNameSkips(cluster, recover(cluster));
    }

    static void checkNoNameSkips(SimCluster cluster, RecoveryPlan plan) {
        Weft weft = cluster.client("after");
        Set<String> kept =
                Set.copyOf(Ledger.read(cluster, weft.reader(), plan.end()).values());
        for (int i = 0; i < Ledger.NAMES; i++) {
            String name = Ledger.name(i);
            Publisher resumed = resume(cluster, weft, plan, name);
            long count = resumed.orderedBefore();
            assertThat(LongStream.range(0, count).mapToObj(number -> name + "/" + number))
                    .allMatch(kept::contains);
            cluster.await(resumed.publish("later", new byte[1]));
            assertThat(cluster.await(weft.publisher().name(name).openAsync()).orderedBefore())
                    .isEqualTo(count + 1);
        }
    }

    /** As after a trim of a stopped log. A name that resumed from 0 would repeat all that it had published. */
    @Test
    void groupsAndNamesWaitUntilTheirLossIsConfirmed() {
        SimCluster cluster = cluster(7).start();
        Ledger ledger = new Ledger(cluster);
        cluster.world().run(ofSeconds(4));
        lose(cluster, Loss.ALL_DISKS_WIPED, true);
        ledger.stop();
        RecoveryPlan plan = recover(cluster, PlannedRecovery::acceptForMessages);
        Weft weft = cluster.client("after");
        Publisher unnamed = cluster.await(weft.publisher().openAsync());

        assertThat(cluster.await(unnamed.publish("t", new byte[1]))).isEqualTo(plan.end());
        assertThatThrownBy(() ->
                        cluster.await(weft.publisher().name(Ledger.name(0)).openAsync()))
                .hasMessageContaining("confirm");
        assertThatThrownBy(
                        () -> cluster.await(weft.reader().group(Ledger.group(0)).openAsync()))
                .hasMessageContaining("confirm");
        assertThat(cluster.status().waitingFor()).contains("confirm");

        assertThat(recover(cluster).unconfirmedBuckets()).hasSize(Buckets.COUNT);
        cluster.awaitHealthy();
        checkNames(cluster, weft, ledger, plan);
        checkGroups(cluster, weft, ledger, plan);
        assertThat(recover(cluster).givesUpNothing()).isTrue();
    }

    /** Otherwise two readers could see different logs. */
    @Test
    void relaysDeliverNothingThatWasGivenUp() {
        SimCluster cluster = cluster(8);
        cluster.addNode("relay");
        cluster.addNode("relay");
        Ledger ledger = new Ledger(cluster.start());
        cluster.world().run(ofSeconds(2));
        Ledger.read(cluster, ledger.weft.reader(), cluster.status().end());
        lose(cluster, Loss.ALL_DISKS_WIPED, false);
        ledger.stop();

        RecoveryPlan plan = recover(cluster);

        assertThat(plan.lostMessages()).isPositive();
        checkMessages(cluster, cluster.client("after"), ledger, plan);
    }

    @Test
    void aSecondLossNamesOnlyWhatIsNew() {
        SimCluster cluster = cluster(4).start();
        Ledger ledger = new Ledger(cluster);
        cluster.world().run(ofSeconds(4));
        lose(cluster, Loss.TWO_DISKS_WIPED, true);
        ledger.stop();
        RecoveryPlan first = recover(cluster);
        cluster.awaitHealthy();

        lose(cluster, Loss.ALL_DISKS_WIPED, true);
        RecoveryPlan second = recover(cluster);

        assertThat(first.lostMessages()).isPositive();
        assertThat(second.lostMessages()).isGreaterThanOrEqualTo(second.end() - first.lostMessages());
        cluster.awaitHealthy();
        assertThat(Ledger.read(cluster, cluster.client("after").reader(), second.end()))
                .isEmpty();
    }

    @Test
    void votersThatWaitSayHowFarTheirLogsGo() {
        SimCluster cluster = cluster(5).start();
        Ledger ledger = new Ledger(cluster);
        cluster.world().run(ofSeconds(3));
        ledger.stop();
        cluster.machines().forEach(SimMachine::kill);
        List.of(1, 2).forEach(cluster::start);
        cluster.world().run(ofSeconds(1));
        Admin admin = cluster.client("operator").admin();

        RootRemains best = cluster.await(admin.rootRemains());
        cluster.await(admin.recover());

        assertThat(best.end()).isGreaterThan(ledger.acknowledged.lastKey());
        assertThat(cluster.withoutHoles(cluster.status().end())).isEqualTo(best.end());
    }

    @Test
    void acceptingThatTheRootWasRolledBackBeginsAHistory() {
        SimCluster cluster = cluster(6)
                .set("accept.root.loss", "true")
                .set("segment.bytes", "16KiB")
                .start();
        Ledger ledger = new Ledger(cluster);
        cluster.world().run(ofSeconds(1));
        List<SimDisk.Backup> old =
                VOTERS.stream().map(id -> cluster.machine(id).disk().backUp()).toList();
        cluster.world().run(ofSeconds(3));
        ledger.stop();
        cluster.machines().forEach(SimMachine::kill);
        VOTERS.forEach(id -> cluster.machine(id).disk().restore(old.get(id - 1)));
        cluster.ids().forEach(cluster::start);
        cluster.world().run(ofSeconds(5));

        assertThatThrownBy(() -> cluster.await(ledger.weft.log().boundsAsync()))
                .hasMessageContaining("replaced or recovered");
    }

    static void lose(SimCluster cluster, Loss loss, boolean votersRestart) {
        List<SimDisk.Backup> old =
                BROKERS.stream().map(id -> cluster.machine(id).disk().backUp()).toList();
        cluster.world().run(ofSeconds(1));
        List<Integer> hit =
                BROKERS.subList(0, loss == Loss.TWO_DISKS_WIPED ? 2 : loss == Loss.THREE_BROKERS_GONE ? 3 : 4);
        List<Integer> restarted = new ArrayList<>(votersRestart ? VOTERS : List.of());
        Stream.concat(hit.stream(), restarted.stream())
                .forEach(id -> cluster.machine(id).kill());
        if (loss == Loss.THREE_BROKERS_GONE) {
            restarted.add(cluster.addNode("broker"));
        } else {
            restarted.addAll(hit);
            for (int id : hit) {
                if (loss == Loss.ALL_DISKS_OLD) {
                    cluster.machine(id).disk().restore(old.get(BROKERS.indexOf(id)));
                } else {
                    cluster.machine(id).disk().wipe();
                }
            }
        }
        restarted.forEach(cluster::start);
        cluster.world().run(ofSeconds(2));
    }

    static RecoveryPlan recover(SimCluster cluster) {
        return recover(cluster, PlannedRecovery::accept);
    }

    /** As the command does it: a plan that the cluster has outrun is made again. */
    private static RecoveryPlan recover(SimCluster cluster, Function<PlannedRecovery, CompletableFuture<?>> accept) {
        Admin admin = cluster.client("operator").admin();
        for (int plans = 1; ; plans++) {
            try {
                PlannedRecovery recovery = cluster.await(admin.planRecovery(work -> {}));
                cluster.await(accept.apply(recovery));
                return recovery.plan();
            } catch (CompletionException e) {
                assertThat(((WeftException) e.getCause()).code())
                        .as(e.getMessage())
                        .isEqualTo(Failure.Code.FENCED);
                assertThat(plans).as(e.getMessage()).isLessThan(10);
            }
        }
    }

    private static void check(SimCluster cluster, Ledger ledger, RecoveryPlan plan) {
        Weft weft = cluster.client("after");
        cluster.awaitStatus("it works", report -> report.ready() && report.underReplicatedSegments() == 0);
        SortedMap<Long, String> log = checkMessages(cluster, weft, ledger, plan);
        checkGroups(cluster, weft, ledger, plan);
        checkNames(cluster, weft, ledger, plan);

        List<Integer> running = cluster.ids().stream()
                .filter(id -> cluster.machine(id).isRunning())
                .toList();
        running.forEach(id -> cluster.machine(id).cutPower());
        running.forEach(cluster::start);
        cluster.awaitStatus(
                "it works after a power cut", report -> report.ready() && report.underReplicatedSegments() == 0);
        assertThat(Ledger.read(cluster, weft.reader(), plan.end())).isEqualTo(log);
        checkGroups(cluster, weft, ledger, plan);
        assertThat(cluster.await(weft.admin().planRecovery(work -> {})).plan().lostSegments())
                .isZero();
        long end = cluster.status().end();
        cluster.await(weft.admin().trim(end));
        cluster.world().run(ofSeconds(12));
        assertThat(cluster.await(cluster.await(weft.publisher().openAsync()).publish("t", new byte[1])))
                .isEqualTo(end);
    }

    private static SortedMap<Long, String> checkMessages(
            SimCluster cluster, Weft weft, Ledger ledger, RecoveryPlan plan) {
        List<Long> kept = LongStream.range(plan.start(), plan.end())
                .filter(position -> plan.lostPositions().stream()
                        .noneMatch(lost -> lost.first() <= position && position < lost.end()))
                .boxed()
                .toList();
        assertThat(plan.lostMessages()).isEqualTo(plan.end() - plan.start() - kept.size());
        SortedMap<Long, String> log = Ledger.read(cluster, weft.reader(), plan.end());
        assertThat(List.copyOf(log.keySet())).isEqualTo(kept);
        log.forEach((position, text) ->
                assertThat(ledger.acknowledged.getOrDefault(position, text)).isEqualTo(text));
        SortedMap<Long, String> filtered = Ledger.read(cluster, weft.reader().topics("topic-0"), plan.end());
        filtered.putAll(Ledger.read(cluster, weft.reader().topics("topic-1"), plan.end()));
        assertThat(filtered).isEqualTo(log);
        return log;
    }

    private static void checkGroups(SimCluster cluster, Weft weft, Ledger ledger, RecoveryPlan plan) {
        for (int i = 0; i < Ledger.GROUPS; i++) {
            long position = cluster.await(weft.groups()
                    .describeAsync(Ledger.group(i))
                    .thenApply(group -> group.position().orElseThrow())
                    .exceptionally(missing -> SetBack.GONE));
            check(plan, plan.groups(), Ledger.group(i), position, ledger.commits[i], SetBack.GONE);
        }
    }

    private static void checkNames(SimCluster cluster, Weft weft, Ledger ledger, RecoveryPlan plan) {
        for (int i = 0; i < Ledger.NAMES; i++) {
            Publisher resumed = resume(cluster, weft, plan, Ledger.name(i));
            check(plan, plan.names(), Ledger.name(i), resumed.orderedBefore(), ledger.counts[i], 0);
            assertThat(cluster.await(resumed.publish("later", new byte[1]))).isGreaterThanOrEqualTo(plan.end());
        }
    }

    /** A name that the plan leaves alone must open without accepting repeats. */
    private static Publisher resume(SimCluster cluster, Weft weft, RecoveryPlan plan, String name) {
        boolean planned = isInLostBucket(plan, name)
                || plan.names().stream().anyMatch(each -> each.name().equals(name));
        return cluster.await(weft.publisher().name(name).acceptRepeats(planned).openAsync());
    }

    private static boolean isInLostBucket(RecoveryPlan plan, String name) {
        return IntStream.concat(IntStream.of(plan.setBackBuckets()), IntStream.of(plan.emptiedBuckets()))
                .anyMatch(bucket -> bucket == Buckets.ofName(name));
    }

    /** What the plan lists is where it said. Anything else has all that was confirmed, or is gone with its bucket. */
    private static void check(
            RecoveryPlan plan, List<SetBack> listed, String name, long found, long confirmed, long gone) {
        Optional<SetBack> planned =
                listed.stream().filter(each -> each.name().equals(name)).findAny();
        if (planned.isPresent()) {
            assertThat(found).as(name).isEqualTo(Math.max(gone, planned.get().to()));
        } else if (isInLostBucket(plan, name)) {
            assertThat(found).as(name).isEqualTo(gone);
        } else {
            assertThat(found).as(name).isGreaterThanOrEqualTo(confirmed);
        }
    }
}
