package io.weft.node.http;

import io.weft.client.Gateway;
import io.weft.client.Weft;
import io.weft.client.publish.RelaySender;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.publish.OpenWithRepeats;
import io.weft.protocol.wire.Failure;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens publishers' names, and makes sure that a session is its caller's. They are the same names as in the Java client. */
final class NamedPublishers {
    private static final int MOST_CHECKS = 4096;

    private final Loop loop;
    private final Supplier<Weft> weft;
    private final UserClients clients;

    /** An identity never changes its owner. Beyond the bound, the one that was used longest ago is checked again. */
    private final Map<Claim, CompletableFuture<?>> checks = new LinkedHashMap<>(16, 0.75f, true);

    private @Nullable RelaySender sender;

    private record Claim(long user, long publisher) {}

    NamedPublishers(Loop loop, Supplier<Weft> weft, UserClients clients) {
        this.loop = loop;
        this.weft = weft;
        this.clients = clients;
    }

    CompletableFuture<String> open(Principal caller, String name, boolean acceptsRepeats, Exchange exchange) {
        checkName(name);
        long nonce = IdempotencyKey.of(exchange.request().headers())
                .map(IdempotencyKey::nonce)
                .orElseGet(loop.random()::nextLong);
        return clients.call(
                        caller, client -> Gateway.openName(client, name, nonce, acceptsRepeats, exchange::isAwaited))
                .handle((opened, thrown) -> {
                    if (thrown != null) {
                        throw notOpened(thrown);
                    }
                    PublisherSession session = new PublisherSession(opened.publisher(), opened.ordered());
                    return "{\"session\":\"" + session.text() + "\",\"count\":" + session.count() + "}";
                });
    }

    /** Readers see a publisher's identity, so knowing one proves nothing. */
    CompletableFuture<?> checkOwner(Principal caller, long publisher) {
        Claim claim = new Claim(caller.id(), publisher);
        CompletableFuture<?> known = checks.get(claim);
        if (known != null && !known.isCompletedExceptionally()) {
            return known;
        }
        CompletableFuture<?> check = clients.call(caller, client -> Gateway.checkOwner(client, publisher))
                .exceptionallyAsync(
                        thrown -> {
                            throw ApiException.codeOf(thrown) == Failure.Code.FENCED
                                    ? fenced()
                                    : ApiException.of(thrown);
                        },
                        loop);
        checks.put(claim, check);
        if (checks.size() > MOST_CHECKS) {
            checks.remove(checks.keySet().iterator().next());
        }
        return check;
    }

    RelaySender sender() {
        if (sender == null) {
            sender = Gateway.newRelaySender(weft.get());
        }
        return sender;
    }

    /** Batches that are early must not keep out the ones that they wait for. Their shards go on holding them. */
    void makeRoom() {
        loop.execute(() -> {
            if (sender != null) {
                sender.endHeld();
            }
        });
    }

    static ApiException fenced() {
        return Problem.FENCED.because(
                "this session has ended, since its name was opened again or deleted: stop publishing."
                        + " The next session's count says which batches are stored");
    }

    private static void checkName(String name) {
        if (name.isEmpty() || name.length() > OpenPublisher.MAX_NAME_CHARS) {
            throw Problem.INVALID.because(
                    "a publisher's name has 1 to " + OpenPublisher.MAX_NAME_CHARS + " characters");
        } else if (OpenPublisher.isReserved(name)) {
            throw Problem.DENIED.because("that name is Weft's own: use another");
        }
    }

    private static ApiException notOpened(Throwable thrown) {
        return OpenWithRepeats.NEEDED
                        .message()
                        .equals(ApiException.unwrap(thrown).getMessage())
                ? Problem.INVALID.because(
                        "a recovery may have lost this name's count, so to resume could repeat messages:"
                                + " accept that with accept_repeats=true")
                : ApiException.ofChange(thrown);
    }
}
