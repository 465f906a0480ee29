package io.weft.core.recovery;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.catalog.CatalogMessages.AskFates;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.CatalogMessages.Fates;
import io.weft.core.context.Cluster;
import io.weft.core.host.Disk;
import io.weft.core.host.Steps;
import io.weft.core.host.StoredRecords;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.store.SegmentStore;
import io.weft.protocol.index.Fillers;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.time.Times;
import java.io.IOException;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Tells whether a folder without a {@link FolderMark}, as earlier releases left them, is of another cluster. It compares the first
 * records of a few copies with those that other brokers serve. It blocks on the disk.
 */
final class CopySample {
    private static final int MOST_ASKED = 4096;
    private static final int MOST_COMPARED = 8;

    /** In rising order of weight. */
    enum Finding {
        NOTHING,
        /** A first batch is the same, with its publisher and times. Other records may be alike in any two clusters. */
        OWN,
        FOREIGN;

        Finding and(Finding other) {
            return compareTo(other) >= 0 ? this : other;
        }
    }

    private final Cluster cluster;
    private final SegmentStore store;

    CopySample(Cluster cluster, SegmentStore store) {
        this.cluster = cluster;
        this.store = store;
    }

    /** It fails if the root does not answer. */
    CompletableFuture<Finding> compare() {
        CompletableFuture<Fates> fates = new CompletableFuture<>();
        cluster.askRoot(
                new AskFates(cluster.self().id(), spread(store.segments(), MOST_ASKED)),
                fates::complete,
                Steps.failing(fates));
        return fates.thenCompose(known -> {
            long[] kept = LongStream.concat(
                            known.listed().stream().mapToLong(Closed::id), LongStream.of(known.unlisted()))
                    .toArray();
            Set<Long> batches = known.listed().stream()
                    .filter(closed -> closed.kind() == SegmentInfo.Kind.BATCHES)
                    .map(Closed::id)
                    .collect(Collectors.toSet());
            long[] someBatches =
                    spread(batches.stream().mapToLong(Long::longValue).toArray(), MOST_COMPARED);
            Fetcher fetcher = new Fetcher(cluster.loop(), cluster::askRoot).unpaced();
            return LongStream.concat(LongStream.of(spread(kept, MOST_COMPARED)), LongStream.of(someBatches))
                    .distinct()
                    .mapToObj(segment -> compare(fetcher, segment, batches.contains(segment)))
                    .reduce(
                            CompletableFuture.completedFuture(Finding.NOTHING),
                            (some, next) -> some.thenCombine(next, Finding::and))
                    .whenComplete((found, thrown) -> cluster.loop().execute(fetcher::close));
        });
    }

    private CompletableFuture<Finding> compare(Fetcher fetcher, long segment, boolean hasBatches) {
        RecordRef start = new RecordRef(segment, 0, Records.MAX_BYTES);
        // The wait is short, since the other holders may be down, or be making this very check.
        return Steps.fetch(cluster.loop(), fetcher, start, Records.HEADER_BYTES, Times.CALL_NS)
                .handle((theirs, thrown) ->
                        thrown == null ? compareStart(segment, theirs, hasBatches) : Finding.NOTHING);
    }

    /** A record's header has its length and checksum. A copy that is damaged or unreadable says nothing, and neither does a filler. */
    private Finding compareStart(long segment, ByteBuf theirs, boolean hasBatches) {
        try (Disk.Reader file = store.readMedium(segment)) {
            ByteBuf header = Unpooled.buffer(Records.HEADER_BYTES);
            file.read(0, header, Records.HEADER_BYTES);
            if (Fillers.isAt(theirs, theirs.readerIndex()) || beginsWithFiller(file, segment)) {
                return Finding.NOTHING;
            }
            if (header.equals(theirs.slice(0, Records.HEADER_BYTES))) {
                return hasBatches ? Finding.OWN : Finding.NOTHING;
            }
            boolean intact =
                    StoredRecords.intactRun(file, cluster.loop().allocator(), segment, 0, Records.MAX_BYTES) > 0;
            return intact ? Finding.FOREIGN : Finding.NOTHING;
        } catch (IOException e) {
            return Finding.NOTHING;
        }
    }

    private static boolean beginsWithFiller(Disk.Reader file, long segment) throws IOException {
        ByteBuf run = Unpooled.buffer();
        return Fillers.isAt(run.writerIndex(StoredRecords.readRun(file, run, segment, 0, Records.MAX_BYTES)), 0);
    }

    private static long[] spread(long[] segments, int most) {
        long[] sorted = Arrays.stream(segments).sorted().toArray();
        int count = Math.min(most, sorted.length);
        return IntStream.range(0, count)
                .mapToLong(i -> sorted[(int) ((long) i * sorted.length / count)])
                .toArray();
    }
}
