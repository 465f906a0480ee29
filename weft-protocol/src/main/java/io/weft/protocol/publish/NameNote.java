package io.weft.protocol.publish;

import io.weft.protocol.front.Buckets;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * Reads or replaces the few bytes that are kept with a publisher's name. It fails as fenced unless the identity is the
 * name's current one, and as {@link Request#TOO_NEW} while any node runs release 1. It is also the record that the shard stores.
 *
 * @param serial rises with each replacement by one identity, so that a delayed copy changes nothing. When the next identity
 *     is opened, the shard stores the note again with the complement of the name's count here, which is negative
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

    /** The name's note now, or null if it has none. */
    public record Kept(byte @Nullable [] bytes) {}

    /** Asks how far the name had got when the identity that kept its note ended. It fails as a note does, until format 3. */
    @Tag(0x5C19E4A7)
    public record AskReach(long publisher) implements Request<Reach> {}

    /** Negative if no note is there, its identity has not ended, or a shard of an earlier release ended it. */
    public record Reach(long ordered) {}
}
