package io.weft.core.api;

import io.weft.core.context.Cluster;
import io.weft.protocol.admin.AdminChange;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.function.Consumer;

/** An {@link AdminChange} that a node has taken. Its handler submits at most one command, and ends it once. */
public interface PendingChange<R> {
    /**
     * Has the root decide a command under the change's ticket. {@code onMade} runs only for the copy that made it. In every other
     * case the sender is answered.
     */
    <T> void begin(Request<T> command, Consumer<T> onMade);

    /** The same, for a command whose reply is that of the change. It ends the change. */
    void submit(Request<R> command);

    /** Ends a change that has begun. */
    void finish(R reply);

    void fail(Failure failure);

    /** Works out what one kind of change asks of the root. The sender has the admin right. */
    interface Handler<Q, R> {
        void handle(Cluster cluster, Q request, PendingChange<R> change);
    }
}
