package io.weft.protocol.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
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

        public Rights alsoWatching(List<String> watched) {
            Stream<String> marked = watched.stream().map(WATCH_MARK::concat);
            return new Rights(
                    publish, read, Stream.concat(groups.stream(), marked).toList(), admin);
        }

        public List<String> used() {
            return groups.stream()
                    .filter(group -> !group.startsWith(WATCH_MARK))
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
    public record AddUser(User user, long revocations) implements Request<Done> {}

    /** Removes a user, if there is one, and ends its connections. */
    public record RevokeUser(String name) implements Request<Done> {}

    /** The list is left out of the answer if its version is still {@code knownVersion}. */
    public record ListUsers(long knownVersion) implements Request<Users> {}

    /** The users, by name. The version starts at 0. */
    public record Users(long version, long revocations, List<User> users) {}

    /** SHA-256, in hex. Tokens are 256 random bits, so they need no salt and no slow hash. */
    public static String hash(String token) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
