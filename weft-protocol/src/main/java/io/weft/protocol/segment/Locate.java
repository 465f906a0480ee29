package io.weft.protocol.segment;

import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;

/**
 * Asks an index server, or through it the root, which nodes hold a segment. Fails as trimmed once the segment is gone.
 *
 * @param fresh true after the last answer's nodes did not have the bytes, to get past caches
 */
@Tag(0x87FAFB72)
public record Locate(long segment, boolean fresh) implements Request<Locate.Replicas> {
    public record Replicas(List<String> addresses) {}
}
