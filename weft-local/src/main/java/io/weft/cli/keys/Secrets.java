package io.weft.cli.keys;

import io.weft.core.access.UserTable;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.node.ProcessSettings;
import io.weft.protocol.admin.AccessMessages;
import io.weft.protocol.net.netty.Addresses;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/** Makes a cluster's secrets, in files that only their owner can read. */
public final class Secrets {
    public static final String FIRST_TOKEN_FILE = UserTable.FIRST_ADMIN + ".token";

    private static final int TOKEN_BYTES = 32;

    private Secrets() {}

    /** Writes a new authority, a certificate for each node and the first token, and adds them to the nodes' settings. */
    public static void secure(Path folder, List<Map<String, String>> nodes) throws IOException {
        Authority authority = Authority.create(folder, new Settings(nodes.get(0)).get(NodeSettings.CLUSTER_ID));
        String token = newToken();
        write(folder.resolve(FIRST_TOKEN_FILE), token + "\n");
        for (Map<String, String> node : nodes) {
            certify(authority, node);
            node.put(UserTable.FIRST_TOKEN_HASH.key(), AccessMessages.hash(token));
        }
    }

    /** Writes a node's certificate, for the host that it advertises, and adds it to its settings. */
    public static void certify(Authority authority, Map<String, String> node) throws IOException {
        Settings settings = new Settings(node);
        String name = "node-" + settings.get(NodeSettings.NODE_ID);
        authority.issueNode(
                name, List.of(Addresses.parse(NodeSettings.address(settings)).getHostString()));
        node.put(ProcessSettings.TLS_CA.key(), Authority.CERTIFICATE_FILE);
        node.put(ProcessSettings.TLS_CERT.key(), name + ".pem");
        node.put(ProcessSettings.TLS_KEY.key(), name + ".key");
    }

    public static String newToken() {
        byte[] random = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(random);
        return "weft_" + Base64.getUrlEncoder().withoutPadding().encodeToString(random);
    }

    public static void write(Path file, String secret) throws IOException {
        try {
            Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        } catch (FileAlreadyExistsException e) {
            throw new IOException(file + " exists, and a secret is never overwritten. Move it away first", e);
        }
        Files.writeString(file, secret);
    }
}
