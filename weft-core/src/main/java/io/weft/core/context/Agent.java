package io.weft.core.context;

import io.weft.protocol.net.Loop;
import java.util.function.Consumer;

/** What a node's roles get from its membership of the cluster. Any loop may call it. */
public interface Agent {
    /** Runs a task once, on the node's control loop, when the node has first joined. */
    void onJoined(Runnable task);

    /** A new handle for use on the given loop. The node must have joined. */
    Cluster cluster(Loop loop);

    /** Runs a task once, on the given loop and with a handle for it, when the node has first joined. */
    default void onJoined(Loop loop, Consumer<Cluster> task) {
        onJoined(() -> loop.execute(() -> task.accept(cluster(loop))));
    }
}
