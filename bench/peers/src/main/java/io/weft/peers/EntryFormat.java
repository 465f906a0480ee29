package io.weft.peers;

import io.weft.cli.bench.Driver;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The format of a log entry: a count, and then that many messages, each with its tag, key and value. */
final class EntryFormat {
    static final int HEADER_BYTES = Integer.BYTES;

    private static final int MESSAGE_HEADER_BYTES = 2 + Integer.BYTES;

    private EntryFormat() {}

    static byte[] message(int tag, byte @Nullable [] key, byte[] value, int length) {
        int keyBytes = key == null ? 0 : key.length;
        ByteBuffer message = ByteBuffer.allocate(MESSAGE_HEADER_BYTES + keyBytes + length);
        message.put((byte) tag).put((byte) keyBytes).putInt(length);
        if (key != null) {
            message.put(key);
        }
        return message.put(value, 0, length).array();
    }

    /** Delivers the entry that starts at the buffer's position, and returns the position after its last message. */
    static long deliver(ByteBuffer entry, long first, List<String> topics, Driver.Deliveries deliveries) {
        int count = entry.getInt();
        for (int i = 0; i < count; i++) {
            String topic = topics.get(entry.get());
            int keyBytes = entry.get();
            int valueBytes = entry.getInt();
            int at = entry.position();
            deliveries.onMessage(
                    first + i,
                    topic,
                    keyBytes == 0 ? null : entry.slice(at, keyBytes),
                    entry.slice(at + keyBytes, valueBytes));
            entry.position(at + keyBytes + valueBytes);
        }
        return first + count;
    }
}
