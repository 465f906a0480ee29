package io.weft.core.consensus;

import io.micrometer.core.instrument.Timer;
import io.weft.core.host.Disk;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.time.Times;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link LogFile} up to date. Changes become durable in order, all that gathered during one sync going into
 * the next. The root's loop starts each write and does not wait for it. An image is written on a second thread while appends go on in the old
 * file. What waits here is bounded by the log in memory. A write that finds no room waits for it, and any other error
 * in the log stops the node. A file that may have a bad block is not used again. The second thread also keeps the spare long enough, and reads a log back once it is old.
 */
final class LogStore {
    static final String FOLDER = "raft";

    private static final Logger LOG = LoggerFactory.getLogger(LogStore.class);
    private static final long SCRUB_NS = 10_000_000_000L;

    private final Host host;
    private final Loop loop;
    private final Loop imager;
    private final String cluster;
    private final long fileBytes;
    private final LogGrowth growth;
    private final Timer syncs;
    private final OncePerTurn flush;
    private List<Change> unwritten = new ArrayList<>();
    private List<Runnable> waiting = new ArrayList<>();

    /** Those who wait for the write in flight, or null if there is none. */
    private @Nullable List<Runnable> writing;

    /** The changes since the image that is being written was taken, or null if there is none. */
    private @Nullable List<Change> sinceImage;

    private boolean rewriting;
    private @Nullable Runnable nextRewrite;
    private @Nullable LogFile current;
    private @Nullable LogFile prepared;
    /** The log that was current at the last scrub. */
    private @Nullable LogFile aged;
    /** A log that is damaged, or had no room for an append. */
    private @Nullable LogFile unfit;

    /** Whether the folder's log must not become the next spare. */
    private boolean mayHaveBadBlock;

    /** Whether it may have records that this process has not read. */
    private boolean isUnread;

    /** Whether the log that this process found may be appended to, should there be no room for its first new one. */
    private volatile boolean mayResume = true;

    private long spareBytes;
    private boolean growing;
    private long nextGrowthNs;
    private long startedNs;
    private volatile long nextWarningNs;

    LogStore(Host host, Loop loop, long fileBytes) {
        this.host = host;
        this.loop = loop;
        this.fileBytes = fileBytes;
        this.growth = new LogGrowth(loop::nowNs);
        this.imager = host.newLoop("root-snapshot");
        this.cluster = host.settings().get(NodeSettings.CLUSTER_ID);
        this.syncs = host.metrics().timer("weft.root.sync");
        this.flush = new OncePerTurn(loop, this::flush);
        this.nextWarningNs = loop.nowNs();
        this.nextGrowthNs = loop.nowNs();
        loop.every(SCRUB_NS, this::scrub);
    }

    /** Whether a snapshot should be taken now, to get a new file. */
    boolean needsImage() {
        return !rewriting && current != null && (current == unfit || current.isSpent());
    }

    /** See {@link Consensus#roomBytes}. Files grow after writes, and whoever is refused makes none, so asking has them grow too. */
    long roomBytes() {
        if (current == null || !current.isCramped()) {
            return Long.MAX_VALUE;
        }
        long bytes = current.roomBytes();
        if (writing == null) {
            growFiles();
        }
        return bytes;
    }

    void read(Consumer<LogFile.Found> onFound) {
        run(() -> LogFile.read(folder(), cluster), found -> {
            if (current == null) {
                mayHaveBadBlock = found.hasBadBlock();
                isUnread = found.isUnread();
            }
            onFound.accept(found);
        });
    }

    void readRoster(Consumer<RosterFile.Found> onFound) {
        run(() -> RosterFile.read(folder()), onFound);
    }

    /** {@code onDone} gets false if the disk has not taken it. A node that does not vote need not stop for that. */
    void writeRoster(Roster roster, Consumer<Boolean> onDone) {
        run(() -> tryRoster(roster), onDone);
    }

    private boolean tryRoster(Roster roster) {
        try {
            RosterFile.write(folder(), roster);
            return true;
        } catch (IOException e) {
            warn(new LogFile.NoRoomException(e));
            return false;
        }
    }

    /** Notes that the folder's log is of a descent that has been given up. */
    void onSuperseded() {
        mayResume = false;
    }

    void deleteRoster() {
        Work<Boolean> delete = () -> {
            RosterFile.delete(folder());
            return true;
        };
        run(delete, deleted -> {});
    }

    void append(Change change) {
        unwritten.add(change);
        if (sinceImage != null) {
            sinceImage.add(change);
        }
        flush.request();
    }

    /** Runs a task once all changes so far are durable, which may be at once. Tasks keep their order. */
    void whenSynced(Runnable task) {
        if (!unwritten.isEmpty() || !waiting.isEmpty()) {
            waiting.add(task);
        } else if (writing != null) {
            writing.add(task);
        } else {
            task.run();
        }
    }

    /** Drops the entries that a snapshot covers. If an earlier image is still being written, a later call will. */
    void compact(Image image) {
        if (!rewriting) {
            replace(image, () -> {});
        }
    }

    /** Makes the image the whole log. Unless it equals the log so far, nothing may be appended before {@code onDone}. */
    void replace(Image image, Runnable onDone) {
        if (rewriting) {
            nextRewrite = () -> replace(image, onDone);
            return;
        }
        rewriting = true;
        sinceImage = new ArrayList<>();
        long salt = loop.random().nextLong() ^ loop.wallMs();
        run(() -> prepareOrResume(salt, image), file -> {
            prepared = file;
            waiting.add(() -> {
                rewriting = false;
                spareBytes = 0;
                onDone.run();
                Runnable next = nextRewrite;
                nextRewrite = null;
                if (next != null) {
                    next.run();
                }
            });
            flush();
        });
    }

    private LogFile prepareOrResume(long salt, Image image) throws IOException {
        boolean isFirst = mayResume;
        mayResume = false;
        try {
            return prepare(salt, image);
        } catch (LogFile.NoRoomException e) {
            LogFile resumed = isFirst ? LogFile.resume(folder(), growth, cluster, image) : null;
            if (resumed == null) {
                throw e;
            }
            return resumed;
        }
    }

    private LogFile prepare(long salt, Image image) throws IOException {
        long roomBytes = fileBytes + LogFile.HEADROOM_BYTES;
        try {
            return new LogFile(folder(), growth, cluster, salt, image, roomBytes);
        } catch (LogFile.BadSpareException e) {
            LOG.warn("The spare file of the root's log has failed, and is made anew: {}", e.getMessage());
            return new LogFile(folder(), growth, cluster, salt, image, roomBytes);
        }
    }

    /** Starts a write unless one is in flight. A follower's starts at once, and a leader's as soon as it has sent the entry. */
    void flush() {
        loop.afterFrames(this::startWrite);
    }

    private void startWrite() {
        if (writing != null) {
            return;
        }
        if (prepared != null) {
            publish(prepared);
        } else if (!unwritten.isEmpty()) {
            appendTo(Objects.requireNonNull(current));
        }
    }

    private void appendTo(LogFile log) {
        List<Change> changes = unwritten;
        List<Runnable> tasks = waiting;
        boolean started = log.append(loop, changes, !growing, failure -> {
            if (failure == null) {
                onWritten(tasks);
            } else if (failure instanceof LogFile.NoRoomException noRoom) {
                warn(noRoom);
                putBack(changes, tasks);
            } else {
                halt(failure);
            }
        });
        if (started) {
            onStarted();
        }
    }

    private void publish(LogFile file) {
        LogFile old = current;
        List<Change> changes = Objects.requireNonNull(sinceImage);
        List<Runnable> tasks = waiting;
        boolean keepsOld = isUnread;
        boolean deletesOld = mayHaveBadBlock && !keepsOld;
        isUnread = false;
        mayHaveBadBlock = false;
        current = file;
        prepared = null;
        sinceImage = null;
        onStarted();
        Work<List<Runnable>> replaceOld = () -> {
            file.publish(changes, keepsOld);
            if (old != null) {
                old.close();
            }
            if (deletesOld) {
                LogFile.deleteSpare(folder());
            }
            return tasks;
        };
        run(replaceOld, this::onWritten);
    }

    private void onStarted() {
        writing = waiting;
        waiting = new ArrayList<>();
        unwritten = new ArrayList<>();
        startedNs = loop.nowNs();
    }

    private void onWritten(List<Runnable> tasks) {
        syncs.record(loop.nowNs() - startedNs, TimeUnit.NANOSECONDS);
        for (int i = 0; i < tasks.size(); i++) {
            tasks.get(i).run();
        }
        writing = null;
        flush.request();
        growFiles();
    }

    /** The changes go into the next file, unless there is room in this one first. */
    private void putBack(List<Change> changes, List<Runnable> tasks) {
        unwritten.addAll(0, changes);
        waiting.addAll(0, tasks);
        writing = null;
        unfit = current;
        loop.schedule(Times.TICK_NS, this::flush);
    }

    private void growFiles() {
        LogFile log = Objects.requireNonNull(current);
        boolean wanted = log.lacksHeadroom() || spareBytes < log.size();
        if (wanted && !rewriting && !growing && loop.nowNs() - nextGrowthNs >= 0) {
            growing = true;
            run(() -> tryGrowing(log), bytes -> {
                spareBytes = log == current ? bytes : 0;
                growing = false;
                nextGrowthNs = loop.nowNs() + Times.TICK_NS;
                flush.request();
            });
        }
    }

    /** The spare holds nothing, so its failure is left to the next image, which makes it or its folder again. */
    private static long tryGrowing(LogFile log) throws IOException {
        log.growHeadroom();
        try {
            return log.growSpare();
        } catch (IOException e) {
            LOG.debug("The spare file of the root's log cannot grow: {}", e.toString());
            return 0;
        }
    }

    /** A busy log is replaced before its turn comes. */
    private void scrub() {
        LogFile log = current;
        if (log != null && log == aged && log != unfit && !rewriting) {
            run(() -> check(log), condition -> {
                if (condition != Condition.INTACT && log != unfit) {
                    LOG.warn("The root's log is damaged on the disk, and will be written again from memory");
                    host.metrics().counter("weft.root.damaged.logs").increment();
                    unfit = log;
                    mayHaveBadBlock |= log == current && condition == Condition.UNREADABLE;
                }
            });
        }
        aged = log;
    }

    private Condition check(LogFile log) {
        try {
            if (log.isIntact(imager.allocator())) {
                return Condition.INTACT;
            }
            return log.hasBadBlock() ? Condition.UNREADABLE : Condition.WRONG_BYTES;
        } catch (IOException e) {
            LOG.warn("Cannot open the root's log to check it: {}", e.toString());
            // The next start could not open it either, though appends still succeed, even if its folder is gone.
            return Condition.UNREADABLE;
        }
    }

    private Disk folder() throws IOException {
        return host.rootDisk().folder(FOLDER);
    }

    private <T> void run(Work<T> work, Consumer<T> onDone) {
        imager.execute(() -> {
            try {
                T result = work.run();
                loop.execute(() -> onDone.accept(result));
            } catch (LogFile.NoRoomException e) {
                warn(e);
                imager.schedule(Times.TICK_NS, () -> run(work, onDone));
            } catch (IOException e) {
                halt(e);
            }
        });
    }

    private void halt(IOException cause) {
        host.halt("cannot use the root's log: " + cause.getMessage());
    }

    private void warn(LogFile.NoRoomException cause) {
        if (loop.nowNs() - nextWarningNs >= 0) {
            nextWarningNs = loop.nowNs() + SCRUB_NS;
            LOG.warn("The root's log waits for disk space: {}", cause.getMessage());
        }
    }

    private enum Condition {
        INTACT,
        WRONG_BYTES,
        UNREADABLE
    }

    private interface Work<T> {
        T run() throws IOException;
    }
}
