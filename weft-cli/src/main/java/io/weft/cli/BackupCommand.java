package io.weft.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.weft.cli.common.ServerOptions;
import io.weft.client.Weft;
import io.weft.core.host.Steps;
import io.weft.core.recovery.Backup;
import io.weft.core.recovery.BackupFolder;
import io.weft.node.FileDisk;
import io.weft.protocol.admin.RecoveryMessages.SegmentCopy;
import io.weft.protocol.admin.RecoveryMessages.Snapshot;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.History;
import io.weft.protocol.net.netty.Transport;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = {
            "Copies the running cluster, as it is at one moment, into a folder.",
            "If that has an earlier backup, that is checked, only what is new or damaged is copied, and the earlier one is replaced."
        })
final class BackupCommand implements Callable<Integer> {
    @Mixin
    private ServerOptions server = new ServerOptions();

    @Parameters(paramLabel = "DIR", description = "The backup's folder.")
    private Path folder = Path.of("");

    @Override
    public Integer call() throws IOException, InterruptedException {
        String history;
        boolean hasObjectStore;
        try (Weft weft = server.connect()) {
            history = weft.history();
            AdminCommand.await(
                    weft.admin(),
                    report -> report.archive() != null
                                    && report.archive().adopting()
                                    && report.archive().problem().isEmpty()
                            ? "the restored cluster to copy the original's files"
                            : "");
            Status.Report status = weft.admin().status().join();
            hasObjectStore = status.archive() != null && !status.archive().url().isEmpty();
        }
        List<String> seeds =
                Arrays.stream(server.servers().split(",")).map(String::strip).toList();
        // It will hold every message, and the hashes of tokens.
        Files.createDirectories(
                folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        BackupFolder target = new BackupFolder(new FileDisk(folder));
        try (FileChannel lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
                Transport transport = new Transport(server.credentials(), Throwable::printStackTrace)) {
            // Each would delete the files that only the other's manifest lists.
            if (lock.tryLock() == null) {
                throw new IOException("another backup is being made in " + folder + ": wait until it has ended");
            }
            Snapshot taken = Backup.take(transport.newLoop("weft-backup"), seeds, History.parse(history), target)
                    .join();
            System.out.printf(
                    "%s has the log from %d to %d of history %s, in %,d bytes%n",
                    folder,
                    taken.start(),
                    taken.end(),
                    taken.history(),
                    taken.segments().stream().mapToLong(SegmentCopy::length).sum());
            if (hasObjectStore) {
                System.err.printf(
                        "The backup refers to the object store, and copies nothing from it. The cluster holds those files until the backup is replaced."
                                + " If you delete it, run `weft admin release %016x`%n",
                        taken.run());
            }
            return 0;
        } catch (CompletionException e) {
            throw new IOException("no new backup was made: " + Steps.cause(e).message(), e);
        }
    }
}
