package io.weft.core.consensus;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.consensus.Change.Piece;
import java.util.ArrayList;
import java.util.List;

/** Owns the state machine, and keeps it from going back when a new instance of the library replays the log. */
final class Applier {
    private final Consensus.StateMachine machine;
    private int savedBytes;
    private long applied = Image.FIRST_INDEX;

    Applier(Consensus.StateMachine machine) {
        this.machine = machine;
    }

    long applied() {
        return applied;
    }

    void apply(long index, ByteBuf entry) {
        if (index > applied) {
            applied = index;
            machine.apply(entry.slice());
        }
    }

    List<Piece> save(long index) {
        if (index < applied) {
            throw new IllegalStateException("a snapshot at " + index + " of the state at " + applied);
        }
        // It grows without being copied, and goes as its pieces are made, so a large state is not held twice.
        CompositeByteBuf out = Unpooled.compositeBuffer(Integer.MAX_VALUE)
                .capacity(Math.min(Change.PAGE_BYTES, savedBytes + savedBytes / 8));
        machine.save(out);
        savedBytes = out.readableBytes();
        List<Piece> pieces = new ArrayList<>();
        while (out.isReadable()) {
            pieces.add(
                    new Piece(ByteBufUtil.getBytes(out.readSlice(Math.min(Change.PAGE_BYTES, out.readableBytes())))));
            out.discardReadComponents();
        }
        machine.blocks().forEach(block -> pieces.add(new Piece(block)));
        return pieces;
    }

    void load(long index, List<Piece> pieces) {
        if (index > applied) {
            applied = index;
            machine.load(
                    Unpooled.wrappedBuffer(pieces.stream().map(Piece::bytes).toArray(byte[][]::new)));
        }
    }
}
