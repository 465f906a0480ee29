package io.weft.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.weft.client.TrimmedException;
import io.weft.client.WeftException;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.wire.Failure;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An error as the API's callers are told it. */
final class ApiException extends RuntimeException {
    static final long NOWHERE = -1;

    private static final long serialVersionUID = 1;
    private static final Logger LOG = LoggerFactory.getLogger(ApiException.class);

    /** A message may quote the request. */
    private static final int MAX_MESSAGE_CHARS = 600;

    private final Problem problem;
    private final long position;

    /** What a read gives as its {@code from} to go on with all that is kept, or empty. */
    private final String from;

    /** Whether a loss is known to include messages that the read wants. */
    private final boolean isCertain;

    ApiException(Problem problem, String message, long position) {
        this(problem, message, position, "", false);
    }

    private ApiException(Problem problem, String message, long position, String from, boolean isCertain) {
        super(message.substring(0, Math.min(message.length(), MAX_MESSAGE_CHARS)), null, false, false);
        this.problem = problem;
        this.position = position;
        this.from = from;
        this.isCertain = isCertain;
    }

    static ApiException trimmed(TrimmedException loss, long position, long keptFrom) {
        return new ApiException(
                Problem.TRIMMED,
                String.valueOf(loss.getMessage()),
                position,
                ReadRequest.KEPT + keptFrom,
                loss.isCertain());
    }

    static ApiException of(Throwable thrown) {
        Throwable cause = unwrap(thrown);
        String message = String.valueOf(cause.getMessage());
        if (cause instanceof ApiException known) {
            return known;
        } else if (cause instanceof TrimmedException trimmed) {
            return trimmed(trimmed, trimmed.clearPosition(), trimmed.start());
        } else if (cause instanceof WeftException failure) {
            return Problem.of(failure).because(message);
        } else if (cause instanceof IllegalArgumentException) {
            return Problem.INVALID.because(message);
        }
        LOG.warn("Cannot answer an HTTP request", cause);
        return Problem.INTERNAL.because("this failed. The node's log says why");
    }

    /** For a change that the node has made in its caller's name: a fence is the caller's, and without an answer it may have been made. */
    static ApiException ofChange(Throwable thrown) {
        Failure.Code code = codeOf(thrown);
        String message = String.valueOf(unwrap(thrown).getMessage());
        if (code == Failure.Code.UNREACHABLE || code == Failure.Code.UNAVAILABLE) {
            return Problem.UNKNOWN_OUTCOME.because(message);
        }
        return code == Failure.Code.FENCED ? Problem.FENCED.because(message) : of(thrown);
    }

    /** Null unless the client has thrown it. */
    static Failure.@Nullable Code codeOf(Throwable thrown) {
        return unwrap(thrown) instanceof WeftException failure ? failure.code() : null;
    }

    static ApiException noRoom(MemoryShare memory) {
        return Problem.UNAVAILABLE.because(memory.refusal(Failure.Code.UNAVAILABLE, "try again, or use another")
                .message());
    }

    static Throwable unwrap(Throwable thrown) {
        return thrown instanceof CompletionException && thrown.getCause() != null ? thrown.getCause() : thrown;
    }

    boolean is(Problem kind) {
        return problem == kind;
    }

    HttpResponseStatus status() {
        return problem.status();
    }

    /** One line of JSON. */
    byte[] toJson() {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("error", problem.name().toLowerCase(Locale.ROOT))
                .put("message", getMessage());
        if (!from.isEmpty()) {
            json.put("from", from).put("certain", isCertain);
        }
        return ((position == NOWHERE ? json : json.put("position", position)) + "\n").getBytes(UTF_8);
    }
}
