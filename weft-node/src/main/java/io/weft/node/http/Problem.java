package io.weft.node.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.weft.client.OutcomeUnknownException;
import io.weft.client.WeftException;

/** The kinds of error. In lower case, they are an answer's {@code error}. */
enum Problem {
    INVALID(400),
    UNAUTHENTICATED(401),
    DENIED(403),
    NOT_FOUND(404),
    WRONG_METHOD(405),
    TIMEOUT(408),
    CONFLICT(409),
    FENCED(409),
    TRIMMED(410),
    OTHER_HISTORY(412),
    TOO_LARGE(413),
    WRONG_ENCODING(415),
    KEY_REUSED(422),
    SEQUENCE_USED(422),
    THROTTLED(429),
    INTERNAL(500),
    UNAVAILABLE(503),
    UNKNOWN_OUTCOME(504),
    FULL(507);

    private final int status;

    Problem(int status) {
        this.status = status;
    }

    static Problem of(WeftException failure) {
        return failure instanceof OutcomeUnknownException
                ? UNKNOWN_OUTCOME
                : switch (failure.code()) {
                    case INVALID -> INVALID;
                    case DENIED -> DENIED;
                    case NOT_FOUND -> NOT_FOUND;
                    case TRIMMED -> TRIMMED;
                    case FULL -> FULL;
                    case UNREACHABLE, UNAVAILABLE, FENCED, OTHER_HISTORY -> UNAVAILABLE;
                };
    }

    HttpResponseStatus status() {
        return HttpResponseStatus.valueOf(status);
    }

    ApiException because(String message) {
        return at(ApiException.NOWHERE, message);
    }

    ApiException at(long position, String message) {
        return new ApiException(this, message, position);
    }
}
