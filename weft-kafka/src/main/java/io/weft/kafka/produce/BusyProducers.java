package io.weft.kafka.produce;

import io.weft.client.Internals;
import io.weft.client.Weft;
import java.util.HashMap;
import java.util.Map;

/** The users, or without users the connections, whose batches one loop is publishing. Its client gets a share of the brokers' credit for each. */
public final class BusyProducers {
    private final Map<Object, Integer> batches = new HashMap<>();

    public BusyProducers(Weft weft) {
        Internals.publishFor(weft, batches::size);
    }

    void onPublished(BatchOrigin origin) {
        batches.merge(origin.sharer, 1, Integer::sum);
    }

    void onOutcome(BatchOrigin origin) {
        batches.computeIfPresent(origin.sharer, (unused, count) -> count == 1 ? null : count - 1);
    }
}
