package io.weft.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.kafka.common.Caller;
import io.weft.kafka.fetch.EpochEnds;
import io.weft.kafka.fetch.FetchHandler;
import io.weft.kafka.fetch.OffsetFinder;
import io.weft.kafka.produce.Producer;
import io.weft.kafka.transaction.TransactionSession;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractRequest;
import org.jspecify.annotations.Nullable;

/** Hands one connection's requests, other than logins and produce requests, to whatever answers them. It has one at a time. */
final class Dispatcher {
    private final Lane lane;
    private final LateChanges lateChanges;
    private final Producer producer;
    private final FetchHandler fetchHandler;
    private final TransactionSession transactions;
    private @Nullable CompletableFuture<?> inControl;
    private boolean closed;

    Dispatcher(Lane lane, Peer peer, Producer producer, FetchHandler fetchHandler, Runnable retire) {
        this.lane = lane;
        this.lateChanges = new LateChanges(lane, peer, retire);
        this.producer = producer;
        this.fetchHandler = fetchHandler;
        this.transactions = new TransactionSession(
                lane.loop(),
                lane.producing().weft(),
                lane.control().topics,
                lane.control().listeners,
                lane.control()::hold);
    }

    CompletableFuture<ByteBuf> answer(Caller caller, AbstractRequest request, Function<ApiMessage, ByteBuf> encode) {
        if (request.data() instanceof FetchRequestData fetch) {
            return lane.reads()
                    .within(
                            caller.principal().name(),
                            fetch,
                            () -> closed
                                    ? completedFuture(Unpooled.EMPTY_BUFFER)
                                    : fetchHandler.fetch(caller, fetch, encode),
                            fetchHandler::onDropped);
        } else if (request.data() instanceof ListOffsetsRequestData list) {
            return new OffsetFinder(lane.fetching(), caller).find(list).thenApply(encode);
        } else if (request.data() instanceof OffsetForLeaderEpochRequestData ends) {
            return EpochEnds.find(lane.fetching(), caller.principal(), ends).thenApply(encode);
        }
        CompletableFuture<? extends ApiMessage> ofTransaction = transactions.answer(caller, request.data());
        if (ofTransaction != null) {
            return ofTransaction.thenApply(encode);
        } else if (request.data() instanceof InitProducerIdRequestData init) {
            return producer.newId(caller, init).thenApply(encode);
        }
        int lookupBytes = Apis.lookupBytes(request.apiKey());
        return lateChanges
                .screen(caller, request)
                .thenCompose(timely -> lookupBytes == 0
                        ? askControl(caller, request, encode)
                        : lane.lookups().holding(lookupBytes, () -> askControl(caller, request, encode)));
    }

    boolean waitsForControl() {
        return inControl != null && !inControl.isDone();
    }

    /** Ends the waiting of the request under way. */
    void close() {
        closed = true;
        if (inControl != null) {
            inControl.cancel(false);
        }
        fetchHandler.close();
    }

    private CompletableFuture<ByteBuf> askControl(
            Caller caller, AbstractRequest request, Function<ApiMessage, ByteBuf> encode) {
        if (closed) {
            return completedFuture(Unpooled.EMPTY_BUFFER);
        }
        CompletableFuture<ApiMessage> answer = lane.control().handle(caller, request);
        inControl = answer;
        return lane.after(answer)
                .thenCompose(body -> (Apis.isLarge(body, request.version())
                                ? lane.fetching().unsent().room()
                                : completedFuture(null))
                        .thenApply(room -> encode.apply(body)));
    }
}
