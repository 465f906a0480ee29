package io.weft.core.context;

import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One loop's window on the cluster. It exists only once the node has joined, and is used on that loop alone. */
public interface Cluster {
    Loop loop();

    /** This node under its current incarnation. A new incarnation voids its open segments and its shards. */
    Member self();

    /** The latest view that has reached this loop. It may be stale, but never goes back. */
    ClusterView view();

    /** Runs after the view, the incarnation or the root's leader has changed. */
    void onChange(Runnable listener);

    /** Where the root's leader is believed to be, for those that keep a connection of their own to it. */
    @Nullable
    Endpoint rootLeader();

    /** The addresses of the other voters, as they were when that leader was elected, without those that are down. */
    List<String> rootFollowers();

    /** Says that {@link #rootLeader} refused or did not answer, so that it is looked for again. */
    void doubtRootLeader();

    /** Says that work which was sent to the leader or to a shard's owner gets no answer. If the link is at fault, that node's roles move. */
    void onStalled(String address);

    /** Says that the log reached an end in a leader term. The node stops the log if a later term has forgotten that. */
    void onGranted(long leaderTerm, long end);

    /**
     * Sends a control request to the root's leader, following changes of leader for a few seconds. It may take effect
     * more than once. A passing failure means that it may or may not have taken effect.
     */
    <R> void askRoot(Request<R> request, Consumer<R> onReply, Consumer<Failure> onFailure);
}
