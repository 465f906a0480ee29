package io.weft.client.read;

import io.weft.protocol.archive.ArchiveMessages;
import io.weft.protocol.wire.Failure;
import org.jspecify.annotations.Nullable;

/** Why a reader gets nothing more. */
public sealed interface ReadFailure {
    /** What was kept when the reader was stopped, if that is the cause. */
    default @Nullable ReadBounds bounds() {
        return null;
    }

    record Failed(Failure cause) implements ReadFailure {}

    /** Some of its topics lack messages from its position on. What they keep can be read from there. A new reader can begin at {@code clear}. */
    record Lost(long position, String what, long clear, ReadBounds bounds) implements ReadFailure {
        public boolean isCertain() {
            return what.startsWith(ArchiveMessages.SURELY);
        }
    }

    /** Its next position is not among those that the log holds. */
    record Outside(long position, ReadBounds bounds, boolean lossIsCertain) implements ReadFailure {}
}
