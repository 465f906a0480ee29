package io.weft.protocol.publish;

import io.weft.protocol.front.Buckets;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * Reads or replaces the few bytes that are kept with a publisher's name. It fails as fenced unless the identity is the
 * name's current one, and as {@link Request#TOO_NEW} while any node runs release 1. It is also the record that the shard stores.
 *
 * @param serial rises with each replacement by one identity, so that a delayed copy changes nothing
 * @param bytes null to only read
 */
@Tag(0x718CC53D)
public record NameNote(long publisher, long serial, byte @Nullable [] bytes) implements Request<NameNote.Kept> {
    public static final int MAX_BYTES = 512;

    public NameNote {
        if (bytes != null && bytes.length > MAX_BYTES) {
            throw new IllegalArgumentException("a name's note has at most " + MAX_BYTES + " bytes");
        }
    }

    public static NameNote read(long publisher) {
        return new NameNote(publisher, 0, null);
    }

    public int bucket() {
        return Buckets.ofPublisher(publisher);
    }

    @Override
    public int release() {
        return 2;
    }

    /** The name's note now, or null if it has none. */
    public record Kept(byte @Nullable [] bytes) {}
}
