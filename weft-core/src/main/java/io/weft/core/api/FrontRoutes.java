package io.weft.core.api;

import io.weft.core.context.Cluster;
import io.weft.protocol.admin.AdminChange;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.function.Consumer;
import java.util.function.Function;

/** How a role adds to the {@code FRONT} service. Add everything while the node is wired, before the service starts. */
public interface FrontRoutes {
    /** The loop on which all of the service's sessions live. */
    Loop loop();

    /** What `weft status` would be told. */
    void askStatus(Consumer<Status.Report> onReport);

    /** For notices and closed sessions. They can arrive before the node has joined. */
    Routes routes();

    /** Routes a request, which is refused as unavailable until the node has joined. The handler checks rights. */
    <R, Q extends Request<R>> void onRequest(Class<Q> type, Handler<Q, R> handler);

    /** Routes a request that changes the cluster. It needs the admin right, and no late copy of it takes effect. */
    <R, Q extends AdminChange<R>> void onChange(Class<Q> type, PendingChange.Handler<Q, R> handler);

    /** Routes a change by sending the command that it maps to to the root's leader. */
    default <R, Q extends AdminChange<R>> void forwardAdmin(Class<Q> type, Function<Q, Request<R>> toRoot) {
        onChange(type, (Cluster cluster, Q request, PendingChange<R> change) -> change.submit(toRoot.apply(request)));
    }

    /** For an admin's question to the root's leader. One of an older release would drop the connection, with all that waits on it. */
    static <R, Q> Handler<Q, R> asAdmin(Function<Q, Request<R>> toRoot) {
        return (cluster, request, reply) -> {
            if (!isAdmin(reply)) {
                return;
            }
            Request<R> question = toRoot.apply(request);
            if (cluster.view().hasFormat(question.release())) {
                cluster.askRoot(question, reply::send, reply::fail);
            } else {
                reply.fail(Request.TOO_NEW);
            }
        };
    }

    /** Returns whether the sender has the admin right, and refuses the request if not. */
    static boolean isAdmin(Reply<?> reply) {
        boolean allowed = reply.session().connection().principal().mayAll(Principal.Right.ADMIN);
        if (!allowed) {
            reply.fail(Failure.Code.DENIED, "this needs the admin right: use credentials that have it");
        }
        return allowed;
    }

    /** Answers one kind of request. It always gets the same handle. */
    interface Handler<Q, R> {
        void handle(Cluster cluster, Q request, Reply<R> reply);
    }
}
