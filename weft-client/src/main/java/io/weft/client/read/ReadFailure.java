package io.weft.client.read;

import io.weft.protocol.wire.Failure;

/** Why a reader gets nothing more. */
public sealed interface ReadFailure {
    record Failed(Failure cause) implements ReadFailure {}

    /** Some of its topics lack messages from its position on. What they keep can be read from there. A new reader can begin at {@code clear}. */
    record Lost(long position, String what, long clear) implements ReadFailure {}

    /** Its next position is not among those that the log holds. */
    record Outside(long position, long start, long end, long clear) implements ReadFailure {}
}
