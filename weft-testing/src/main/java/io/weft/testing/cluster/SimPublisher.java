package io.weft.testing.cluster;

import io.weft.cli.check.History;
import io.weft.cli.check.Outcome;
import io.weft.client.BatchCallback;
import io.weft.client.LostException;
import io.weft.client.MessageBatch;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.client.PublisherBuilder;
import io.weft.testing.sim.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A service that publishes and records each outcome. When its publisher ends, a named one resumes where the cluster says,
 * and any other starts again under a new number.
 */
final class SimPublisher {
    private final SimWorld world;
    private final History history;
    private final Supplier<PublisherBuilder> builder;
    private final LongSupplier numbers;
    private final boolean named;
    private final List<Sent> unanswered = new ArrayList<>();
    private final List<Long> waitsNs = new ArrayList<>();
    private @Nullable CompletableFuture<Publisher> opening;
    private @Nullable Publisher publisher;
    private @Nullable Throwable lastFailure;
    private long number;
    private long sequence;
    private long acknowledged;
    private long longestWaitNs;
    long newestAcknowledgedSentNs = Long.MIN_VALUE;

    SimPublisher(
            SimWorld world, History history, Supplier<PublisherBuilder> builder, LongSupplier numbers, boolean named) {
        this.world = world;
        this.history = history;
        this.builder = builder;
        this.numbers = numbers;
        this.named = named;
        this.number = numbers.getAsLong();
    }

    long acknowledged() {
        return acknowledged;
    }

    long takeLongestWaitNs() {
        long waitNs = Math.max(longestWaitNs, isSettled() ? 0 : world.nowNs() - unanswered.get(0).sentNs);
        longestWaitNs = 0;
        return waitNs;
    }

    /** Of the batches that were acknowledged since the last call, and those that wait still. */
    List<Long> takeWaitsNs() {
        List<Long> taken = new ArrayList<>(waitsNs);
        unanswered.forEach(sent -> taken.add(world.nowNs() - sent.sentNs));
        waitsNs.clear();
        return taken;
    }

    boolean isSettled() {
        return unanswered.isEmpty();
    }

    void publish(int messages) {
        Publisher current = publisher == null ? open() : publisher;
        if (current == null) {
            return;
        }
        MessageBatch batch = current.newBatch();
        for (long next = sequence; next < sequence + messages; next++) {
            batch.add(
                    SimPayloads.topic(SimPayloads.tag(number)),
                    SimPayloads.key(number, next),
                    SimPayloads.value(number, next));
        }
        Sent sent = new Sent(current, number, sequence, messages, world.nowNs());
        unanswered.add(sent);
        if (current.tryPublish(batch, sent)) {
            sequence += messages;
        } else {
            unanswered.remove(sent);
        }
    }

    /** The service's process has died, or the run is over. */
    void abandon() {
        List.copyOf(unanswered).forEach(sent -> sent.record(Outcome.UNKNOWN, 0));
        publisher = null;
        opening = null;
    }

    @Override
    public String toString() {
        return "publisher " + number + (named ? " (named)" : "") + " with " + unanswered.size()
                + " unanswered, opening: " + opening + ", last failure: " + lastFailure;
    }

    private @Nullable Publisher open() {
        if (opening == null && isSettled()) {
            opening = (named ? builder.get().name("service-" + number) : builder.get()).openAsync();
        } else if (opening != null && opening.isDone()) {
            lastFailure = opening.handle((opened, failure) -> failure).join();
            publisher = lastFailure == null ? opening.join() : null;
            opening = null;
            if (publisher != null && named) {
                sequence = publisher.orderedBefore();
                history.resumed(number, sequence);
            } else if (publisher != null) {
                history.finished(number);
                number = numbers.getAsLong();
                sequence = 0;
            }
        }
        return publisher;
    }

    private final class Sent implements BatchCallback {
        private final Publisher through;
        private final long by;
        private final long first;
        private final int count;
        private final long sentNs;

        Sent(Publisher through, long by, long first, int count, long sentNs) {
            this.through = through;
            this.by = by;
            this.first = first;
            this.count = count;
            this.sentNs = sentNs;
        }

        @Override
        public void onOrdered(long firstPosition, int messages) {
            acknowledged += messages;
            newestAcknowledgedSentNs = Math.max(newestAcknowledgedSentNs, sentNs);
            longestWaitNs = Math.max(longestWaitNs, world.nowNs() - sentNs);
            waitsNs.add(world.nowNs() - sentNs);
            record(Outcome.ACKNOWLEDGED, firstPosition);
        }

        @Override
        public void onFailed(PublishException failure, int messages) {
            lastFailure = failure;
            boolean lost = failure instanceof LostException;
            record(lost ? Outcome.LOST : Outcome.UNKNOWN, 0);
            if ((named || !lost) && publisher == through) {
                publisher = null;
                through.closeAsync();
            }
        }

        void record(Outcome outcome, long position) {
            if (!unanswered.remove(this)) {
                throw new IllegalStateException("a batch got a second outcome");
            }
            history.published(
                    by, first, count, SimPayloads.tag(by), History.NO_DIGEST, outcome, position, sentNs, world.nowNs());
        }
    }
}
