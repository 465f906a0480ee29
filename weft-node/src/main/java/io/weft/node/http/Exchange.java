package io.weft.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.weft.node.watch.Answer;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.netty.Tls;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * One request and its answer, on the connection's loop. It ends once the request has been read and the answer sent, or with the
 * connection. The rest of a refused body is read and dropped, since closing on unread bytes could destroy the answer.
 */
final class Exchange {
    private static final Duration IDLE = Deadline.PATIENCE.multipliedBy(12);
    private static final String JSON = "application/json";
    private static final String LINES = "application/x-ndjson";
    private static final String CONTENT_POLICY =
            "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:;"
                    + " frame-ancestors 'none'";

    private final Channel channel;
    private final HttpRequest request;
    private final Deadline deadline;
    private final HttpHeaders answerHeaders = new DefaultHttpHeaders();
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private final CompletableFuture<Boolean> superseded = new CompletableFuture<>();
    private final CompletableFuture<Boolean> inputEnded = new CompletableFuture<>();
    private Consumer<HttpContent> bodyReader = content -> {};
    private @Nullable HeldBody held;
    private @Nullable HistoryCheck history;
    private boolean keepAlive;
    private boolean received;
    private State state = State.UNANSWERED;

    private enum State {
        UNANSWERED,
        STREAMING,
        ANSWERED,
        SENT
    }

    Exchange(Channel channel, HttpRequest request, Deadline deadline) {
        this.channel = channel;
        this.request = request;
        this.deadline = deadline;
    }

    Channel channel() {
        return channel;
    }

    HttpRequest request() {
        return request;
    }

    /** Behind a proxy it is the proxy's. */
    String clientHost() {
        return channel.remoteAddress() instanceof InetSocketAddress socket ? socket.getHostString() : "";
    }

    Loop loop() {
        return deadline.loop();
    }

    Deadline deadline() {
        return deadline;
    }

    HttpHeaders answerHeaders() {
        return answerHeaders;
    }

    @Nullable
    SSLSession tls() {
        return Tls.sessionOf(channel);
    }

    /** The answer names that history, and each further step checks it first. */
    void keepTo(HistoryCheck check) {
        history = check;
    }

    /** Lets the connection take another request, if the client wants that. */
    void keepAlive() {
        keepAlive = HttpUtil.isKeepAlive(request);
    }

    void closeAfterwards() {
        HttpUtil.setKeepAlive(request, false);
        keepAlive = false;
    }

    /** Closes the connection at once. TLS would wait to say goodbye. */
    void abort() {
        channel.pipeline().firstContext().close();
    }

    void setReading(boolean reading) {
        channel.config().setAutoRead(reading);
    }

    void onBody(Consumer<HttpContent> reader) {
        bodyReader = reader;
    }

    void receive(HttpObject part) {
        boolean malformed = part.decoderResult().isFailure();
        if (malformed) {
            onBodyBroken();
        } else if (part instanceof LastHttpContent) {
            received = true;
            endIfDone();
        }
        if (part instanceof HttpContent content) {
            attempt(() -> bodyReader.accept(content));
        }
    }

    void onInputEnded() {
        closeAfterwards();
        if (!received) {
            onBodyBroken();
        }
        inputEnded.complete(true);
    }

    /** For an answer without an end. A client that has only stopped sending cannot be told from one that has gone. */
    void closeWithInput() {
        inputEnded.thenRun(channel::close);
    }

    /** Asks for the body, if the client waits for that. */
    void inviteBody() {
        if (HttpUtil.is100ContinueExpected(request)) {
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private void onBodyBroken() {
        closeAfterwards();
        fail(Problem.INVALID.because("the body is cut short, or its chunks are malformed"));
        received = true;
        endIfDone();
    }

    /** Runs a step unless the answer is settled, and answers with whatever it throws. */
    void attempt(Runnable step) {
        try {
            if (isOpen()) {
                if (history != null) {
                    history.check();
                }
                step.run();
            }
        } catch (RuntimeException e) {
            fail(e);
        } catch (LinkageError e) {
            fail(Problem.UNAVAILABLE.because("this node cannot load a library (" + e + "): ask another node"));
        }
    }

    /** A stream gets the error as its last line, and then no last chunk, so that no client takes it for complete. */
    void fail(Throwable thrown) {
        if (!isOpen()) {
            return;
        }
        ApiException error = ApiException.of(thrown);
        if (state == State.STREAMING) {
            closeAfterwards();
            finish(new DefaultHttpContent(Unpooled.wrappedBuffer(error.toJson())));
        } else {
            answer(new Answer(error.status(), JSON, error.toJson()));
        }
    }

    private void answerJson(String json) {
        answer(new Answer(HttpResponseStatus.OK, JSON, (json + "\n").getBytes(UTF_8)));
    }

    /** Answers with the JSON, or with the failure. */
    void answerWhenDone(CompletableFuture<String> json) {
        json.whenCompleteAsync(
                (text, thrown) -> {
                    if (thrown == null) {
                        answerJson(text);
                    } else {
                        fail(thrown);
                    }
                },
                loop());
    }

    void answer(Answer answer) {
        if (isOpen()) {
            keepAlive &= received;
            if (answer.status().code() >= HttpResponseStatus.BAD_REQUEST.code()) {
                // A proxy's own errors can look the same, and say nothing of what was stored.
                answerHeaders.set("weft-error", true);
            }
            answerHeaders.setInt(HttpHeaderNames.CONTENT_LENGTH, answer.body().length);
            channel.write(head(answer.status(), answer.type()));
            finish(new DefaultLastHttpContent(Unpooled.wrappedBuffer(answer.body())));
        }
    }

    /** For a stream whose lines do not show where it ends. */
    void holdIfUnchunked(MemoryShare memory) {
        if (request.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
            held = new HeldBody(memory);
            whenEnded(held::free);
        }
    }

    /** Until then, an error gets a status of its own. */
    void beginStream() {
        if (state != State.UNANSWERED) {
            return;
        }
        state = State.STREAMING;
        if (request.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
            closeAfterwards();
        } else {
            answerHeaders.set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
        }
        if (held == null) {
            channel.writeAndFlush(head(HttpResponseStatus.OK, LINES));
        }
    }

    ChannelFuture stream(ByteBuf bytes) {
        beginStream();
        if (held == null) {
            return channel.writeAndFlush(new DefaultHttpContent(bytes));
        }
        try {
            held.add(bytes);
        } catch (ApiException refusal) {
            held = null;
            state = State.UNANSWERED;
            answerHeaders.remove("weft-end");
            fail(refusal);
        }
        return channel.newSucceededFuture();
    }

    void endStream() {
        beginStream();
        attempt(() -> finish(LastHttpContent.EMPTY_LAST_CONTENT));
    }

    /** Any thread may call it. */
    void whenEnded(Runnable task) {
        ended.thenRun(task);
    }

    /** Runs a task once the connection has closed, or has gone on to another request. Any thread may call it. */
    void whenSuperseded(Runnable task) {
        superseded.thenRun(task);
    }

    void supersede() {
        end();
        superseded.complete(true);
    }

    boolean isUnanswered() {
        return state == State.UNANSWERED;
    }

    /** False once the client may have gone. */
    boolean isAwaited() {
        return isOpen() && !inputEnded.isDone();
    }

    boolean hasEnded() {
        return ended.isDone();
    }

    private void end() {
        bodyReader = content -> {};
        ended.complete(true);
    }

    private boolean isOpen() {
        return !hasEnded() && (state == State.UNANSWERED || state == State.STREAMING);
    }

    private HttpResponse head(HttpResponseStatus status, String type) {
        answerHeaders
                .set(HttpHeaderNames.CONTENT_TYPE, type)
                .set(HttpHeaderNames.CONNECTION, keepAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE)
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_POLICY)
                .set("x-content-type-options", "nosniff");
        if (history != null && history.history().isKnown()) {
            answerHeaders.set("weft-history", history.history().toString());
        }
        if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
            answerHeaders.set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Weft\"");
        } else if (status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)
                || status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)) {
            answerHeaders.setInt(HttpHeaderNames.RETRY_AFTER, 1);
        }
        return new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, answerHeaders);
    }

    private void finish(HttpContent last) {
        if (held != null) {
            ByteBuf lines = held.whole();
            int missing = last instanceof LastHttpContent ? 0 : 1;
            answerHeaders.setInt(
                    HttpHeaderNames.CONTENT_LENGTH,
                    lines.readableBytes() + last.content().readableBytes() + missing);
            channel.write(head(HttpResponseStatus.OK, LINES));
            channel.write(new DefaultHttpContent(lines));
        }
        state = State.ANSWERED;
        deadline.closeAfter(Deadline.PATIENCE);
        setReading(true);
        channel.writeAndFlush(last).addListener(written -> {
            state = State.SENT;
            keepAlive &= written.isSuccess();
            endIfDone();
        });
    }

    private void endIfDone() {
        if (received && state == State.SENT) {
            if (keepAlive) {
                deadline.closeAfter(IDLE);
                end();
            } else {
                channel.close();
            }
        }
    }
}
