package io.weft.cli.common;

import io.weft.client.Weft;
import io.weft.client.WeftBuilder;
import io.weft.node.TextFile;
import io.weft.protocol.net.netty.Addresses;
import io.weft.protocol.net.netty.Credentials;
import io.weft.protocol.net.netty.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that talks to a cluster. Use it as a {@code @Mixin}. */
public final class ServerOptions {
    @Option(
            names = "--server",
            paramLabel = "HOST:PORT[,...]",
            defaultValue = "${env:WEFT_SERVER:-127.0.0.1:7400}",
            description = "Any nodes of the cluster. Default: WEFT_SERVER, or 127.0.0.1:7400.")
    private String servers = "";

    @Option(
            names = "--tls-ca",
            paramLabel = "FILE",
            defaultValue = "${env:WEFT_CA_FILE}",
            description = "The cluster's CA certificate, which turns TLS on. Default: WEFT_CA_FILE.")
    private @Nullable Path ca;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            defaultValue = "${env:WEFT_TOKEN_FILE}",
            description = "Holds a token. Default: WEFT_TOKEN_FILE, or the token itself in WEFT_TOKEN.")
    private @Nullable Path tokenFile;

    @Option(
            names = "--tls-cert",
            paramLabel = "FILE",
            defaultValue = "${env:WEFT_CERT_FILE}",
            description = "A certificate to show in place of a token. Default: WEFT_CERT_FILE.")
    private @Nullable Path certificate;

    @Option(
            names = "--tls-key",
            paramLabel = "FILE",
            defaultValue = "${env:WEFT_KEY_FILE}",
            description = "That certificate's key. Default: WEFT_KEY_FILE.")
    private @Nullable Path key;

    @Option(
            names = "--history-id",
            paramLabel = "ID",
            description = "Fails unless the cluster has this history, as `weft status` once showed it.")
    private @Nullable String history;

    @Option(
            names = "--rack",
            paramLabel = "NAME",
            defaultValue = "${env:WEFT_RACK:-}",
            description = "The zone that it runs in, whose servers it then prefers. Default: WEFT_RACK.")
    private String rack = "";

    /** The addresses, with commas between them. */
    public String servers() {
        for (String address : servers.split(",")) {
            UsageException.checked(() -> Addresses.parse(address.strip()));
        }
        return servers;
    }

    public Credentials credentials() {
        UsageException.require((certificate == null) == (key == null), "--tls-cert and --tls-key go together");
        try {
            String token =
                    tokenFile == null ? System.getenv().getOrDefault("WEFT_TOKEN", "") : TextFile.read(tokenFile);
            UsageException.require(
                    ca != null || token.isEmpty() && certificate == null,
                    "credentials are sent only over TLS. Give --tls-ca too");
            return new Credentials("", token.strip(), ca == null ? null : Tls.client(ca, certificate, key));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A builder with the servers and the credentials. */
    public WeftBuilder builder() {
        WeftBuilder builder = Weft.builder(servers()).credentials(credentials()).rack(rack);
        return history == null
                ? builder
                : builder.history(NodeCaller.parseHistory(history).toString());
    }

    public NodeCaller caller() {
        return new NodeCaller(credentials(), NodeCaller.parseHistory(history));
    }

    /** For an admin's command whose own requests any user may make. */
    public Weft connectAsAdmin() {
        Weft weft = connect();
        try {
            weft.admin().checkRight().join();
            return weft;
        } catch (RuntimeException e) {
            weft.close();
            throw e;
        }
    }

    public Weft connect() {
        return builder().connect();
    }
}
