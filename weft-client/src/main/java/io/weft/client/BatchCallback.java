package io.weft.client;

/**
 * Gets one outcome for each batch, or for each part of a {@link MessageBatch#divisible} one, in send order. It runs on one
 * of the client's threads, and must not block.
 */
public interface BatchCallback {
    /** The batch's messages have consecutive positions, starting with this one. */
    void onOrdered(long firstPosition, int messages);

    /** The whole batch was lost, or its outcome is unknown. */
    void onFailed(PublishException failure, int messages);
}
