package io.weft.node;

import io.weft.protocol.net.netty.Pem;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.security.auth.x500.X500Principal;

/** When peers stop taking a node's certificate. */
final class CertificateEnd {
    private CertificateEnd() {}

    /** The first end in its chain. Of the CA's certificates that could have issued it, as after a renewal, the last to end counts. */
    static long ms(Path chainFile, Path caFile) throws IOException {
        List<X509Certificate> chain = Pem.certificates(chainFile);
        X500Principal issuer = chain.get(chain.size() - 1).getIssuerX500Principal();
        long caEndMs = Pem.certificates(caFile).stream()
                .filter(ca -> ca.getSubjectX500Principal().equals(issuer))
                .mapToLong(CertificateEnd::endMs)
                .max()
                .orElse(Long.MAX_VALUE);
        return chain.stream().mapToLong(CertificateEnd::endMs).reduce(caEndMs, Math::min);
    }

    private static long endMs(X509Certificate certificate) {
        return certificate.getNotAfter().getTime();
    }
}
