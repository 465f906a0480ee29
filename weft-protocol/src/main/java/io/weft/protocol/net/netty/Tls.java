package io.weft.protocol.net.netty;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** TLS 1.3 from PEM files, trusting one CA alone. It runs on BoringSSL if that is on the class path, and else on the JDK. */
public final class Tls {
    private static final String PROTOCOL = "TLSv1.3";

    private Tls() {}

    /** The connecting side, which checks the host's name. The certificate and its key are optional. */
    public static SslContext client(Path ca, @Nullable Path certificate, @Nullable Path key) throws IOException {
        return build(
                () -> SslContextBuilder.forClient()
                        .keyManager(
                                certificate == null ? null : certificate.toFile(), key == null ? null : key.toFile())
                        .endpointIdentificationAlgorithm("HTTPS"),
                ca,
                certificate,
                key);
    }

    /** The accepting side. A peer need not have a certificate, but one that it shows must be the CA's. */
    public static SslContext server(Path ca, Path certificate, Path key) throws IOException {
        return build(
                () -> SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                        .clientAuth(ClientAuth.OPTIONAL),
                ca,
                certificate,
                key);
    }

    /** The handler for an accepted socket. */
    public static SslHandler accepting(SslContext context) {
        return new TlsHandler(context.newHandler(Transport.ALLOCATOR));
    }

    static SslHandler connecting(SslContext context, InetSocketAddress peer) {
        return new TlsHandler(context.newHandler(Transport.ALLOCATOR, peer.getHostString(), peer.getPort()));
    }

    static void requireReadable(Path file) throws IOException {
        if (!Files.isReadable(file)) {
            throw new IOException("cannot read " + file + ". Check the path, and the file's permissions");
        }
    }

    private static SslContext build(
            Supplier<SslContextBuilder> builder, Path ca, @Nullable Path certificate, @Nullable Path key)
            throws IOException {
        for (Path file : new Path[] {ca, certificate, key}) {
            if (file != null) {
                requireReadable(file);
            }
        }
        try {
            return builder.get().trustManager(ca.toFile()).protocols(PROTOCOL).build();
        } catch (IllegalArgumentException e) {
            throw new IOException(e.getMessage() + ". TLS takes PEM files, with the key in PKCS #8", e);
        }
    }
}
