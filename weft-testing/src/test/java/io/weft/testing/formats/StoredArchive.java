package io.weft.testing.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.core.recovery.BackupFolder;
import io.weft.core.recovery.Restore;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;

/**
 * A cluster that used the archive and was killed at work, as {@link ArchivePinner} wrote it. The zip has the nodes' disks as
 * {@code NODE/PATH}, the objects below {@code bucket/}, and a backup below {@code backup/}. {@code contents.txt} is what that release's
 * own readers got last, and {@code backup.txt} what they got from that backup when it had been restored.
 */
public final class StoredArchive {
    static final Path FOLDER = StoredCluster.FOLDER.resolve("kept");
    static final byte[] KEY = "key-1".getBytes(UTF_8);
    static final List<String> GROUPS = List.of("replaying", "reset", "offsets");

    /** Where the archive is, and what an operator did on the way. */
    public enum Kind {
        BROKERS,
        BUCKET,
        FORCED_TRIM,
        RECOVERED;

        boolean hasBucket() {
            return this == BUCKET || this == RECOVERED;
        }

        Path zip(String release) {
            return FOLDER.resolve(
                    release + "-" + name().toLowerCase(Locale.ROOT).replace('_', '-') + ".zip");
        }

        /** Nodes 1 to 3 vote, and 4 to 6 are the brokers. */
        SimCluster cluster() {
            SimCluster cluster = KeptLog.clusterOf(1, hasBucket());
            for (int voter = 1; voter <= 3; voter++) {
                cluster.set(voter, "roles", "root,sequencer").addNode("broker");
            }
            return hasBucket() ? cluster.set("retention.bytes", "1MiB") : cluster;
        }
    }

    private final Kind kind;
    private final SortedMap<String, byte[]> files;

    public StoredArchive(String release, Kind kind) throws IOException {
        this(kind, StoredCluster.files(kind.zip(release)));
    }

    StoredArchive(Kind kind, SortedMap<String, byte[]> files) {
        this.kind = kind;
        this.files = files;
    }

    /** Nodes that have these disks and this bucket, and are not running. Their clocks go on from where they were. */
    public SimCluster load() throws IOException {
        SimCluster cluster = kind.cluster();
        cluster.world().run(Duration.ofNanos(Long.parseLong(lines("time.txt").get(0))));
        for (Map.Entry<String, byte[]> file : files.entrySet()) {
            String[] parts = file.getKey().split("/", 2);
            if (parts[0].equals("bucket")) {
                cluster.world().objectStore().files().put(parts[1], file.getValue());
            } else if (parts[0].equals("backup")) {
                StoredCluster.put(vault(cluster), file.getKey(), file.getValue());
            } else if (parts.length == 2) {
                StoredCluster.put(cluster.machine(Integer.parseInt(parts[0])).disk(), parts[1], file.getValue());
            }
        }
        return cluster;
    }

    /** Nodes on whose empty disks the backup has been restored. They are not running. */
    SimCluster restore() throws IOException {
        SimCluster cluster = load();
        for (int id : cluster.ids()) {
            cluster.machine(id).disk().wipe();
            Restore.node(cluster.machine(id).start(cluster.settings(id)), backupOf(cluster));
            cluster.machine(id).cutPower();
        }
        return cluster;
    }

    List<String> lines(String file) {
        return new String(files.get(file), UTF_8).lines().toList();
    }

    /** Starts the nodes, gives the archive's jobs their time, and reads everything. */
    static List<String> startAndRead(SimCluster cluster, Kind kind) {
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        cluster.world().run(Duration.ofSeconds(40));
        return ClusterContents.of(cluster, KEY, GROUPS, kind == Kind.FORCED_TRIM);
    }

    static SimDisk vault(SimCluster cluster) {
        return cluster.clientMachine("vault").disk();
    }

    static BackupFolder backupOf(SimCluster cluster) {
        return new BackupFolder(vault(cluster).folder("backup"));
    }
}
