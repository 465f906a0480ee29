package io.weft.core.recovery;

import io.weft.core.consensus.RestoredLog;
import io.weft.core.history.Origin;
import io.weft.core.host.Disk;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.host.Settings;
import io.weft.core.replica.SegmentImport;
import io.weft.core.root.Root;
import io.weft.core.root.RootMachine;
import io.weft.core.view.Faults;
import io.weft.protocol.admin.RecoveryMessages.SegmentCopy;
import io.weft.protocol.admin.RecoveryMessages.Snapshot;
import io.weft.protocol.wire.Wire;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;

/** Fills one node's empty folders with what the node of its id held when a backup was taken. */
public final class Restore {
    private Restore() {}

    /** What a node was given. Only nodes with the same {@code run} of the backup form a cluster. */
    public record Restored(boolean voter, int segments, long start, long end, long run) {}

    public static Restored node(Host host, BackupFolder backup) throws IOException {
        Settings settings = host.settings();
        int node = settings.get(NodeSettings.NODE_ID);
        Snapshot snapshot = manifestWith(node, backup);
        boolean voter = snapshot.voters().contains(node);
        List<SegmentCopy> own = snapshot.segments().stream()
                .filter(segment -> Arrays.stream(segment.nodes()).anyMatch(holder -> holder == node))
                .toList();
        if (settings.get(NodeSettings.FAULTS) != snapshot.faults()
                && !Faults.wereChanged(RootMachine.viewIn(snapshot.state()))) {
            throw new IOException("the backup is of a cluster with faults=" + snapshot.faults() + ": set that");
        }
        requireRole(settings, Role.ROOT, voter);
        requireRole(settings, Role.BROKER, !own.isEmpty());
        SegmentImport store = new SegmentImport(host);
        if (RestoredLog.hasLog(host.rootDisk()) || !store.isEmpty()) {
            throw new IOException(
                    "node " + node + " has data already: empty its folders first, and do not run `weft init --config`");
        }
        Origin origin = Origin.restored(runOf(snapshot));
        for (Disk folder : store.folders()) {
            FolderMark.write(folder, origin);
        }
        for (SegmentCopy segment : own) {
            store.add(segment.id(), segment.length(), sink -> backup.read(segment, sink));
        }
        if (voter) {
            String clusterId = settings.get(NodeSettings.CLUSTER_ID);
            RestoredLog.write(
                    host.rootDisk(),
                    clusterId,
                    snapshot.voters(),
                    snapshot.era(),
                    snapshot.state(),
                    Root.restoredEntry(clusterId, origin));
        }
        return new Restored(voter, own.size(), snapshot.start(), snapshot.end(), origin.backup());
    }

    private static long runOf(Snapshot snapshot) {
        return snapshot.run() != 0
                ? snapshot.run()
                : UUID.nameUUIDFromBytes(Wire.toBytes(Snapshot.class, snapshot)).getLeastSignificantBits();
    }

    /** Refuses a node that the backup does not have. It needs no folder of that node, which would be marked with the wrong id. */
    public static Snapshot manifestWith(int node, BackupFolder backup) throws IOException {
        Snapshot snapshot = backup.manifest();
        if (snapshot == null) {
            throw new IOException("that folder has no finished backup");
        }
        SortedSet<Integer> nodes =
                new TreeSet<>(RootMachine.viewIn(snapshot.state()).members().keySet());
        nodes.addAll(snapshot.voters());
        snapshot.segments().forEach(segment -> Arrays.stream(segment.nodes()).forEach(nodes::add));
        if (!nodes.contains(node)) {
            throw new IOException(
                    "the backup has no node " + node + ": set node.id to one of " + nodes
                            + ", and restore each of those. A node with another id needs no restore, and joins with empty folders");
        }
        return snapshot;
    }

    private static void requireRole(Settings settings, Role role, boolean had) throws IOException {
        if (had && !settings.get(NodeSettings.ROLES).contains(role)) {
            throw new IOException("node " + settings.get(NodeSettings.NODE_ID) + " had the role "
                    + role.name().toLowerCase(Locale.ROOT) + " in the backup: add it to roles");
        }
    }
}
