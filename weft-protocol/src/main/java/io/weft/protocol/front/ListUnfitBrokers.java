package io.weft.protocol.front;

import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;

/**
 * Asks any node for the brokers that are up but whose copies do not count, because their disk has failed or is still being
 * checked. It completes the {@link Status}, so any client may. None are listed until the cluster has format 3.
 */
@Tag(0x4D7A19C3)
public record ListUnfitBrokers() implements Request<ListUnfitBrokers.UnfitBrokers> {
    public record UnfitBrokers(List<Integer> nodes) {}

    @Override
    public int release() {
        return 3;
    }
}
