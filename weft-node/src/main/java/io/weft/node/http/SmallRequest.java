package io.weft.node.http;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.weft.protocol.net.Principal;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A request whose body is one short JSON object, or empty. It is so small that it counts as part of its connection. */
final class SmallRequest {
    private static final int MAX_BODY_BYTES = 1 << 10;
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private final Exchange exchange;
    private final Action action;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private @Nullable Principal caller;
    private boolean complete;

    /** Gives the answer's JSON. */
    interface Action {
        CompletableFuture<String> run(Principal caller, JsonNode body);
    }

    SmallRequest(Exchange exchange, Action action) {
        this.exchange = exchange;
        this.action = action;
        checkSize(HttpUtil.getContentLength(exchange.request(), 0L));
        exchange.onBody(this::append);
    }

    void start(Principal principal) {
        caller = principal;
        if (complete) {
            run(principal);
        } else {
            exchange.deadline()
                    .set(Deadline.PATIENCE, () -> exchange.fail(Problem.TIMEOUT.because("the body has not come")));
            exchange.inviteBody();
        }
        exchange.setReading(true);
    }

    private void append(HttpContent content) {
        checkSize((long) body.size() + content.content().readableBytes());
        body.writeBytes(ByteBufUtil.getBytes(content.content()));
        complete = content instanceof LastHttpContent;
        if (complete && caller != null) {
            run(caller);
        }
    }

    private void run(Principal principal) {
        exchange.deadline().clear();
        try {
            JsonNode json = JSON.readTree(body.toString(StandardCharsets.UTF_8));
            if (!json.isObject() && !json.isMissingNode()) {
                throw Problem.INVALID.because("the body must be a JSON object");
            }
            exchange.answerWhenDone(action.run(principal, json));
        } catch (JacksonException e) {
            throw Problem.INVALID.because("the body is not JSON: " + e.getOriginalMessage());
        }
    }

    private static void checkSize(long bytes) {
        if (bytes > MAX_BODY_BYTES) {
            throw Problem.TOO_LARGE.because("the body of this request holds up to 1 KiB");
        }
    }
}
