package io.weft.protocol.net.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.OpenSslSessionTicketKey;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** TLS 1.3 from PEM files, trusting one CA alone. It runs on BoringSSL if that is on the class path, and else on the JDK. */
public final class Tls {
    /** The organizational unit that marks a certificate as a node's. */
    public static final String NODE_UNIT = "weft-node";

    /**
     * The protocol that whoever has such a certificate offers with ALPN, in the clear. It gives a place in the nodes' {@link
     * HandshakeQueue}, and no right. No host can have this name.
     */
    private static final String NODE_HINT = "weft/node";

    static final int HINTING_RELEASE = 7;

    private static final ApplicationProtocolConfig OFFER_OF_NODES = new ApplicationProtocolConfig(
            ApplicationProtocolConfig.Protocol.ALPN,
            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
            NODE_HINT);

    /** Every ticket begins with this, in the clear. */
    private static final byte[] TICKET_NAME = secret(OpenSslSessionTicketKey.NAME_SIZE);

    /** Each connection uses one ticket and brings two. */
    private static final int MOST_TICKETS = 2048;

    private static final String PROTOCOL = "TLSv1.3";

    private Tls() {}

    /** The connecting side, which checks the host's name. The certificate and its key are optional. */
    public static SslContext client(Path ca, @Nullable Path certificate, @Nullable Path key) throws IOException {
        List<X509Certificate> chain = certificate == null ? null : Pem.certificates(certificate);
        PrivateKey own = key == null ? null : Pem.key(key);
        boolean isNode = chain != null
                && chain.get(0).getSubjectX500Principal().getName().contains("OU=" + NODE_UNIT);
        return build(
                () -> SslContextBuilder.forClient()
                        .applicationProtocolConfig(isNode ? OFFER_OF_NODES : ApplicationProtocolConfig.DISABLED)
                        .sessionCacheSize(MOST_TICKETS)
                        .keyManager(own, chain == null ? null : chain.toArray(X509Certificate[]::new))
                        .endpointIdentificationAlgorithm("HTTPS"),
                ca);
    }

    /**
     * The accepting side. A peer need not have a certificate, but one that it shows must be the CA's. It gets tickets, with which its
     * next connections need no signature. Their keys end with the process. The JDK's TLS does that by itself.
     */
    public static SslContext server(Path ca, Path certificate, Path key) throws IOException {
        List<X509Certificate> chain = Pem.certificates(certificate);
        PrivateKey own = Pem.key(key);
        SslContext context = build(() -> SslContextBuilder.forServer(own, chain).clientAuth(ClientAuth.OPTIONAL), ca);
        if (context.sessionContext() instanceof OpenSslSessionContext sessions) {
            sessions.setTicketKeys(new OpenSslSessionTicketKey(
                    TICKET_NAME,
                    secret(OpenSslSessionTicketKey.HMAC_KEY_SIZE),
                    secret(OpenSslSessionTicketKey.AES_KEY_SIZE)));
        }
        return context;
    }

    /** Whether a handshake's first record claims to be a node's. */
    static boolean hasNodeHint(ByteBuf hello) {
        return ByteBufUtil.indexOf(Unpooled.copiedBuffer(NODE_HINT, US_ASCII), hello) >= 0;
    }

    /** Whether it seems to have a ticket of this process. */
    static boolean hasTicket(ByteBuf hello) {
        return ByteBufUtil.indexOf(Unpooled.wrappedBuffer(TICKET_NAME), hello) >= 0;
    }

    private static byte[] secret(int length) {
        byte[] bytes = new byte[length];
        new SecureRandom().nextBytes(bytes);
        return bytes;
    }

    /** Null without TLS, and until an accepted socket's handshake has ended. */
    public static @Nullable SSLSession sessionOf(Channel channel) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        return tls == null ? null : tls.engine().getSession();
    }

    static SslHandler connecting(SslContext context, InetSocketAddress peer) {
        return new TlsHandler(context.newHandler(Transport.ALLOCATOR, peer.getHostString(), peer.getPort()));
    }

    static void requireReadable(Path file) throws IOException {
        if (!Files.isReadable(file)) {
            throw new IOException("cannot read " + file + ". Check the path, and the file's permissions");
        }
    }

    private static SslContext build(Supplier<SslContextBuilder> builder, Path ca) throws IOException {
        requireReadable(ca);
        try {
            return builder.get().trustManager(ca.toFile()).protocols(PROTOCOL).build();
        } catch (IllegalArgumentException e) {
            throw new IOException(e.getMessage() + ". TLS takes PEM files, with the key in PKCS #8", e);
        }
    }
}
