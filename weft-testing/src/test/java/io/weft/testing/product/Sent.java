package io.weft.testing.product;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.topic.Topic;
import java.util.Arrays;

/** An acknowledged message. A tombstone's value is null. {@code pin} is the partition that it names, or {@link Publisher#BY_ROUTING}. */
record Sent(long position, String topic, String key, int pin, byte[] value, long sentNs) {
    Sent at(long other) {
        return new Sent(other, topic, key, pin, value, sentNs);
    }

    Sent committedAt(long other, long nowNs) {
        return new Sent(other, topic, key, pin, value, nowNs);
    }

    boolean isTombstone() {
        return value == null;
    }

    boolean isPinned() {
        return pin != Publisher.BY_ROUTING;
    }

    int partitionIn(Topic record) {
        return record.partitionOf(position, isPinned() ? pin : Routing.ofKey(key.getBytes(UTF_8)));
    }

    boolean isHiddenBy(Topic record) {
        return topic.equals(record.name()) && position < record.floor(partitionIn(record));
    }

    /** As a topic's {@code retention.bytes} counts it: with a timestamp, two lengths and a count of no headers. A pin pads the key's length. */
    int bytes() {
        return Long.BYTES
                + key.length()
                + (isPinned() ? 6 : 3)
                + (value == null ? 0 : value.length + (value.length < 127 ? 0 : 1));
    }

    boolean matches(Message message) {
        return topic.equals(message.topic())
                && Arrays.equals(key.getBytes(UTF_8), message.key())
                && Arrays.equals(value, message.value());
    }

    @Override
    public String toString() {
        return "%s %d (%s, %s%s, sent at %d ms)"
                .formatted(
                        isTombstone() ? "tombstone" : "message",
                        position,
                        topic,
                        key,
                        isPinned() ? " in " + pin : "",
                        sentNs / 1_000_000);
    }
}
