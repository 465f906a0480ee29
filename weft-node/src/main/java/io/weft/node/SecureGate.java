package io.weft.node;

import io.weft.core.access.Authenticator;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.netty.Gate;
import io.weft.protocol.net.netty.Hello;
import io.weft.protocol.wire.Failure;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** The gate of a node with security. A node's certificate gives every right, until its key is revoked. Anyone else must be a user. */
public final class SecureGate implements Gate {
    /** The organizational unit that marks a certificate as a node's. */
    public static final String NODE_UNIT = "weft-node";

    static final Failure REVOKED = denied("this certificate's key was revoked, as when its node is removed or gets"
            + " another key. Get a new one with `weft certificate`");

    private final Authenticator authenticator;
    private final RevokedKeys revokedKeys;

    SecureGate(Authenticator authenticator, RevokedKeys revokedKeys) {
        this.revokedKeys = revokedKeys;
        this.authenticator = authenticator;
    }

    @Override
    public void check(Hello hello, @Nullable SSLSession tls, Visitor visitor) {
        if (!revokedKeys.watch(tls, () -> visitor.refuse(REVOKED), visitor::whenGone)) {
            return;
        }
        String name = subject(tls, "CN");
        if (subject(tls, "OU").equals(NODE_UNIT)) {
            visitor.admit(Principal.TRUSTED);
        } else if (!hello.service().isOpenToClients()) {
            visitor.refuse(denied(hello.service() + " is for nodes, and takes a certificate with OU=" + NODE_UNIT));
        } else if (hello.token().isEmpty() && name.isEmpty()) {
            visitor.refuse(denied(
                    "this cluster needs credentials. Give a token (--token-file or WEFT_TOKEN) or a certificate"));
        } else {
            visitor.whenGone(authenticator.check(hello.token(), name, visitor::admit, visitor::refuse));
        }
    }

    private static Failure denied(String message) {
        return new Failure(Failure.Code.DENIED, message);
    }

    /** One part of the subject of the peer's verified certificate, or empty. */
    private static String subject(@Nullable SSLSession tls, String part) {
        if (tls == null) {
            return "";
        }
        try {
            return new LdapName(tls.getPeerPrincipal().getName())
                    .getRdns().stream()
                            .filter(rdn -> rdn.getType().equalsIgnoreCase(part))
                            .map(rdn -> rdn.getValue().toString())
                            .findFirst()
                            .orElse("");
        } catch (SSLPeerUnverifiedException | InvalidNameException e) {
            return "";
        }
    }
}
