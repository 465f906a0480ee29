package io.weft.core.recovery;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.catalog.CatalogMessages.AskFates;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.CatalogMessages.Fates;
import io.weft.core.cluster.Cluster;
import io.weft.core.host.Disk;
import io.weft.core.host.Steps;
import io.weft.core.host.StoredRecords;
import io.weft.core.replica.Copy;
import io.weft.core.replica.LocalCopies;
import io.weft.core.replica.SegmentFiles;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.RecordRef;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Tells whether a folder without a {@link FolderMark}, as earlier releases left them, is of another cluster. It compares the first
 * records of a few copies with those that other brokers serve. It blocks on the disk.
 */
final class CopySample {
    private static final int MOST_ASKED = 4096;
    private static final int MOST_COMPARED = 8;

    /** The other holders may be down, or be making this very check. */
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(1);

    private final Cluster cluster;
    private final LocalCopies localCopies;

    CopySample(Cluster cluster, LocalCopies localCopies) {
        this.cluster = cluster;
        this.localCopies = localCopies;
    }

    /** False also if nothing could be compared. It fails if the root does not answer. */
    CompletableFuture<Boolean> differs() {
        CompletableFuture<Fates> fates = new CompletableFuture<>();
        cluster.askRoot(
                new AskFates(cluster.self().id(), spread(localCopies.segments(), MOST_ASKED)),
                fates::complete,
                Steps.failing(fates));
        return fates.thenCompose(known -> {
            long[] kept = LongStream.concat(
                            known.listed().stream().mapToLong(Closed::id), LongStream.of(known.unlisted()))
                    .toArray();
            Fetcher fetcher = new Fetcher(cluster.loop(), cluster::askRoot);
            return LongStream.of(spread(kept, MOST_COMPARED))
                    .mapToObj(segment -> differs(fetcher, segment))
                    .reduce(
                            CompletableFuture.completedFuture(false),
                            (some, next) -> some.thenCombine(next, Boolean::logicalOr))
                    .whenComplete((found, thrown) -> cluster.loop().execute(fetcher::close));
        });
    }

    private CompletableFuture<Boolean> differs(Fetcher fetcher, long segment) {
        RecordRef start = new RecordRef(segment, 0, Records.MAX_BYTES);
        return Steps.fetch(cluster.loop(), fetcher, start, Records.HEADER_BYTES, PATIENCE_NS)
                .handle((theirs, thrown) -> thrown == null && beginsOtherwise(segment, theirs));
    }

    /** A record's header has its length and checksum. A copy that is damaged or unreadable says nothing. */
    private boolean beginsOtherwise(long segment, ByteBuf theirs) {
        Copy copy = localCopies.pin(segment);
        if (copy == null) {
            return false;
        }
        try (Disk.Reader file = localCopies.openUncached(copy)) {
            ByteBuf header = Unpooled.buffer(Records.HEADER_BYTES);
            file.read(SegmentFiles.HEADER_BYTES, header, Records.HEADER_BYTES);
            return !header.equals(theirs.slice(0, Records.HEADER_BYTES))
                    && StoredRecords.intactRun(
                                    file,
                                    cluster.loop().allocator(),
                                    SegmentFiles.HEADER_BYTES,
                                    segment,
                                    0,
                                    Records.MAX_BYTES)
                            > 0;
        } catch (IOException e) {
            return false;
        } finally {
            localCopies.unpin(copy);
        }
    }

    private static long[] spread(long[] segments, int most) {
        long[] sorted = Arrays.stream(segments).sorted().toArray();
        int count = Math.min(most, sorted.length);
        return IntStream.range(0, count)
                .mapToLong(i -> sorted[(int) ((long) i * sorted.length / count)])
                .toArray();
    }
}
