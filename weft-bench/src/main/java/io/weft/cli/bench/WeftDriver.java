package io.weft.cli.bench;

import io.weft.cli.check.History;
import io.weft.cli.check.Outcome;
import io.weft.cli.check.Promise;
import io.weft.cli.common.ServerOptions;
import io.weft.client.BatchCallback;
import io.weft.client.LostException;
import io.weft.client.MessageBatch;
import io.weft.client.PublishException;
import io.weft.client.PublishStats;
import io.weft.client.Publisher;
import io.weft.client.PublisherBuilder;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.protocol.batch.Compression;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Drives Weft through its public client, with the client's default settings. */
final class WeftDriver implements Driver {
    private final Weft publishing;
    private final Weft weft;
    private final List<Weft> reading;
    private final AtomicInteger sources = new AtomicInteger();
    private final List<String> topics;
    private final Workload.Api api;
    private final PublisherBuilder publishers;
    private final PublishStats before;
    private final long from;
    private final String useRelays;
    private final int readers;
    private final int lateReaders;
    private final int laggards;
    private final boolean ownsGroups;
    private final @Nullable ServerOptions server;
    private final @Nullable FaultyClient lossy;
    private final AtomicLong nextLossNs = new AtomicLong();
    private final Set<String> groups = ConcurrentHashMap.newKeySet();

    /** The first client publishes, and readers take turns at the others. Those that are to fail get new ones, of the server. */
    WeftDriver(Weft usual, List<Weft> reading, @Nullable ServerOptions server, Workload workload) {
        this.server = server;
        lossy = workload.get(Workload.GAP) > 0 ? newClient(server, true) : null;
        this.publishing = lossy == null ? usual : lossy.weft();
        laggards = workload.laggards();
        ownsGroups = workload.get(Workload.GROUP).isEmpty();
        this.reading = reading;
        this.weft = reading.get(0);
        topics = Mix.topics(workload);
        api = workload.get(Workload.API);
        useRelays = workload.get(Workload.USE_RELAYS);
        readers = workload.get(Workload.READERS);
        lateReaders = workload.get(Workload.LATE_READERS);
        publishers = publishing
                .publisher()
                .ownConnections(workload.get(Workload.OWN_CONNECTIONS))
                .compression(
                        Compression.valueOf(workload.get(Workload.COMPRESSION).toUpperCase(Locale.ROOT)))
                .maxMessageBytes(Math.max(1 << 20, workload.largestBytes() + Integer.BYTES));
        before = publishing.publishStats();
        var bounds = weft.log().bounds();
        from = workload.get(Workload.REPLAY) ? bounds.start() : bounds.end();
    }

    private static FaultyClient newClient(@Nullable ServerOptions server, boolean lossy) {
        if (server == null) {
            throw new IllegalArgumentException("gap and crashing-readers need clients of their own: run weft bench");
        }
        return new FaultyClient(server, lossy);
    }

    @Override
    public void loseNextBatch(long durationNs) {
        nextLossNs.set(durationNs);
    }

    @Override
    public String name() {
        return "weft";
    }

    @Override
    public Set<Promise> waived() {
        return Set.of();
    }

    @Override
    public CompletableFuture<Sender> openSender() {
        return publishers.openAsync().thenApply(api == Workload.Api.BATCH ? BatchSender::new : FutureSender::new);
    }

    @Override
    public Source openSource(Subscription subscription, int member) {
        // A group has a client to itself, unless there are enough for its members to have their own.
        int client = reading.size() == readers ? subscription.index() : sources.getAndIncrement();
        boolean crashes = subscription.index() >= lateReaders && subscription.index() < laggards;
        FaultyClient own = crashes ? newClient(server, false) : null;
        ReaderBuilder builder = (own == null ? reading.get(client % reading.size()) : own.weft())
                .reader()
                .from(from);
        if (subscription.tags() != History.ALL_TAGS) {
            builder.topics(IntStream.range(0, topics.size())
                    .filter(topic -> (subscription.tags() >>> topic % Long.SIZE & 1) != 0)
                    .mapToObj(topics::get)
                    .toArray(String[]::new));
        }
        if (!useRelays.equals("auto")) {
            builder.useRelays(Boolean.parseBoolean(useRelays));
        }
        switch (subscription.kind()) {
            case PLAIN -> {}
            case SHARES -> builder.keyShare(member, subscription.members());
            case GROUP -> builder.group(subscription.name());
            case SHARED -> builder.group(subscription.name()).sharedByKey();
        }
        boolean commits = subscription.kind().commits();
        Reader reader = builder.open();
        if (subscription.index() < lateReaders) {
            // Otherwise it would fetch much of its backlog during the warm-up.
            reader.freeBuffers();
        }
        Source source = new WeftSource(
                reader,
                own,
                commits,
                subscription.kind() == Workload.Read.SHARED && member == 0 ? subscription.name() : "");
        if (commits && ownsGroups) {
            groups.add(subscription.name());
        }
        return source;
    }

    @Override
    public OptionalLong end() {
        return OptionalLong.of(weft.log().bounds().end());
    }

    @Override
    public OptionalDouble heldShare() {
        PublishStats now = publishing.publishStats();
        double batches = Math.max(1, now.batches() - before.batches());
        return OptionalDouble.of((now.heldBatches() - before.heldBatches()) / batches);
    }

    @Override
    public void close() {
        if (lossy != null) {
            lossy.close();
        }
        try {
            groups.forEach(weft.groups()::delete);
        } catch (WeftException e) {
            LoggerFactory.getLogger(Bench.class).warn("groups named bench-* are left behind: {}", e.getMessage());
        }
    }

    private static Outcome outcomeOf(Throwable failure) {
        return failure instanceof LostException ? Outcome.LOST : Outcome.UNKNOWN;
    }

    private final class BatchSender implements Sender {
        private final Publisher publisher;
        private final MessageBatch batch;

        BatchSender(Publisher publisher) {
            this.publisher = publisher;
            batch = publisher.newBatch();
        }

        @Override
        public long touch() {
            return batch.isFull() ? 1 : 0;
        }

        @Override
        public void add(int topic, byte @Nullable [] key, byte[] value, int length) {
            if (lossy != null && nextLossNs.get() > 0) {
                long durationNs = nextLossNs.getAndSet(0);
                if (durationNs > 0) {
                    lossy.lose(Arrays.copyOf(value, Payloads.LABEL_BYTES), durationNs);
                }
            }
            batch.add(topics.get(topic), key, value, 0, length);
        }

        @Override
        public boolean trySend(Answers answers) {
            return publisher.tryPublish(batch, new BatchCallback() {
                @Override
                public void onOrdered(long firstPosition, int messages) {
                    answers.onOutcome(messages, Outcome.ACKNOWLEDGED, firstPosition);
                }

                @Override
                public void onFailed(PublishException failure, int messages) {
                    answers.onOutcome(messages, outcomeOf(failure), -1);
                }
            });
        }

        @Override
        public void close() {
            batch.clear();
            publisher.closeAsync();
        }
    }

    private final class FutureSender implements Sender {
        private record Pending(String topic, byte @Nullable [] key, byte[] value) {}

        private final Publisher publisher;
        private final List<Pending> pending = new ArrayList<>();

        FutureSender(Publisher publisher) {
            this.publisher = publisher;
        }

        @Override
        public void add(int topic, byte @Nullable [] key, byte[] value, int length) {
            pending.add(new Pending(topics.get(topic), key == null ? null : key.clone(), Arrays.copyOf(value, length)));
        }

        @Override
        public boolean trySend(Answers answers) {
            if (!publisher.hasRoom()) {
                return false;
            }
            MessageOutcomes outcomes = new MessageOutcomes(pending.size(), answers);
            for (int i = 0; i < pending.size(); i++) {
                int index = i;
                Pending message = pending.get(i);
                publisher.publish(message.topic, message.key, message.value).whenComplete((position, failure) -> {
                    if (failure == null) {
                        outcomes.set(index, Outcome.ACKNOWLEDGED, position);
                    } else {
                        outcomes.set(index, outcomeOf(failure), -1);
                    }
                });
            }
            pending.clear();
            return true;
        }

        @Override
        public void close() {
            publisher.closeAsync();
        }
    }

    private final class WeftSource implements Source {
        private final Reader reader;
        private final @Nullable FaultyClient own;
        private final boolean commits;
        private final String answersFor;
        private boolean killed;
        private long end = -1;
        private long reached;
        private long lastCommitNs = System.nanoTime();

        /** {@code answersFor} names a group that shares its keys, if this member is to see that all of them are read. */
        WeftSource(Reader reader, @Nullable FaultyClient own, boolean commits, String answersFor) {
            this.own = own;
            this.answersFor = answersFor;
            this.reader = reader;
            this.commits = commits;
        }

        @Override
        public long from() {
            return from;
        }

        @Override
        public void poll(Duration timeout, Deliveries deliveries) {
            try {
                reader.poll(
                        timeout,
                        message -> deliveries.onMessage(
                                message.position(), message.topic(), message.key(), message.value()));
            } catch (TrimmedException e) {
                deliveries.onTrimmed(e.start() - reader.position(), e.start());
                reader.seek(e.start());
            }
            if (commits && System.nanoTime() - lastCommitNs > COMMIT_EVERY_NS) {
                lastCommitNs = System.nanoTime();
                reader.commitAsync(); // One that is refused in a rebalance only means that messages come again.
            }
        }

        @Override
        public long position() {
            return reader.isActive() ? reader.position() : from;
        }

        @Override
        public long behind() {
            if (end < 0) {
                end = weft.log().bounds().end();
            }
            reached = position();
            if (reached >= end && !answersFor.isEmpty()) {
                // Keys that are on their way from one member to another show in no member's position.
                reached = weft.groups().describe(answersFor).position().orElse(from);
            }
            return Math.max(0, end - reached);
        }

        @Override
        public long end() {
            return end;
        }

        @Override
        public void crash() {
            Objects.requireNonNull(own).kill();
            killed = true;
        }

        @Override
        public void close() {
            if (killed) {
                return;
            }
            if (commits && reached < end && (reader.isActive() || !answersFor.isEmpty())) {
                LoggerFactory.getLogger(Bench.class)
                        .warn(
                                "a member with {} slots ends at {}, and has reached {} with its group, of {}",
                                reader.slots().size(),
                                reader.position(),
                                reached,
                                end);
            }
            if (commits) {
                reader.commitAsync(); // Or members that close a moment later would get these messages again.
            }
            reader.close();
            if (own != null) {
                own.close();
            }
        }
    }
}
