package io.weft.protocol.index;

import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Partitions;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** What readers and index servers say to each other, besides {@link Entries} and locating segments. */
public final class IndexMessages {
    private IndexMessages() {}

    /**
     * Asks for entries from the batch that holds a position onward, for good. A session follows once. The server sends
     * whole frames until it has sent {@code creditBytes} of entries or more, and then waits for {@link MoreEntries}.
     * While it has no new entries and is in touch with the root, it sends an empty frame at least every 100 ms, so
     * silence means that it is dead or cut off. It needs the right to read every topic.
     */
    @Tag(0x0504B77F)
    public record FollowEntries(long position, int creditBytes) {}

    /**
     * The same for the entries whose tags may match a filter, {@link PackedEntries packed}, with holes in place of the others. A hole at the
     * end of the log waits for the next heartbeat. It needs the same right.
     */
    @Tag(0x5F6A1D8C)
    public record FollowSelected(
            long position,
            int creditBytes,
            Filter filter,
            @Added List<Partitions> partitions) {
        public FollowSelected {
            filter = filter.with(partitions);
        }

        public FollowSelected(long position, int creditBytes, Filter filter) {
            this(position, creditBytes, filter, filter.partitions());
        }
    }

    /** Returns credit for entries that the reader has dealt with. */
    @Tag(0xBB4D0F5B)
    public record MoreEntries(int creditBytes) {}

    /** Ends a follow, for example below the trim point. */
    @Tag(0x643AC76E)
    public record FollowFailed(Failure failure) {}

    /** Asks for the log's bounds. The end lies after everything that was acknowledged before the request was sent. */
    @Tag(0xE2B4FE6E)
    public record AskBounds() implements Request<Bounds> {}

    /**
     * The first position on the brokers' disks, and the next one to be given out.
     *
     * @param onlyArchived so many positions of the log lie below that start
     */
    public record Bounds(
            long start,
            long end,
            @Added boolean hasArchive,
            @Added long onlyArchived) {
        public long logStart() {
            return start - onlyArchived;
        }
    }

    /** Asks for the first kept position that was ordered at or after a time, or the end if there is none. */
    @Tag(0x3F3BFD85)
    public record SeekTime(long wallMs) implements Request<Found> {}

    public record Found(long position) {}
}
