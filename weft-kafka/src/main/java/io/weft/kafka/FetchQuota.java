package io.weft.kafka;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.quota.Throttle;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.message.FetchRequestData;

/** Holds back one lane's fetches while their user's quota is spent. A connection has at most one waiting. */
record FetchQuota(Throttle quotas) {
    /** The request is cut to a turn's size, so that its debt is paid long before a client would time out. */
    CompletableFuture<ByteBuf> within(
            String user, FetchRequestData request, Supplier<CompletableFuture<ByteBuf>> fetch) {
        if (user.isEmpty()) {
            return fetch.get();
        }
        CompletableFuture<Void> turn = new CompletableFuture<>();
        quotas.inTurn(user, () -> turn.complete(null));
        return turn.thenCompose(come -> {
                    request.setMaxBytes((int) Math.min(request.maxBytes(), quotas.turnBytes(user)));
                    return fetch.get();
                })
                .thenApply(response -> {
                    quotas.spend(user, response.readableBytes());
                    return response;
                });
    }
}
