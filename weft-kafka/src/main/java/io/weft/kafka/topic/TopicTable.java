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
import io.weft.protocol.admin.DeleteTopics;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.wire.Failure;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
 * How many partitions each topic has, and its largest batch. Both are stored once, in a reserved group, where they stay
 * until the topic is deleted. A deletion waits for the lease of what is cached here to end. See {@link DeleteTopics}. A topic that Weft's own clients began is shown with the default number,
 * and gets that once a Kafka client uses one of its partitions.
 *
 * <p>{@link #partitions} and the checks are for any thread, and the rest for the control loop. At its limits it refuses new topics.
 */
public final class TopicTable {
    /** The read-only topic that has every message. */
    public static final String WHOLE_LOG = KafkaGroups.WHOLE_LOG;

    public static final String GROUP = KafkaGroups.PARTITION_COUNTS;
    public static final int MAX_PARTITIONS = 4096;

    /** So many fit one request to the cluster, and one change of a group, whatever their names. */
    static final int TOPICS_AT_ONCE = 1000;

    private static final Pattern LIMIT = Pattern.compile(TopicSettings.MAX_BATCH_BYTES + "=(\\d{1,9})");
    private static final int MAX_TOPICS = 10_000;
    private static final int MAX_PARTITIONS_IN_ALL = 200_000;
    private static final Shape ONE_PARTITION = new Shape(1, 0);
    private static final int ATTEMPTS = 10;
    private static final long BACK_OFF_NS = 20_000_000;
    private static final long RENEW_NS = DeleteTopics.LEASE_NS / 5;

    private final Loop loop;
    private final Weft weft;
    private final PartitionRegistrar registrar;
    private final PresumedShapes presumed;
    private final int nodeId;
    private final Supplier<SharedSettings> shared;
    private final Supplier<CompletableFuture<Void>> stored = Futures.shared(this::read);
    private final Supplier<CompletableFuture<List<String>>> published;
    private CompletableFuture<?> lastCreation = completedFuture(null);
    private volatile Map<String, Shape> shapes = Map.of(WHOLE_LOG, ONE_PARTITION);
    /** The entries as they were last read, also those that are being deleted, and their fence. */
    private Map<String, Offset> entries = Map.of();

    /** The traces of deletions: those that are stored, and those of topics seen to go, since none is stored before format 3. */
    private final Set<String> deleted = ConcurrentHashMap.newKeySet();

    private long fence;
    private volatile long leaseEndNs = Long.MIN_VALUE;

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
        this.presumed = new PresumedShapes(weft.log(), this::defaultPartitions);
        this.nodeId = nodeId;
        this.shared = shared;
        this.published = Futures.shared(weft::topicsAsync);
        loop.execute(this::renew);
    }

    Loop loop() {
        return loop;
    }

    /** Whether {@link #resolve} has nothing to do for a topic. */
    public boolean isResolved(String topic) {
        return topic.equals(WHOLE_LOG) || (isLeased() && shapes.containsKey(topic));
    }

    /** 0 for a topic that has not been resolved, or does not exist. */
    public int partitions(String topic) {
        return shape(topic).partitions;
    }

    /** False only if the topic has never been deleted, or before format 3 and this listener's start. */
    public boolean mayHaveBeenDeleted(String topic) {
        return deleted.contains(KafkaGroups.deletionTrace(topic));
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
        return isLeased()
                ? unfixed(topics).thenCompose(this::createDefault)
                : stored.get().thenCompose(read -> resolve(topics));
    }

    /** The shapes of those of the topics that exist. It fixes none, except by creating one where that is allowed. */
    CompletableFuture<Map<String, Shape>> look(Collection<String> topics, Predicate<String> mayCreate) {
        return unfixed(topics).thenCompose(inLog -> {
            List<String> absent = unknown(topics).stream()
                    .filter(topic -> !inLog.contains(topic) && mayCreate.test(topic))
                    .toList();
            return createDefault(absent)
                    .thenCompose(created -> presumed.of(inLog))
                    .thenApply(others -> shapes(topics, others));
        });
    }

    /** The same for every topic that a principal may see. */
    CompletableFuture<Map<String, Shape>> lookAtAll(Principal principal) {
        return stored.get().thenCompose(read -> published.get()).thenCompose(inLog -> {
            List<String> visible = Stream.concat(shapes.keySet().stream(), inLog.stream())
                    .filter(topic -> maySee(principal, topic))
                    .toList();
            return presumed.of(unknown(visible)).thenApply(others -> shapes(visible, others));
        });
    }

    /** The shapes of the topics that are known here, or are among the others. */
    Map<String, Shape> shapes(Collection<String> topics, Map<String, Shape> others) {
        Map<String, Shape> found = new TreeMap<>();
        topics.stream()
                .filter(topic -> shapes.containsKey(topic) || others.containsKey(topic))
                .forEach(topic -> found.put(
                        topic,
                        entries.containsKey(topic) && isBeingDeleted(topic)
                                ? Shape.of(entries.get(topic))
                                : shapes.getOrDefault(topic, others.getOrDefault(topic, Shape.ABSENT))));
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

    boolean isBeingDeleted(String topic) {
        return entries.containsKey(topic)
                && KafkaGroups.hasDeletionMark(entries.get(topic).note());
    }

    CompletableFuture<?> refresh() {
        return stored.get();
    }

    /** Returns the topics that this call created. Each of the others existed already, is being deleted, or is beyond the limits. */
    CompletableFuture<Set<String>> create(Map<String, Shape> wanted) {
        return create(wanted, false);
    }

    /** Also takes back their deletion, if that is under way. Afterwards the table is as fresh as this call. */
    CompletableFuture<Set<String>> revive(Map<String, Shape> wanted) {
        return create(wanted, true);
    }

    private CompletableFuture<Set<String>> create(Map<String, Shape> wanted, boolean revives) {
        if (wanted.isEmpty()) {
            return completedFuture(Set.of());
        }
        CompletableFuture<Set<String>> created =
                lastCreation.handle((done, thrown) -> wanted).thenCompose(topics -> createInPieces(topics, revives));
        lastCreation = created;
        return created.copy();
    }

    private CompletableFuture<Set<String>> createInPieces(Map<String, Shape> wanted, boolean revives) {
        return attempt(wanted, revives, 1).thenCompose(first -> {
            if (first.size() < TOPICS_AT_ONCE) {
                return completedFuture(first);
            }
            Map<String, Shape> rest = new HashMap<>(wanted);
            first.forEach(rest::remove);
            return createInPieces(rest, revives)
                    .thenApply(later ->
                            Stream.concat(first.stream(), later.stream()).collect(Collectors.toSet()));
        });
    }

    private CompletableFuture<Set<String>> createDefault(Collection<String> topics) {
        return presumed.of(topics).thenCompose(wanted -> create(wanted, true));
    }

    private CompletableFuture<Set<String>> attempt(Map<String, Shape> wanted, boolean revives, int attempt) {
        return stored.get()
                .thenCompose(seen -> admissible(wanted, revives, entries).isEmpty()
                        ? completedFuture(Set.<String>of())
                        : FencedOffsets.take(weft.groups(), GROUP, nodeId)
                                .thenCompose(taken -> store(admissible(wanted, revives, taken.offsets()), taken)))
                .exceptionallyCompose(thrown -> {
                    if (Futures.is(thrown, Failure.Code.FULL)) {
                        return completedFuture(Set.of());
                    } else if (!Futures.is(thrown, Failure.Code.FENCED) || attempt == ATTEMPTS) {
                        return failedFuture(thrown);
                    }
                    CompletableFuture<Integer> later = new CompletableFuture<>();
                    loop.schedule(loop.random().nextLong(BACK_OFF_NS * attempt), () -> later.complete(attempt + 1));
                    return later.thenCompose(next -> attempt(wanted, revives, next));
                });
    }

    private CompletableFuture<Set<String>> store(Map<String, Offset> added, FencedOffsets.Taken taken) {
        return taken.register().write(added).thenCompose(done -> stored.get()).thenApply(read -> added.keySet());
    }

    /** One piece at most. A topic that is being deleted may have got a message, so it comes back only as it was. */
    private static Map<String, Offset> admissible(
            Map<String, Shape> wanted, boolean revives, Map<String, Offset> present) {
        Map<String, Offset> added = new HashMap<>();
        long topics = present.keySet().stream()
                .filter(name -> !KafkaGroups.isDeletionTrace(name))
                .count();
        long inAll = present.values().stream().mapToLong(Offset::offset).sum();
        for (Map.Entry<String, Shape> topic : new TreeMap<>(wanted).entrySet()) {
            Offset old = present.get(topic.getKey());
            int partitions = topic.getValue().partitions;
            if (added.size() == TOPICS_AT_ONCE) {
                break;
            } else if (old != null && revives && KafkaGroups.hasDeletionMark(old.note())) {
                added.put(topic.getKey(), new Offset(old.offset(), KafkaGroups.withoutDeletionMark(old.note())));
            } else if (old == null
                    && !topic.getKey().equals(WHOLE_LOG)
                    && topics < MAX_TOPICS
                    && inAll + partitions <= MAX_PARTITIONS_IN_ALL) {
                topics++;
                inAll += partitions;
                added.put(topic.getKey(), topic.getValue().toOffset());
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

    private boolean isLeased() {
        return loop.nowNs() < leaseEndNs;
    }

    /** Every deletion raises the fence, which is cheaper to ask for than the table. */
    private void renew() {
        long askedNs = loop.nowNs();
        weft.groups()
                .fenceAsync(GROUP)
                .thenCompose(now -> now == fence ? completedFuture(null).thenRun(() -> lease(askedNs)) : stored.get())
                .whenComplete((done, thrown) -> loop.schedule(RENEW_NS, this::renew));
    }

    private void lease(long askedNs) {
        leaseEndNs = Math.max(leaseEndNs, askedNs + DeleteTopics.LEASE_NS);
    }

    private CompletableFuture<Void> read() {
        long askedNs = loop.nowNs();
        return FencedOffsets.read(weft.groups(), GROUP).thenAccept(info -> {
            Map<String, Offset> before = entries;
            entries = info.map(GroupInfo::offsets).orElse(Map.of());
            presumed.forget(entries.keySet());
            before.forEach((topic, entry) -> {
                if (!entries.containsKey(topic) || entries.get(topic).offset() != entry.offset()) {
                    deleted.add(KafkaGroups.deletionTrace(topic));
                }
            });
            entries.keySet().stream().filter(KafkaGroups::isDeletionTrace).forEach(deleted::add);
            fence = info.map(GroupInfo::fence).orElse(0L);
            Map<String, Shape> live = new HashMap<>();
            entries.forEach((topic, entry) -> {
                if (Topics.isValid(topic)
                        && entry.offset() >= 1
                        && entry.offset() <= MAX_PARTITIONS
                        && !isBeingDeleted(topic)) {
                    live.put(topic, Shape.of(entry));
                }
            });
            registrar.set(live);
            live.put(WHOLE_LOG, ONE_PARTITION);
            shapes = live;
            lease(askedNs);
        });
    }
}
