package io.weft.cli.pipe;

/** Publishes the lines of the input. */
interface LineTaker extends Lines.Sink {
    /** Whether no later line can be acknowledged. */
    boolean hasStopped();

    /** Sends the lines that have been gathered, if it gathers any. */
    default void send() {}

    /** The input has ended. */
    default void finish() {}

    /** All outcomes are in, and some line was not acknowledged. */
    default void onFailed() {}
}
