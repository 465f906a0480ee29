package io.weft.client.read;

import io.weft.protocol.wire.Failure;

/** Why a reader gets nothing more. */
public sealed interface Ending {
    record Failed(Failure cause) implements Ending {}

    /** Some of its topics lack messages from its position on. What they keep can be read from there. */
    record Lost(long position, String what) implements Ending {}

    /** Its next position is not among those that the log holds. */
    record Outside(long position, long start, long end) implements Ending {}
}
