package io.weft.core.writer;

import io.weft.protocol.net.DelayEstimator;
import io.weft.protocol.net.PeerHealth;
import java.util.List;

/**
 * How much a writer that spreads may have under way: about what it has lately got through. After a stall its whole backlog would otherwise
 * enter its link at once, where it hides answers and pings, and is then hedged as well.
 */
final class SendWindow {
    private static final int LEAST_BYTES = 512 << 10;

    private double storedBytes;
    private long storedNs;

    void onStored(int bytes, long unqueuedNs, long nowNs) {
        if (bytes == 0) {
            return;
        }
        double memoryNs = PeerHealth.TOLERANCE_NS / 2.0 + 2.0 * unqueuedNs;
        storedBytes = storedBytes / (1 + Math.abs(nowNs - storedNs) / memoryNs) + bytes;
        storedNs = nowNs;
    }

    /** Whether it is full of chunks that are getting through. Probes then wait behind them, and a hedge would only lengthen the queue. */
    boolean isDraining(List<OpenSegment> segments, long nowNs) {
        return nowNs - storedNs < DelayEstimator.overdueNs(0) && isFull(segments);
    }

    /**
     * What waits for only one replica does not count, or a slow one would hold up the other copy sets. Nor does what waits for a silent one,
     * while a segment without late replicas is open: a writer that is cut off from some brokers would never use the rest.
     */
    boolean isFull(List<OpenSegment> segments) {
        long bytes = 0;
        long silentBytes = 0;
        boolean hasWay = false;
        for (int i = 0; i < segments.size(); i++) {
            OpenSegment segment = segments.get(i);
            bytes += segment.unansweredBytes();
            silentBytes += segment.hasSilentReplica() ? segment.unansweredBytes() : 0;
            hasWay = hasWay || (segment.writable && !segment.hasLateReplica());
        }
        return bytes - (hasWay ? silentBytes : 0) > LEAST_BYTES + storedBytes;
    }
}
