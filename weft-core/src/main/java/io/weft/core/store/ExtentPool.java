package io.weft.core.store;

import io.weft.core.host.BlockFile;
import io.weft.core.host.Disk;
import io.weft.core.host.Settings;
import io.weft.core.segment.StoreSettings;
import io.weft.protocol.net.Loop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The extents that wait for a head. A spare one has a durable name, with a key under which nothing has been written. Any loop may
 * call it, and it does its blocking work on one of its own.
 *
 * <p>Used files are kept, because overwriting one is several times faster than growing a new one, and deleting one can hold up the
 * whole disk. Nothing is written ahead of need: a log that is never trimmed would pay for that with half of its disk's speed.
 * Such a log gets files whose blocks are only allocated.
 */
final class ExtentPool {
    /** A file of this size is never too large for a load. */
    static final int SLIGHT_BYTES = 256 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(ExtentPool.class);
    private static final int LEAST_EXTENT_BYTES = 128 << 10;
    private static final int MOST_EXTENT_BYTES = 128 << 20;
    private static final int LEAST_PASSING_BYTES = 2 * Disk.BLOCK_BYTES;
    private static final int MOST_PASSING_BYTES = 3 << 20;
    private static final int LARGE_BYTES = MOST_PASSING_BYTES + ExtentFormat.MAX_COMMIT_BYTES;

    /** So many are ready for light loads, which leave the large files alone. One of them is empty. */
    private static final int LEAST_SMALL_SPARES = 4;

    private static final int MOST_SPARES = 32 + LEAST_SMALL_SPARES;

    /** A heavy load may free this many at once, when trims catch up. Those beyond the usual number then go bit by bit. */
    private static final int MOST_SPARES_AMID_LOAD = 3 * MOST_SPARES;

    /** A spare is deleted after this long, unless it is large and the load is heavy. */
    private static final long IDLE_NS = 8 * LogHead.TICK_NS;

    private static final long BUSY_NS = 15 * IDLE_NS;

    /** A file system that discards holds up every write while it frees blocks. So it is given this much at a time. */
    private static final int SHRINK_BYTES = 1 << 20;

    private static final long SHRINK_NS = LogHead.TICK_NS / 32;

    /** A light load's median feels every cut, and it frees little, so they come this many times less often. */
    private static final int LIGHT_LOAD_SLOWDOWN = 8;

    private final Disk folder;
    private final MarkKeeper mark;
    private final Deletions deletions;
    private final Loop loop;

    /** The latest last. Empty files come first, so that they are the last choice. */
    private final List<Spare> spares = new ArrayList<>();

    private final List<Extent> freed = new ArrayList<>();

    /** The spare that is on its way out. A disk that needs room takes it first. */
    private final AtomicReference<@Nullable Spare> shrinking = new AtomicReference<>();

    private volatile long fittingBytes;
    private volatile long roomBytes = Long.MAX_VALUE;

    /** Whether a heavy load has taken the last large spare, or found none. */
    private volatile boolean lacksLarge;

    private boolean started;
    private long heavyNs;
    private long takenNs;

    /** @param amidLoad whether it was freed amid a load. Such files go bit by bit, so as not to hold that up */
    record Spare(Extent extent, BlockFile file, long sinceNs, boolean amidLoad) {
        boolean isLarge() {
            return extent.fileBytes > LARGE_BYTES;
        }

        boolean isUsed() {
            return extent.fileBytes > 0;
        }
    }

    ExtentPool(Disk folder, MarkKeeper mark, Deletions deletions, Loop loop, Settings settings) {
        this.deletions = deletions;
        this.folder = folder;
        this.mark = mark;
        this.loop = loop;
        this.heavyNs = loop.nowNs() - IDLE_NS;
        this.takenNs = heavyNs;
        follow(settings);
    }

    /** Until then it changes no file. */
    void start() {
        loop.execute(() -> {
            started = true;
            tend();
            loop.every(LogHead.TICK_NS, this::deleteUnwanted);
        });
    }

    /** A trim frees whole extents, so they are as small as the segments that it takes. */
    void follow(Settings settings) {
        fittingBytes =
                Math.min(StoreSettings.mostSegmentBytes(settings), 4 * settings.get(StoreSettings.SEGMENT_BYTES));
    }

    int extentBytes() {
        return (int) Math.max(LEAST_EXTENT_BYTES, Math.min(MOST_EXTENT_BYTES, fittingBytes));
    }

    /** How much an extent that is not worth keeping takes after its first commit. It bounds the space that padding takes. */
    int passingBytes() {
        return (int) Math.max(LEAST_PASSING_BYTES, Math.min(MOST_PASSING_BYTES, Math.min(fittingBytes, roomBytes / 8)));
    }

    /** Notes how much more the disk can take of batches. Padding must not make it seem full. */
    void onRoom(long bytes) {
        roomBytes = bytes + spareBytes();
    }

    /**
     * A spare of about the size that a head has just used, or null if none is ready. The latest is taken first, so that those beyond
     * what the load needs grow old.
     */
    synchronized @Nullable Spare take(int expectedBytes, boolean heavy) {
        takenNs = loop.nowNs();
        heavyNs = heavy ? takenNs : heavyNs;
        long mostBytes = Math.max(SLIGHT_BYTES, 8L * expectedBytes);
        Predicate<Spare> fits = spare -> spare.extent.fileBytes <= mostBytes && (heavy || !spare.isLarge());
        Spare spare = pollLast(fits.and(other -> other.extent.fileBytes >= expectedBytes / 2));
        lacksLarge = heavy ? spares.stream().noneMatch(Spare::isLarge) : lacksLarge;
        loop.execute(this::tend);
        return spare != null ? spare : pollLast(fits);
    }

    /** Makes more ready, and then says, on its own loop, what failed if anything did. */
    void refill(Consumer<@Nullable IOException> onDone) {
        loop.execute(() -> onDone.accept(tend()));
    }

    /** Takes back an extent that holds nothing any more. */
    synchronized void give(Extent extent) {
        freed.add(extent);
        if (freed.size() == 1) {
            loop.execute(this::tend);
        }
    }

    synchronized long spareBytes() {
        return Stream.concat(spares.stream(), Stream.ofNullable(shrinking.get()))
                .mapToLong(spare -> spare.extent.fileBytes)
                .sum();
    }

    /** Makes room on the disk, if there is a spare to delete. It blocks. */
    boolean deleteOne() {
        return delete(shrinking.getAndSet(null)) || delete(pollLast(Spare::isUsed));
    }

    private @Nullable IOException tend() {
        if (!started) {
            return null;
        }
        List<Spare> made = new ArrayList<>();
        List<Extent> unwanted = new ArrayList<>();
        for (Extent extent : takeFreed()) {
            Spare spare = isWanted(extent, made.size()) ? recycle(extent) : null;
            if (spare == null) {
                unwanted.add(extent);
            } else {
                made.add(spare);
            }
        }
        try {
            for (long missing = missingSmall(made); missing > 0; missing--) {
                made.add(create(0));
            }
            if (lacksLarge && extentBytes() > LARGE_BYTES && roomBytes / MOST_SPARES > extentBytes()) {
                lacksLarge = false;
                made.add(0, create(ExtentFormat.wholeBlocks(extentBytes())));
            }
            if (!made.isEmpty()) {
                folder.syncFolder();
            }
            add(made);
            return null;
        } catch (IOException e) {
            LOG.debug("Cannot prepare extents: {}", e.toString());
            made.forEach(this::delete);
            return e;
        } finally {
            // A large trim frees many, and no head should wait for them all.
            deleteInTurn(unwanted.iterator());
        }
    }

    private void deleteInTurn(Iterator<Extent> extents) {
        if (extents.hasNext()) {
            deletions.delete(extents.next().name);
            loop.execute(() -> deleteInTurn(extents));
        }
    }

    private Spare create(int bytes) throws IOException {
        mark.keep();
        Extent extent = new Extent(loop.random().nextLong(), 0);
        folder.open(extent.name).close();
        extent.fileBytes = bytes > 0 && folder.allocate(extent.name, bytes) ? bytes : 0;
        return open(extent);
    }

    private @Nullable Spare recycle(Extent used) {
        Extent extent = new Extent(loop.random().nextLong(), used.fileBytes);
        try {
            folder.rename(used.name, extent.name);
            return open(extent);
        } catch (IOException e) {
            LOG.debug("Cannot use {} again: {}", used.name, e.toString());
            // The rename may have taken effect.
            deletions.delete(extent.name);
            return null;
        }
    }

    private Spare open(Extent extent) throws IOException {
        try {
            return new Spare(extent, folder.openBlocks(extent.name), loop.nowNs(), isInUse());
        } catch (IOException e) {
            deletions.delete(extent.name);
            throw e;
        }
    }

    private void deleteUnwanted() {
        long beforeNs = loop.nowNs() - (isBusy() ? BUSY_NS : IDLE_NS);
        Predicate<Spare> isOld = spare -> spare.isUsed() && spare.sinceNs - beforeNs < 0;
        Stream.generate(() -> pollLast(isOld.and(spare -> !(spare.amidLoad && spare.isLarge()))))
                .takeWhile(Objects::nonNull)
                .forEach(this::delete);
        if (shrinking.get() == null) {
            shrinking.set(pollLast(isOld.or(spare -> spare.isLarge() && spares.size() > MOST_SPARES)));
            shrink(shrinking.get());
        }
    }

    /** Nothing has been written under a spare's key, so a start may find it at any length. */
    private void shrink(@Nullable Spare spare) {
        if (spare != null
                && spare.equals(shrinking.get())
                && spare.extent.fileBytes > SHRINK_BYTES
                && tryCut(spare.extent)) {
            loop.schedule(nextCutNs(), () -> shrink(spare));
        } else {
            shrinking.compareAndSet(spare, null);
            delete(spare);
        }
    }

    private boolean tryCut(Extent extent) {
        try (Disk.File file = folder.openExisting(extent.name)) {
            file.truncate(extent.fileBytes - SHRINK_BYTES);
            extent.fileBytes = file.size();
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private boolean delete(@Nullable Spare spare) {
        if (spare != null) {
            StoreFiles.close(spare.file);
            deletions.delete(spare.extent.name);
        }
        return spare != null;
    }

    private synchronized boolean isBusy() {
        return loop.nowNs() - heavyNs < IDLE_NS;
    }

    private synchronized boolean isInUse() {
        return loop.nowNs() - takenNs < IDLE_NS;
    }

    /** A pool that is filling up must hurry, or it would have to delete whole files. */
    private synchronized long nextCutNs() {
        boolean light = isInUse() && loop.nowNs() - heavyNs > LogHead.TICK_NS;
        return light && spares.size() < 2 * MOST_SPARES ? LIGHT_LOAD_SLOWDOWN * SHRINK_NS : SHRINK_NS;
    }

    private synchronized boolean isWanted(Extent extent, int coming) {
        boolean crowds =
                !extent.hasFooter && passingBytes() < MOST_PASSING_BYTES && extent.fileBytes > 2L * passingBytes();
        boolean large = extent.fileBytes > LARGE_BYTES;
        // What a heavy load has left must not cost a light one its own files.
        long rivals = spares.stream().filter(spare -> large || !spare.isLarge()).count();
        return !extent.unfit
                && !crowds
                && rivals + coming < (large && isInUse() ? MOST_SPARES_AMID_LOAD : MOST_SPARES)
                && extent.fileBytes <= extentBytes() + 2L * ExtentFormat.MAX_COMMIT_BYTES;
    }

    private synchronized long missingSmall(List<Spare> coming) {
        List<Spare> small = Stream.concat(spares.stream(), coming.stream())
                .filter(spare -> !spare.isLarge())
                .toList();
        return Math.max(LEAST_SMALL_SPARES - small.size(), small.stream().allMatch(Spare::isUsed) ? 1 : 0);
    }

    private synchronized void add(List<Spare> made) {
        made.forEach(spare -> spares.add(spare.isUsed() ? spares.size() : 0, spare));
    }

    private synchronized List<Extent> takeFreed() {
        List<Extent> taken = List.copyOf(freed);
        freed.clear();
        return taken;
    }

    private synchronized @Nullable Spare pollLast(Predicate<Spare> wanted) {
        for (int i = spares.size() - 1; i >= 0; i--) {
            if (wanted.test(spares.get(i))) {
                return spares.remove(i);
            }
        }
        return null;
    }
}
