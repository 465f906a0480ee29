package io.weft.core.archive.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Hashes keys so that nobody can find a collision. It is for one thread. */
final class KeyDigester {
    private final MessageDigest sha;

    KeyDigester() {
        try {
            sha = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** 32 bytes, which differ for each {@code scope} within the topic. */
    ByteBuffer of(String topic, long scope, byte[] key) {
        sha.update((topic + "/" + scope + "/").getBytes(UTF_8));
        return ByteBuffer.wrap(sha.digest(key));
    }
}
