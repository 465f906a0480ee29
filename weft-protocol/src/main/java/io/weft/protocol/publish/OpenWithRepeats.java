package io.weft.protocol.publish;

import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;

/** An open that takes the lowest possible count of a name, if a recovery has lost the true one. */
@Tag(0x29F7B05D)
public record OpenWithRepeats(OpenPublisher request) implements Request<OpenPublisher.Result> {
    @Override
    public int release() {
        return 5;
    }
}
