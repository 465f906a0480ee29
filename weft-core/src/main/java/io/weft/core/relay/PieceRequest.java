package io.weft.core.relay;

import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.function.Consumer;

/**
 * A pull's request to its source, for what follows a position. One callback runs, on the source's loop and within a
 * second. {@code onPieces} takes over pieces that begin at the position and follow one another, or none.
 * Until then {@code onProgress} hears at each heartbeat that they are on their way to this server, though slowly.
 */
record PieceRequest(
        long from, long to, Consumer<List<Piece>> onPieces, Consumer<Failure> onFailure, Runnable onProgress) {
    /** That second, in heartbeats. */
    static final int MOST_BEATS = 10;

    /** Pieces that take fewer heartbeats are not slow. */
    static final int SLOW_BEATS = 5;
}
