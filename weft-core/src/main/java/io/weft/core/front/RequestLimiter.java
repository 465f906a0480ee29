package io.weft.core.front;

import io.weft.core.cluster.Cluster;
import io.weft.protocol.net.Reply;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Lets only a few requests of one kind be under way on a node, because their answers can be large. So neither this node nor
 * the shard or root that it asks ever holds many of them. The others wait, and beyond {@link #MAX_WAITING} they are refused
 * as unavailable. A handler that finds its request malformed throws before it has used the reply.
 */
public final class RequestLimiter<Q, R> implements FrontRoutes.Handler<Q, R> {
    private static final int MAX_WAITING = 1024;

    private final FrontRoutes.Handler<Q, R> handler;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int free;

    public RequestLimiter(int atOnce, FrontRoutes.Handler<Q, R> handler) {
        this.free = atOnce;
        this.handler = handler;
    }

    @Override
    public void handle(Cluster cluster, Q request, Reply<R> reply) {
        if (waiting.size() >= MAX_WAITING) {
            reply.fail(Failure.Code.UNAVAILABLE, "too many such requests wait on this node: try again later");
            return;
        }
        waiting.add(() -> {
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
            waiting.remove().run();
        }
    }
}
