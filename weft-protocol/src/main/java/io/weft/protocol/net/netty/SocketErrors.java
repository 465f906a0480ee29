package io.weft.protocol.net.netty;

import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.weft.protocol.net.UnprovenServer;
import io.weft.protocol.wire.Failure;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.security.GeneralSecurityException;
import java.util.Locale;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;

/** Turns what a socket throws into a failure that people can act on. */
final class SocketErrors {
    private SocketErrors() {}

    static Failure explain(String peer, Throwable thrown) {
        Throwable root = thrown;
        boolean badCertificate = false;
        boolean refusedByTls = false;
        for (Throwable cause = thrown; cause != null; cause = cause.getCause()) {
            root = cause;
            badCertificate |= cause instanceof GeneralSecurityException;
            refusedByTls |= isRefusal(cause);
            if (cause instanceof NotSslRecordException) {
                return UnprovenServer.withoutTls(peer);
            }
        }
        String reason = root.getMessage() == null ? root.getClass().getSimpleName() : root.getMessage();
        if (badCertificate) {
            return UnprovenServer.withBadCertificate(peer, reason);
        }
        if (refusedByTls) {
            return new Failure(
                    Failure.Code.DENIED,
                    "TLS with " + peer + " failed: " + reason
                            + ". Check that the certificates are this cluster's and name that host");
        }
        if (root instanceof UnknownHostException) {
            return new Failure(Failure.Code.UNREACHABLE, "cannot connect to " + peer + ": no such host");
        }
        if (root instanceof ConnectException) {
            boolean refused = reason.contains("refused");
            return new Failure(
                    Failure.Code.UNREACHABLE,
                    "cannot connect to " + peer + ": " + (refused ? "nothing listens there" : reason));
        }
        return new Failure(Failure.Code.UNREACHABLE, "the connection to " + peer + " broke: " + reason);
    }

    /** A handshake that merely timed out or was cut short is no refusal. */
    private static boolean isRefusal(Throwable cause) {
        String message = String.valueOf(cause.getMessage()).toLowerCase(Locale.ROOT);
        return cause instanceof SSLException && message.contains("alert")
                || cause instanceof SSLHandshakeException
                        && !(cause instanceof SslHandshakeTimeoutException)
                        && !message.contains("closed");
    }
}
