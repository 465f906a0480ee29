package io.weft.kafka.topic;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.client.GroupInfo;
import io.weft.client.GroupInfo.Offset;
import io.weft.client.KafkaGroups;
import io.weft.client.Weft;
import io.weft.kafka.common.FencedOffsets;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.SharedSettings;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.wire.Failure;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;

/**
 * How many partitions each topic has, and its largest batch. Both are stored once, in a reserved group, where they can
 * never change, so they can be cached for good. A topic that Weft's own clients began is shown with the default number,
 * and gets that once a Kafka client uses one of its partitions.
 *
 * <p>{@link #partitions} and the checks are for any thread, and the rest for the control loop. At its limits it refuses new topics.
 */
public final class TopicTable {
    /** The read-only topic that has every message. */
    public static final String WHOLE_LOG = KafkaGroups.WHOLE_LOG;

    public static final String GROUP = KafkaGroups.PARTITION_COUNTS;
    public static final int MAX_PARTITIONS = 4096;

    private static final Pattern LIMIT = Pattern.compile(TopicSettings.MAX_BATCH_BYTES + "=(\\d{1,9})");
    private static final int MAX_TOPICS = 10_000;
    private static final int MAX_PARTITIONS_IN_ALL = 200_000;
    private static final int ATTEMPTS = 10;
    private static final long BACK_OFF_NS = 20_000_000;

    private final Loop loop;
    private final Weft weft;
    private final PartitionRegistrar registrar;
    private final int nodeId;
    private final Supplier<SharedSettings> shared;
    private final Map<String, Shape> shapes = new ConcurrentHashMap<>(Map.of(WHOLE_LOG, new Shape(1, 0)));
    private final Supplier<CompletableFuture<Optional<GroupInfo>>> stored;
    private final Supplier<CompletableFuture<List<String>>> published;
    private CompletableFuture<?> lastCreation = completedFuture(null);

    /** {@code maxBatchBytes} is 0 if the topic has no limit of its own. */
    record Shape(int partitions, int maxBatchBytes) {
        static final Shape ABSENT = new Shape(0, 0);

        Offset toOffset() {
            return new Offset(
                    partitions, maxBatchBytes == 0 ? "" : TopicSettings.MAX_BATCH_BYTES + "=" + maxBatchBytes);
        }

        static Shape of(Offset stored) {
            Matcher limit = LIMIT.matcher(stored.note());
            return new Shape((int) stored.offset(), limit.find() ? Integer.parseInt(limit.group(1)) : 0);
        }
    }

    public TopicTable(Loop loop, Weft weft, int nodeId, Supplier<SharedSettings> shared) {
        this.loop = loop;
        this.weft = weft;
        this.registrar = new PartitionRegistrar(loop, weft.log());
        this.nodeId = nodeId;
        this.shared = shared;
        this.published = Futures.shared(weft::topicsAsync);
        this.stored =
                Futures.shared(() -> FencedOffsets.read(weft.groups(), GROUP).thenApply(info -> {
                    info.ifPresent(group -> learn(group.offsets()));
                    return info;
                }));
    }

    /** 0 for a topic that has not been resolved, or does not exist. */
    public int partitions(String topic) {
        return shape(topic).partitions;
    }

    Shape shape(String topic) {
        return shapes.getOrDefault(topic, Shape.ABSENT);
    }

    /** As in Kafka, a topic's limit is on the batch as it was sent. */
    public void checkSize(String topic, int batchBytes) {
        int most = shape(topic).maxBatchBytes;
        if (most > 0 && batchBytes > most) {
            throw Errors.MESSAGE_TOO_LARGE.exception(
                    "the batch has " + batchBytes + " bytes, and the topic's max.message.bytes is " + most);
        }
    }

    public int defaultPartitions() {
        return shared.get().defaultPartitions();
    }

    /** Whether a principal may know of a topic. The whole log shows each reader only its own topics. */
    public static boolean maySee(Principal principal, String topic) {
        return topic.equals(WHOLE_LOG) || principal.may(Right.READ, topic) || principal.may(Right.PUBLISH, topic);
    }

    /** Why a partition of a resolved topic cannot be used, if it cannot. */
    public Errors check(Principal principal, Right right, String topic, int partition) {
        if (topic.equals(WHOLE_LOG) && right == Right.PUBLISH) {
            return Errors.INVALID_TOPIC_EXCEPTION;
        } else if (!topic.equals(WHOLE_LOG) && !principal.may(right, topic)) {
            return Errors.TOPIC_AUTHORIZATION_FAILED;
        }
        return partition >= 0 && partition < partitions(topic) ? Errors.NONE : Errors.UNKNOWN_TOPIC_OR_PARTITION;
    }

    /** Makes {@link #partitions} know those of the topics that exist, for a request that uses their partitions. */
    public CompletableFuture<?> resolve(Collection<String> topics) {
        return unfixed(topics).thenCompose(this::createDefault);
    }

    /** The shapes of those of the topics that exist. It fixes none, except by creating one where that is allowed. */
    CompletableFuture<Map<String, Shape>> look(Collection<String> topics, Predicate<String> mayCreate) {
        return unfixed(topics).thenCompose(inLog -> {
            List<String> absent = unknown(topics).stream()
                    .filter(topic -> !inLog.contains(topic) && mayCreate.test(topic))
                    .toList();
            return createDefault(absent).thenApply(created -> shapes(topics, inLog));
        });
    }

    /** The same for every topic that a principal may see. */
    CompletableFuture<Map<String, Shape>> lookAtAll(Principal principal) {
        return stored.get().thenCompose(read -> published.get()).thenApply(inLog -> {
            List<String> visible = Stream.concat(shapes.keySet().stream(), inLog.stream())
                    .filter(topic -> maySee(principal, topic))
                    .toList();
            return shapes(visible, Set.copyOf(inLog));
        });
    }

    /** The shapes of the topics that are known here, or have messages. */
    Map<String, Shape> shapes(Collection<String> topics, Set<String> inLog) {
        Shape byDefault = new Shape(defaultPartitions(), 0);
        Map<String, Shape> found = new TreeMap<>();
        topics.stream()
                .filter(topic -> shapes.containsKey(topic) || inLog.contains(topic))
                .forEach(topic -> found.put(topic, shapes.getOrDefault(topic, byDefault)));
        return found;
    }

    /** Those of the topics that have messages, but no stored shape. */
    private CompletableFuture<Set<String>> unfixed(Collection<String> topics) {
        if (unknown(topics).isEmpty()) {
            return completedFuture(Set.of());
        }
        return stored.get()
                .thenCompose(read -> unknown(topics).isEmpty() ? completedFuture(List.<String>of()) : published.get())
                .thenApply(inLog -> unknown(topics).stream()
                        .filter(Set.copyOf(inLog)::contains)
                        .collect(Collectors.toSet()));
    }

    CompletableFuture<?> refresh() {
        return stored.get();
    }

    /** Returns the topics that this call created. Each of the others existed already, or is beyond the limits. */
    CompletableFuture<Set<String>> create(Map<String, Shape> wanted) {
        if (wanted.isEmpty()) {
            return completedFuture(Set.of());
        }
        CompletableFuture<Set<String>> created =
                lastCreation.handle((done, thrown) -> wanted).thenCompose(topics -> attempt(topics, 1));
        lastCreation = created;
        return created.copy();
    }

    private CompletableFuture<Set<String>> createDefault(Collection<String> topics) {
        return create(
                topics.stream().collect(Collectors.toMap(topic -> topic, topic -> new Shape(defaultPartitions(), 0))));
    }

    private CompletableFuture<Set<String>> attempt(Map<String, Shape> wanted, int attempt) {
        return stored.get()
                .thenCompose(seen -> admissible(wanted).isEmpty()
                        ? completedFuture(Set.<String>of())
                        : FencedOffsets.take(weft.groups(), GROUP, nodeId).thenCompose(taken -> store(wanted, taken)))
                .exceptionallyCompose(thrown -> {
                    if (!Futures.is(thrown, Failure.Code.FENCED) || attempt == ATTEMPTS) {
                        return failedFuture(thrown);
                    }
                    CompletableFuture<Integer> later = new CompletableFuture<>();
                    loop.schedule(loop.random().nextLong(BACK_OFF_NS * attempt), () -> later.complete(attempt + 1));
                    return later.thenCompose(next -> attempt(wanted, next));
                });
    }

    private CompletableFuture<Set<String>> store(Map<String, Shape> wanted, FencedOffsets.Taken taken) {
        learn(taken.offsets());
        Map<String, Offset> added = admissible(wanted);
        return taken.register().write(added).thenApply(done -> {
            learn(added);
            return added.keySet();
        });
    }

    private Map<String, Offset> admissible(Map<String, Shape> wanted) {
        Map<String, Offset> added = new HashMap<>();
        long inAll = shapes.values().stream().mapToLong(Shape::partitions).sum();
        for (String topic : unknown(wanted.keySet())) {
            Shape shape = wanted.getOrDefault(topic, Shape.ABSENT);
            if (shapes.size() + added.size() <= MAX_TOPICS && inAll + shape.partitions <= MAX_PARTITIONS_IN_ALL) {
                inAll += shape.partitions;
                added.put(topic, shape.toOffset());
            }
        }
        return added;
    }

    private List<String> unknown(Collection<String> topics) {
        return topics.stream()
                .filter(topic -> Topics.isValid(topic) && !shapes.containsKey(topic))
                .distinct()
                .toList();
    }

    private void learn(Map<String, Offset> offsets) {
        registrar.add(offsets);
        offsets.forEach((topic, count) -> {
            if (count.offset() >= 1 && count.offset() <= MAX_PARTITIONS) {
                shapes.computeIfAbsent(topic, absent -> Shape.of(count));
            }
        });
    }
}
