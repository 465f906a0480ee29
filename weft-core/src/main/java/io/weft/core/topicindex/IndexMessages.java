package io.weft.core.topicindex;

import io.weft.core.topicindex.Sample.Link;
import io.weft.core.view.Upgrade;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What indexers and the root ask of each other. Sets of buckets are the words of a {@link java.util.BitSet}. */
final class IndexMessages {
    private IndexMessages() {}

    /**
     * What the root keeps for one bucket.
     *
     * @param counted none of its messages lies between its newest sample and this position
     * @param last its newest sample, if that lies above the log's start
     * @param first its sample at the log's start, unless that is empty
     * @param givenUp recoveries have given up at most so many of its messages, which had offsets and are no longer counted
     */
    @Sized
    record Bucket(
            int number,
            long counted,
            @Nullable Link last,
            @Nullable Link first,
            @Added @Nullable Voided voided,
            @Added long givenUp) {
        Bucket with(long newCounted, @Nullable Link newLast, @Nullable Link newFirst) {
            return new Bucket(number, newCounted, newLast, newFirst, voided, givenUp);
        }

        Bucket with(@Nullable Voided other) {
            return new Bucket(number, counted, last, first, other, givenUp);
        }

        Bucket without(long messages) {
            return new Bucket(number, counted, last, first, voided, givenUp + messages);
        }

        @Nullable
        Link newest() {
            return last != null ? last : first;
        }
    }

    /** A bucket's counts below a position, as they were before a forced trim. With no link they were empty. */
    @Sized
    record Voided(long position, @Nullable Link link) {}

    /** The answer lists the buckets only if the asker's generation or start is out of date. */
    @Tag(0x1E6B83D5)
    record AskIndex(long[] buckets, long generation, long start) implements Request<IndexState> {}

    /** Every later change of the plan's numbering is followed by an empty epoch of at least {@code nextEpoch}. */
    record IndexState(IndexPlan plan, long start, long end, long nextEpoch, List<Bucket> buckets) {}

    @Sized
    record Stored(int bucket, Link link) {}

    /** These buckets are counted up to a position. Those that have changed have new samples. {@code stride} is the {@link SampleGrid}'s. */
    @Tag(0x6F02C4B8)
    record RecordSamples(long generation, long position, long stride, long[] buckets, List<Stored> samples)
            implements Request<Done>, Upgrade.Format4 {}

    /** These buckets are ready for a trim. Those with no sample here keep the one that they have at {@code start}. */
    @Tag(0x37D9A561)
    record RecordTrimPoint(long generation, long start, long trimNumber, long[] buckets, List<Stored> samples)
            implements Request<Done>, Upgrade.Format4 {}

    /** The leader's question to a node's indexer. It fails unless there is one whose samples the disks take. */
    @Tag(0x2B7E51C9)
    record CheckStoring() implements Request<Done> {}

    /** A recovery's question to an indexer, for a sample that the disks have lost. */
    @Tag(0x64C1A93E)
    record CopySample(RecordRef ref) implements Request<SampleCopy> {}

    /** It is empty if the sample is not in memory. */
    record SampleCopy(byte[] payload) {}

    /** From format 5: the leader's question to a late indexer. */
    @Tag(0x4C19A7D3)
    record AskProgress() implements Request<Progress> {}

    /** The position is how far it has read, or -1 if it has not begun. */
    record Progress(long position, boolean awaitsDisks) {}

    /** From format 5: asks a sequencer whether it can read the first digests of a range. */
    @Tag(0x72E5086F)
    record TryReading(long from, long to) implements Request<Done> {}

    /** Ends the numbering by position that an upgrade began with. */
    @Tag(0x58E4B70C)
    record BeginOffsets() implements Request<Done>, Upgrade.Format4 {}
}
