package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.weft.core.host.Disk;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.core.host.StoredRecords;
import io.weft.core.store.SegmentStore.Use;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SegmentStore} of one disk. Every append goes to the disk's log, through the {@link LogHead} of its loop. A heavy load
 * stays there, and is written once. The {@link Evacuator} moves all else into a file for each copy, which is also how imported
 * copies and those of earlier releases lie.
 */
public final class DiskStore implements SegmentStore {
    private static final long MAX_CACHE_BYTES = 1 << 30;

    /** The head for all that is not batches gets this fraction of the tail cache. */
    private static final int SYSTEM_CACHE_SHARE = 8;

    private final Host host;
    private final Disk folder;
    private final ByteBufAllocator allocator;
    private final String name;
    private final MarkKeeper mark;
    private final DiskHealth health;
    private final ExtentPool pool;
    private final DiskSpace space;
    private final CopyTable table;
    private final CopyFiles files;
    private final Deletions deletions;
    private final FolderScan scan;
    private final AtomicLong lastFileNumber;
    private volatile @Nullable Evacuator evacuator;
    private Runnable onFound = () -> {};

    /** Reads the folder. */
    DiskStore(Host host, String name, Disk folder) throws IOException {
        Loop poolLoop = host.newLoop("store-extents");
        List<String> names = folder.list();
        this.host = host;
        this.folder = folder;
        this.allocator = poolLoop.allocator();
        this.name = name;
        this.mark = new MarkKeeper(folder, this::has);
        this.deletions = new Deletions(folder);
        this.pool = new ExtentPool(folder, mark, deletions, poolLoop, host.settings());
        this.space = new DiskSpace(folder, pool, host.settings());
        this.health = new DiskHealth(name, folder, space, mark);
        this.table = new CopyTable(pool::give);
        this.files = new CopyFiles(folder, table, mark, deletions);
        this.lastFileNumber = new AtomicLong(
                Stream.concat(names.stream(), JournalReplay.owners(folder, names).byName().keySet().stream())
                        .mapToLong(SegmentFiles::fileNumber)
                        .max()
                        .orElse(0));
        this.scan = new FolderScan(folder, table);
        scan.run(names);
        space.measure();
    }

    /** Completes the copies that an earlier release was writing. After a failure it may be called again, on the keeper's disk loop. */
    public void replayOldJournals() throws IOException {
        JournalReplay.run(folder, table, scan.hasAllOpenFiles());
    }

    /** Begins to recycle and evacuate extents, once the folder is known to be this cluster's. Call it on the loop that owns {@code keeper}. */
    void start(Loop loop, DiskLoops keeper, LongConsumer onSuspect) {
        evacuator = new Evacuator(
                loop,
                keeper,
                segment -> open(segment, CopyReader.Route.ONCE),
                table,
                files,
                space,
                host.metrics().counter("weft.store.evacuated.bytes"),
                onSuspect);
        loop.every(Evacuator.TICK_NS, space::onTick);
        pool.start();
        retryLater(loop, keeper);
    }

    private void retryLater(Loop loop, DiskLoops keeper) {
        loop.schedule(Times.LONG_RETRY_NS, () -> {
            if (isSound() && (deletions.haveFailed() || scan.hasUnread())) {
                keeper.submit(
                        this::retry,
                        found -> {
                            if (found) {
                                onFound.run();
                            }
                            retryLater(loop, keeper);
                        },
                        failure -> retryLater(loop, keeper));
            } else {
                retryLater(loop, keeper);
            }
        });
    }

    private boolean retry() throws IOException {
        deletions.retry();
        boolean lackedOpenFiles = !scan.hasAllOpenFiles();
        boolean hasFound = scan.retry();
        if (hasFound && lackedOpenFiles) {
            replayOldJournals();
        }
        return hasFound;
    }

    /** Sets who hears, on the loop of {@link #start}, that a file has been read which the start could not read. */
    void onFound(Runnable listener) {
        onFound = listener;
    }

    /** Whether it is known to have no copy. */
    public boolean isEmpty() {
        return size() == 0 && !scan.hasUnread();
    }

    /** Takes the cluster's settings as they are now. */
    public void follow(Settings inForce) {
        pool.follow(inForce);
    }

    @Override
    public Lane lane(Loop loop, Use use) {
        MemoryShare memory = host.memory().share(MemoryUse.TAIL_CACHE);
        long allBytes =
                Math.min(MAX_CACHE_BYTES, memory.limitBytes()) / host.disks().size();
        long systemBytes = allBytes / SYSTEM_CACHE_SHARE;
        long bytes =
                use == Use.BATCHES ? (allBytes - systemBytes) / host.settings().get(NodeSettings.LANES) : systemBytes;
        return new LogHead(
                loop,
                use,
                new TailCache(folder, new DiskLoops(host, loop, "store-memory", 1), memory, bytes),
                new SpaceClaims(space, use, new DiskLoops(host, loop, "store-space", 1)),
                new LogHead.Shared(table, pool, space, health, Objects.requireNonNull(evacuator)::wake));
    }

    @Override
    public @Nullable Copy find(long segment) {
        return table.find(segment);
    }

    @Override
    public boolean isCached(long segment, int offset) {
        return CopyReader.isCached(table, copyOrEmpty(segment), offset);
    }

    @Override
    public Disk.Reader read(long segment) {
        return open(segment, CopyReader.Route.CACHED);
    }

    @Override
    public Disk.Reader readMedium(long segment) {
        return open(segment, CopyReader.Route.MEDIUM);
    }

    Disk.Reader open(long segment, CopyReader.Route route) {
        return open(copyOrEmpty(segment), route);
    }

    Disk.Reader open(Copy copy, CopyReader.Route route) {
        return new CopyReader(folder, table, allocator, copy, route);
    }

    /** More than one are {@link Rivals}, of which the methods that take a segment use the first. */
    List<Copy> copiesOf(long segment) {
        return table.all(segment);
    }

    /** Reads a copy back from the medium, unless that has been done. */
    boolean isIntact(Copy copy, int length) {
        if (copy.verifiedBytes != length) {
            Disk.Reader medium = open(copy, CopyReader.Route.MEDIUM);
            copy.verifiedBytes = StoredRecords.intactEnd(medium, allocator, copy.segment, length);
            StoreFiles.close(medium);
        }
        return copy.verifiedBytes == length;
    }

    @Override
    public boolean isWhole(long segment, int length) throws IOException {
        Copy copy = table.find(segment);
        return copy != null && files.isWhole(copy, length);
    }

    @Override
    public void distrust(long segment) {
        copyOrEmpty(segment).trusted = false;
    }

    @Override
    public boolean isDistrusted(long segment) {
        return !copyOrEmpty(segment).trusted;
    }

    @Override
    public void seal(long segment, int length, boolean keepsTail) throws IOException {
        Copy copy = table.find(segment);
        if (copy == null) {
            throw new IOException("segment " + segment + " was deleted meanwhile");
        }
        seal(copy, length, keepsTail);
    }

    /** It deletes the rivals that the copy has on this disk. */
    void seal(Copy copy, int length, boolean keepsTail) throws IOException {
        copy.verifiedBytes = -1;
        files.seal(copy, length, keepsTail);
    }

    @Override
    public void onBatches(long segment, long nowNs) {
        Copy copy = copyOrEmpty(segment);
        if (!copy.hasBatches()) {
            copy.onBatches(nowNs);
        }
    }

    @Override
    public Import beginImport(long segment, Use use) throws IOException {
        mark.keep();
        try {
            return new FileImport(segment, use, lastFileNumber.incrementAndGet());
        } catch (IOException e) {
            health.doubt();
            throw e;
        }
    }

    @Override
    public void delete(long segment) {
        table.removeAllBut(segment, null).forEach(files::delete);
    }

    @Override
    public long[] segments() {
        return table.segments();
    }

    @Override
    public int size() {
        return table.size();
    }

    @Override
    public long[] takeCreated() {
        return table.takeCreated();
    }

    @Override
    public int openBytes(long segment) {
        Copy copy = copyOrEmpty(segment);
        return copy.trusted && !copy.sealed ? copy.wholeBytes : 0;
    }

    @Override
    public long[] openSegments() {
        return Arrays.stream(table.unsealedSegments())
                .filter(segment -> openBytes(segment) > 0)
                .toArray();
    }

    @Override
    public boolean isRecent(long segment) {
        return table.isRecent(segment);
    }

    @Override
    public long writtenBytes() {
        return table.writtenBytes();
    }

    @Override
    public void requireRoom(Use use) throws IOException {
        space.claim(0, use);
        if (health.isDoubted()) {
            health.test();
            space.claim(0, use);
        }
    }

    @Override
    public long spareBytes() throws IOException {
        return space.spareBytes();
    }

    public Disk folder() {
        return folder;
    }

    /** Names an empty file without which the next start would refuse the folder, and says which names such files have. */
    public void keepMark(String file, Predicate<String> isMark) {
        mark.set(file, isMark);
    }

    String name() {
        return name;
    }

    DiskHealth health() {
        return health;
    }

    boolean hasFailed() {
        return health.state() == DiskHealth.State.FAILED;
    }

    boolean isSound() {
        return health.obstacle() == null && !health.isDoubted();
    }

    /** A new copy's share of the room as last measured. It is negative within the reserve. */
    long roomForANewCopy() {
        long bytes = space.measuredRoomBytes();
        return bytes < 0 ? bytes : bytes / (table.unsealedSegments().length + 1);
    }

    private Copy copyOrEmpty(long segment) {
        Copy copy = table.find(segment);
        return copy != null ? copy : new Copy(segment, false);
    }

    /** Its header is written last, so a start takes the file for a copy only if all of it was durable. */
    private final class FileImport implements Import {
        private final long segment;
        private final Use use;
        private final long number;
        private final Disk.File file;
        private final ThinWriter writer;

        FileImport(long segment, Use use, long number) throws IOException {
            this.segment = segment;
            this.use = use;
            this.number = number;
            this.file = folder.open(SegmentFiles.openName(number));
            this.writer = new ThinWriter(file, segment);
        }

        @Override
        public void write(int offset, ByteBuf records) throws IOException {
            ThinWriter.Packed packed = writer.pack(offset, records);
            space.claim(packed.bytes().readableBytes(), use);
            try {
                file.write(packed.position(), packed.bytes());
            } catch (IOException e) {
                health.doubt();
                throw e;
            }
        }

        @Override
        public void sync() throws IOException {
            file.sync();
        }

        @Override
        public void finish(int length) throws IOException {
            Copy copy = new Copy(segment, true);
            copy.fileName = SegmentFiles.openName(number);
            copy.fillerBytes = writer.fillerBytes();
            copy.readableBytes = length;
            try (file) {
                writer.finish(length);
                file.sync();
                if (copy.fillerBytes > 0) {
                    folder.rename(SegmentFiles.openName(number), thinName());
                    copy.fileName = thinName();
                }
            } catch (IOException e) {
                abandon();
                throw e;
            }
            table.addBeside(copy);
            files.seal(copy, length, false);
            folder.syncFolder();
        }

        @Override
        public void abandon() {
            StoreFiles.close(file);
            deletions.delete(SegmentFiles.openName(number));
            if (writer.fillerBytes() > 0) {
                deletions.delete(thinName());
            }
        }

        private String thinName() {
            return SegmentFiles.thinName(segment, writer.fillerBytes(), number);
        }
    }
}
