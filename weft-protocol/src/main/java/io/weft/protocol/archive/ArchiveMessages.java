package io.weft.protocol.archive;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.group.GroupMessages.Progress;
import io.weft.protocol.index.IndexMessages;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests of the {@code ARCHIVE} service. A server keeps nothing for a reader, so any can answer any of them. */
public final class ArchiveMessages {
    public static final int ALL_PARTITIONS = -1;

    /** The most bytes that an answer is filled to. Its last message may take it beyond. */
    public static final int MAX_READ_BYTES = 2 << 20;

    /** How the failure of a read begins that may have missed a key's deletion. The topic follows. */
    public static final String TOMBSTONES_DROPPED = "compaction has dropped tombstones of ";

    /** Begins a refusal as trimmed if the reader has surely lost a message. */
    public static final String SURELY = "some ";

    private ArchiveMessages() {}

    /** Asks what some topics keep apart from the log. It reads no file. */
    @Tag(0x41C4C001)
    public record AskKept(List<String> topics) implements Request<Kept> {
        public AskKept {
            topics = Filter.checkTopics(topics);
        }
    }

    /**
     * What some topics keep.
     *
     * @param start none keeps a message below this position, which is the log's start or lower
     * @param compactedEnd up to here they are best read from the archive, since all are compacted
     * @param gone the {@link io.weft.protocol.group.PassedFloors marks} of a reader that begins now with whatever is kept
     */
    public record Kept(long start, long compactedEnd, List<Offset> gone) {}

    /** Asks for the first position below {@code to} that was ordered at or after a time, and is in the log or kept by the topics. Else it gives {@code to}. */
    @Tag(0x41C4C002)
    public record SeekArchive(List<String> topics, long wallMs, long to) implements Request<IndexMessages.Found> {
        public SeekArchive {
            topics = Filter.checkTopics(topics);
        }
    }

    /**
     * Below its {@linkplain io.weft.protocol.group.PassedFloors#border border} a reader gets no log from the archive. It is told to go on at
     * the brokers instead, and then sifts the log by the files.
     *
     * @param position the highest of any slot, which the marks that all slots share may not show
     * @param onlyFiles whether the read is for that sifting, so that the log cannot stand in for the files
     */
    @Sized
    public record Border(long position, boolean onlyFiles) {}

    /**
     * Which messages a read is for.
     *
     * @param readScope as for a pull
     * @param gapFree whether it wants the log itself, with what floors hide and compaction drops. That holds anyway with no topics
     * @param partition one of Kafka's, for which the answer has offsets, and dropped tombstones are no loss. Or {@link #ALL_PARTITIONS}
     * @param passed the marks of what the reader does not miss. Null stands for all that is gone now
     * @param key the only one that is wanted, or null
     * @param ahead the slots that began further on than the others. They have lost nothing below that
     * @param inGroup whether the marks are a group's, so that an answer cannot take them back
     * @param border null for a reader that takes the log whatever it passes over, as those of release 0.5 do
     */
    @Sized
    public record Wanted(
            Filter filter,
            long readScope,
            boolean gapFree,
            int partition,
            @Nullable List<Offset> passed,
            byte @Nullable [] key,
            List<Progress> ahead,
            boolean inGroup,
            @Added @Nullable Border border) {
        public Wanted(Filter filter, long readScope, boolean gapFree, int partition, @Nullable List<Offset> passed) {
            this(filter, readScope, gapFree, partition, passed, null, List.of(), false, null);
        }

        public Wanted {
            gapFree |= filter.topics().isEmpty();
            if (partition != ALL_PARTITIONS && (partition < 0 || filter.topics().size() != 1)) {
                throw new IllegalArgumentException("a partition is 0 or more, and of one topic");
            }
            if (ahead.size() > Slots.COUNT) {
                throw new IllegalArgumentException("a read has at most one position for each slot");
            }
        }

        public Wanted withKey(byte @Nullable [] only) {
            return new Wanted(filter, readScope, gapFree, partition, passed, only, ahead, inGroup, border);
        }

        public Wanted withShare(List<Progress> slots, boolean isMember) {
            return new Wanted(filter, readScope, gapFree, partition, passed, key, slots, isMember, border);
        }

        public Wanted passing(List<Offset> marks) {
            return new Wanted(filter, readScope, gapFree, partition, marks, key, ahead, inGroup, border);
        }

        public Wanted withBorder(Border below) {
            return new Wanted(filter, readScope, gapFree, partition, passed, key, ahead, inGroup, below);
        }

        /** For only what the files of some of its topics have, below their borders. */
        public Wanted inFilesOf(List<String> topics, long end) {
            Filter some = new Filter(topics, filter.slots());
            return new Wanted(some, readScope, gapFree, partition, passed, key, ahead, inGroup, new Border(end, true));
        }

        public boolean hasPartition(int first, int last) {
            return partition == ALL_PARTITIONS || (partition >= first && partition <= last);
        }
    }

    /**
     * Asks for the next messages of a range. It fails as {@code TRIMMED} if some that it wants may be gone.
     *
     * @param aheadBytes how much more the reader is likely to ask for soon
     * @param stop the answer ends here at the latest, since another request has the rest
     * @param loadsKeys whether it is for a shard's keys, so that headers and values may be left out. Calls wait for that, so a node's is not paced
     */
    @Tag(0x41C4C003)
    public record ReadArchive(
            Wanted wanted, long from, long to, int maxBytes, int aheadBytes, long stop, boolean loadsKeys)
            implements Request<Archived> {
        public ReadArchive(Wanted wanted, long from, long to, int maxBytes, int aheadBytes) {
            this(wanted, from, to, maxBytes, aheadBytes, to, false);
        }

        public ReadArchive {
            if (from < 0 || stop <= from || to < stop || maxBytes < 1 || maxBytes > MAX_READ_BYTES || aheadBytes < 0) {
                throw new IllegalArgumentException("a read needs a range, and a size of up to " + MAX_READ_BYTES);
            }
        }
    }

    /**
     * All wanted messages up to a position.
     *
     * @param end the request's own {@code from} if the reader should go on at the brokers
     * @param bytes items as in {@link io.weft.protocol.feed.Chunks}. They are borrowed for the call that gets them
     * @param offsets one for each message, if the request names a partition
     * @param passed the marks for the next request, or none if they stay the same
     * @param compactedTo a message of the range may have been dropped for a later one of its key below this position
     */
    public record Archived(
            long end,
            int items,
            ByteBuf bytes,
            long[] offsets,
            List<Offset> passed,
            @Added long compactedTo) {
        public Archived(long end, int items, ByteBuf bytes, long[] offsets, List<Offset> passed) {
            this(end, items, bytes, offsets, passed, 0);
        }

        public Archived compacted(long to) {
            return new Archived(end, items, bytes, offsets, passed, to);
        }
    }
}
