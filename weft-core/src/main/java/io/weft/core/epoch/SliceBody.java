package io.weft.core.epoch;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.segment.RecordRef;

/** A {@link Slice}, or where to find it. {@link SliceCursor} has the encoded form. */
public sealed interface SliceBody {
    record Inline(ByteBuf bytes) implements SliceBody {}

    record Stored(RecordRef ref) implements SliceBody {}
}
