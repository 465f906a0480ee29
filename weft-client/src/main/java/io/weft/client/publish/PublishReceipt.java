package io.weft.client.publish;

import io.weft.protocol.wire.Failure;

/** Gets the one outcome of a message or a batch, on its publisher's loop. */
public interface PublishReceipt {
    void onOrdered(long firstPosition, int messages);

    /** Unless the messages are {@code lost}, their outcome is unknown. */
    void onFailed(Failure cause, boolean lost, int messages);

    /** Whether the batch may be split. Each part's outcome is then told by itself, in order. */
    default boolean isDivisible() {
        return false;
    }
}
