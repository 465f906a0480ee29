package io.weft.node;

import io.micrometer.core.instrument.MeterRegistry;
import io.weft.core.host.DataDisk;
import io.weft.core.host.Disk;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.node.DataFolder.Calls;
import io.weft.node.watch.Metrics;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All the {@link DataFolder}s of a process. It does without a disk that cannot be used, unless that is the last one or the root's own. */
final class DataFolders implements AutoCloseable {
    static final String REVOKED_KEYS = "revoked-keys";
    static final String ROOT = "root";

    private static final Logger LOG = LoggerFactory.getLogger(DataFolders.class);

    private final Settings settings;
    private final List<DataFolder> taken = new ArrayList<>();
    private final List<DataDisk> disks = new ArrayList<>();
    private final Disk home;
    private final Disk root;

    DataFolders(Configuration configuration, MeterRegistry metrics) throws IOException {
        this(configuration, metrics, DataDisk.CALL_LIMIT);
    }

    DataFolders(Configuration configuration, MeterRegistry metrics, Duration limit) throws IOException {
        settings = configuration.settings();
        List<Path> paths = configuration.dataPaths();
        List<HomeFolder.Candidate> usable = new ArrayList<>();
        for (Path path : paths) {
            Metrics.watchDisk(metrics, disks.isEmpty() ? "data" : "data" + (disks.size() + 1), path);
            try {
                TimedDisk timed = paths.size() == 1 ? null : new TimedDisk(limit);
                Calls calls = timed == null ? Calls.UNTIMED : timed.limit(Calls.class, Calls.UNTIMED);
                DataFolder folder = take(path, calls);
                Disk disk = calls.make(() -> new FileDisk(path));
                usable.add(new HomeFolder.Candidate(folder, calls.make(() -> HomeFolder.lastAtHomeMs(path))));
                disks.add(new DataDisk(
                        path.toString(), timed == null ? TimedReads.of(disk, limit) : timed.limit(Disk.class, disk)));
            } catch (IOException e) {
                disks.add(new DataDisk(path.toString(), null));
                if (e instanceof DataFolder.RefusedException || (usable.isEmpty() && disks.size() == paths.size())) {
                    throw e;
                }
                LOG.error("Cannot use {}: {}", path, e.toString());
            }
        }
        Path path = HomeFolder.choose(usable);
        home = new FileDisk(path);
        if (!settings.get(ProcessSettings.ROOT_DIR).isEmpty()) {
            path = configuration.path(ProcessSettings.ROOT_DIR);
            take(path, Calls.UNTIMED);
            Metrics.watchDisk(metrics, ROOT, path);
        }
        Path rootPath = path.resolve(ROOT);
        root = new FileDisk(rootPath);
    }

    List<DataDisk> disks() {
        return List.copyOf(disks);
    }

    /** See {@link HomeFolder}. */
    Disk home() {
        return home;
    }

    Disk root() {
        return root;
    }

    /** See {@link DataFolder#shutOutEarlierReleases}. */
    void shutOutEarlierReleases(int format) throws IOException {
        for (DataFolder folder : taken) {
            folder.shutOutEarlierReleases(format);
        }
    }

    @Override
    public void close() throws IOException {
        for (DataFolder folder : taken) {
            folder.close();
        }
    }

    private DataFolder take(Path path, Calls calls) throws IOException {
        DataFolder folder =
                new DataFolder(path, settings.get(NodeSettings.CLUSTER_ID), settings.get(NodeSettings.NODE_ID), calls);
        taken.add(folder);
        return folder;
    }
}
