package io.weft.core.relay;

/** Where one pull gets its pieces. It makes one demand at a time, whose callback runs in a later task of the pull's loop. */
interface PieceSource {
    void read(PieceRequest request);

    /** The pull has ended. A demand that is open may go unanswered. {@code onFreed} runs once nothing is kept for the pull. */
    void close(Runnable onFreed);
}
