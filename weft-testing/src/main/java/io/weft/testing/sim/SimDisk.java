package io.weft.testing.sim;

import io.weft.core.host.BlockFile;
import io.weft.core.host.DataDisk;
import io.weft.core.host.Disk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** A machine's disk and the faults that it can suffer. Paths start with {@code data/} or {@code root/}. */
public final class SimDisk {
    private static final long READ_NS = 100_000;

    private final SimWorld world;
    private final Runnable cutPower;
    private final SortedMap<String, SimFolder> folders = new TreeMap<>();
    private final List<SimBlockFile.Write> writesInFlight = new ArrayList<>();
    private long operationNs;
    private long nextTurnNs;
    private long syncNs = 300_000;
    private long capacityBytes = Long.MAX_VALUE;
    private long changesUntilPowerCut = -1;
    private long syncs;
    private long stalledUntilNs;
    private long callLimitNs = Long.MAX_VALUE;
    private long givenUpNs = Long.MAX_VALUE;
    private int syncsToFail;
    private boolean failed;
    private boolean cutsAppend;
    private boolean greedy;
    private double garbledShare;
    private boolean forgets;
    private boolean failsBadWrites;
    private boolean lacksInodes;
    private boolean completesFailedCalls;
    private BiPredicate<Operation, String> fails = (operation, path) -> false;
    long deleteNs;

    /** What can fail for a file. */
    public enum Operation {
        OPEN,
        READ,
        WRITE,
        RENAME,
        DELETE
    }

    SimDisk(SimWorld world, Runnable cutPower) {
        this.world = world;
        this.cutPower = cutPower;
    }

    public Disk folder(String path) {
        SimFolder folder = simFolder(path);
        folder.create();
        return folder;
    }

    public void setSyncTime(Duration usual) {
        syncNs = usual.toNanos();
    }

    /** As on a file system that discards. */
    public void setDeleteTime(Duration time) {
        deleteNs = time.toNanos();
    }

    /** Has syncs, and the reads and writes of block files, queue for their turns. */
    public void setOperationsPerSecond(int most) {
        operationNs = 1_000_000_000L / most;
    }

    /** No sync ends within this time from now. */
    public void stall(Duration time) {
        givenUpNs = Long.MAX_VALUE;
        stalledUntilNs = world.nowNs() + time.toNanos();
    }

    public void setCapacity(long bytes) {
        capacityBytes = bytes;
    }

    /** Starts a program that takes every byte as soon as it is free, or stops it. What it took stays taken. */
    public void takeAllFreeSpace(boolean taking) {
        capacityBytes = taking || greedy ? usedBytes() : capacityBytes;
        greedy = taking;
    }

    /** While it lacks them no file can be made, though it has free bytes. */
    public void lackInodes(boolean lacks) {
        lacksInodes = lacks;
    }

    /** Cuts the power in the middle of a task, just before a later write, sync or change of names. -1 calls it off. */
    public void cutPowerAfter(int changes) {
        changesUntilPowerCut = changes;
    }

    /** Cuts the power in the next write to the log of segments, before it is durable. */
    public void cutPowerInNextAppend() {
        cutsAppend = true;
    }

    /** From now on a power cut fills every block that was being written with noise, its synced bytes too. */
    public void garbleTornBlocks() {
        garbledShare = 1;
    }

    /** The same for half of those blocks. The others are torn as usual. */
    public void garbleSomeTornBlocks() {
        garbledShare = 0.5;
    }

    /** From now on a failed sync marks its file's pages as clean, as Linux does, so that a retry succeeds in vain. */
    public void forgetFailedWrites() {
        forgets = true;
    }

    public void failNextSyncs(int count) {
        syncsToFail = count;
    }

    /** Replaces the rule by which operations fail. An open file is known by the path that it was opened under. */
    public void failWhere(BiPredicate<Operation, String> rule) {
        fails = rule;
    }

    /** From now on a rename or a deletion that fails takes effect all the same, as one does that was given up. */
    public void completeFailedCalls() {
        completesFailedCalls = true;
    }

    /** Makes the block at an offset of a file unreadable for as long as the file exists. */
    public void spoilBlock(String path, long offset) {
        Objects.requireNonNull(files().get(path), path).spoil(offset);
    }

    /** From now on such a block cannot be written either. */
    public void failWritesToBadBlocks() {
        failsBadWrites = true;
    }

    /** The paths of all files, sorted. */
    public List<String> paths() {
        return List.copyOf(files().keySet());
    }

    public long syncs() {
        return syncs;
    }

    public long usedBytes() {
        return folders.values().stream()
                .flatMap(folder -> folder.files().values().stream())
                .mapToLong(SimFile::size)
                .sum();
    }

    /** Flips a random bit in the written part of a random file whose path matches, and says whether there was one. */
    public boolean flipBit(Predicate<String> path) {
        return flipBit(path, false);
    }

    /** The same on the medium alone. Ordinary reads see the good byte until the power is cut. */
    public boolean flipBitUnderCache(Predicate<String> path) {
        return flipBit(path, true);
    }

    private boolean flipBit(Predicate<String> path, boolean underCache) {
        List<SimFile> candidates = files().entrySet().stream()
                .filter(entry -> path.test(entry.getKey()) && entry.getValue().usedBytes() > 0)
                .map(entry -> entry.getValue())
                .toList();
        if (!candidates.isEmpty()) {
            SimFile file = candidates.get(world.random().nextInt(candidates.size()));
            file.flipBit(
                    world.random().nextLong(file.usedBytes()), world.random().nextInt(8), underCache);
        }
        return !candidates.isEmpty();
    }

    public void flipBit(String path, long offset) {
        Objects.requireNonNull(files().get(path), path).flipBit(offset, 0, false);
    }

    public void flipBitUnderCache(String path, long offset) {
        Objects.requireNonNull(files().get(path), path).flipBit(offset, 0, true);
    }

    /** The offset of a file's first byte that is not zero. */
    public long firstUsed(String path) {
        return Objects.requireNonNull(files().get(path), path).firstUsed();
    }

    /** Empties the disk. The process must have ended. */
    public void wipe() {
        folders.clear();
    }

    /** Deletes a folder under a running process. Its open files still work, and the next to ask for it makes it again. */
    public void deleteFolder(String path) {
        Objects.requireNonNull(folders.get(path), path).remove();
    }

    public Backup backUp() {
        SortedMap<String, SimFile> copies = files();
        copies.replaceAll((path, file) -> file.copy());
        return new Backup(copies);
    }

    /** Puts an old copy back. The process must have ended. */
    public void restore(Backup backup) {
        wipe();
        backup.files.forEach((path, file) -> {
            int slash = path.lastIndexOf('/');
            simFolder(path.substring(0, slash)).plant(path.substring(slash + 1), file.copy());
        });
    }

    boolean completesFailedCalls() {
        return completesFailedCalls;
    }

    boolean forgetsFailedWrites() {
        return forgets;
    }

    SimWorld world() {
        return world;
    }

    List<SimBlockFile.Write> writesInFlight() {
        return writesInFlight;
    }

    /** See {@link DataDisk#CALL_LIMIT}. */
    void limitCalls(boolean limits) {
        callLimitNs = limits ? DataDisk.CALL_LIMIT.toNanos() : Long.MAX_VALUE;
    }

    private boolean hangs() {
        return world.localNs() >= givenUpNs && world.localNs() < stalledUntilNs;
    }

    public boolean hasFailed() {
        return failed;
    }

    long freeBytes() {
        if (greedy) {
            return 0;
        }
        return capacityBytes == Long.MAX_VALUE ? 1L << 40 : Math.max(0, capacityBytes - usedBytes());
    }

    void losePower() {
        changesUntilPowerCut = -1;
        cutsAppend = false;
        if (garbledShare < 1) {
            writesInFlight.forEach(write -> write.losePower(world.random()));
        }
        writesInFlight.clear();
        folders.values().forEach(folder -> folder.losePower(world.random(), garbledShare));
    }

    void before(Operation operation, String path) throws IOException {
        if (hangs() || fails.test(operation, path)) {
            failed = true;
            throw new IOException(path + ": Input/output error");
        }
    }

    void beforeChange() {
        if (cutsPowerNow()) {
            throw new SimHost.Stopped();
        }
    }

    /** Counts a change, and cuts the power if it was to be cut before this one. */
    boolean cutsPowerNow() {
        boolean due = changesUntilPowerCut >= 0 && changesUntilPowerCut-- == 0;
        if (due) {
            cutPower.run();
        }
        return due;
    }

    /** The same for a write to a {@link BlockFile}. */
    boolean cutsPowerNow(String path) {
        if (cutsAppend && path.endsWith(".extent")) {
            changesUntilPowerCut = 0;
        }
        return cutsPowerNow();
    }

    void requireInode() throws IOException {
        if (lacksInodes) {
            failed = true;
            throw new IOException("No space left on device");
        }
    }

    void requireWritable(String path, SimFile file, long offset, int bytes) throws IOException {
        before(Operation.WRITE, path);
        if (failsBadWrites && file.isSpoiled(offset, bytes)) {
            throw new IOException("Input/output error");
        }
        long growthBytes = offset + bytes - file.size();
        if (growthBytes > 0 && growthBytes > freeBytes()) {
            failed = true;
            throw new IOException("No space left on device");
        }
    }

    void beforeSync() throws IOException {
        beforeChange();
        long waitNs = nextSyncNs();
        world.block(hangs() ? 0 : Math.min(waitNs, callLimitNs));
        givenUpNs = waitNs > callLimitNs ? Math.min(givenUpNs, world.localNs()) : givenUpNs;
        if (hangs()) {
            throw new IOException("the disk has not answered");
        }
        requireSync();
    }

    /** Counts a sync that begins now, and says how long it takes. */
    long nextSyncNs() {
        syncs++;
        return Math.max(queueNs(), stalledUntilNs - world.localNs()) + world.vary(syncNs);
    }

    long nextReadNs() {
        return queueNs() + world.vary(READ_NS);
    }

    void requireSync() throws IOException {
        if (syncsToFail > 0) {
            syncsToFail--;
            failed = true;
            throw new IOException("Input/output error");
        }
    }

    /** Takes the next free turn for an operation, and says how far off that is. */
    private long queueNs() {
        if (operationNs == 0) {
            return 0;
        }
        long turnNs = Math.max(nextTurnNs, world.localNs());
        nextTurnNs = turnNs + operationNs;
        return turnNs - world.localNs();
    }

    private SimFolder simFolder(String path) {
        return folders.computeIfAbsent(path, key -> new SimFolder(this, key));
    }

    private SortedMap<String, SimFile> files() {
        SortedMap<String, SimFile> all = new TreeMap<>();
        folders.forEach((path, folder) -> folder.files().forEach((name, file) -> all.put(path + "/" + name, file)));
        return all;
    }

    /** A copy of a whole disk. */
    public static final class Backup {
        private final SortedMap<String, SimFile> files;

        private Backup(SortedMap<String, SimFile> files) {
            this.files = files;
        }

        /** This copy, but with one folder as another copy has it. */
        public Backup with(String folder, Backup other) {
            String from = folder + "/";
            String to = from + Character.MAX_VALUE;
            SortedMap<String, SimFile> mixed = new TreeMap<>(files);
            mixed.subMap(from, to).clear();
            mixed.putAll(other.files.subMap(from, to));
            return new Backup(mixed);
        }
    }
}
