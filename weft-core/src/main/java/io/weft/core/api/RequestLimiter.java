package io.weft.core.api;

import io.weft.core.context.Cluster;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.UserPlaces;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiFunction;

/**
 * Lets only a few requests of one kind be under way on a node, because their answers can be large. So neither this node nor
 * the shard or root that it asks ever holds many of them. The others wait, with users taking turns, and beyond {@link #MAX_WAITING} they are refused
 * as unavailable. A handler that finds its request malformed throws before it has used the reply.
 */
public final class RequestLimiter<Q, R> implements FrontRoutes.Handler<Q, R> {
    private static final int MAX_WAITING = 1024;

    private final FrontRoutes.Handler<Q, R> handler;
    private final BiFunction<Q, Principal, String> userOf;
    private final UserPlaces places = new UserPlaces(MAX_WAITING);

    /** By user, in the order of their turns. */
    private final Map<String, Queue<Runnable>> waiting = new LinkedHashMap<>();

    private int free;

    public RequestLimiter(int atOnce, FrontRoutes.Handler<Q, R> handler) {
        this(atOnce, handler, (request, sender) -> sender.name());
    }

    /** For requests that a node may send in a user's name. */
    public RequestLimiter(int atOnce, FrontRoutes.Handler<Q, R> handler, BiFunction<Q, Principal, String> userOf) {
        this.userOf = userOf;
        this.free = atOnce;
        this.handler = handler;
    }

    @Override
    public void handle(Cluster cluster, Q request, Reply<R> reply) {
        String user = userOf.apply(request, reply.session().connection().principal());
        if (!places.tryTake(user)) {
            reply.fail(Failure.Code.UNAVAILABLE, "too many such requests wait on this node: try again later");
            return;
        }
        waiting.computeIfAbsent(user, name -> new ArrayDeque<>()).add(() -> {
            if (reply.session().isOpen()) {
                free--;
                start(cluster, request, reply.then(() -> cluster.loop().execute(this::leave)));
            } else {
                reply.onUsed().run();
            }
        });
        admit();
    }

    /** One that has waited runs apart from its frame, where nothing else would refuse it, or give its place back. */
    private void start(Cluster cluster, Q request, Reply<R> reply) {
        try {
            handler.handle(cluster, request, reply);
        } catch (MalformedException e) {
            reply.fail(Failure.Code.INVALID, "malformed request: " + e.getMessage());
        }
    }

    private void leave() {
        free++;
        admit();
    }

    private void admit() {
        while (free > 0 && !waiting.isEmpty()) {
            String user = waiting.keySet().iterator().next();
            Queue<Runnable> own = Objects.requireNonNull(waiting.remove(user));
            Runnable next = own.remove();
            if (!own.isEmpty()) {
                waiting.put(user, own);
            }
            places.giveBack(user);
            next.run();
        }
    }
}
