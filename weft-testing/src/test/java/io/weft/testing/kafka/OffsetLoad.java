package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.KafkaPartitions;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.TopicAdmin;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.kafka.common.Futures;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicChange;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.OffsetHistory.Before;
import io.weft.testing.kafka.SimFetching.Connection;
import io.weft.testing.kafka.SimFetching.Fetched;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/**
 * Publishers of both kinds, consumers and tools on a simulated cluster, whose answers go into an {@link OffsetHistory}. Each
 * client has one request at a time, and goes to another listener when that takes too long.
 */
final class OffsetLoad {
    private static final Duration PATIENCE = ofSeconds(2);
    private static final int TIMES = 100_000;

    final OffsetHistory history = new OffsetHistory();

    /** Where each consumer stands in each partition. */
    final List<Map<TopicPartition, Long>> consumers = new ArrayList<>();

    private final SimCluster cluster;
    private final SplittableRandom random;
    private final Weft weft;
    private final List<String> topics;
    private final List<TopicPartition> partitions = new ArrayList<>();
    private final Map<Integer, SimFetching> listeners = new TreeMap<>();
    private final List<Logged> log = new ArrayList<>();
    private final List<Throwable> failures = new ArrayList<>();
    private final Reader witness;
    private boolean writes = true;
    private boolean reads = true;
    private int writing;

    private record Logged(String topic, int partitioning, long position, long timestampMs, String value) {}

    /** The topics must exist, with these numbers of partitions. */
    OffsetLoad(SimCluster cluster, Map<String, Integer> counts) {
        this.cluster = cluster;
        this.random = cluster.world().random().split();
        this.weft = cluster.client("load" + cluster.world().nowNs());
        this.topics = counts.keySet().stream().sorted().toList();
        topics.forEach(topic -> addPartitions(topic, counts.get(topic)));
        witness = cluster.await(weft.reader().openAsync());
        history.onTrimAsked(witness.position()).run();
        reviveListeners();
        follow();
    }

    /** Gives each running node a listener. */
    void reviveListeners() {
        for (int id : cluster.ids()) {
            if (cluster.machine(id).isRunning()
                    && (!listeners.containsKey(id) || !listeners.get(id).isAlive())) {
                listeners.put(id, new SimFetching(cluster, id));
            }
        }
    }

    List<TopicPartition> partitions() {
        return partitions;
    }

    /** Batches of several topics, whose messages fall mostly into the first partition, with times in no order. */
    void startPublisher() {
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        repeat(() -> writes, 40, () -> {
            List<CompletableFuture<?>> sent = new ArrayList<>();
            for (int left = random.nextInt(12); left > 0; left--) {
                String topic = random.nextBoolean() ? "others" : pick(topics);
                int routing = random.nextInt(4) == 0 ? random.nextInt(1000) : 0;
                sent.add(publisher
                        .publish(
                                topic,
                                routing,
                                newTime(),
                                null,
                                List.of(),
                                history.newValue().getBytes(UTF_8))
                        .thenAccept(history::onOrdered));
            }
            return asWrite(CompletableFuture.allOf(sent.toArray(CompletableFuture[]::new)));
        });
    }

    /** An idempotent producer, which sends a batch until it is acknowledged, and now and then once more. */
    void startProducer(long id, TopicPartition partition, List<SimListener.Connection> connections) {
        AtomicInteger sequence = new AtomicInteger();
        repeat(() -> writes, 60, () -> {
            List<String> values = Stream.generate(history::newValue)
                    .limit(1 + random.nextInt(4))
                    .toList();
            SimpleRecord[] records = values.stream()
                    .map(value -> new SimpleRecord(
                            newTime(), random.nextBoolean() ? null : value.getBytes(UTF_8), value.getBytes(UTF_8)))
                    .toArray(SimpleRecord[]::new);
            MemoryRecords batch = MemoryRecords.withIdempotentRecords(
                    Compression.NONE, id, (short) 0, sequence.getAndAdd(values.size()), records);
            AtomicBoolean isDue = new AtomicBoolean(true);
            return asWrite(repeat(
                    isDue::get,
                    20,
                    () -> inTime(pick(connections).appendAsync(partition.topic(), partition.partition(), batch))
                            .thenAccept(outcome -> {
                                if (outcome.orElse(Errors.REQUEST_TIMED_OUT) instanceof Long offset) {
                                    history.onProduced(partition, values, offset);
                                    isDue.set(random.nextInt(5) == 0);
                                }
                            })));
        });
    }

    /** It reads every partition, from the given offsets or else from 0, and goes to the earliest when it is out of range. */
    void startConsumer(Map<TopicPartition, Long> from, int mostPauseMs) {
        Map<TopicPartition, Long> offsets = new LinkedHashMap<>();
        consumers.add(offsets);
        AtomicReference<Connection> connection = new AtomicReference<>(connect());
        repeat(() -> reads, mostPauseMs, () -> {
            partitions.forEach(partition -> offsets.putIfAbsent(partition, from.getOrDefault(partition, 0L)));
            List<Before> before = offsets.keySet().stream().map(history::before).toList();
            return inTime(connection.get().fetch(offsets, 1 << random.nextInt(4, 14), random.nextInt(300)))
                    .thenCompose(answer -> {
                        if (answer.isEmpty() || random.nextInt(20) == 0) {
                            connection.set(connect());
                        }
                        List<Fetched> all = answer.orElse(List.of());
                        return CompletableFuture.allOf(IntStream.range(0, all.size())
                                .mapToObj(i -> consume(before.get(i), all.get(i), offsets))
                                .toArray(CompletableFuture[]::new));
                    });
        });
    }

    private CompletableFuture<?> consume(Before before, Fetched fetched, Map<TopicPartition, Long> offsets) {
        history.onFetched(before, fetched);
        if (fetched.error() == Errors.OFFSET_OUT_OF_RANGE) {
            return list(fetched.partition(), ListOffsetsRequest.EARLIEST_TIMESTAMP)
                    .thenAccept(earliest -> earliest.ifPresent(offset -> offsets.put(fetched.partition(), offset)));
        }
        offsets.put(fetched.partition(), fetched.error() == Errors.NONE ? fetched.next() : fetched.from());
        return completedFuture(null);
    }

    /** Asks for offsets of all kinds. */
    void startTool() {
        repeat(
                () -> reads,
                20,
                () -> list(
                        pick(partitions),
                        random.nextInt(4) == 0 ? newTime() - random.nextInt(TIMES) / 2 : -1 - random.nextInt(3)));
    }

    /** Empty if there was no answer. */
    CompletableFuture<Optional<Long>> list(TopicPartition partition, long timestamp) {
        Before before = history.before(partition);
        return inTime(connect().list(partition, timestamp))
                .thenApply(answer -> answer.filter(row -> row.errorCode() == 0).map(row -> {
                    if (timestamp == ListOffsetsRequest.LATEST_TIMESTAMP) {
                        history.onLatest(before, row.offset());
                    } else if (timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
                        history.onEarliest(before, row.offset());
                    } else if (timestamp == ListOffsetsRequest.MAX_TIMESTAMP) {
                        history.onLatestTime(before, row.offset(), row.timestamp());
                    } else {
                        history.onTime(before, timestamp, row.offset(), row.timestamp());
                    }
                    return row.offset();
                }));
    }

    /** Asks for a trim, a partition's floor or more partitions, and does not wait. */
    void administer() {
        long position = random.nextLong(witness.position() + 1);
        TopicPartition partition = pick(partitions);
        TopicAdmin admin = weft.admin().topics();
        switch (random.nextInt(3)) {
            case 0 -> weft.admin().trim(position).thenRun(history.onTrimAsked(position));
            case 1 -> {
                Runnable onDone = history.onFloorAsked(partition, position);
                long[] floors = new long[partition.partition() + 1];
                floors[partition.partition()] = position;
                admin.records(List.of(partition.topic()))
                        .thenCompose(found -> admin.change(
                                List.of(new TopicChange.RaiseFloors(
                                        partition.topic(), found.get(0).created(), 0, floors)),
                                false))
                        .thenAccept(refused -> (refused.isEmpty() ? onDone : (Runnable) () -> {}).run());
            }
            default -> {
                int count = 1
                        + (int) partitions.stream()
                                .filter(other -> other.topic().equals(partition.topic()))
                                .count();
                admin.setPartitions(partition.topic(), count).thenRun(() -> addPartitions(partition.topic(), count));
            }
        }
    }

    /** Stops the writers, and adds all that they wrote to a model. Then it stops the others, once every consumer has read all. */
    OffsetModel finish(Supplier<OffsetModel> empty) {
        writes = false;
        await("the writers have ended", () -> writing == 0);
        long end = cluster.await(weft.log().boundsAsync()).end();
        await("the whole log is read", () -> witness.position() >= end);
        OffsetModel model = empty.get();
        for (Topic topic : cluster.await(weft.admin().topics().records(topics))) {
            log.stream().filter(logged -> logged.topic.equals(topic.name())).forEach(logged -> {
                int count = topic.spans().stream()
                        .filter(span -> span.from() <= logged.position)
                        .mapToInt(Topic.Span::partitions)
                        .max()
                        .orElseThrow();
                model.add(
                        new TopicPartition(topic.name(), logged.partitioning % count),
                        logged.position,
                        logged.timestampMs,
                        logged.value);
            });
        }
        history.check(model);
        await(
                "the consumers have read all",
                () -> consumers.stream()
                        .allMatch(offsets -> partitions.stream()
                                .allMatch(partition ->
                                        offsets.getOrDefault(partition, -1L) >= model.afterLast(partition, end))));
        reads = false;
        history.check(model);
        return model;
    }

    private void await(String what, BooleanSupplier condition) {
        for (int step = 0; !condition.getAsBoolean() && failures.isEmpty(); step++) {
            assertThat(step)
                    .as("seed %d: waiting until %s", cluster.world().seed(), what)
                    .isLessThan(1200);
            cluster.world().run(ofMillis(100));
        }
        if (!failures.isEmpty()) {
            throw new AssertionError("seed " + cluster.world().seed(), failures.get(0));
        }
    }

    private void addPartitions(String topic, int count) {
        IntStream.range(0, count)
                .mapToObj(index -> new TopicPartition(topic, index))
                .filter(partition -> !partitions.contains(partition))
                .forEach(partitions::add);
    }

    private void follow() {
        repeat(() -> reads, 10, () -> {
            witness.poll(Duration.ZERO, message -> {
                history.onOrdered(message.position());
                log.add(new Logged(
                        message.topic(),
                        KafkaPartitions.partitioning(message),
                        message.position(),
                        message.timestamp(),
                        new String(message.toMessage().value(), UTF_8)));
            });
            return completedFuture(null);
        });
    }

    private Connection connect() {
        return pick(List.copyOf(listeners.values())).connect();
    }

    /** Times rise by and large, and many records share one. */
    private long newTime() {
        return TIMES + (witness.position() + random.nextInt(300)) / 8;
    }

    private CompletableFuture<?> asWrite(CompletableFuture<?> write) {
        writing++;
        return write.whenComplete((done, thrown) -> writing--);
    }

    /** Empty if the answer is late, or the listener would have closed the connection since the cluster did not answer. */
    private <T> CompletableFuture<Optional<T>> inTime(CompletableFuture<T> request) {
        CompletableFuture<Optional<T>> answer = new CompletableFuture<>();
        cluster.world().after(PATIENCE, () -> answer.complete(Optional.empty()));
        request.whenComplete((value, thrown) -> {
            if (thrown != null
                    && !(Futures.cause(thrown) instanceof WeftException
                            || Futures.cause(thrown) instanceof TimeoutException)) {
                failures.add(thrown);
            }
            answer.complete(Optional.ofNullable(value));
        });
        return answer;
    }

    /** Takes one step after another, with pauses, and completes when it is no longer due. */
    private CompletableFuture<Void> repeat(
            BooleanSupplier isDue, int mostPauseMs, Supplier<CompletableFuture<?>> step) {
        CompletableFuture<Void> ended = new CompletableFuture<>();
        repeat(isDue, mostPauseMs, step, ended);
        return ended;
    }

    private void repeat(
            BooleanSupplier isDue,
            int mostPauseMs,
            Supplier<CompletableFuture<?>> step,
            CompletableFuture<Void> ended) {
        cluster.world().after(ofMillis(1 + random.nextInt(mostPauseMs)), () -> {
            if (!isDue.getAsBoolean()) {
                ended.complete(null);
                return;
            }
            step.get().whenComplete((done, thrown) -> {
                if (thrown != null) {
                    failures.add(thrown);
                }
                repeat(isDue, mostPauseMs, step, ended);
            });
        });
    }

    private <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
