package io.weft.testing.product;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.core.history.Lineage;
import io.weft.node.http.SimHttp;
import io.weft.protocol.front.Pairing.Role;
import io.weft.protocol.front.Status;
import io.weft.protocol.memory.MemoryUse;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.standby.Supervisor;
import java.util.List;
import java.util.Map;

/**
 * Keeps a standby beside the cluster, with faults of its own. {@link RootWatch} compares the two after every cut. A new history must stop
 * it where it is, and it is then replaced.
 */
final class Standbys {
    private final Stage stage;
    private final RootWatch watch;
    private SimHttp http;
    private SimCluster standby;
    private int sites;
    private long spell;

    Standbys(Stage stage, RootWatch watch) {
        this.stage = stage;
        this.watch = watch;
    }

    /** It makes its first copy amid whatever comes next. */
    void start() {
        standby = stage.cluster.standby("standby" + sites++ + "-", 1).init();
        watch.watch(standby);
        http = new SimHttp(standby);
        standby.machines().forEach(machine -> machine.limitMemory(MemoryUse.ARCHIVE_WRITES, 2 << 20));
        standby.ids().forEach(standby::start);
    }

    /** Stages one fault, which ends by itself. */
    void disturb() {
        heal();
        SimMachine machine = stage.pick(standby.machines());
        String kind = stage.oneOf("kill", "power", "pause", "outage", "cut", "wipe");
        stage.note("the standby: %s, at %s", kind, machine);
        switch (kind) {
            case "kill" -> machine.kill();
            case "power" -> machine.cutPower();
            case "pause" -> machine.pause();
            case "outage" -> standby.machines().forEach(SimMachine::cutPower);
            case "cut" -> stage.world.network().partition(standby.machines(), stage.cluster.machines());
            default -> loseCopies(machine);
        }
        long own = ++spell;
        stage.world.after(stage.upTo(ofSeconds(15)), () -> {
            if (spell == own) {
                heal();
            }
        });
    }

    /** Only once it is whole, so that no more than f have lost anything. */
    private void loseCopies(SimMachine machine) {
        Status.Report now = standby.awaitStatus("it answers", report -> true);
        if (now.underReplicatedSegments() == 0) {
            if (!now.absentVoters().isEmpty()) {
                standby.awaitStatus(
                        "every voter has its log",
                        report -> report.absentVoters().isEmpty() && report.underReplicatedSegments() == 0);
            }
            machine.kill();
            machine.disk().wipe();
        }
    }

    /** Call it when the cluster is whole. Runs until the standby has all that the cluster has now. */
    SimCluster catchUp() {
        heal();
        standby.awaitHealthy();
        long sinceNs = stage.world.nowNs();
        standby.awaitStatus(
                "the standby has caught up",
                report -> report.pairing() != null
                        && report.pairing().role() == Role.STANDBY
                        && report.pairing().behindMs() < (stage.world.nowNs() - sinceNs) / 1_000_000);
        assertThat(watch.cuts.compared()).isPositive();
        stage.caughtUpNs = sinceNs;
        return standby;
    }

    /** Has the two swap their roles, and swap back. Only the cluster has limits on its log, which must be lifted for its return. */
    void switchAndReturn(Operator operator) {
        for (SimCluster next : List.of(catchUp(), stage.cluster)) {
            stage.note("the operator: switch to %s", next.addresses());
            Weft weft = next.client("switcher");
            if (next == stage.cluster && hasLimits()) {
                assertThatThrownBy(() -> next.await(weft.admin().standby().switchOver(ofSeconds(50), waiting -> {})))
                        .hasMessageContaining("keeps less than the primary's");
                operator.set(Mandate.LOG, Map.of(Policy.TIME, "unlimited", Policy.BYTES, "unlimited"));
            }
            next.await(weft.admin().standby().switchOver(ofSeconds(50), waiting -> {}));
            weft.closeAsync();
            stage.world.run(stage.upTo(ofSeconds(10)));
        }
    }

    /** It runs until the cluster has had a cut, and so knows what its new primary keeps. */
    private boolean hasLimits() {
        long sinceNs = stage.world.nowNs();
        stage.cluster.awaitStatus(
                "it follows",
                report -> report.pairing() != null
                        && report.pairing().behindMs() < (stage.world.nowNs() - sinceNs) / 1_000_000);
        return stage.cluster.await(stage.admin().settings()).stream()
                .anyMatch(setting -> List.of(Policy.TIME, Policy.BYTES).contains(setting.key())
                        && !setting.value().equals("unlimited"));
    }

    /** Destroys the cluster once its standby has all of it, promotes that, and gives it a standby in turn. */
    void promote() {
        long end = catchUp().status().end();
        stage.note("the operator: promote the standby, which ends at %d", end);
        stage.cluster.machines().forEach(SimMachine::cutPower);
        promoteAt(end);
        start();
    }

    /** Cuts the cluster off once its standby has all of it, and promotes that. The cluster goes its own way, and then fails back. */
    void promoteAndFailBack() {
        SimCluster old = stage.cluster;
        long end = catchUp().status().end();
        stage.note("the operator: promote the standby beside its primary, which ends at %d", end);
        stage.world.network().partition(standby.machines(), old.machines());
        stage.world.run(ofSeconds(1));
        watch.ignoreUntilRewound(old);
        promoteAt(end);
        Weft stray = old.client("stray");
        stray(stray, old);
        heal();
        stage.note("the operator: fail back");
        stray.closeAsync();
        old.awaitStatus(
                "it has heard of the promotion",
                report -> report.pairing() != null && report.pairing().role() == Role.SUPERSEDED);
        stage.world.run(ofSeconds(1));
        Supervisor.failBack(old, old.client("restorer"));
        disturb();
    }

    /** The standby, which has failed back, becomes the primary. Its own limits on the log would be a reason to refuse. */
    void switchForGood() {
        Weft weft = catchUp().client("switcher");
        standby.await(weft.admin().changeSettings(Map.of(Policy.TIME, "unlimited", Policy.BYTES, "unlimited")));
        stage.note("the operator: switch to %s", standby.addresses());
        standby.await(weft.admin().standby().switchOver(ofSeconds(50), waiting -> {}));
        weft.closeAsync();
        swap();
    }

    /** The ledger knows nothing of this, so an audit fails if any of it is left. */
    private void stray(Weft weft, SimCluster old) {
        Publisher publisher = old.await(weft.publisher().openAsync());
        for (int left = stage.random.nextInt(200); left > 0; left--) {
            String topic = stage.pick(TopicOperator.NAMES);
            switch (stage.random.nextInt(40)) {
                case 0 ->
                    weft.admin().status().thenCompose(report -> weft.admin().trim(report.end()));
                case 1 -> weft.admin().topics().delete(topic);
                case 2 -> weft.admin().topics().setPartitions(topic, 9);
                case 3 -> weft.admin().topics().set(topic, Map.of(Policy.TIME, "1s"));
                default -> publisher.publish(topic, Writers.anyKey(stage).getBytes(UTF_8), new byte[2000]);
            }
            stage.world.run(stage.upTo(ofMillis(200)));
        }
    }

    private void promoteAt(long end) {
        standby.await(standby.client("promoter").admin().standby().promote());
        swap();
        long ceiling = stage.cluster.awaitHealthy().end();
        stage.ledger.addHole(end, ceiling);
    }

    private void swap() {
        SimCluster old = stage.cluster;
        SimHttp oldHttp = stage.http;
        stage.moveTo(standby, http);
        spell++;
        standby = old;
        http = oldHttp;
    }

    /** Call it after anything that may have begun a history. */
    void replaceIfStopped() {
        heal();
        Lineage primary =
                stage.cluster.node(stage.cluster.status().rootLeader()).lineage();
        if (standby.node(standby.status().rootLeader()).lineage().history().equals(primary.history())) {
            return;
        }
        long end = standby.awaitStatus(
                        "it has stopped",
                        report -> report.pairing() != null
                                && !report.pairing().problem().isEmpty())
                .end();
        stage.world.run(ofSeconds(3));
        assertThat(standby.status().end()).isEqualTo(end);
        standby.machines().forEach(SimMachine::kill);
        if (stage.cluster.status().pairing() != null) {
            stage.cluster.await(stage.admin().standby().detach());
        }
        start();
    }

    private void heal() {
        spell++;
        standby.machines().forEach(SimMachine::resume);
        stage.world.network().join(standby.machines(), stage.cluster.machines());
        standby.ids().stream().filter(id -> !standby.machine(id).isRunning()).forEach(standby::start);
    }
}
