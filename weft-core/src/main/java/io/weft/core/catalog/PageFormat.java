package io.weft.core.catalog;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.protocol.record.Records;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** A {@link SegmentPage} in a snapshot. A row names its holders by their place among those of its page. The first row that has them spells them out. */
final class PageFormat {
    /** Set in a stored row's kind if its holders' bits follow. No row has any before format 3. */
    private static final int HAS_BITS = 0x80;

    /** The same if its tally follows its mark. Without one it counts whole, as every row does before format 7. */
    private static final int HAS_TALLY = 0x40;

    private static final Kind[] KINDS = Kind.values();

    interface Rows {
        void add(Closed segment, Tally tally, Holders holders, int holderBits);
    }

    private PageFormat() {}

    static byte[] encode(long number, SegmentPage page) {
        ByteBuf out = Unpooled.buffer().writeLong(number).writeShort(page.size());
        List<Holders> named = new ArrayList<>();
        for (int row = 0; row < SegmentPage.ROWS; row++) {
            if (page.has(row)) {
                int cell = page.cell(row);
                encodeFields(out.writeByte(row), page, cell);
                Holders holders = Objects.requireNonNull(page.holders[cell]);
                int place = named.indexOf(holders);
                out.writeByte(place < 0 ? named.size() : place);
                if (place < 0) {
                    named.add(holders);
                    out.writeByte(holders.nodes.size());
                    holders.nodes.forEach((int node) -> out.writeInt(node));
                }
            }
        }
        return ByteBufUtil.getBytes(out);
    }

    private static void encodeFields(ByteBuf out, SegmentPage page, int cell) {
        boolean hasBits = page.holderBits[cell] != 0;
        boolean hasTally = page.firstEpochs[cell] != Tally.INEXACT || page.orderedBytes[cell] != page.lengths[cell];
        out.writeByte(page.lanes[cell]);
        out.writeByte(page.kinds[cell] | (hasBits ? HAS_BITS : 0) | (hasTally ? HAS_TALLY : 0));
        if (hasBits) {
            out.writeShort(page.holderBits[cell]);
        }
        out.writeInt(page.lengths[cell]).writeLong(page.marks[cell]);
        if (hasTally) {
            out.writeInt(page.orderedBytes[cell]).writeLong(page.firstEpochs[cell]);
        }
    }

    /** Returns the page's number. */
    static long decode(ByteBuf in, Function<IntList, Holders> groups, Rows rows) {
        long number = in.readLong();
        List<Holders> named = new ArrayList<>();
        for (int rowsLeft = in.readShort(); rowsLeft > 0; rowsLeft--) {
            long id = (number << SegmentPage.ROW_BITS | in.readUnsignedByte()) << Records.LANE_BITS
                    | in.readUnsignedByte();
            int kind = in.readUnsignedByte();
            int holderBits = (kind & HAS_BITS) == 0 ? 0 : in.readShort();
            Closed segment = new Closed(id, KINDS[kind & ~(HAS_BITS | HAS_TALLY)], in.readInt(), in.readLong());
            Tally tally = (kind & HAS_TALLY) == 0 ? Tally.whole(segment) : new Tally(id, in.readInt(), in.readLong());
            int place = in.readUnsignedByte();
            if (place == named.size()) {
                IntList nodes = new IntArrayList();
                for (int left = in.readByte(); left > 0; left--) {
                    nodes.add(in.readInt());
                }
                named.add(groups.apply(nodes));
            }
            rows.add(segment, tally, named.get(place), holderBits);
        }
        return number;
    }
}
