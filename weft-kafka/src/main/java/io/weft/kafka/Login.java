package io.weft.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.netty.Gate;
import io.weft.protocol.net.netty.Hello;
import io.weft.protocol.net.netty.Tls;
import io.weft.protocol.wire.Failure;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Finds out who a connection is, by asking the same gate as the node's own port: with the token that SASL/PLAIN brings
 * as its password, or else with the TLS certificate. A revocation closes the connection.
 */
final class Login {
    private static final String PLAIN = "PLAIN";
    private static final Failure NO_ROOM = new Failure(Failure.Code.UNAVAILABLE, "this node takes no more clients");

    private final Channel channel;
    private final Loop loop;
    private final Gate gate;
    private final boolean isSecure;
    private final Predicate<Principal> takeSeat;
    private @Nullable Principal principal;
    private @Nullable CompletableFuture<Principal> byCertificate;
    private boolean offered;
    private boolean bare;

    /** {@code takeSeat} counts the connection as a client's, or returns false if there is no room for it. */
    Login(Channel channel, Loop loop, Gate gate, boolean isSecure, Predicate<Principal> takeSeat) {
        this.takeSeat = takeSeat;
        this.channel = channel;
        this.loop = loop;
        this.gate = gate;
        this.isSecure = isSecure;
    }

    /** Until then it counts for nothing, whatever certificate it has shown. */
    boolean isDone() {
        return principal != null;
    }

    /** Empty until it is done, and on a cluster without users. */
    String user() {
        return principal == null ? "" : principal.name();
    }

    boolean needsCredentials() {
        return isSecure;
    }

    /** Who it is. One that has given no token by now is judged by its certificate, and closed if that fails. */
    CompletableFuture<Principal> principal() {
        if (principal != null) {
            return CompletableFuture.completedFuture(principal);
        }
        if (byCertificate == null) {
            byCertificate = check("");
        }
        return byCertificate;
    }

    /** A token is never invited without TLS. */
    SaslHandshakeResponseData handshake(SaslHandshakeRequest request) {
        Errors error = Errors.NONE;
        if (!isSecure || !request.data().mechanism().equals(PLAIN)) {
            error = Errors.UNSUPPORTED_SASL_MECHANISM;
        } else if (principal != null) {
            error = Errors.ILLEGAL_SASL_STATE;
        }
        offered = error == Errors.NONE;
        bare = request.version() == 0;
        return new SaslHandshakeResponseData()
                .setErrorCode(error.code())
                .setMechanisms(isSecure ? List.of(PLAIN) : List.of());
    }

    /** After version 0 of the handshake, the next frame is the credentials and no request. */
    boolean awaitsBareToken() {
        return offered && bare;
    }

    /** The answer is an empty frame. There is none for a failure, which closes the connection. */
    CompletableFuture<ByteBuf> authenticateBare(ByteBuffer frame) {
        return authenticate(new SaslAuthenticateRequestData().setAuthBytes(Utils.toArray(frame)))
                .thenApply(admitted -> Unpooled.copyInt(0));
    }

    /** The user's name is ignored, since the token says who it is. */
    CompletableFuture<SaslAuthenticateResponseData> authenticate(SaslAuthenticateRequestData request) {
        String[] fields = new String(request.authBytes(), UTF_8).split("\0", -1);
        if (!offered) {
            throw Errors.ILLEGAL_SASL_STATE.exception("a SaslHandshake must come first");
        }
        offered = false;
        if (fields.length != 3 || fields[2].isBlank()) {
            throw Errors.SASL_AUTHENTICATION_FAILED.exception("give a Weft token as the password");
        }
        return check(fields[2].strip()).thenApply(admitted -> new SaslAuthenticateResponseData().setErrorMessage(null));
    }

    /** Clients give up after a failed login, so one that cannot be checked now closes the connection instead. */
    private CompletableFuture<Principal> check(String token) {
        CompletableFuture<Principal> decided = new CompletableFuture<>();
        gate.check(new Hello("", Service.FRONT, 0, token), Tls.sessionOf(channel), new Gate.Visitor() {
            @Override
            public void admit(Principal admitted) {
                loop.execute(() -> {
                    if (takeSeat.test(admitted)) {
                        principal = admitted;
                        decided.complete(admitted);
                    } else {
                        refuse(NO_ROOM);
                    }
                });
            }

            @Override
            public void refuse(Failure why) {
                loop.execute(() -> {
                    if (decided.isDone() || why.isPassing() || token.isEmpty()) {
                        channel.close();
                    }
                    decided.completeExceptionally(Errors.SASL_AUTHENTICATION_FAILED.exception(why.message()));
                });
            }

            @Override
            public void whenGone(Runnable task) {
                channel.closeFuture().addListener(closed -> task.run());
            }
        });
        return decided;
    }
}
