package io.weft.core.writer;

import io.weft.protocol.net.Connection;

/**
 * Follows the bytes of an append that a replica is late with, to tell a thin link from a connection that hangs. Later appends do not
 * count, or their bytes would excuse a sync that never ends.
 */
final class Transfer {
    private long appendedNs = Long.MIN_VALUE;
    private long endBytes;
    private long sentBytes;
    private long movedNs;

    /** For how long no byte has been seen to leave, of what waited with the append of this time. */
    long stillNs(Connection connection, long ofAppendNs, long nowNs) {
        if (ofAppendNs != appendedNs) {
            appendedNs = ofAppendNs;
            movedNs = nowNs;
            sentBytes = connection.sentBytes();
            endBytes = sentBytes + connection.unsentBytes();
        } else if (sentBytes < endBytes && connection.sentBytes() > sentBytes) {
            sentBytes = connection.sentBytes();
            movedNs = nowNs;
        }
        return nowNs - movedNs;
    }
}
