package io.weft.protocol.net;

import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
        Session session = Session.connect(loop, to, new Routes());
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
        Map<String, R> replies = new TreeMap<>();
        Set<String> open = new HashSet<>(addresses);
        Consumer<String> onEnded = address -> {
            if (open.remove(address) && open.isEmpty()) {
                onDone.accept(replies);
            }
        };
        for (String address : addresses) {
            Consumer<R> onReply = reply -> {
                replies.put(address, reply);
                onEnded.accept(address);
            };
            send(loop, new Endpoint(address, service), request, timeoutNs, onReply, failure -> onEnded.accept(address));
        }
        if (addresses.isEmpty()) {
            onDone.accept(replies);
        }
    }
}
