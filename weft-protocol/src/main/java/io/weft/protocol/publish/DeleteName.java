package io.weft.protocol.publish;

import io.weft.protocol.front.Buckets;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;

/**
 * Forgets a publisher's name and ends its identity, for its principal or an admin. A missing name is no failure.
 *
 * @param identity the name's current one. With any other nothing happens, so a delayed copy cannot delete a name that
 *     has been opened since
 */
@Tag(0xDFFC82F6)
public record DeleteName(String name, long identity) implements Request<DeleteName.Remaining> {
    public int bucket() {
        return Buckets.ofName(name);
    }

    /** The identity that the name has now, or 0 if it is gone. */
    public record Remaining(long identity) {}
}
