package io.weft.protocol.front;

import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;

/** Asks on which node an admin wants a shard. It completes the {@link Status}, and fails as too new until the cluster has format 3. */
@Tag(0x3B7E52C9)
public record AskPin(int shard) implements Request<AskPin.Pin> {
    /** The node is 0 if the shard may run anywhere. One that is listed as slow gets the shard only once that has ended. */
    public record Pin(int node, @Added boolean isSlow) {}
}
