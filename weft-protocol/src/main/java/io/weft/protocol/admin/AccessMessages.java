package io.weft.protocol.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.protocol.net.netty.Pem;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** Who may use a cluster. An admin asks these of any node's {@code FRONT} service. No message carries a token itself. */
public final class AccessMessages {
    private AccessMessages() {}

    /**
     * Each entry is a name, or a prefix that ends in {@code *}. An admin has every right.
     *
     * @param groups those that may be used, and behind a mark those that may only be watched. No group's name can hold the
     *     mark, so a version that does not know it grants nothing for such an entry
     */
    public record Rights(List<String> publish, List<String> read, List<String> groups, boolean admin) {
        private static final String WATCH_MARK = "\t";
        private static final String FOLLOW_MARK = "\n";

        public Rights alsoWatching(List<String> watched) {
            Stream<String> marked = watched.stream().map(WATCH_MARK::concat);
            return new Rights(
                    publish, read, Stream.concat(groups.stream(), marked).toList(), admin);
        }

        /** With the right of a standby. */
        public Rights alsoFollowing() {
            return new Rights(
                    publish,
                    read,
                    Stream.concat(groups.stream(), Stream.of(FOLLOW_MARK)).toList(),
                    admin);
        }

        public boolean follows() {
            return groups.contains(FOLLOW_MARK);
        }

        public List<String> used() {
            return groups.stream()
                    .filter(group -> !group.startsWith(WATCH_MARK) && !group.equals(FOLLOW_MARK))
                    .toList();
        }

        public List<String> watched() {
            return groups.stream()
                    .filter(group -> group.startsWith(WATCH_MARK))
                    .map(group -> group.substring(WATCH_MARK.length()))
                    .toList();
        }
    }

    /** A client. If {@code tokenHash} is empty, it shows a certificate whose common name is {@code name} instead. */
    public record User(String name, String tokenHash, Rights rights) {}

    /**
     * Adds a user whose name is free.
     *
     * @param revocations as last listed, so that a copy of this request that arrives late cannot undo a revocation
     */
    @Tag(0x1EC337EC)
    public record AddUser(User user, long revocations) implements AdminChange<Done> {}

    /** Removes a user, if there is one, and ends its connections. */
    @Tag(0x4C729791)
    public record RevokeUser(String name) implements AdminChange<Done> {}

    /** The list is left out of the answer if its version is still {@code knownVersion}. */
    @Tag(0x2DEEBFEA)
    public record ListUsers(long knownVersion) implements Request<Users> {}

    /** The users, by name. The version starts at 0. */
    public record Users(long version, long revocations, List<User> users) {}

    /** Names a certificate's key, by the first half of the SHA-256 of the public key. */
    public record KeyId(long high, long low) {
        public static KeyId of(Certificate certificate) {
            return parse(sha256(certificate.getPublicKey().getEncoded()));
        }

        /** Of the first certificate in a PEM file. */
        public static KeyId of(Path file) throws IOException {
            return of(read(file));
        }

        /** The first certificate in a PEM file. */
        public static X509Certificate read(Path file) throws IOException {
            return Pem.certificates(file).get(0);
        }

        public static KeyId parse(String hex) {
            return new KeyId(HexFormat.fromHexDigitsToLong(hex, 0, 16), HexFormat.fromHexDigitsToLong(hex, 16, 32));
        }

        public String hex() {
            return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
        }
    }

    /** Ends the access of a certificate's key, for good. It is refused while a running node uses the key. */
    @Tag(0x9F5E61D9)
    public record RevokeKey(KeyId key) implements AdminChange<Done> {}

    /** Asks which keys of a backup no restored node has taken. They stay good while a node that could bring one is away. */
    @Tag(0x9F5E61DA)
    public record ListLeftKeys() implements Request<LeftKeys> {
        @Override
        public int release() {
            return 6;
        }
    }

    /** {@code awayNodes} have neither joined since the restore nor been removed. */
    public record LeftKeys(List<KeyId> keys, List<Integer> awayNodes) {}

    /** SHA-256, in hex. Tokens are 256 random bits, so they need no salt and no slow hash. */
    public static String hash(String token) {
        return sha256(token.getBytes(UTF_8));
    }

    private static String sha256(byte[] bytes) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
