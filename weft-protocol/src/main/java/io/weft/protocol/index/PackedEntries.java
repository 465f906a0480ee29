package io.weft.protocol.index;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * {@link Entries} as a filtered reader gets them: the four fields as varints, with no tag. It may want little of each
 * batch, and has a hole before most, so whole entries would be much of what it receives.
 */
public final class PackedEntries {
    private PackedEntries() {}

    public static void write(ByteBuf out, long segment, int offset, int length, int messages) {
        Varints.write(out, segment);
        Varints.write(out, offset);
        Varints.write(out, length);
        Varints.write(out, messages);
    }

    /** Reads all that is left of a frame. */
    public static ByteBuf unpack(ByteBuf in) {
        ByteBuf entries = Unpooled.buffer(3 * in.readableBytes());
        while (in.isReadable()) {
            Entries.write(
                    entries, Varints.read(in), (int) Varints.read(in), (int) Varints.read(in), (int) Varints.read(in));
        }
        return entries;
    }
}
