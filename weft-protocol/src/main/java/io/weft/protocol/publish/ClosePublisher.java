package io.weft.protocol.publish;

import io.weft.protocol.front.Buckets;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;

/**
 * Ends an identity, so that nothing more of it is ordered. It succeeds also if the identity has ended already. A name
 * keeps its count, and its outcomes from {@code confirmed} on.
 */
@Tag(0x23C6E704)
public record ClosePublisher(long publisher, long confirmed) implements Request<Done> {
    public int bucket() {
        return Buckets.ofPublisher(publisher);
    }
}
