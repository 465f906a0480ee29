package io.weft.core.epochlog;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.index.DigestHeader;
import io.weft.protocol.index.DigestRows;
import io.weft.protocol.index.Entries;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One step of a {@link DigestFeed}: an ordered batch, a hole or a marker. It is used again once the feed has passed it. */
public final class Digest {
    private long epoch;
    private long position;
    private int messages;
    private final DigestHeader header = new DigestHeader();

    long segment;

    /** With the length, the record that has or gives its rows. That is the batch's own if it is from before format 4. */
    int offset;

    int length;
    boolean requested;

    @Nullable
    ByteBuf rows;

    /** Makes it a hole, or a marker if it has no messages. */
    Digest reset(long epoch, long position, int messages) {
        this.epoch = epoch;
        this.position = position;
        this.messages = messages;
        header.clear();
        segment = Entries.HOLE;
        return this;
    }

    /** The number of the epoch that ordered it. */
    public long epoch() {
        return epoch;
    }

    /** Its first position. */
    public long position() {
        return position;
    }

    public int messages() {
        return messages;
    }

    public long endPosition() {
        return position + messages;
    }

    /**
     * Whether it stands for an epoch with no slices, by which the root marks a change. It takes no positions. A feed also
     * begins with one, which stands for all epochs before its first.
     */
    public boolean isMarker() {
        return messages == 0;
    }

    /** Whether a recovery gave up these positions. Nothing is known of what they held. */
    public boolean isHole() {
        return messages > 0 && !isBatch();
    }

    public boolean isBatch() {
        return segment != Entries.HOLE;
    }

    /** Of a batch. Do not change it. */
    public DigestHeader header() {
        return header;
    }

    /** Whether {@link #forEach} may be called. */
    public boolean hasRows() {
        return header.isKnown() && (messages == 1 || rows != null);
    }

    /** Visits all of the batch's messages, whatever their topics. */
    public void forEach(DigestRows.Visitor visitor) {
        if (messages == 1) {
            DigestRows.visit(header, position, visitor);
        } else {
            DigestRows.visit(Objects.requireNonNull(rows, "its rows were not asked for"), position, visitor);
        }
    }
}
