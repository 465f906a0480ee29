package io.weft.protocol.net.netty;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads PEM files with the parser that {@link Tls} uses, so that a file which TLS takes is good for everything else. It passes over
 * all but the blocks that it looks for. Netty offers that parser only to subclasses of its context.
 */
public abstract class Pem extends SslContext {
    private static final Pattern FIRST_KEY = Pattern.compile("-----BEGIN (\\w+ |)PRIVATE KEY-----([^-]*)");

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
            PrivateKey usual = usualKey(Files.readString(file, ISO_8859_1));
            return usual != null ? usual : toPrivateKey(file.toFile(), null);
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException(file + " is not a key in PEM format, in PKCS #8", e);
        }
    }

    /** Netty's parser first loads Bouncy Castle, which takes a second of a processor at each start. The JDK can read most keys. */
    private static @Nullable PrivateKey usualKey(String text) throws NoSuchAlgorithmException {
        Matcher block = FIRST_KEY.matcher(text);
        if (block.find() && block.group(1).isEmpty()) {
            for (String algorithm : List.of("EC", "RSA")) {
                try {
                    return KeyFactory.getInstance(algorithm)
                            .generatePrivate(new PKCS8EncodedKeySpec(
                                    Base64.getMimeDecoder().decode(block.group(2))));
                } catch (InvalidKeySpecException | IllegalArgumentException ofAnotherKind) {
                    continue;
                }
            }
        }
        return null;
    }
}
