package io.weft.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaders;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.net.Principal;
import io.weft.protocol.publish.OpenPublisher;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Optional;

/**
 * What makes a repeated request store nothing more.
 *
 * @param sequence a higher one makes the key new again, so that one sender needs only one key
 */
record IdempotencyKey(String text, int sequence) {
    private static final String KEY = "Idempotency-Key";
    private static final String SEQUENCE = "Idempotency-Sequence";

    /** A request under a key: {@code name} is the same for one user's key, and {@code digest} only for the very same request. */
    record Use(long user, String name, int sequence, byte[] digest) {}

    static Optional<IdempotencyKey> of(HttpHeaders headers) {
        if (!headers.contains(KEY) && !headers.contains(SEQUENCE)) {
            return Optional.empty();
        } else if (headers.get(KEY, "").isEmpty()) {
            throw Problem.INVALID.because(KEY + " is empty or missing: give one, such as a UUID");
        }
        return Optional.of(new IdempotencyKey(
                headers.get(KEY), (int) Query.parseNumber(SEQUENCE, headers.get(SEQUENCE, "1"), 1, Integer.MAX_VALUE)));
    }

    /** @param parameters whatever else decides what the body means */
    Use use(Principal user, String parameters, ByteBuffer body) {
        MessageDigest sha = Topics.newSha256();
        String name = OpenPublisher.HTTP_KEY + shorten(sha.digest((user.name() + "\n" + text).getBytes(UTF_8)));
        sha.update((name + "\n" + sequence + "\n" + parameters + "\n").getBytes(UTF_8));
        sha.update(body);
        return new Use(
                user.mayAll(Principal.Right.ADMIN) ? 0 : user.id(),
                name,
                sequence,
                shorten(sha.digest()).getBytes(UTF_8));
    }

    /** For an open of a name. */
    long nonce() {
        return ByteBuffer.wrap(Topics.newSha256().digest((sequence + "\n" + text).getBytes(UTF_8)))
                .getLong();
    }

    private static String shorten(byte[] digest) {
        return HexFormat.of().formatHex(digest, 0, 16);
    }
}
