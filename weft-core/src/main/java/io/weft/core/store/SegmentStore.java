package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import io.weft.core.host.Disk;
import io.weft.protocol.net.Loop;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A broker's copies of segments. Addresses are (segment, offset), wherever the bytes lie.
 *
 * <p>Any loop may call it. Methods that throw no {@link IOException} never block, except {@link #delete}. Those that say so belong
 * to the keeper's disk loop, which alone changes the copies' files.
 */
public interface SegmentStore {

    /** Who wants space. Batches leave all of the reserve, the archive and copies that are made again leave half, and the rest a quarter, for the root's log. */
    enum Use {
        BATCHES,
        REPAIR,
        SYSTEM
    }

    /** The way in for one loop's appends. Call it on that loop. */
    Lane lane(Loop loop, Use use);

    @Nullable
    CopyState find(long segment);

    default boolean has(long segment) {
        return find(segment) != null;
    }

    /** Whether reading from an offset on is unlikely to wait for the disk. */
    boolean isCached(long segment, int offset);

    /** Reads a copy by the segment's offsets. It gives fewer bytes where the copy has none, as once it has been deleted. */
    Disk.Reader read(long segment);

    /** The same as the medium has it, past every cache. It also stops at bytes that a start would not find. */
    Disk.Reader readMedium(long segment);

    /** Whether a copy is known to be all there up to a length. It reads a copy through only if the segment has several. */
    boolean isWhole(long segment, int length) throws IOException;

    /** Has a copy read through before it is sealed. */
    void distrust(long segment);

    /** Whether a copy is absent, is from before this process, or has been distrusted. */
    boolean isDistrusted(long segment);

    /**
     * Ends a whole copy at the length of its closed segment. For the keeper's disk loop.
     *
     * @param keepsTail whether {@link #readMedium} must still give what the copy has beyond that
     */
    void seal(long segment, int length, boolean keepsTail) throws IOException;

    /** Notes that a copy holds batches, unless that is known. */
    void onBatches(long segment, long nowNs);

    /** Begins a whole copy, which replaces any other once it is finished. */
    Import beginImport(long segment, Use use) throws IOException;

    /** For the keeper's disk loop. A start may find the copy again, or a part of it. */
    void delete(long segment);

    long[] segments();

    int size();

    /** The segments of the copies that have been added since the last call. */
    long[] takeCreated();

    /** How much this process has written, in whole records, of a copy that is not sealed yet and not known to be damaged, or else 0. */
    int openBytes(long segment);

    /** The segments that have {@link #openBytes}. */
    long[] openSegments();

    /** Whether this process has written a copy, and little since. */
    boolean isRecent(long segment);

    long writtenBytes();

    /** Fails exactly when an append would, so what writers and status are told is what happens. */
    void requireRoom(Use use) throws IOException;

    /** How many more bytes would leave publishers room. It is negative if they are short of it already. */
    long spareBytes() throws IOException;

    default boolean hasSpare(long bytes) throws IOException {
        return bytes <= spareBytes();
    }

    /** What readers need to know of a copy. It follows the copy as that grows. */
    interface CopyState {
        /** No byte beyond this is served. In a copy from before this process, bytes below it may still be wrong. */
        int readableBytes();

        /** How many of its bytes take no room, because they have been thinned out. */
        default int fillerBytes() {
            return 0;
        }

        boolean hasBatches();

        /** When its batches were last written, or else when this process found them. */
        long writtenNs();
    }

    /** One loop's appends. It and all that comes from it belong to that loop, and never block. */
    interface Lane {
        /** Begins a copy at offset 0. It fails if there is one already. Only on the system's lane may it have another use. */
        Appender begin(long segment, Use use, Listener listener) throws IOException;
    }

    /** Writes one copy in order. */
    interface Appender {
        /** Takes over the buffer. The caller bounds how much waits. */
        void append(ByteBuf records);

        /** Drops what waits. The listener hears no more. */
        void close();
    }

    /** Hears what becomes of an appender's bytes, never inside a call to it. */
    interface Listener {
        /** All before an offset is durable, and can be read. The offset may be within a record. */
        void onDurable(int end, long writeNs);

        /** The appender has been closed. */
        void onFailure(IOException cause);
    }

    /** A copy that is being made from elsewhere. One loop at a time may use it, and every call blocks. */
    interface Import {
        /** Takes the next whole records. Fillers among them get no room. */
        void write(int offset, ByteBuf records) throws IOException;

        /** Keeps a large flush out of the way of appends. */
        void sync() throws IOException;

        /** Makes it the sealed, durable copy. If that fails it is abandoned, or kept beside the old one. For the keeper's disk loop. */
        void finish(int length) throws IOException;

        void abandon();
    }

    /** There is no room for that use. */
    final class FullException extends IOException {
        private static final long serialVersionUID = 1;

        public FullException() {
            super("the disk is full: trim the log, set retention.bytes or add brokers");
        }
    }
}
