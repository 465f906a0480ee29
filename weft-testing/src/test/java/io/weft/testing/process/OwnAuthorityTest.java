package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.weft.cli.keys.Authority;
import io.weft.protocol.admin.AccessMessages.KeyId;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Set;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A CA that Weft did not make names its key in a way of its own, or not at all. */
class OwnAuthorityTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatItSignsChainsToIt(boolean namesItsKey, @TempDir Path folder) throws Exception {
        KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
        X500Name name = new X500Name("CN=own");
        X509v3CertificateBuilder draft = new JcaX509v3CertificateBuilder(
                        name, BigInteger.ONE, new Date(0), new Date(4_000_000_000_000L), name, keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0));
        if (namesItsKey) {
            draft.addExtension(Extension.subjectKeyIdentifier, false, new SubjectKeyIdentifier(new byte[] {1, 2, 3}));
        }
        var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate());
        write(folder.resolve("ca.pem"), "CERTIFICATE", draft.build(signer).getEncoded());
        write(folder.resolve("ca.key"), "PRIVATE KEY", keys.getPrivate().getEncoded());

        Authority.open(folder).issueClient("meter");

        PKIXParameters trust = new PKIXParameters(Set.of(new TrustAnchor(KeyId.read(folder.resolve("ca.pem")), null)));
        trust.setRevocationEnabled(false);
        var path = CertificateFactory.getInstance("X.509")
                .generateCertPath(List.of(KeyId.read(folder.resolve("meter.pem"))));
        assertThatCode(() -> CertPathValidator.getInstance("PKIX").validate(path, trust))
                .doesNotThrowAnyException();
    }

    private static void write(Path file, String label, byte[] bytes) throws IOException {
        String text = Base64.getMimeEncoder().encodeToString(bytes);
        Files.writeString(file, "-----BEGIN " + label + "-----\n" + text + "\n-----END " + label + "-----\n");
    }
}
