package io.weft.core.consensus;

import io.weft.protocol.net.Loop;

/**
 * What outlives an instance of the library, and the time scale.
 *
 * @param tickNs a tenth of the election timeout. Timeouts count ticks, so a loop that stalls does not blame its peers
 */
record RaftContext(
        Loop loop,
        LogStore store,
        VoterConnections links,
        Applier applier,
        long tickNs,
        int snapshotEntries,
        ElectionTimeout timeout) {
    static final int TIMEOUT_TICKS = 10;

    RaftContext(Loop loop, LogStore store, VoterConnections links, Applier applier, long tickNs, int snapshotEntries) {
        this(loop, store, links, applier, tickNs, snapshotEntries, new ElectionTimeout(loop, tickNs));
    }
}
