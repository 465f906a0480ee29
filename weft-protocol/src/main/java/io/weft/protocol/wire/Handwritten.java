package io.weft.protocol.wire;

import io.netty.buffer.ByteBuf;

/**
 * A value that is sent for each slice or epoch, and so spares {@link Wire} the reflection. A record must write just what
 * its declaration says. If the type has a static {@link Reader} named {@code READER}, that is used to read it.
 */
public interface Handwritten {
    void write(ByteBuf out);

    /** Reads what {@link #write} wrote. */
    interface Reader<T> {
        T read(ByteBuf in);
    }
}
