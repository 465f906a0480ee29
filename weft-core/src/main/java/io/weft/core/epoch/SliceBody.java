package io.weft.core.epoch;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Tag;

/** A {@link Slice}, or where to find it. {@link SliceCursor} has the encoded form. */
public sealed interface SliceBody {
    @Tag(0x82D28EB9)
    record Inline(ByteBuf bytes) implements SliceBody {}

    @Tag(0x94390FC3)
    record Stored(RecordRef ref) implements SliceBody {}
}
