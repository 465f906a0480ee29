package io.weft.kafka;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The connections that may be those of librdkafka's admin client. It never sends a refused request again, but it does connect
 * again. So the silent ones are closed as soon as a reset on them would be refused as late, and a tool that still runs sends
 * its next on a new one. Any thread may use it.
 */
final class Tools {
    private final Set<Peer> peers = ConcurrentHashMap.newKeySet();

    void add(Peer peer) {
        peers.add(peer);
    }

    void remove(Peer peer) {
        peers.remove(peer);
    }

    void dismissSilent() {
        peers.forEach(Peer::dismiss);
    }
}
