package io.weft.testing.product;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.client.Message;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.topic.Topic;
import java.util.Arrays;

/** An acknowledged message. A tombstone's value is null. */
record Sent(long position, String topic, String key, byte[] value, long sentNs) {
    boolean isTombstone() {
        return value == null;
    }

    int routing() {
        return Routing.ofKey(key.getBytes(UTF_8));
    }

    int partitionIn(Topic record) {
        return record.partitionOf(position, routing());
    }

    /** As a topic's {@code retention.bytes} counts it: with a timestamp, two lengths and a count of no headers. */
    int bytes() {
        return Long.BYTES + key.length() + 3 + (value == null ? 0 : value.length + (value.length < 127 ? 0 : 1));
    }

    boolean matches(Message message) {
        return topic.equals(message.topic())
                && Arrays.equals(key.getBytes(UTF_8), message.key())
                && Arrays.equals(value, message.value());
    }

    @Override
    public String toString() {
        return "%s %d (%s, %s, sent at %d ms)"
                .formatted(isTombstone() ? "tombstone" : "message", position, topic, key, sentNs / 1_000_000);
    }
}
