package io.weft.client;

import io.weft.protocol.wire.Failure;

/** The outcome of a message that was not given a position. */
public abstract sealed class PublishException extends WeftException permits LostException, OutcomeUnknownException {
    private static final long serialVersionUID = 1;

    PublishException(String outcome, Failure cause) {
        super(cause.code(), outcome + cause.message());
    }

    static PublishException of(Failure cause, boolean lost) {
        return lost ? new LostException(cause) : new OutcomeUnknownException(cause);
    }

    /** The stack would be that of the client's own thread, which says nothing about the message. */
    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
