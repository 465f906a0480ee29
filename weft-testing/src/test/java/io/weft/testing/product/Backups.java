package io.weft.testing.product;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.admin.RecoveryMessages.Snapshot;
import io.weft.testing.recovery.Site;
import io.weft.testing.sim.SimMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes slow backups amid the other commands and the faults, and restores the last one that succeeded. */
final class Backups {
    private final Stage stage;
    private final SimMachine vault;
    private final List<Run> runs = new ArrayList<>();
    private int names;

    /** Its snapshot is from between two times, in which the operator gave no command. */
    private record Run(
            String folder,
            CompletableFuture<Snapshot> outcome,
            long confirmedEnd,
            long earliestNs,
            long latestNs,
            Mandate mandate) {}

    Backups(Stage stage) {
        this.stage = stage;
        this.vault = stage.cluster.clientMachine("vault");
    }

    /** It stands still for a while once it has begun to copy. */
    void begin() {
        if (isBusy()) {
            return;
        }
        String folder = "backup-" + names++;
        stage.note("the operator: take %s", folder);
        long earliestNs = stage.world.nowNs();
        long confirmedEnd = stage.ledger.end();
        int files = vault.disk().paths().size();
        CompletableFuture<Snapshot> outcome = new Site(stage.cluster).beginBackup(folder);
        stage.world.runUntil(
                "the backup copies",
                Stage.PATIENCE,
                () -> outcome.isDone() || vault.disk().paths().size() > files);
        runs.add(new Run(folder, outcome, confirmedEnd, earliestNs, stage.world.nowNs(), stage.mandate.copy()));
        vault.pause();
        stage.world.after(stage.upTo(ofSeconds(20)), vault::resume);
    }

    /** Runs until none is under way. */
    void finish() {
        stage.world.runUntil("the backup has ended", Stage.PATIENCE, () -> !isBusy());
        runs.removeIf(run -> run.outcome.isCompletedExceptionally());
    }

    boolean hasAny() {
        return !runs.isEmpty();
    }

    void restore(RootWatch watch) {
        Run run = runs.get(runs.size() - 1);
        runs.clear();
        long end = run.outcome.join().end();
        stage.note("the operator: restore %s, which ends at %d", run.folder, end);
        assertThat(end).as("the end of %s", run.folder).isGreaterThanOrEqualTo(run.confirmedEnd);
        Site site = new Site(stage.cluster);
        site.wipeAll();
        watch.forget();
        stage.ledger.rollBack(end, run.earliestNs, run.latestNs);
        stage.mandate = run.mandate;
        stage.cluster.ids().forEach(node -> site.restore(run.folder, node));
        site.restartAll();
        stage.ledger.addHole(end, stage.cluster.status().end());
    }

    /** They may refer to objects that are about to be lost, or to a cluster that is. */
    void forget() {
        runs.clear();
    }

    private boolean isBusy() {
        return runs.stream().anyMatch(run -> !run.outcome.isDone());
    }
}
