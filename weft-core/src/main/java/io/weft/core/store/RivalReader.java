package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.protocol.record.Records;
import java.io.IOException;
import java.util.List;

/** Reads {@link Rivals} as one copy: each record from the first that has it intact. A read must begin with a record. */
final class RivalReader implements Disk.Reader {
    private final Records records = new Records();
    private final long segment;
    private final List<Disk.Reader> copies;

    RivalReader(long segment, List<Disk.Reader> copies) {
        this.segment = segment;
        this.copies = copies;
    }

    @Override
    public int read(long offset, ByteBuf into, int length) throws IOException {
        int done = 0;
        for (boolean intact = true; intact && done < length; ) {
            Part part = bestPart((int) offset + done, length - done, done == 0);
            done += part.bytes.readableBytes();
            into.writeBytes(part.bytes);
            intact = part.intact;
        }
        return done;
    }

    /** Whole, undamaged records, or else what a copy has in their place. */
    private record Part(ByteBuf bytes, boolean intact) {

        /** Whether it may be the beginning of a good record, which the end of the read has cut short. */
        boolean isCutAt(int length) {
            int claimed =
                    bytes.readableBytes() < Records.HEADER_BYTES ? Records.MAX_BYTES : Records.claimedLength(bytes, 0);
            return bytes.readableBytes() == length && claimed > length && claimed <= Records.MAX_BYTES;
        }
    }

    /** With {@code mayFail} it throws if only a copy that cannot be read may have the record */
    private Part bestPart(int offset, int length, boolean mayFail) throws IOException {
        Part best = new Part(Unpooled.EMPTY_BUFFER, false);
        IOException failure = null;
        for (Disk.Reader copy : copies) {
            ByteBuf bytes = Unpooled.buffer(length);
            try {
                copy.read(offset, bytes, length);
            } catch (IOException e) {
                failure = e;
                readUpToBadBlock(copy, offset, bytes.clear(), length);
            }
            int intactBytes = records.intactPrefix(bytes, segment, offset);
            if (intactBytes > 0) {
                return new Part(bytes.writerIndex(intactBytes), true);
            }
            if (!best.isCutAt(length) && bytes.readableBytes() >= best.bytes.readableBytes()) {
                best = new Part(bytes, false);
            }
        }
        if (failure != null && mayFail && !best.isCutAt(length)) {
            throw failure;
        }
        return best;
    }

    private static void readUpToBadBlock(Disk.Reader copy, int offset, ByteBuf into, int length) {
        int done = 0;
        try {
            for (int read = 1; read > 0 && done < length; done += read) {
                int inBlock = SegmentFiles.blockStart(offset + done + Disk.BLOCK_BYTES) - offset - done;
                read = copy.read((long) offset + done, into, Math.min(inBlock, length - done));
            }
        } catch (IOException e) {
            into.writerIndex(done);
        }
    }

    @Override
    public void close() {
        copies.forEach(StoreFiles::close);
    }
}
