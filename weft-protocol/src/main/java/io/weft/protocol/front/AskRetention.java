package io.weft.protocol.front;

import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;

/** Asks any node whether retention is behind. It completes the {@link Status}, so any client may. */
@Tag(0x63A1F85D)
public record AskRetention() implements Request<AskRetention.RetentionState> {
    /** @param worthWaitingFor whether an admin's trim that is under way needs only time */
    public record RetentionState(boolean behind, @Added boolean worthWaitingFor) {}

    @Override
    public int release() {
        return 3;
    }
}
