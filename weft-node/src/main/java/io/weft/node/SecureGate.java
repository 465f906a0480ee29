package io.weft.node;

import io.weft.core.access.Authenticator;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.netty.Gate;
import io.weft.protocol.net.netty.Hello;
import io.weft.protocol.net.netty.Tls;
import io.weft.protocol.wire.Failure;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** The gate of a node with security. A node's certificate gives every right, until its key is revoked. Anyone else must be a user. */
public final class SecureGate implements Gate {
    /** The organizational unit that marks a certificate as a node's. */
    public static final String NODE_UNIT = Tls.NODE_UNIT;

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
        String name = subject(tls, "CN").stream().findFirst().orElse("");
        if (subject(tls, "OU").contains(NODE_UNIT)) {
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

    /** The values of one part of the subject of the peer's verified certificate. */
    private static List<String> subject(@Nullable SSLSession tls, String part) {
        try {
            return tls == null
                    ? List.of()
                    : valuesOf(part, tls.getPeerPrincipal().getName());
        } catch (SSLPeerUnverifiedException | InvalidNameException e) {
            return List.of();
        }
    }

    static List<String> valuesOf(String part, String subject) throws InvalidNameException {
        return new LdapName(subject)
                .getRdns().stream()
                        .filter(rdn -> rdn.getType().equalsIgnoreCase(part))
                        .map(rdn -> rdn.getValue().toString())
                        .toList();
    }
}
