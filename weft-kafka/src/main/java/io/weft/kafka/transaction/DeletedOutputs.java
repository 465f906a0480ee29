package io.weft.kafka.transaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.Gateway;
import io.weft.client.Weft;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.transaction.ProducerMessages.Claim;
import io.weft.protocol.transaction.ProducerMessages.ListProducers;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Brings back the deleted topics that a transaction has records for and wants to add more to. Their deletion waits for it, and its client
 * would only repeat its request, without asking for them to be created.
 */
final class DeletedOutputs {
    private DeletedOutputs() {}

    /** It never fails, since the client asks again. */
    static CompletableFuture<?> askFor(Weft weft, Claim producer, String owner, Set<String> unknown) {
        if (unknown.isEmpty()) {
            return completedFuture(null);
        }
        return Gateway.ask(weft, new ListProducers(Buckets.ofName(producer.name()), producer.name(), true, ""))
                .thenCompose(page -> {
                    List<String> written = page.producers().stream()
                            .filter(listed -> listed.claim().equals(producer))
                            .flatMap(listed -> listed.streams().stream())
                            .filter(stream -> stream.staged() > 0)
                            .map(stream -> stream.partition().split("/", 2)[0])
                            .filter(unknown::contains)
                            .distinct()
                            .toList();
                    return weft.admin().topics().use(written, owner);
                })
                .handle((done, thrown) -> null);
    }
}
