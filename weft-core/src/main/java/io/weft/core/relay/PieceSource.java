package io.weft.core.relay;

/** Where a pull gets its pieces. It makes one demand at a time. */
interface PieceSource {
    void read(Demand demand);

    /** The pull has ended. A demand that is open may go unanswered. */
    default void close() {}
}
