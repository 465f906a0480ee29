package io.weft.core.broker;

import io.weft.core.cluster.Cluster;
import io.weft.core.host.NodeSettings;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.publish.ListTopics;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The topics that one lane has seen. A new one is registered with the root while its batch goes ahead, so no
 * acknowledgement waits for that. But if the quota could run out meanwhile, the batch waits for the root's answer, so that
 * no topic holds messages without being listed. Once the root has said that the quota is used up, new topics are refused.
 * That answer is good only for a moment, since a node that is paused or cut off misses changes. Then the root is asked again.
 */
final class KnownTopics {
    /** Beyond this many unregistered topics, another is left to be noticed at its next use. */
    private static final int MAX_PENDING = 4096;

    private static final int MOST_AHEAD = 128;

    private static final long RETRY_NS = 500_000_000L;
    private static final long FULL_FOR_NS = 1_000_000_000L;

    private final Cluster cluster;
    private final Runnable onAsked;
    private final Set<String> registered = new HashSet<>();
    private final Set<String> pending = new LinkedHashSet<>();
    private Object facts = List.of();
    private TopicRegistry.@Nullable TopicsDeleted deleted;
    /** Counts deletions and changes of the quota, each of which voids the answer that is on its way. */
    private long changes;

    private int quota;
    private int listedAtMost;
    private boolean registering;
    private boolean full;
    /** When the question was asked that the root answered last. */
    private long askedNs;

    /** @param onAsked runs when the root has answered, or failed to */
    KnownTopics(Cluster cluster, Runnable onAsked) {
        this.cluster = cluster;
        this.onAsked = onAsked;
        cluster.onChange(this::onView);
        onView();
    }

    void setQuota(int topics) {
        if (topics != quota) {
            full &= topics < quota;
            quota = topics;
            changes++;
        }
    }

    private void onView() {
        if (cluster.view().facts() == facts) {
            return;
        }
        facts = cluster.view().facts();
        listedAtMost = TopicRegistry.TopicCount.in(cluster.view()).atMost();
        TopicRegistry.TopicsDeleted latest = cluster.view().fact(TopicRegistry.TopicsDeleted.class);
        if (latest != null && !latest.equals(deleted)) {
            deleted = latest;
            registered.clear();
            full = false;
            changes++;
        }
    }

    /** Notes a use of a topic, and returns whether it is allowed. */
    boolean use(String topic) {
        if (registered.contains(topic)) {
            return true;
        }
        boolean refused = refuses(topic);
        if (!refused && pending.size() < MAX_PENDING && pending.add(topic) && !registering) {
            registering = true;
            cluster.loop().afterTurn(this::register);
        }
        return !refused;
    }

    boolean refuses(String topic) {
        return full && cluster.loop().nowNs() - askedNs < FULL_FOR_NS && !registered.contains(topic);
    }

    /** Of a batch whose topics are all allowed, the number of the first that must wait for the root's answer, or -1. */
    int firstAwaitingRoot(BatchReader batch) {
        return pending.isEmpty() || (!full && pending.size() <= mayGoAhead())
                ? -1
                : IntStream.range(0, batch.topicCount())
                        .filter(topic -> !registered.contains(batch.topicName(topic)))
                        .findFirst()
                        .orElse(-1);
    }

    /** Every other lane may be letting as many go ahead. Half the quota is left as slack, since the view's count lags. */
    private int mayGoAhead() {
        int lanes =
                NodeSettings.MAX_LANES * Math.max(1, cluster.view().members().size());
        return Math.min(MOST_AHEAD, (quota / 2 - listedAtMost) / lanes);
    }

    private void register() {
        List<String> topics = List.copyOf(pending);
        long changesBefore = changes;
        long nowNs = cluster.loop().nowNs();
        cluster.askRoot(
                new TopicRegistry.RegisterTopics(topics, quota),
                all -> {
                    if (changes == changesBefore) {
                        askedNs = nowNs;
                        onRegistered(topics, all);
                        onAsked.run();
                    } else {
                        register();
                    }
                },
                failure -> {
                    cluster.loop().schedule(RETRY_NS, this::register);
                    onAsked.run();
                });
    }

    private void onRegistered(List<String> topics, ListTopics.Names all) {
        full = !all.topics().isEmpty();
        registered.addAll(full ? all.topics() : topics);
        pending.removeIf(topic -> full || registered.contains(topic));
        registering = !pending.isEmpty();
        if (registering) {
            register();
        }
    }
}
