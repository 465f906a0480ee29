package io.weft.protocol.net;

import io.weft.protocol.wire.Failure;

/** The failures of a connection whose server did not prove to be one of the cluster's. They say nothing about other servers. */
public final class UnprovenServer {
    private static final String NO_TLS = " does not use TLS. Check the address, or leave TLS out";
    private static final String BAD_CERTIFICATE =
            ". Check that its certificate is this cluster's, and that it does name that host";

    private UnprovenServer() {}

    public static Failure withoutTls(String address) {
        return new Failure(Failure.Code.DENIED, address + NO_TLS);
    }

    public static Failure withBadCertificate(String address, String reason) {
        return new Failure(Failure.Code.DENIED, "TLS with " + address + " failed: " + reason + BAD_CERTIFICATE);
    }

    public static boolean caused(Failure failure) {
        return failure.code() == Failure.Code.DENIED
                && (failure.message().endsWith(NO_TLS) || failure.message().endsWith(BAD_CERTIFICATE));
    }
}
