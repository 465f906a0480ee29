package io.weft.core.epoch;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Handwritten;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;

/**
 * A shard asks the root's leader for positions. Each generation numbers its slices from 0, and the root takes them in
 * that order only. It fails as fenced for an old generation, as not found if a stored slice's segment has been closed
 * (store it again), and as unavailable if it is out of turn or the node does not lead.
 *
 * @param viewVersion the shard promises that no later slice refers to a segment that is closing in this view
 * @param segments the batch segments that the slice refers to
 * @param segmentEnds for each of them, the highest end offset that the slice refers to, or another of the {@link SegmentUses}, which may be followed by their bytes
 */
@Tag(0x50CBC49E)
public record Propose(
        int shard,
        long generation,
        long sliceNumber,
        int messages,
        SliceBody body,
        long viewVersion,
        long[] segments,
        int[] segmentEnds)
        implements Request<Propose.Grant>, Handwritten {
    /** How many slices a shard may have without a grant. The root remembers as many grants, for repeats. */
    public static final int MAX_IN_FLIGHT = 16;

    /** The root reads it as a {@link Proposal}. */
    @Override
    public void write(ByteBuf out) {
        out.writeInt(shard).writeLong(generation).writeLong(sliceNumber).writeInt(messages);
        if (body instanceof SliceBody.Inline inline) {
            ByteBuf bytes = inline.bytes();
            SliceCursor.writeInline(out, bytes, bytes.readerIndex(), bytes.readableBytes());
        } else {
            SliceCursor.writeStored(out, ((SliceBody.Stored) body).ref());
        }
        out.writeLong(viewVersion).writeInt(segments.length);
        for (long segment : segments) {
            out.writeLong(segment);
        }
        out.writeInt(segmentEnds.length);
        for (int end : segmentEnds) {
            out.writeInt(end);
        }
    }

    /** @param leaderTerm one in which the slice had this grant, or 0 from a leader of release 0.3 */
    public record Grant(
            long epoch, long firstPosition, @Added long leaderTerm) implements Handwritten {
        static final Reader<Grant> READER =
                in -> new Grant(in.readLong(), in.readLong(), in.isReadable() ? in.readLong() : 0);

        public Grant(long epoch, long firstPosition) {
            this(epoch, firstPosition, 0);
        }

        public Grant inTerm(long term) {
            return new Grant(epoch, firstPosition, term);
        }

        @Override
        public void write(ByteBuf out) {
            out.writeLong(epoch).writeLong(firstPosition).writeLong(leaderTerm);
        }
    }
}
