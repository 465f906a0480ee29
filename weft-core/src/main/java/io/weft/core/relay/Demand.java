package io.weft.core.relay;

import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.function.Consumer;

/**
 * A request to the head for what follows a position. One callback runs, on the head's loop and within a second. {@code onBlocks} takes
 * over references to blocks that cover the part, hold the position and follow one another, or none.
 * Until then {@code onProgress} hears at each heartbeat that they are on their way to this server, though slowly.
 */
record Demand(
        Part part,
        long from,
        long to,
        Consumer<List<Block>> onBlocks,
        Consumer<Failure> onFailure,
        Runnable onProgress) {
    /** That second, in heartbeats. */
    static final int MOST_BEATS = 10;

    /** Blocks that take fewer heartbeats are not slow. */
    static final int SLOW_BEATS = 5;
}
