package io.weft.core.epoch;

import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import java.util.function.Consumer;

/** This node's root, for the shards that share its loop. Their proposals need no frame, no timer and no other thread. */
public interface LocalRoot {
    Loop loop();

    /** Runs a task just before the next epoch is cut, so that what it proposes is in that epoch. If none will be, soon. */
    void beforeEpoch(Runnable task);

    /** As a call to the root. Exactly one callback follows, and never from within this method. */
    void propose(Propose slice, Consumer<Propose.Grant> onGrant, Consumer<Failure> onFailure);
}
