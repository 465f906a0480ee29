package io.weft.core.consensus;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.weft.core.host.BlockFile;
import io.weft.core.host.Disk;
import io.weft.core.host.StoredRecords;
import io.weft.protocol.net.Loop;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.Wire;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A voter's log on disk: a header, an image, and then one record of changes for each sync. Every call but {@link #append} blocks.
 *
 * <p>A file is written as {@code spare} and gets its name, {@code log-N}, only once it is synced. The highest N counts,
 * and the file that it replaces becomes the next spare, since overwriting syncs faster than growing. Records carry the
 * file's random salt, so leftovers never pass. Only the last record can be torn: any other bad one is damage. Each
 * record of changes is filled with zeros to the end of a block, so no append touches a block that has been synced.
 *
 * <p>The log is kept {@link #HEADROOM_BYTES} longer than its records, and the spare as long as the log. So a voter owns
 * the space to go on and to start again, whoever fills the disk. On a nearly full disk it makes do with three quarters of
 * that, so that what a trim frees goes to the broker.
 */
final class LogFile {
    static final int HEADROOM_BYTES = 4 << 20;

    static final int VERSION = 1;
    private static final String PREFIX = "log-";
    private static final String SPARE = "spare";
    private static final String UNREAD = "unread";
    private static final int GROWTH_BYTES = 256 << 10;
    private static final int LEAST_HEADROOM_BYTES = HEADROOM_BYTES / 4 * 3;

    /** Taking an image holds up the root. So a log grows until its appends are this many times its image. */
    private static final int APPENDED_FOR_AN_IMAGE = 6;

    /**
     * What a folder held. A damaged log gives the part before the damage, if that is an image at all.
     *
     * @param badBlocks the part of the file that cannot be read, which need not be one with records
     * @param isEndRead whether the file's last block was read
     * @param isUnread whether that part may have records, so that the log may go further than the image
     * @param end where its records end
     */
    record Found(
            @Nullable Image image,
            boolean damaged,
            BitSet badBlocks,
            boolean isEndRead,
            boolean isUnread,
            long salt,
            int end) {
        boolean hasBadBlock() {
            return !badBlocks.isEmpty();
        }
    }

    /** The spare has failed, and is gone. The call can be made again, and then makes a new one. */
    static final class BadSpareException extends IOException {
        private static final long serialVersionUID = 1;

        BadSpareException(IOException cause) {
            super(cause.getMessage(), cause);
        }
    }

    /** The file could not grow. What it held is unharmed, and the call can be made again. */
    static final class NoRoomException extends IOException {
        private static final long serialVersionUID = 1;

        NoRoomException(IOException cause) {
            super(cause.getMessage(), cause);
        }
    }

    /** All before {@code syncedEnd} was synced before the file got its name. */
    record Header(int version, long salt, long syncedEnd, String cluster) {}

    record Page(long salt, List<Change> changes) {}

    private final Disk folder;
    private final LogGrowth growth;
    private final Disk.File file;
    private final BlockFile blocks;
    private final String cluster;
    private final long salt;
    private final Records records = new Records();
    private final ByteBuf buffer = Unpooled.buffer();
    private final List<ByteBuf> pieces = List.of(buffer);
    private final long imageEnd;

    /** Files never shrink, so fill gets only the room that a new file has anyway. */
    private final long mostFillBytes;

    private volatile long end;
    private volatile long size;
    private volatile long fillBytes;
    private volatile boolean isCramped;
    private boolean isResumed;

    /** Writes an image to the spare, with no room after it. {@link #publish} follows. */
    LogFile(Disk folder, String cluster, Image image) throws IOException {
        this(folder, new LogGrowth(() -> 0), cluster, 1, image, 0);
    }

    /** Writes an image to the spare, and {@code roomBytes} of zeros after it if they fit. {@link #publish} follows. */
    LogFile(Disk folder, LogGrowth growth, String cluster, long salt, Image image, long roomBytes) throws IOException {
        this.growth = growth;
        this.folder = folder;
        this.cluster = cluster;
        this.salt = salt;
        this.mostFillBytes = Math.max(HEADROOM_BYTES, roomBytes - HEADROOM_BYTES);
        retireOlder(folder, SPARE);
        this.file = folder.open(SPARE);
        try {
            size = file.size();
            end = writeHeader();
            writePages(image.changes());
            imageEnd = end;
            fillBytes = 0;
            size = roomBytes == 0 ? file.size() : grow(file, stepAfter(end + roomBytes));
            isCramped = size - end < LEAST_HEADROOM_BYTES;
            file.sync();
            blocks = folder.openBlocks(SPARE);
        } catch (NoRoomException e) {
            file.close();
            throw e;
        } catch (IOException e) {
            file.close();
            deleteSpare(folder);
            throw new BadSpareException(e);
        }
    }

    private LogFile(Disk folder, LogGrowth growth, String cluster, Found found, List<Change> changes)
            throws IOException {
        String name = last(logs(folder));
        this.growth = growth;
        this.folder = folder;
        this.cluster = cluster;
        this.salt = found.salt;
        this.mostFillBytes = HEADROOM_BYTES;
        this.isResumed = true;
        this.file = folder.openExisting(name);
        try {
            size = file.size();
            end = found.end;
            // Only the last record may be torn, and a killed process may have left its own unsynced.
            file.sync();
            folder.syncFolder();
            for (int from = 0;
                    from < changes.size();
                    from += Change.page(changes, from).size()) {
                writePages(Change.page(changes, from));
                file.sync();
            }
            imageEnd = end;
            blocks = folder.openBlocks(name);
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /**
     * Goes on in the folder's log, for a voter that has no room for a new one. It is null unless that is sound, and appends can
     * make it as good as the image, which must be of the same descent. {@link #publish} then has nothing to do.
     */
    static @Nullable LogFile resume(Disk folder, LogGrowth growth, String cluster, Image image) throws IOException {
        Found found = read(folder, cluster);
        List<Change> changes =
                found.image == null || found.damaged || found.hasBadBlock() ? null : image.changesSince(found.image);
        return changes == null ? null : new LogFile(folder, growth, cluster, found, changes);
    }

    /** For one that may have a bad block. No image may be on its way. */
    static void deleteSpare(Disk folder) throws IOException {
        folder.delete(SPARE);
    }

    /** Adds the changes made since the image was taken, and makes this the folder's log. */
    void publish(List<Change> changes) throws IOException {
        publish(changes, false);
    }

    /** With {@code keepsOld}, the log that it replaces is put aside, in the place of any that was before. */
    void publish(List<Change> changes, boolean keepsOld) throws IOException {
        if (isResumed) {
            return;
        }
        end = imageEnd;
        try {
            writePages(changes);
            writeHeader();
            file.sync();
        } catch (NoRoomException e) {
            throw e;
        } catch (IOException e) {
            deleteSpare(folder);
            throw e;
        }
        List<String> older = logs(folder);
        long number = older.isEmpty() ? 0 : Long.parseLong(last(older).substring(PREFIX.length()));
        folder.rename(
                SPARE, PREFIX + String.valueOf(1_000_000_000_000L + number + 1).substring(1));
        retireOlder(folder, keepsOld ? UNREAD : SPARE);
    }

    /** Renames the log before the latest, also if a crash came between the two renames. */
    private static void retireOlder(Disk folder, String newName) throws IOException {
        List<String> logs = logs(folder);
        if (!logs.isEmpty()) {
            folder.syncFolder();
            for (String name : logs.subList(0, logs.size() - 1)) {
                folder.rename(name, newName);
            }
        }
    }

    /**
     * Starts to make changes durable. One append may be in flight.
     *
     * @param mayGrow false during {@link #growHeadroom}, whose zeros would overwrite what lies beyond the file's end
     * @return whether it has started
     */
    boolean append(Loop loop, List<Change> changes, boolean mayGrow, BlockFile.Completion completion) {
        int fill = encodePage(changes);
        long reached = end + buffer.readableBytes();
        boolean grows = reached > size;
        if (grows && !mayGrow) {
            return false;
        }
        blocks.write(loop, end, pieces, failure -> {
            if (failure == null) {
                end = reached;
                fillBytes = fillBytes + fill;
                if (grows) {
                    size = reached;
                }
            }
            completion.onDone(failure != null && grows ? new NoRoomException(failure) : failure);
        });
        return true;
    }

    /** Whether it could not grow as far as it should, when it last tried. */
    boolean isCramped() {
        return isCramped;
    }

    long roomBytes() {
        return size - end;
    }

    boolean lacksHeadroom() {
        return roomBytes() < HEADROOM_BYTES;
    }

    /** Appends may go on meanwhile. */
    void growHeadroom() throws IOException {
        long wanted = lacksHeadroom() ? stepAfter(end + HEADROOM_BYTES) : size;
        long grown = wanted > size ? grow(file, wanted) : size;
        isCramped = grown < wanted;
        if (grown > size) {
            file.sync();
            size = grown;
        }
    }

    /** A sync that grows the file must also commit the file system's own records, so it grows seldom. */
    private static long stepAfter(long bytes) {
        return (bytes / GROWTH_BYTES + 1) * GROWTH_BYTES;
    }

    long size() {
        return size;
    }

    /** Whether it has too much fill, or appends have used half of the room that the image left, and it cannot or need not grow. */
    boolean isSpent() {
        long appended = end - imageEnd;
        boolean grows = appended < APPENDED_FOR_AN_IMAGE * imageEnd && !isCramped && size - end >= HEADROOM_BYTES / 4;
        return fillBytes >= mostFillBytes || (size - end < Math.min(HEADROOM_BYTES, appended) && !grows);
    }

    /** Lengthens the spare towards this log's size, and returns its own. No image may be on its way. */
    long growSpare() throws IOException {
        try (Disk.File spare = folder.open(SPARE)) {
            long before = spare.size();
            long after = grow(spare, size);
            if (after > before) {
                spare.sync();
            }
            return after;
        }
    }

    private long grow(Disk.File growing, long bytes) throws IOException {
        return growth.grow(folder, growing, bytes, stepAfter(end + LEAST_HEADROOM_BYTES));
    }

    /** Whether the medium still has the records of the folder's log, which this must be. Appends may go on meanwhile. */
    boolean isIntact(ByteBufAllocator allocator) throws IOException {
        int length = (int) end;
        List<String> logs = logs(folder);
        if (logs.isEmpty()) {
            return false;
        }
        try (Disk.Reader stored = folder.openUncached(last(logs))) {
            int run = StoredRecords.intactRun(stored, allocator, 0, 0, length);
            for (int offset = run; run > 0 && offset < length; offset += run) {
                run = StoredRecords.intactRun(stored, allocator, salt, offset, length);
            }
            return run > 0;
        }
    }

    /** Whether the medium gives an error for a block of the folder's log, which this must be. Wrong bytes are no error. */
    boolean hasBadBlock() throws IOException {
        List<String> logs = logs(folder);
        if (logs.isEmpty()) {
            return false;
        }
        try (Disk.Reader stored = folder.openUncached(last(logs))) {
            int length = Math.toIntExact(size);
            return StoredRecords.readAroundBadBlocks(stored, last(logs), Unpooled.buffer(length), length) < length;
        }
    }

    void close() throws IOException {
        try (blocks) {
            file.close();
        }
    }

    private void writePages(List<Change> changes) throws IOException {
        for (int from = 0; from < changes.size(); ) {
            List<Change> page = Change.page(changes, from);
            fillBytes = fillBytes + encodePage(page);
            end += write(end);
            from += page.size();
        }
    }

    /** Returns how many zeros it has added. Every release ignores what follows the changes in a record. */
    private int encodePage(List<Change> changes) {
        encode(new Page(salt, changes));
        int fill = Disk.restOfBlock(end + buffer.readableBytes());
        buffer.writeZero(fill);
        addChecksum(salt, end);
        return fill;
    }

    private int writeHeader() throws IOException {
        encode(new Header(VERSION, salt, end, cluster));
        addChecksum(0, 0);
        return write(0);
    }

    private void encode(Record record) {
        Wire.write(buffer.clear().writeZero(Records.HEADER_BYTES), record.getClass(), record);
    }

    private void addChecksum(long key, long offset) {
        int length = buffer.readableBytes() - Records.HEADER_BYTES;
        Records.setHeader(buffer, 0, key, (int) offset, length, records.crc(buffer, Records.HEADER_BYTES, length));
    }

    private int write(long offset) throws IOException {
        long reached = offset + buffer.readableBytes();
        try {
            file.write(offset, buffer);
        } catch (IOException e) {
            throw reached > size ? new NoRoomException(e) : e;
        }
        size = Math.max(size, reached);
        return buffer.readableBytes();
    }

    static boolean exists(Disk folder) throws IOException {
        return !logs(folder).isEmpty();
    }

    static Found read(Disk folder, String cluster) throws IOException {
        List<String> logs = logs(folder);
        if (logs.isEmpty()) {
            return new Found(null, false, new BitSet(), true, false, 0, 0);
        }
        try (Disk.File file = folder.openExisting(last(logs))) {
            int size = Math.toIntExact(file.size());
            ByteBuf bytes = Unpooled.buffer(size);
            return LogParser.parse(bytes, StoredRecords.readAllBlocks(file, last(logs), 0, bytes, size), cluster);
        }
    }

    private static List<String> logs(Disk folder) throws IOException {
        return folder.list().stream()
                .filter(name -> name.matches(PREFIX + "\\d{12}"))
                .toList();
    }

    private static String last(List<String> names) {
        return names.get(names.size() - 1);
    }
}
