package io.weft.node.http;

import io.netty.handler.codec.http.HttpMethod;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.HistoryGate;
import io.weft.protocol.net.Principal;
import java.util.function.Consumer;

/** Takes a request to the {@link MessagesApi}: it checks the head, finds out the caller, and goes on on the API's loop. */
record ApiHandler(MessagesApi api, HistoryGate histories, Callers callers, Handover handover)
        implements Consumer<Exchange> {
    /** Brings a caller's connection to the API's loop and runs a task there, or throws if there is no room for it. */
    interface Handover {
        void move(Exchange exchange, Principal user, Runnable task);
    }

    @Override
    public void accept(Exchange exchange) {
        exchange.attempt(() -> {
            Consumer<Principal> call = api.prepare(exchange);
            exchange.setReading(false);
            callers.identify(exchange)
                    .whenCompleteAsync(
                            (principal, refusal) -> {
                                if (refusal != null) {
                                    exchange.fail(refusal);
                                } else {
                                    exchange.attempt(() -> handover.move(exchange, principal, () -> {
                                        exchange.keepAlive();
                                        guardAnswer(exchange);
                                        call.accept(principal);
                                    }));
                                }
                            },
                            exchange.loop());
        });
    }

    /** No answer may pass for one of another history, or for whole if it is not. */
    private void guardAnswer(Exchange exchange) {
        Query query = new Query(exchange.request().uri());
        HistoryCheck history = new HistoryCheck(histories);
        exchange.keepTo(history);
        history.bind(query, exchange.request().method().equals(HttpMethod.GET));
        if (!query.flag("follow") && !query.flag("bookmark")) {
            exchange.holdIfUnchunked(api.memory(MemoryUse.HTTP_LINES));
        }
    }
}
