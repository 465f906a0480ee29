package io.weft.cli.common;

import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.netty.Credentials;
import io.weft.protocol.net.netty.Transport;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks named nodes one question, once. Unlike the client, it needs no working cluster and does not wait for one. */
public final class NodeCaller implements AutoCloseable {
    private final Transport transport;
    private final Loop loop;
    private final History expected;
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

    /** Tries each of the comma-separated addresses in turn. The exception gives the first refusal, or else the first failure. */
    public <R> R askAny(String servers, Request<R> request, Duration timeout) throws IOException {
        List<IOException> failures = new ArrayList<>();
        for (String address : servers.split(",")) {
            try {
                return ask(address.strip(), request, timeout);
            } catch (IOException e) {
                failures.add(e);
            }
        }
        throw failures.stream()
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

    private <R> R ask(String address, Request<R> request, Duration timeout) throws IOException {
        CompletableFuture<R> answer = new CompletableFuture<>();
        loop.execute(() -> {
            Session session = Session.connect(loop, new Endpoint(address, Service.FRONT, 0, expected), new Routes());
            answer.whenComplete((reply, failure) -> loop.execute(session::close));
            Consumer<R> onReply = reply -> {
                met = session.peerHistory();
                answer.complete(reply);
            };
            session.call(request, timeout.toNanos(), onReply, failure -> {
                String advice = failure.isPassing() ? ". Check --server, and that the cluster is up" : "";
                String message =
                        failure.message().contains(address) ? failure.message() : address + ": " + failure.message();
                answer.completeExceptionally(
                        failure.code() == Failure.Code.UNREACHABLE
                                ? new ConnectException(message + advice)
                                : new IOException(message + advice));
            });
        });
        try {
            return answer.join();
        } catch (CompletionException e) {
            String message = Output.describe(e);
            throw e.getCause() instanceof ConnectException
                    ? new ConnectException(message)
                    : new IOException(message, e);
        }
    }
}
