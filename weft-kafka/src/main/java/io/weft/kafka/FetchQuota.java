package io.weft.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.quota.Throttle;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.message.FetchRequestData;

/** Holds back one lane's fetches while their user's quota is spent. A connection has at most one waiting. */
record FetchQuota(Throttle quotas) {
    /** A response up to this size may wait for the quota. A larger one would keep memory from other users. */
    private static final int HELD_BYTES = 8 << 10;

    /** The request is cut to a turn's size, so that its debt is paid long before a client would time out. */
    CompletableFuture<ByteBuf> within(
            String user, FetchRequestData request, Supplier<CompletableFuture<ByteBuf>> fetch, Runnable onDropped) {
        if (user.isEmpty()) {
            return fetch.get();
        }
        return inTurn(user, () -> {
                    request.setMaxBytes((int) Math.min(request.maxBytes(), quotas.turnBytes(user)));
                    return fetch.get();
                })
                .thenCompose(response -> pay(user, response, onDropped, () -> {
                    request.setMaxWaitMs(0);
                    return fetch.get();
                }));
    }

    /** Others may have spent the quota while this one read or waited for records. It then needs a turn of its own size. */
    private CompletableFuture<ByteBuf> pay(
            String user, ByteBuf response, Runnable onDropped, Supplier<CompletableFuture<ByteBuf>> fetchAgain) {
        int bytes = response.readableBytes();
        if (quotas.spareBytes(user) > 0) {
            return completedFuture(spend(user, response));
        } else if (bytes <= HELD_BYTES) {
            return inTurn(user, () -> completedFuture(spend(user, response)));
        }
        response.release();
        onDropped.run();
        return inTurn(user, () -> {
            quotas.reserve(user, bytes);
            return fetchAgain
                    .get()
                    .whenComplete((again, thrown) -> quotas.reserve(user, -bytes))
                    .thenApply(again -> spend(user, again));
        });
    }

    private ByteBuf spend(String user, ByteBuf response) {
        quotas.spend(user, response.readableBytes());
        return response;
    }

    private CompletableFuture<ByteBuf> inTurn(String user, Supplier<CompletableFuture<ByteBuf>> work) {
        CompletableFuture<Void> turn = new CompletableFuture<>();
        quotas.inTurn(user, () -> turn.complete(null));
        return turn.thenCompose(come -> work.get());
    }
}
