package io.weft.core.shard;

import io.netty.buffer.ByteBuf;

/** Stands for a topic and a key: 128 bits of a hash for which nobody can find another's value. It ends a conditional order's descriptor. */
public record KeyHash(long high, long low) {
    static final int BYTES = 2 * Long.BYTES;

    static KeyHash read(ByteBuf bytes, int index) {
        return new KeyHash(bytes.getLong(index), bytes.getLong(index + Long.BYTES));
    }

    public void write(ByteBuf out) {
        out.writeLong(high).writeLong(low);
    }
}
