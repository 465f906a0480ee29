package io.weft.protocol.front;

import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;

/** Asks any node whether retention is behind, so that publishers go at its pace. It completes the {@link Status}, so any client may. */
@Tag(0x63A1F85D)
public record AskRetention() implements Request<AskRetention.RetentionState> {
    public record RetentionState(boolean behind) {}

    @Override
    public int release() {
        return 3;
    }
}
