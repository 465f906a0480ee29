package io.weft.core.repair;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.context.Cluster;
import io.weft.core.history.Lineage;
import io.weft.core.host.Disk;
import io.weft.core.host.StoredRecords;
import io.weft.core.segment.StoreMessages.OldCheckpoints;
import io.weft.core.segment.StoreMessages.ReadOldCheckpoints;
import io.weft.core.shard.CheckpointRecord;
import io.weft.core.shard.Checkpoints.AskCheckpoints;
import io.weft.core.store.DiskLoops;
import io.weft.core.store.SegmentStore;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.record.Records;
import io.weft.protocol.time.Times;
import java.io.IOException;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A broker's copies with checkpoints of an earlier history. A root that has gone back to an old log has forgotten them, and the
 * ones that it names may have been deleted. So they are neither deleted nor cut until every bucket has a checkpoint in a later
 * segment, and a recovery can read them.
 */
public final class KeptCheckpoints {
    private final Cluster cluster;
    private final SegmentStore store;
    private final NavigableSet<Long> kept = new ConcurrentSkipListSet<>();
    private LongConsumer onReleased = segment -> {};
    private long oldestNeeded;
    private boolean watching;

    private interface FileWork<T> {
        @Nullable
        T run(Disk.Reader file) throws IOException;
    }

    public KeptCheckpoints(Cluster cluster, SegmentStore store) {
        this.cluster = cluster;
        this.store = store;
    }

    /** Sets who hears that a copy need not be kept any longer. */
    void onReleased(LongConsumer listener) {
        onReleased = listener;
    }

    /** A test, for a disk loop, of whether a segment is among these and must be kept whole. */
    LongPredicate needed(long[] segments) {
        Lineage lineage = cluster.view().fact(Lineage.class);
        if (lineage == null || lineage.ancestors().isEmpty()) {
            return segment -> false;
        }
        if (!watching) {
            watching = true;
            cluster.loop().every(Times.LONG_RETRY_NS, this::release);
        }
        Set<Long> asked = Arrays.stream(segments)
                .filter(segment -> segment >= oldestNeeded)
                .boxed()
                .collect(Collectors.toSet());
        return segment -> {
            boolean needed = asked.contains(segment) && hasOldCheckpoints(segment, lineage);
            if (needed) {
                kept.add(segment);
            }
            return needed;
        };
    }

    /** The work, for a disk loop, that answers a request. */
    public DiskLoops.Work<OldCheckpoints> reading(ReadOldCheckpoints ask) {
        Lineage lineage = cluster.view().fact(Lineage.class);
        long[] ahead = Arrays.stream(store.segments())
                .filter(segment -> segment >= ask.segment())
                .sorted()
                .toArray();
        return () -> {
            for (long segment : ahead) {
                int offset = segment == ask.segment() ? ask.offset() : 0;
                byte[] records = lineage != null && hasOldCheckpoints(segment, lineage)
                        ? withFile(segment, file -> readRun(file, segment, offset))
                        : null;
                if (records != null && records.length > 0) {
                    return new OldCheckpoints(segment, offset, records);
                }
            }
            return new OldCheckpoints(0, 0, new byte[0]);
        };
    }

    private void release() {
        if (kept.isEmpty()) {
            return;
        }
        cluster.askRoot(
                new AskCheckpoints(0, Buckets.COUNT),
                latest -> {
                    oldestNeeded = latest.oldestSegment();
                    for (long segment : kept.headSet(oldestNeeded)) {
                        kept.remove(segment);
                        onReleased.accept(segment);
                    }
                },
                failure -> {});
    }

    /** The file does not say what kind of segment it has, but the end of its first record does. */
    private boolean hasOldCheckpoints(long segment, Lineage lineage) {
        CheckpointRecord.Place place = withFile(segment, file -> CheckpointRecord.placeOf(endOfFirstRecord(file)));
        return place != null && lineage.sharedEndWith(place.history()).isPresent();
    }

    private static ByteBuf endOfFirstRecord(Disk.Reader file) throws IOException {
        ByteBuf header = Unpooled.buffer(Records.HEADER_BYTES);
        ByteBuf end = Unpooled.buffer(CheckpointRecord.END_BYTES);
        if (file.read(0, header, Records.HEADER_BYTES) == Records.HEADER_BYTES) {
            long start = (long) Records.claimedLength(header, 0) - CheckpointRecord.END_BYTES;
            if (start > 0) {
                file.read(start, end, CheckpointRecord.END_BYTES);
            }
        }
        return end;
    }

    private static byte[] readRun(Disk.Reader file, long segment, int offset) throws IOException {
        ByteBuf bytes = Unpooled.buffer();
        int length = StoredRecords.readRun(file, bytes, segment, offset, Integer.MAX_VALUE);
        return ByteBufUtil.getBytes(bytes, 0, length);
    }

    /** Null if the copy is missing or cannot be read. Other brokers have copies too. */
    private <T> @Nullable T withFile(long segment, FileWork<T> work) {
        try (Disk.Reader file = store.readMedium(segment)) {
            return work.run(file);
        } catch (IOException e) {
            return null;
        }
    }
}
