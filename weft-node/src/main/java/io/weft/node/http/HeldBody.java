package io.weft.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.protocol.memory.MemoryShare;
import java.util.ArrayList;
import java.util.List;

/** An answer that is gathered before it is sent. HTTP/1.0 has no chunks, so only a length shows that an answer was cut short. */
final class HeldBody {
    private static final int MAX_BYTES = 8 << 20;

    private final MemoryShare memory;
    private final List<ByteBuf> pieces = new ArrayList<>();
    private long takenBytes;

    HeldBody(MemoryShare memory) {
        this.memory = memory;
    }

    /** Takes over a piece, or throws if there is no room for it. */
    void add(ByteBuf piece) {
        try {
            long bytes = piece.capacity();
            if (takenBytes + bytes > Math.min(MAX_BYTES, memory.limitBytes() / 4)) {
                throw Problem.INVALID.because(
                        "this answer is too long for HTTP/1.0, which cannot show that one was cut short:"
                                + " use HTTP/1.1, also in any proxy, or give a count or bookmark=true");
            } else if (!memory.tryTakeSpare(bytes)) {
                throw ApiException.noRoom(memory);
            }
            takenBytes += bytes;
            pieces.add(piece.retain());
        } finally {
            piece.release();
        }
    }

    ByteBuf whole() {
        return Unpooled.wrappedBuffer(
                pieces.size(), pieces.stream().map(ByteBuf::retain).toArray(ByteBuf[]::new));
    }

    void free() {
        pieces.forEach(ByteBuf::release);
        memory.giveBack(takenBytes);
    }
}
