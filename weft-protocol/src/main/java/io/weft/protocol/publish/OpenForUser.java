package io.weft.protocol.publish;

import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;

/** An open that a node makes for a user, given by its principal's id. The name is the node's, but counts as one of the user's. */
@Tag(0x1C84E6B3)
public record OpenForUser(long user, OpenPublisher request) implements Request<OpenPublisher.Result> {
    @Override
    public int release() {
        return 5;
    }
}
