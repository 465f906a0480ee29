package io.weft.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.netty.Gate;
import io.weft.protocol.net.netty.Hello;
import io.weft.protocol.wire.Failure;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;

/** Finds out who has sent a request, through the same {@link Gate} as any client. */
record Callers(Gate gate) {
    /** A revocation closes the connection also while it is idle after the exchange. */
    CompletableFuture<Principal> identify(Exchange exchange) {
        CompletableFuture<Principal> known = new CompletableFuture<>();
        gate.check(new Hello("", Service.FRONT, 0, token(exchange.request())), exchange.tls(), new Gate.Visitor() {
            @Override
            public void admit(Principal principal) {
                known.complete(principal);
            }

            @Override
            public void refuse(Failure why) {
                Problem problem = why.code() == Failure.Code.DENIED ? Problem.UNAUTHENTICATED : Problem.UNAVAILABLE;
                if (!known.completeExceptionally(problem.because(why.message()))) {
                    exchange.channel().close();
                }
            }

            @Override
            public void whenGone(Runnable task) {
                exchange.whenSuperseded(task);
            }
        });
        return known;
    }

    /** A bearer token, or the password of a browser's sign-in. It is empty if there is neither. */
    private static String token(HttpRequest request) {
        String[] words =
                request.headers().get(HttpHeaderNames.AUTHORIZATION, "").split(" +", 2);
        if (words.length == 2 && words[0].equalsIgnoreCase("Basic")) {
            try {
                String pair = new String(Base64.getDecoder().decode(words[1]), UTF_8);
                return pair.substring(pair.indexOf(':') + 1).strip();
            } catch (IllegalArgumentException e) {
                return "";
            }
        }
        return words.length == 2 && words[0].equalsIgnoreCase("Bearer") ? words[1] : "";
    }
}
