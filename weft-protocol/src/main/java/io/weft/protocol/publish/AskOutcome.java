package io.weft.protocol.publish;

import io.weft.protocol.front.Buckets;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * Asks a name's shard what became of a sequence, without sending its batch again. So it works while brokers refuse that batch. It fails
 * as a {@link NameNote} does.
 */
@Tag(0x4A7C52E9)
public record AskOutcome(long publisher, long sequence) implements Request<AskOutcome.SequenceUse> {
    public static final int FORMAT = 7;

    /**
     * @param batch the one that has the sequence, with its first sequence as {@code orderedBefore}. It is null if there is none yet, or if
     *     it is forgotten
     */
    public record SequenceUse(boolean isUsed, OpenPublisher.@Nullable Outcome batch) {}

    @Override
    public int release() {
        return FORMAT;
    }

    public int bucket() {
        return Buckets.ofPublisher(publisher);
    }
}
