package io.weft.protocol.publish;

import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;

/** An open that takes the lowest possible count of a name, if a recovery has lost the true one. */
@Tag(0x29F7B05D)
public record OpenWithRepeats(OpenPublisher request) implements Request<OpenPublisher.Result> {
    /** What a plain open of such a name gets. */
    public static final Failure NEEDED = new Failure(
            Failure.Code.INVALID,
            "a recovery may have lost this name's count, so to resume could repeat messages. Accept that with"
                    + " acceptRepeats(true) or --trust-input, or for all names with `weft admin recover --accept-repeats`");

    @Override
    public int release() {
        return 5;
    }
}
