package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import io.weft.core.host.DataDisk;
import io.weft.core.host.Disk;
import io.weft.core.host.Host;
import io.weft.core.store.DiskHealth.State;
import io.weft.protocol.net.Loop;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link SegmentStore} of all of a broker's disks. Each copy lies on one, so a disk that is lost costs only its own.
 *
 * <p>A disk that comes back may have a copy that has been made again on another. The two are then {@link Rivals}.
 */
public final class DiskSet implements SegmentStore {
    private static final Logger LOG = LoggerFactory.getLogger(DiskSet.class);
    private static final String LEFT_OUT = "Cannot use {}, so its copies count as lost until the next start: {}";

    private final Host host;
    private final List<DiskStore> disks = new CopyOnWriteArrayList<>();

    /** The names of those that could not be used at the start. They stay out until the next. */
    private final List<String> unread = new CopyOnWriteArrayList<>();

    /** Reads the folders, and fails only if none can be read. */
    public DiskSet(Host host) throws IOException {
        this.host = host;
        for (DataDisk disk : host.disks()) {
            try {
                if (disk.folder() == null) {
                    throw new IOException("it could not be opened");
                }
                disks.add(new DiskStore(host, disk.name(), disk.folder().folder("segments")));
            } catch (IOException e) {
                unread.add(disk.name());
                if (e instanceof SegmentFiles.LaterVersionException
                        || unread.size() == host.disks().size()) {
                    throw e;
                }
                LOG.error(LEFT_OUT, disk.name(), e.getMessage());
            }
        }
    }

    /** Does without a disk until the next start, unless it is the last. It comes before {@link #start}. */
    public boolean leaveOut(DiskStore disk, IOException cause) {
        if (disks.size() == 1) {
            return false;
        }
        LOG.error(LEFT_OUT, disk.name(), cause.getMessage());
        unread.add(disk.name());
        return disks.remove(disk);
    }

    public List<DiskStore> disks() {
        return List.copyOf(disks);
    }

    /**
     * Begins to tend and to watch the disks, once their folders are known to be this cluster's. Call it on the loop that owns {@code keeper}.
     *
     * @param onHealthChange runs there whenever a disk is found to work or not to work, or to hold more than its start could read
     * @param onSuspect hears, on any loop, of a copy that should be checked at once
     */
    public void start(Loop loop, DiskLoops keeper, Runnable onHealthChange, LongConsumer onSuspect) {
        DiskLoops testers = new DiskLoops(host, loop, "store-probe", disks.size());
        for (DiskStore disk : disks) {
            disk.onFound(onHealthChange);
            disk.start(loop, keeper, onSuspect);
            disk.health().watch(loop, testers, host.metrics().timer("weft.store.sync", "use", "test"), onHealthChange);
        }
    }

    /** Whether every disk has been judged, and one works. */
    public boolean works() {
        return !in(State.WORKING).isEmpty() && in(State.UNTESTED).isEmpty();
    }

    public List<String> failedDisks() {
        return Stream.concat(unread.stream(), in(State.FAILED).stream().map(DiskStore::name))
                .toList();
    }

    /** Why nothing can be stored just now, or null. */
    public @Nullable String obstacle() {
        return disks.stream().anyMatch(disk -> disk.health().obstacle() == null)
                ? null
                : disks.get(0).health().obstacle();
    }

    /** Such a copy is still served if it can be read, and does not count. */
    public boolean isOnFailedDisk(long segment) {
        return holder(segment).hasFailed();
    }

    /** Whether a new copy would go to another disk than this one did, and find room. */
    public boolean hasBetterDiskThan(long segment) {
        DiskStore next = choose();
        return next != holder(segment) && next.isSound() && next.roomForANewCopy() > 0;
    }

    /** Throws unless the disk of a copy works. */
    public void testDiskOf(long segment) throws IOException {
        holder(segment).health().test();
    }

    @Override
    public Lane lane(Loop loop, Use use) {
        List<Lane> heads = disks.stream().map(disk -> disk.lane(loop, use)).toList();
        return (segment, segmentUse, listener) -> {
            DiskStore disk = has(segment) ? holder(segment) : choose();
            return heads.get(disks.indexOf(disk)).begin(segment, segmentUse, listener);
        };
    }

    @Override
    public @Nullable CopyState find(long segment) {
        return holder(segment).find(segment);
    }

    @Override
    public boolean isCached(long segment, int offset) {
        return holder(segment).isCached(segment, offset);
    }

    @Override
    public Disk.Reader read(long segment) {
        return open(segment, CopyReader.Route.CACHED);
    }

    @Override
    public Disk.Reader readMedium(long segment) {
        return open(segment, CopyReader.Route.MEDIUM);
    }

    private Disk.Reader open(long segment, CopyReader.Route route) {
        Rivals rivals = new Rivals(disks, segment);
        return rivals.areSeveral() ? rivals.read(route) : holder(segment).open(segment, route);
    }

    @Override
    public boolean isWhole(long segment, int length) throws IOException {
        Rivals rivals = new Rivals(disks, segment);
        return rivals.areSeveral()
                ? rivals.includeAWholeOne(length)
                : holder(segment).isWhole(segment, length);
    }

    @Override
    public void distrust(long segment) {
        holder(segment).distrust(segment);
    }

    @Override
    public boolean isDistrusted(long segment) {
        return holder(segment).isDistrusted(segment);
    }

    @Override
    public void seal(long segment, int length, boolean keepsTail) throws IOException {
        Rivals rivals = new Rivals(disks, segment);
        if (rivals.areSeveral()) {
            deleteBeside(rivals.sealOne(length, keepsTail, choose()), segment);
        } else {
            holder(segment).seal(segment, length, keepsTail);
        }
    }

    @Override
    public void onBatches(long segment, long nowNs) {
        holder(segment).onBatches(segment, nowNs);
    }

    @Override
    public Import beginImport(long segment, Use use) throws IOException {
        DiskStore disk = choose();
        Import copy = disk.beginImport(segment, use);
        return new Import() {
            @Override
            public void write(int offset, ByteBuf records) throws IOException {
                copy.write(offset, records);
            }

            @Override
            public void sync() throws IOException {
                copy.sync();
            }

            @Override
            public void finish(int length) throws IOException {
                copy.finish(length);
                deleteBeside(disk, segment);
            }

            @Override
            public void abandon() {
                copy.abandon();
            }
        };
    }

    @Override
    public void delete(long segment) {
        disks.forEach(disk -> disk.delete(segment));
    }

    @Override
    public long[] segments() {
        return union(DiskStore::segments);
    }

    @Override
    public int size() {
        return disks.stream().mapToInt(DiskStore::size).sum();
    }

    @Override
    public long[] takeCreated() {
        return union(DiskStore::takeCreated);
    }

    @Override
    public int openBytes(long segment) {
        return holder(segment).openBytes(segment);
    }

    @Override
    public long[] openSegments() {
        return union(DiskStore::openSegments);
    }

    @Override
    public boolean isRecent(long segment) {
        return holder(segment).isRecent(segment);
    }

    @Override
    public long writtenBytes() {
        return disks.stream().mapToLong(DiskStore::writtenBytes).sum();
    }

    @Override
    public void requireRoom(Use use) throws IOException {
        choose().requireRoom(use);
    }

    @Override
    public long spareBytes() throws IOException {
        long total = 0;
        long most = Long.MIN_VALUE;
        for (DiskStore disk : disks) {
            long bytes = disk.hasFailed() ? Long.MIN_VALUE : disk.spareBytes();
            total += Math.max(0, bytes);
            most = Math.max(most, bytes);
        }
        return most < 0 ? most : total;
    }

    /** The sound disk with the most room for each of its open copies. So equal disks share the load, and unequal ones fill together. */
    private DiskStore choose() {
        DiskStore best = disks.get(0);
        for (DiskStore disk : disks) {
            if (disk.isSound() && (!best.isSound() || disk.roomForANewCopy() > best.roomForANewCopy())) {
                best = disk;
            }
        }
        return best;
    }

    /** The disk whose copy is likeliest to be whole, or any if none has one. */
    private DiskStore holder(long segment) {
        DiskStore best = disks.get(0);
        for (int i = 1; i < disks.size(); i++) {
            best = rank(disks.get(i), segment) > rank(best, segment) ? disks.get(i) : best;
        }
        return best;
    }

    private static int rank(DiskStore disk, long segment) {
        Copy copy = disk.find(segment);
        return copy == null
                ? 0
                : (disk.hasFailed() ? 1 : 9)
                        + (copy.writtenHere ? 4 : 0)
                        + (copy.sealed ? 2 : 0)
                        + (copy.fileName != null ? 1 : 0);
    }

    private void deleteBeside(DiskStore holder, long segment) {
        disks.stream().filter(disk -> disk != holder).forEach(disk -> disk.delete(segment));
    }

    private List<DiskStore> in(State state) {
        return disks.stream().filter(disk -> disk.health().state() == state).toList();
    }

    private long[] union(Function<DiskStore, long[]> segments) {
        return disks.stream()
                .map(segments)
                .flatMapToLong(Arrays::stream)
                .distinct()
                .toArray();
    }
}
