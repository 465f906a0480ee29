package io.weft.node;

import static io.weft.node.DataFolders.REVOKED_KEYS;
import static io.weft.node.DataFolders.ROOT;

import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the data folder for what a node has only once. It is the one that had that last, so the order of the list may change, or
 * else the first. If its disk takes no writes, the files are copied to another, and the originals are kept.
 */
final class HomeFolder {
    private static final Logger LOG = LoggerFactory.getLogger(HomeFolder.class);
    private static final String TEST_FILE = "write-test";
    private static final String OLD_LOG = "root.before-";

    /** It is dated after all that the former folder has, and never written, so a clock that goes back does not revive that folder. */
    private static final String ARRIVAL = "moved-here";

    /** With less free space a write may be refused for that, and the root has its room already. */
    private static final long LEAST_FREE_BYTES = 1 << 20;

    private HomeFolder() {}

    /** A usable folder, and its {@link #lastAtHomeMs}. */
    record Candidate(DataFolder folder, long lastUsedMs) {}

    static Path choose(List<Candidate> candidates) {
        List<DataFolder> folders = candidates.stream()
                .sorted(Comparator.comparingLong(Candidate::lastUsedMs).reversed())
                .map(Candidate::folder)
                .toList();
        DataFolder last = folders.get(0);
        DataFolder next = folders.size() == 1 || takesWrites(last, true)
                ? last
                : folders.stream()
                        .filter(folder -> takesWrites(folder, false))
                        .findFirst()
                        .orElse(last);
        if (next != last) {
            LOG.warn("{} takes no writes, so this node's own files move to {}", last.path(), next.path());
            try {
                copy(last, next.path());
            } catch (IOException e) {
                LOG.warn("Cannot copy them, so it will get them from the others: {}", e.toString());
            }
        }
        return next.path();
    }

    private static boolean takesWrites(DataFolder folder, boolean ifFull) {
        try {
            return folder.calls().make(() -> {
                Disk disk = new FileDisk(folder.path());
                if (disk.freeBytes() < LEAST_FREE_BYTES) {
                    return ifFull;
                }
                try (Disk.File file = disk.open(TEST_FILE)) {
                    file.write(0, Unpooled.wrappedBuffer(new byte[1]));
                    file.sync();
                }
                return true;
            });
        } catch (IOException e) {
            return false;
        }
    }

    /** The root's files get their name only once they are whole, and nothing before that makes the new folder the last one used. */
    private static void copy(DataFolder from, Path to) throws IOException {
        if (Files.isDirectory(from.path().resolve(REVOKED_KEYS))) {
            copyFiles(from, Path.of(REVOKED_KEYS), to.resolve(REVOKED_KEYS), 0);
        }
        Path log = Path.of(ROOT, "raft");
        if (Files.isDirectory(from.path().resolve(log))) {
            long usedMs = Math.max(System.currentTimeMillis(), from.calls().make(() -> lastAtHomeMs(from.path())) + 1);
            Path draft = to.resolve("root.next");
            Disk leftovers = new FileDisk(draft);
            for (String name : leftovers.list()) {
                leftovers.delete(name);
            }
            copyFiles(from, log, draft, usedMs);
            Disk root = new FileDisk(to.resolve(ROOT));
            if (Files.exists(to.resolve(log))) {
                Files.move(to.resolve(log), to.resolve(OLD_LOG + usedMs));
            }
            Files.move(draft, to.resolve(log));
            root.open(ARRIVAL).close();
            Files.setLastModifiedTime(to.resolve(ROOT).resolve(ARRIVAL), FileTime.fromMillis(usedMs));
            FileDisk.sync(to.resolve(ROOT).resolve(ARRIVAL));
            root.syncFolder();
            putAside(from, log, usedMs);
        }
    }

    /** Otherwise a start without the new disk would find an old log, where it should know that it has none. */
    private static void putAside(DataFolder from, Path log, long usedMs) {
        try {
            from.calls()
                    .run(() -> Files.move(
                            from.path().resolve(log),
                            from.path().resolve(OLD_LOG + usedMs),
                            StandardCopyOption.ATOMIC_MOVE));
        } catch (IOException e) {
            LOG.debug("Cannot put the old log aside: {}", e.toString());
        }
    }

    private static void copyFiles(DataFolder from, Path folder, Path to, long usedMs) throws IOException {
        Path source = from.path().resolve(folder);
        Disk target = new FileDisk(to);
        for (String name : from.calls().make(() -> FileDisk.fileNames(Files.list(source)))) {
            from.calls()
                    .run(() -> Files.copy(source.resolve(name), to.resolve(name), StandardCopyOption.REPLACE_EXISTING));
            Files.setLastModifiedTime(to.resolve(name), FileTime.fromMillis(usedMs));
            FileDisk.sync(to.resolve(name));
        }
        target.syncFolder();
    }

    static long lastAtHomeMs(Path folder) {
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
