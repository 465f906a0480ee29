package io.weft.protocol.net;

/** What a connection asks for in its first frame. The ordinal is on the wire, so new services go last. */
public enum Service {
    /** Describes the cluster, and passes group and admin requests on. */
    FRONT(true),
    /** Takes batches from publishers. */
    BROKER(true),
    /** Serves byte ranges of segments. */
    FETCH(true),
    /** Serves epochs, which map positions to bytes. */
    INDEX(true),
    /** Serves ordered, filtered messages. */
    FEED(true),
    /** Takes appends to segments, and repair orders. */
    STORE(false),
    /** Takes descriptors and requests for sequencer shards. */
    SHARD(false),
    /** Takes proposals and control requests, at the root's leader. */
    ROOT(false),
    /** Carries consensus between root voters. */
    RAFT(false),
    /** Carries heartbeats and cluster changes between nodes. */
    PEER(false),
    /** Carries whole epochs from node to node. */
    EPOCHS(false),
    /** Counts what groups have left to read, and what topics have had. */
    LAG(true),
    /** As {@link #SHARD}, for the shards that run on the root's loop. */
    GATHERED_SHARDS(false),
    /** Counts topics' messages, and turns offsets into positions and back. */
    TOPIC_INDEX(true),
    /** Serves the messages that only the archive has. */
    ARCHIVE(true);

    private final boolean openToClients;

    Service(boolean openToClients) {
        this.openToClients = openToClients;
    }

    public boolean isOpenToClients() {
        return openToClients;
    }
}
