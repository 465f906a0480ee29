package io.weft.cli.keys;

import io.weft.node.SecureGate;
import io.weft.protocol.net.netty.Pem;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's certificate authority, kept as {@code ca.pem} and {@code ca.key}. It writes {@code NAME.pem} and {@code NAME.key}. */
public final class Authority {
    public static final String CERTIFICATE_FILE = "ca.pem";

    private static final Duration VALIDITY = Duration.ofDays(3650);
    private static final Duration CLOCK_SKEW = Duration.ofDays(1);

    private final Path folder;
    private final X500Name issuer;
    private final AuthorityKeyIdentifier issuerKey;
    private final PrivateKey key;

    private Authority(Path folder, X500Name issuer, AuthorityKeyIdentifier issuerKey, PrivateKey key) {
        this.issuerKey = issuerKey;
        this.folder = folder;
        this.issuer = issuer;
        this.key = key;
    }

    public static Authority create(Path folder, String name) throws IOException {
        KeyPair keys = newKeys();
        Authority authority =
                new Authority(folder, subject("weft-ca", name), identifierOf(publicKey(keys)), keys.getPrivate());
        authority.sign(
                "ca",
                keys,
                authority
                        .draft(authority.issuer, keys)
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
        return authority;
    }

    public static Authority open(Path folder) throws IOException {
        Path keyFile = folder.resolve("ca.key");
        if (!Files.exists(keyFile)) {
            throw new IOException("there is no " + keyFile + ". Give --dir the folder that `weft init` wrote");
        }
        try {
            X509CertificateHolder own = new X509CertificateHolder(
                    Pem.certificates(folder.resolve(CERTIFICATE_FILE)).get(0).getEncoded());
            return new Authority(
                    folder,
                    own.getSubject(),
                    identifierOf(own),
                    KeyFactory.getInstance("EC")
                            .generatePrivate(
                                    new PKCS8EncodedKeySpec(Pem.key(keyFile).getEncoded())));
        } catch (GeneralSecurityException e) {
            throw new IOException(keyFile + " is not an elliptic curve key in PKCS #8", e);
        }
    }

    /** Issues a certificate with every right, which is good for serving under the given names and addresses. */
    public void issueNode(String name, Collection<String> hosts) throws IOException {
        GeneralName[] names = hosts.stream()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new);
        KeyPair keys = newKeys();
        sign(
                name,
                keys,
                leaf(
                                subject(SecureGate.NODE_UNIT, name),
                                keys,
                                KeyPurposeId.id_kp_serverAuth,
                                KeyPurposeId.id_kp_clientAuth)
                        .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names)));
    }

    /** Issues a certificate that proves a user's name, and cannot serve. */
    public void issueClient(String name) throws IOException {
        KeyPair keys = newKeys();
        sign(name, keys, leaf(subject("weft-client", name), keys, KeyPurposeId.id_kp_clientAuth));
    }

    private X509v3CertificateBuilder leaf(X500Name subject, KeyPair keys, KeyPurposeId... purposes) throws IOException {
        return draft(subject, keys)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
    }

    /** A CA may name its key in any way, and a chain is built only if its certificates repeat that name. */
    private static AuthorityKeyIdentifier identifierOf(X509CertificateHolder authority) {
        SubjectKeyIdentifier own = SubjectKeyIdentifier.fromExtensions(authority.getExtensions());
        return own == null
                ? identifierOf(authority.getSubjectPublicKeyInfo())
                : new AuthorityKeyIdentifier(own.getKeyIdentifier());
    }

    private static AuthorityKeyIdentifier identifierOf(SubjectPublicKeyInfo key) {
        return new BcX509ExtensionUtils().createAuthorityKeyIdentifier(key);
    }

    private static SubjectPublicKeyInfo publicKey(KeyPair keys) {
        return SubjectPublicKeyInfo.getInstance(keys.getPublic().getEncoded());
    }

    /** Strict TLS clients refuse a certificate that does not name its own key and its issuer's. */
    private X509v3CertificateBuilder draft(X500Name subject, KeyPair keys) throws IOException {
        Instant now = Instant.now();
        BcX509ExtensionUtils names = new BcX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, new SecureRandom()),
                        Date.from(now.minus(CLOCK_SKEW)),
                        Date.from(now.plus(VALIDITY)),
                        subject,
                        keys.getPublic())
                .addExtension(Extension.subjectKeyIdentifier, false, names.createSubjectKeyIdentifier(publicKey(keys)))
                .addExtension(Extension.authorityKeyIdentifier, false, issuerKey);
    }

    private void sign(String name, KeyPair keys, X509v3CertificateBuilder draft) throws IOException {
        byte[] certificate;
        try {
            certificate = draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key))
                    .getEncoded();
        } catch (OperatorCreationException e) {
            throw new IOException("cannot sign with the key in " + folder, e);
        }
        Secrets.write(
                folder.resolve(name + ".key"),
                pem("PRIVATE KEY", keys.getPrivate().getEncoded()));
        Files.writeString(folder.resolve(name + ".pem"), pem("CERTIFICATE", certificate));
    }

    private static X500Name subject(String unit, String name) {
        return new X500NameBuilder()
                .addRDN(BCStyle.OU, unit)
                .addRDN(BCStyle.CN, name)
                .build();
    }

    private static KeyPair newKeys() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK has no P-256 keys", e);
        }
    }

    private static String pem(String label, byte[] bytes) {
        String text = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(bytes);
        return "-----BEGIN " + label + "-----\n" + text + "\n-----END " + label + "-----\n";
    }
}
