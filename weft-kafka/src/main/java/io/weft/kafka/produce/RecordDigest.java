package io.weft.kafka.produce;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.client.Message;
import io.weft.protocol.batch.Header;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells records apart by their keys, values and headers. Timestamps do not count, since kafkajs renews them in a retry. */
final class RecordDigest {
    private final MessageDigest sha;
    private final ByteBuffer number = ByteBuffer.allocate(Integer.BYTES);

    RecordDigest() {
        try {
            sha = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    void add(KafkaRecord record) {
        add(record.key(), record.value(), record.headers());
    }

    void add(Message message) {
        add(wrap(message.key()), wrap(message.value()), message.headers());
    }

    /** Ends the digest. */
    long value() {
        return ByteBuffer.wrap(sha.digest()).getLong();
    }

    private void add(@Nullable ByteBuffer key, @Nullable ByteBuffer value, List<Header> headers) {
        add(key);
        add(value);
        add(headers.size());
        for (Header header : headers) {
            add(UTF_8.encode(header.name()));
            add(wrap(header.value()));
        }
    }

    private void add(@Nullable ByteBuffer bytes) {
        add(bytes == null ? -1 : bytes.remaining());
        if (bytes != null) {
            sha.update(bytes.duplicate());
        }
    }

    private void add(int value) {
        sha.update(number.putInt(0, value).array());
    }

    private static @Nullable ByteBuffer wrap(byte @Nullable [] bytes) {
        return bytes == null ? null : ByteBuffer.wrap(bytes);
    }
}
