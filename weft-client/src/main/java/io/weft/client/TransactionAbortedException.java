package io.weft.client;

import io.weft.protocol.wire.Failure;

/**
 * None of the transaction's messages is in the log or ever will be, and its group's positions have not moved. Its reader goes back, so
 * poll again and begin another.
 */
public final class TransactionAbortedException extends WeftException {
    private static final long serialVersionUID = 1;

    public TransactionAbortedException(Failure cause) {
        super(cause.code(), "the transaction was aborted: " + cause.message());
    }
}
