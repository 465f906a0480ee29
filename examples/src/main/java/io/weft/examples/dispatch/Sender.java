package io.weft.examples.dispatch;

import io.weft.client.OutcomeUnknownException;
import io.weft.client.Publisher;
import io.weft.client.PublisherBuilder;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** A publisher ends at an unknown outcome, as in a long outage. A service outlives that, so this opens another. */
final class Sender {
    private final PublisherBuilder builder;
    private Publisher publisher;
    private AtomicBoolean ended = new AtomicBoolean();

    Sender(PublisherBuilder builder) {
        this.builder = builder;
        this.publisher = builder.open();
    }

    /** Throws if it needs a new publisher and the cluster is still away. The next call tries again. */
    synchronized CompletableFuture<Long> publish(String topic, byte[] value) {
        if (ended.get()) {
            publisher.closeAsync();
            publisher = builder.open();
            ended = new AtomicBoolean();
        }
        AtomicBoolean thisOneEnded = ended;
        return publisher.publish(topic, value).whenComplete((position, failure) -> {
            if (failure instanceof OutcomeUnknownException) {
                thisOneEnded.set(true);
            }
        });
    }
}
