package io.weft.node;

import io.weft.core.host.Disk;
import io.weft.core.store.DiskLoops;
import io.weft.core.view.Upgrade;
import io.weft.protocol.time.Times;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A folder that this process has to itself, and that belongs to this node of this cluster.
 *
 * <p>The mark of ownership is the name of an empty file, so no torn write or flipped bit in a file can change it.
 */
final class DataFolder implements AutoCloseable {
    /** The releases that know formats 1 and 2 take only this. */
    private static final int FIRST_VERSION = 1;

    private static final String LOCK = "lock";
    private static final List<Integer> VERSIONS = List.of(FIRST_VERSION, 3, 4, 5, 6, Upgrade.NEWEST_FORMAT);
    private static final Pattern MARK = Pattern.compile("weft\\.v(\\d{1,9})\\.(.+)\\.node(\\d{1,9})");
    /** A killed process can hold its lock for a moment longer. */
    private static final int LOCK_TRIES = 40;

    /** The folder works, and is not for this node. */
    static final class RefusedException extends IOException {
        private static final long serialVersionUID = 1;

        RefusedException(String message) {
            super(message);
        }
    }

    private final Disk disk;
    private final FileChannel lock;
    private final String owner;

    private final Path path;
    private final Calls calls;

    /** Makes the calls that do not go through a {@link Disk}, perhaps within a time limit. */
    interface Calls {
        Calls UNTIMED = new Calls() {};

        default <T> T make(DiskLoops.Work<T> call) throws IOException {
            return call.run();
        }

        default void run(Step step) throws IOException {
            step.run();
        }
    }

    interface Step {
        void run() throws IOException;
    }

    DataFolder(Path path, String clusterId, int node) throws IOException {
        this(path, clusterId, node, Calls.UNTIMED);
    }

    DataFolder(Path path, String clusterId, int node, Calls calls) throws IOException {
        this.path = path;
        this.calls = calls;
        disk = calls.make(() -> new FileDisk(path));
        owner = clusterId + ".node" + node;
        lock = calls.make(
                () -> FileChannel.open(path.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
        try {
            calls.run(this::takeLock);
            calls.run(() -> mark(clusterId, node));
            awaitEarlierWrites(path.toFile());
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    Path path() {
        return path;
    }

    Calls calls() {
        return calls;
    }

    /** Has the releases before a format refuse the folder, since it may now hold what they would misread. */
    void shutOutEarlierReleases(int format) throws IOException {
        calls.run(() -> raiseMark(format));
    }

    private void raiseMark(int format) throws IOException {
        for (int version : VERSIONS) {
            if (version < format && VERSIONS.contains(format) && disk.list().contains(markOf(version))) {
                disk.rename(markOf(version), markOf(format));
                disk.syncFolder();
            }
        }
    }

    @Override
    public void close() throws IOException {
        calls.run(lock::close);
    }

    private void takeLock() throws IOException {
        String inUse = path + " is in use by another node. Stop that one, or set another data.dir";
        try {
            for (int tries = 1; lock.tryLock() == null; tries++) {
                if (tries == LOCK_TRIES) {
                    throw new RefusedException(inUse);
                }
                LockSupport.parkNanos(Times.SHORT_RETRY_NS);
            }
        } catch (OverlappingFileLockException e) {
            throw new RefusedException(inUse);
        }
    }

    /** It leaves out any folder below that has a lock of its own, since a running node may hold that one. */
    private void awaitEarlierWrites(File folder) throws IOException {
        for (File entry : calls.make(() -> Objects.requireNonNullElse(folder.listFiles(), new File[0]))) {
            // Closing any descriptor of the lock file would give up the lock.
            if (calls.make(entry::isFile) && !entry.getName().equals(LOCK)) {
                calls.run(() -> RingBlockFile.awaitEarlierWrites(entry.toPath()));
            } else if (calls.make(() -> !Files.isSymbolicLink(entry.toPath()) && !new File(entry, LOCK).exists())) {
                awaitEarlierWrites(entry);
            }
        }
    }

    private void mark(String clusterId, int node) throws IOException {
        for (String name : disk.list()) {
            Matcher mark = MARK.matcher(name);
            if (!mark.matches()) {
                continue;
            }
            int version = Integer.parseInt(mark.group(1));
            if (!VERSIONS.contains(version)) {
                throw new RefusedException(
                        path + " holds data of format " + version + ", and this Weft reads up to format "
                                + Upgrade.NEWEST_FORMAT + ". Run the version that wrote it, or a later one");
            }
            if (!mark.group(2).equals(clusterId) || Integer.parseInt(mark.group(3)) != node) {
                throw new RefusedException(path + " belongs to node " + mark.group(3) + " of cluster " + mark.group(2)
                        + ", and this is node " + node + " of cluster " + clusterId
                        + ". Check data.dir, node.id and cluster.id");
            }
        }
        if (VERSIONS.stream().map(this::markOf).noneMatch(disk.list()::contains)) {
            requireSmallBlocks(path);
            disk.open(markOf(FIRST_VERSION)).close();
            disk.syncFolder();
        }
    }

    /** These write in place, so a torn block would harm synced bytes beside the ones that Weft protects. */
    private static void requireSmallBlocks(Path path) throws IOException {
        FileStore store = Files.getFileStore(path);
        if (List.of("ext4", "xfs").contains(store.type()) && store.getBlockSize() > Disk.BLOCK_BYTES) {
            throw new RefusedException(path + " is on a file system with blocks of " + store.getBlockSize()
                    + " bytes. Use one with blocks of at most " + Disk.BLOCK_BYTES);
        }
    }

    private String markOf(int version) {
        return "weft.v" + version + "." + owner;
    }
}
