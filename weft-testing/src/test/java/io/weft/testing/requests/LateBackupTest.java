package io.weft.testing.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.recovery.Backup;
import io.weft.core.recovery.BackupFolder;
import io.weft.protocol.admin.BackupMessages.BeginBackup;
import io.weft.protocol.admin.BackupMessages.KeepBackup;
import io.weft.protocol.admin.BackupMessages.ReleaseHold;
import io.weft.protocol.admin.BackupMessages.RenewBackup;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.History;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Late copies of a backup's requests, whose holds outlast it only with an object store. */
class LateBackupTest {
    private final KeptLog log = new KeptLog(KeptLog.clusterOf(1, true));

    @Test
    void thoseOfAReleasedBackupLeaveALaterOnesHold() {
        log.publish("orders", 100);
        Tape tape = new Tape(log.cluster, () -> {
            backUp();
            log.cluster.await(log.weft.admin().releaseHold(holds().get(0).id()));
        });
        assertThat(List.of(BeginBackup.class, RenewBackup.class, KeepBackup.class, ReleaseHold.class))
                .allMatch(tape::has, "was sent");
        backUp();
        List<Status.Hold> later = holds();
        assertThat(later).hasSize(1);

        tape.replay(() -> assertThat(holds()).isEqualTo(later));
    }

    private void backUp() {
        SimMachine vault = log.cluster.clientMachine("vault");
        log.cluster.await(Backup.take(
                vault.newLoop(),
                List.of(log.cluster.machine(1).address()),
                History.FIRST_MET,
                new BackupFolder(vault.disk().folder("backup"))));
    }

    private List<Status.Hold> holds() {
        return log.awaitArchive("it is there", archive -> true).holds();
    }
}
