package io.weft.testing.membership;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Weft;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A firewall forgets connections, so that they carry nothing and never close. New ones get through. */
class SilentConnectionsTest {
    private static final Duration LIMIT = ofSeconds(60);

    private final SimCluster cluster = new SimCluster(1, 1).start();
    private final Weft weft = cluster.client("operator");
    private final SimLoad load = new SimLoad(cluster);
    private final int leader = cluster.status().rootLeader();
    private final int follower = leader % 3 + 1;
    private final int victim = follower % 3 + 1;

    enum Whose {
        CLIENTS,
        FOLLOWER,
        LEADER,
        ALL
    }

    @ParameterizedTest
    @EnumSource
    void everyKindOfWorkGoesOn(Whose whose) {
        changeTheCluster(5);
        askQuestions();

        machinesOf(whose).forEach(machine -> machine.host().silenceConnections());

        askQuestions();
        changeTheCluster(3);
        load.finish();
    }

    private List<SimMachine> machinesOf(Whose whose) {
        return switch (whose) {
            case CLIENTS ->
                Stream.concat(load.machines().stream(), Stream.of(cluster.clientMachine("operator")))
                        .toList();
            case FOLLOWER -> List.of(cluster.machine(follower));
            case LEADER -> List.of(cluster.machine(leader));
            case ALL -> cluster.machines();
        };
    }

    private void askQuestions() {
        long acknowledged = load.acknowledged();
        long delivered = load.delivered();
        cluster.world()
                .runUntil(
                        "publishers and readers go on",
                        LIMIT,
                        () -> load.acknowledged() > acknowledged + 300 && load.delivered() > delivered + 300);
        // A question that is slow goes to every index server in turn.
        cluster.world().network().slow(cluster.clientMachine("operator"), Duration.ofMillis(200));
        succeeds("bounds", weft.log()::boundsAsync);
        cluster.world().network().heal();
        succeeds("a seek by time", () -> weft.log().positionAtAsync(Instant.EPOCH));
        succeeds("totals", weft.log()::topicCountsAsync);
        succeeds("a list of groups", weft.groups()::listAsync);
    }

    private void changeTheCluster(int shards) {
        cluster.world().run(ofSeconds(2));
        cluster.machine(victim).kill();
        cluster.world().run(ofSeconds(2));
        comesAbout("repair", report -> report.ready() && report.underReplicatedSegments() == 0);
        cluster.start(victim);
        inTime("the node's return", cluster::awaitHealthy);
        succeeds("resharding", () -> weft.admin().reshard(shards));
        comesAbout("new shards", report -> report.ready() && report.shards().size() == shards);
        succeeds("a trim", () -> weft.admin().trim(load.delivered() / 2));
    }

    private void comesAbout(String what, Predicate<Status.Report> condition) {
        inTime(what, () -> cluster.awaitStatus(what, condition));
    }

    /** The first call may fail, as the one that finds its connection silent. */
    private void succeeds(String what, Supplier<CompletableFuture<?>> call) {
        inTime(
                what,
                () -> cluster.await(call.get()
                        .thenRun(() -> {})
                        .exceptionallyCompose(failure -> call.get().thenRun(() -> {}))));
    }

    private void inTime(String what, Runnable work) {
        long startNs = cluster.world().nowNs();
        work.run();
        assertThat(Duration.ofNanos(cluster.world().nowNs() - startNs)).as(what).isLessThan(LIMIT);
    }
}
