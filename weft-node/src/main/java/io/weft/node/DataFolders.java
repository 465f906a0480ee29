package io.weft.node;

import io.micrometer.core.instrument.MeterRegistry;
import io.weft.core.host.DataDisk;
import io.weft.core.host.Disk;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.node.watch.Metrics;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All the {@link DataFolder}s of a process. It does without a disk that cannot be used, unless that is the last one or the root's own. */
final class DataFolders implements AutoCloseable {
    static final String REVOKED_KEYS = "revoked-keys";

    private static final Logger LOG = LoggerFactory.getLogger(DataFolders.class);
    private static final String ROOT = "root";

    private final Settings settings;
    private final List<DataFolder> taken = new ArrayList<>();
    private final List<DataDisk> disks = new ArrayList<>();
    private final Disk home;
    private final Disk root;

    DataFolders(Configuration configuration, MeterRegistry metrics) throws IOException {
        settings = configuration.settings();
        List<Path> paths = configuration.dataPaths();
        List<Path> usable = new ArrayList<>();
        for (Path path : paths) {
            Metrics.watchDisk(metrics, disks.isEmpty() ? "data" : "data" + (disks.size() + 1), path);
            try {
                Disk disk = paths.size() == 1 ? take(path) : TimedDisk.of(take(path), DataDisk.CALL_LIMIT);
                disks.add(new DataDisk(path.toString(), disk));
                usable.add(path);
            } catch (IOException e) {
                disks.add(new DataDisk(path.toString(), null));
                if (e instanceof DataFolder.RefusedException || (usable.isEmpty() && disks.size() == paths.size())) {
                    throw e;
                }
                LOG.error("Cannot use {}: {}", path, e.toString());
            }
        }
        home = new FileDisk(Collections.max(usable, Comparator.comparingLong(DataFolders::lastAtHomeMs)));
        if (settings.get(ProcessSettings.ROOT_DIR).isEmpty()) {
            root = home.folder(ROOT);
        } else {
            Path path = configuration.path(ProcessSettings.ROOT_DIR);
            root = take(path).folder(ROOT);
            Metrics.watchDisk(metrics, ROOT, path);
        }
    }

    List<DataDisk> disks() {
        return List.copyOf(disks);
    }

    /** The data folder for what a node has only once. It is the one that had that last, so the order of the list may change, or else the first. */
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

    private Disk take(Path path) throws IOException {
        taken.add(new DataFolder(path, settings.get(NodeSettings.CLUSTER_ID), settings.get(NodeSettings.NODE_ID)));
        return new FileDisk(path);
    }

    private static long lastAtHomeMs(Path folder) {
        return lastWrittenMs(
                Stream.of(ROOT, REVOKED_KEYS).map(name -> folder.resolve(name).toFile()));
    }

    private static long lastWrittenMs(Stream<File> entries) {
        return entries.mapToLong(entry -> entry.isFile()
                        ? entry.lastModified()
                        : lastWrittenMs(Arrays.stream(Objects.requireNonNullElse(entry.listFiles(), new File[0]))))
                .max()
                .orElse(Long.MIN_VALUE);
    }
}
