package io.weft.node.http;

import io.weft.client.Gateway;
import io.weft.client.Weft;
import io.weft.protocol.net.Principal;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Clients that ask about names and groups as one user. So a user's rights, its share of the limits and what it owns are the same as with the
 * Java client. There is one for each user that has such a request open.
 */
final class UserClients {
    private final Supplier<Weft> nodesOwn;
    private final Supplier<Weft> newClient;
    private final Map<Principal, Lent> lent = new HashMap<>();

    private static final class Lent {
        final Weft client;
        int borrowers;

        Lent(Weft client) {
            this.client = client;
        }
    }

    UserClients(Supplier<Weft> nodesOwn, Supplier<Weft> newClient) {
        this.nodesOwn = nodesOwn;
        this.newClient = newClient;
    }

    /** {@code until} must complete on the API's loop. */
    Weft borrow(Principal user, CompletableFuture<?> until) {
        if (user == Principal.TRUSTED) {
            return nodesOwn.get();
        }
        Lent entry = lent.computeIfAbsent(user, unused -> {
            Weft client = newClient.get();
            Gateway.actFor(client, user);
            return new Lent(client);
        });
        entry.borrowers++;
        until.whenComplete((result, thrown) -> {
            if (--entry.borrowers == 0) {
                lent.remove(user);
                entry.client.closeAsync();
            }
        });
        return entry.client;
    }

    <T> CompletableFuture<T> call(Principal user, Function<Weft, CompletableFuture<T>> call) {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        return CompletableFuture.completedFuture(borrow(user, done))
                .thenCompose(call)
                .whenComplete((result, thrown) -> done.complete(true));
    }
}
