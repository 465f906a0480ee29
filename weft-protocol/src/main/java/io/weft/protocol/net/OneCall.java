package io.weft.protocol.net;

import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** A request on a connection of its own, for peers that are asked too seldom to keep one open. */
public final class OneCall {
    private OneCall() {}

    public static <R> void send(
            Loop loop,
            Endpoint to,
            Request<R> request,
            long timeoutNs,
            Consumer<R> onReply,
            Consumer<Failure> onFailure) {
        call(Session.connect(loop, to, new Routes()), request, timeoutNs, onReply, onFailure);
    }

    private static <R> void call(
            Session session, Request<R> request, long timeoutNs, Consumer<R> onReply, Consumer<Failure> onFailure) {
        session.call(
                request,
                timeoutNs,
                reply -> {
                    session.close();
                    onReply.accept(reply);
                },
                failure -> {
                    session.close();
                    onFailure.accept(failure);
                });
    }

    /** Asks several nodes at once. {@code onDone} gets the replies by address, without the nodes that failed. */
    public static <R> void sendToAll(
            Loop loop,
            List<String> addresses,
            Service service,
            Request<R> request,
            long timeoutNs,
            Consumer<Map<String, R>> onDone) {
        collect(loop, addresses, service, request, timeoutNs, (session, reply) -> reply, onDone);
    }

    /** The same for the releases that the nodes run. The request must be one that all of them know. */
    public static void findReleases(
            Loop loop,
            List<String> addresses,
            Service service,
            Request<?> request,
            long timeoutNs,
            Consumer<Map<String, Integer>> onDone) {
        collect(
                loop,
                addresses,
                service,
                request,
                timeoutNs,
                (session, reply) -> session.connection().peerRelease(),
                onDone);
    }

    private static <R, T> void collect(
            Loop loop,
            List<String> addresses,
            Service service,
            Request<R> request,
            long timeoutNs,
            BiFunction<Session, R, T> result,
            Consumer<Map<String, T>> onDone) {
        Map<String, T> replies = new TreeMap<>();
        Set<String> open = new HashSet<>(addresses);
        Consumer<String> onEnded = address -> {
            if (open.remove(address) && open.isEmpty()) {
                onDone.accept(replies);
            }
        };
        for (String address : addresses) {
            Session session = Session.connect(loop, new Endpoint(address, service), new Routes());
            Consumer<R> onReply = reply -> {
                replies.put(address, result.apply(session, reply));
                onEnded.accept(address);
            };
            call(session, request, timeoutNs, onReply, failure -> onEnded.accept(address));
        }
        if (addresses.isEmpty()) {
            onDone.accept(replies);
        }
    }
}
