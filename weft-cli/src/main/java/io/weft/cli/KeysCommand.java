package io.weft.cli;

import io.weft.cli.common.NodeCaller;
import io.weft.cli.common.ServerOptions;
import io.weft.cli.common.UsageException;
import io.weft.client.Weft;
import io.weft.protocol.admin.AccessMessages.KeyId;
import io.weft.protocol.admin.AccessMessages.LeftKeys;
import io.weft.protocol.admin.AccessMessages.ListLeftKeys;
import io.weft.protocol.admin.AccessMessages.RevokeKey;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "keys",
        description = {
            "After a restore, lists the backup's keys that no node has taken.",
            "They stay good until every node has joined or been removed, or you revoke them."
        })
final class KeysCommand implements Callable<Integer> {
    @Mixin
    private ServerOptions server = new ServerOptions();

    @Option(names = "--revoke", description = "Revokes them, for good.")
    private boolean revokes;

    @Option(
            names = "--keep",
            paramLabel = "CERTIFICATE",
            description = "Spares the key that a node which is away will bring.")
    private List<Path> certificates = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        UsageException.require(revokes || certificates.isEmpty(), "--keep goes with --revoke");
        List<KeyId> kept = new ArrayList<>();
        for (Path certificate : certificates) {
            kept.add(KeyId.of(certificate));
        }
        try (Weft weft = server.connect()) {
            for (KeyId key : weft.admin().leftKeys().join().keys()) {
                boolean ends = revokes && !kept.contains(key);
                if (ends) {
                    weft.admin().change(new RevokeKey(key)).join();
                }
                System.out.println(key.hex() + (ends ? " is revoked" : " stays good"));
            }
        }
        return 0;
    }

    /** The status's line about such keys, or empty. Only an admin is told of them. */
    static String question(ServerOptions server, NodeCaller caller, Duration timeout) {
        if (server.credentials().tls() == null) {
            return "";
        }
        try {
            LeftKeys left = caller.askAny(server.servers(), new ListLeftKeys(), timeout);
            return left.keys().isEmpty()
                    ? ""
                    : "The restore has left " + left.keys().size()
                            + " keys that no node uses. They stay good while nodes " + left.awayNodes()
                            + " are away. Run `weft admin keys --revoke`, with `--keep CERTIFICATE` for any that those will bring";
        } catch (IOException e) {
            return "";
        }
    }
}
