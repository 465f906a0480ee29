package io.weft.protocol.front;

import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** A client's first request. Any node that has joined answers it from its cached view of the cluster. */
@Tag(0x408B1AEB)
public record Describe() implements Request<Describe.Topology> {
    /**
     * The servers that are up, by id, and the newest format that the cluster may use.
     *
     * @param racks one for each server, or none if they do not differ
     */
    public record Topology(
            long version,
            List<Server> servers,
            @Added int format,
            @Added List<String> racks) {}

    /** A node that serves clients. Brokers and relays are both index servers. */
    public record Server(int id, String address, boolean broker, boolean relay, String kafkaAddress) {}
}
