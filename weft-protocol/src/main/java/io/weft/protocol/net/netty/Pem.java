package io.weft.protocol.net.netty;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;

/**
 * Reads PEM files with the parser that {@link Tls} uses, so that a file which TLS takes is good for everything else. It passes over
 * all but the blocks that it looks for. Netty offers that parser only to subclasses of its context.
 */
public abstract class Pem extends SslContext {
    private Pem() {}

    /** One or more, in the file's order. */
    public static List<X509Certificate> certificates(Path file) throws IOException {
        Tls.requireReadable(file);
        try {
            return List.of(toX509Certificates(file.toFile()));
        } catch (CertificateException | IllegalArgumentException e) {
            throw new IOException(file + " is not a certificate in PEM format", e);
        }
    }

    public static PrivateKey key(Path file) throws IOException {
        Tls.requireReadable(file);
        try {
            return toPrivateKey(file.toFile(), null);
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException(file + " is not a key in PEM format, in PKCS #8", e);
        }
    }
}
