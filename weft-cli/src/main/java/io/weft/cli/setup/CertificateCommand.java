package io.weft.cli.setup;

import io.weft.cli.common.UsageException;
import io.weft.cli.keys.Authority;
import io.weft.core.access.UserTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Issues certificates after a cluster was created. */
@Command(description = "Writes NAME.pem and NAME.key for a client or a new node, signed by the cluster's CA.")
public final class CertificateCommand implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "NAME", description = "The user's name, or any name for a node.")
    private String name = "";

    @Option(
            names = "--node-host",
            split = ",",
            paramLabel = "HOST",
            description = "Makes it a node's certificate, with every right, for these names or addresses.")
    private List<String> hosts = new ArrayList<>();

    @Option(names = "--dir", paramLabel = "DIR", description = "The folder with ca.key. Default: weft-cluster.")
    private Path folder = Path.of("weft-cluster");

    @Option(names = "--new-ca", description = "Writes a new CA to --dir instead, to take the place of the cluster's.")
    private boolean newCa;

    @Override
    public Integer call() throws IOException {
        UsageException.require(newCa == name.isEmpty(), "give either a NAME or --new-ca");
        if (newCa) {
            // While two CAs are trusted, their names must tell them apart.
            Authority.create(Files.createDirectories(folder), UUID.randomUUID().toString());
            System.out.println("Wrote " + folder.resolve(Authority.CERTIFICATE_FILE) + " and its key");
            return 0;
        }
        UsageException.require(name.matches(UserTable.NAME_PATTERN), UserTable.NAME_RULE);
        Authority authority = Authority.open(folder);
        if (hosts.isEmpty()) {
            authority.issueClient(name);
        } else {
            authority.issueNode(name, hosts);
        }
        System.out.println("Wrote " + folder.resolve(name + ".pem") + " and its key."
                + (hosts.isEmpty() ? " Give it rights with `weft tokens create " + name + " --certificate`" : ""));
        return 0;
    }
}
