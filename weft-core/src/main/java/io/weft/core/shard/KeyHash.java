package io.weft.core.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/** Stands for a topic and a key: 128 bits of a hash for which nobody can find another's value. It ends a conditional order's descriptor. */
public record KeyHash(long high, long low) {
    static final int BYTES = 2 * Long.BYTES;

    public static KeyHash of(MessageDigest sha256, String topic, ByteBuffer key) {
        sha256.update(topic.getBytes(UTF_8));
        sha256.update((byte) '/');
        sha256.update(key);
        ByteBuffer hash = ByteBuffer.wrap(sha256.digest());
        return new KeyHash(hash.getLong(), hash.getLong());
    }

    static KeyHash read(ByteBuf bytes, int index) {
        return new KeyHash(bytes.getLong(index), bytes.getLong(index + Long.BYTES));
    }

    public void write(ByteBuf out) {
        out.writeLong(high).writeLong(low);
    }
}
