package io.weft.cli.common;

import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.netty.Credentials;
import io.weft.protocol.net.netty.Transport;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks named nodes one question, once. Unlike the client, it needs no working cluster and does not wait for one. */
public final class NodeCaller implements AutoCloseable {
    private final Transport transport;
    private final Loop loop;
    private final History expected;
    private volatile String answeredLast = "";
    private volatile History met = History.NONE;

    public NodeCaller(Credentials credentials) {
        this(credentials, History.NONE);
    }

    public NodeCaller(Credentials credentials, History expected) {
        this.expected = expected;
        transport = new Transport(credentials, Throwable::printStackTrace);
        loop = transport.newLoop("weft-caller");
    }

    static History parseHistory(@Nullable String id) {
        return id == null ? History.NONE : UsageException.checked(() -> History.parse(id));
    }

    /**
     * Asks the comma-separated addresses in turn, beginning with the one that answered last. The next is asked as soon as one has failed
     * or is late, so the request must change nothing. The exception gives the first refusal, or else the first failure.
     */
    public <R> R askAny(String servers, Request<R> request, Duration timeout) throws IOException {
        List<String> addresses = Arrays.stream(servers.split(","))
                .map(String::strip)
                .sorted(Comparator.comparing(address -> !address.equals(answeredLast)))
                .toList();
        CompletableFuture<R> answer = new CompletableFuture<>();
        List<CompletableFuture<IOException>> failures = new ArrayList<>();
        for (int i = 0; i < addresses.size() && !answer.isDone(); i++) {
            CompletableFuture<IOException> failure = ask(addresses.get(i), request, timeout, answer);
            failures.add(failure);
            CompletableFuture.anyOf(answer, failure)
                    .completeOnTimeout(null, Times.SHORT_CALL_NS, TimeUnit.NANOSECONDS)
                    .join();
        }
        CompletableFuture.anyOf(answer, CompletableFuture.allOf(failures.toArray(CompletableFuture[]::new)))
                .join();
        if (answer.isDone()) {
            return answer.join();
        }
        throw failures.stream()
                .map(CompletableFuture::join)
                .min(Comparator.comparing(failure -> failure instanceof ConnectException))
                .orElseGet(() -> new IOException("no server was given. Check --server"));
    }

    /** The history of the node that answered last. */
    public History history() {
        return met;
    }

    @Override
    public void close() {
        transport.close();
    }

    /** Completes the answer if it is the first, or else perhaps the result. */
    private <R> CompletableFuture<IOException> ask(
            String address, Request<R> request, Duration timeout, CompletableFuture<R> answer) {
        CompletableFuture<IOException> failed = new CompletableFuture<>();
        loop.execute(() -> {
            Session session = Session.connect(loop, new Endpoint(address, Service.FRONT, 0, expected), new Routes());
            CompletableFuture.anyOf(answer, failed).thenRun(() -> loop.execute(session::close));
            Consumer<R> onReply = reply -> {
                if (!answer.isDone()) {
                    met = session.peerHistory();
                    answeredLast = address;
                    answer.complete(reply);
                }
            };
            session.call(request, timeout.toNanos(), onReply, failure -> {
                String advice = failure.isPassing() ? ". Check --server, and that the cluster is up" : "";
                String message =
                        failure.message().contains(address) ? failure.message() : address + ": " + failure.message();
                failed.complete(
                        failure.code() == Failure.Code.UNREACHABLE
                                ? new ConnectException(message + advice)
                                : new IOException(message + advice));
            });
        });
        return failed;
    }
}
