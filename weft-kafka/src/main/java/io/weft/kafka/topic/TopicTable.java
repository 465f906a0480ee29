package io.weft.kafka.topic;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.client.GroupInfo;
import io.weft.client.GroupInfo.Offset;
import io.weft.client.Weft;
import io.weft.kafka.common.Fresh;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.Register;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.Errors;

/**
 * How many partitions each topic has. A count is stored once, in a reserved group, where it can never
 * change, so it can be cached for good. A topic that Weft's own clients began gets the default when it is first seen.
 *
 * <p>{@link #partitions} is for any thread, and the rest for the control loop. At its limits it refuses new topics.
 */
public final class TopicTable {
    /** The read-only topic that has every message. */
    public static final String WHOLE_LOG = "__weft_log";

    public static final String GROUP = "__weft_partitions";
    public static final int MAX_PARTITIONS = 4096;

    private static final int MAX_TOPICS = 10_000;
    private static final int MAX_PARTITIONS_IN_ALL = 200_000;
    private static final int ATTEMPTS = 10;
    private static final long BACK_OFF_NS = 20_000_000;

    private final Loop loop;
    private final Weft weft;
    private final int nodeId;
    private final Supplier<SharedSettings> shared;
    private final Map<String, Integer> counts = new ConcurrentHashMap<>(Map.of(WHOLE_LOG, 1));
    private final Fresh<Optional<GroupInfo>> stored;
    private final Fresh<List<String>> published;
    private CompletableFuture<?> lastCreation = completedFuture(null);

    public TopicTable(Loop loop, Weft weft, int nodeId, Supplier<SharedSettings> shared) {
        this.loop = loop;
        this.weft = weft;
        this.nodeId = nodeId;
        this.shared = shared;
        this.published = new Fresh<>(weft::topicsAsync);
        this.stored = new Fresh<>(() -> Register.read(weft.groups(), GROUP).thenApply(info -> {
            info.ifPresent(group -> learn(group.offsets()));
            return info;
        }));
    }

    /** 0 for a topic that has not been resolved, or does not exist. */
    public int partitions(String topic) {
        return counts.getOrDefault(topic, 0);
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

    /** Makes {@link #partitions} know those of the topics that exist, and creates others where that is allowed. */
    public CompletableFuture<?> resolve(Collection<String> topics, Predicate<String> mayCreate) {
        if (unknown(topics).isEmpty()) {
            return completedFuture(null);
        }
        return stored.get()
                .thenCompose(read -> unknown(topics).isEmpty()
                        ? completedFuture(null)
                        : published
                                .get()
                                .thenCompose(inLog -> createDefault(unknown(topics).stream()
                                        .filter(mayCreate.or(Set.copyOf(inLog)::contains))
                                        .toList())));
    }

    /** Resolves and names every topic that a principal may see. */
    CompletableFuture<List<String>> all(Principal principal) {
        Predicate<String> visible = topic -> maySee(principal, topic);
        return stored.get()
                .thenCompose(read -> published.get())
                .thenCompose(inLog ->
                        createDefault(unknown(inLog).stream().filter(visible).toList()))
                .thenApply(created ->
                        counts.keySet().stream().filter(visible).sorted().toList());
    }

    CompletableFuture<?> refresh() {
        return stored.get();
    }

    /** Returns the topics that this call created. Each of the others existed already, or is beyond the limits. */
    CompletableFuture<Set<String>> create(Map<String, Integer> wanted) {
        if (wanted.isEmpty()) {
            return completedFuture(Set.of());
        }
        CompletableFuture<Set<String>> created =
                lastCreation.handle((done, thrown) -> wanted).thenCompose(topics -> attempt(topics, 1));
        lastCreation = created;
        return created.copy();
    }

    private CompletableFuture<Set<String>> createDefault(List<String> topics) {
        return create(topics.stream().collect(Collectors.toMap(topic -> topic, topic -> defaultPartitions())));
    }

    private CompletableFuture<Set<String>> attempt(Map<String, Integer> wanted, int attempt) {
        return stored.get()
                .thenCompose(seen -> admissible(wanted).isEmpty()
                        ? completedFuture(Set.<String>of())
                        : Register.take(weft.groups(), GROUP, nodeId).thenCompose(taken -> store(wanted, taken)))
                .exceptionallyCompose(thrown -> {
                    if (!Futures.is(thrown, Failure.Code.FENCED) || attempt == ATTEMPTS) {
                        return failedFuture(thrown);
                    }
                    CompletableFuture<Integer> later = new CompletableFuture<>();
                    loop.schedule(loop.random().nextLong(BACK_OFF_NS * attempt), () -> later.complete(attempt + 1));
                    return later.thenCompose(next -> attempt(wanted, next));
                });
    }

    private CompletableFuture<Set<String>> store(Map<String, Integer> wanted, Register.Taken taken) {
        learn(taken.offsets());
        Map<String, Offset> added = admissible(wanted);
        return taken.register().write(added).thenApply(done -> {
            learn(added);
            return added.keySet();
        });
    }

    private Map<String, Offset> admissible(Map<String, Integer> wanted) {
        Map<String, Offset> added = new HashMap<>();
        long inAll = counts.values().stream().mapToLong(count -> count).sum();
        for (String topic : unknown(wanted.keySet())) {
            int count = wanted.getOrDefault(topic, defaultPartitions());
            if (counts.size() + added.size() <= MAX_TOPICS && inAll + count <= MAX_PARTITIONS_IN_ALL) {
                inAll += count;
                added.put(topic, new Offset(count, ""));
            }
        }
        return added;
    }

    private List<String> unknown(Collection<String> topics) {
        return topics.stream()
                .filter(topic -> Topics.isValid(topic) && !counts.containsKey(topic))
                .distinct()
                .toList();
    }

    private void learn(Map<String, Offset> offsets) {
        offsets.forEach((topic, count) -> {
            if (count.offset() >= 1 && count.offset() <= MAX_PARTITIONS) {
                counts.putIfAbsent(topic, (int) count.offset());
            }
        });
    }
}
