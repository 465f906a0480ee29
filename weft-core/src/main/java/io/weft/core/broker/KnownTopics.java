package io.weft.core.broker;

import io.weft.core.cluster.Cluster;
import io.weft.protocol.publish.ListTopics;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The topics that one lane has seen. A new one is registered with the root while its batch goes ahead, so no
 * acknowledgement waits for that. Once the root has said that the quota is used up, new topics are refused. Those that
 * slipped in just before can be read like any other, but are not listed.
 */
final class KnownTopics {
    /** Beyond this many unregistered topics, another is left to be noticed at its next use. */
    private static final int MAX_PENDING = 4096;

    private static final long RETRY_NS = 500_000_000L;

    private final Cluster cluster;
    private final Set<String> registered = new HashSet<>();
    private final Set<String> pending = new LinkedHashSet<>();
    private Object facts = List.of();
    private TopicRegistry.@Nullable TopicsDeleted deleted;
    /** Counts deletions and changes of the quota, each of which voids the answer that is on its way. */
    private long changes;

    private int quota;
    private boolean registering;
    private boolean full;

    KnownTopics(Cluster cluster) {
        this.cluster = cluster;
        cluster.onChange(this::onView);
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
        if (!full && pending.size() < MAX_PENDING && pending.add(topic) && !registering) {
            registering = true;
            cluster.loop().afterTurn(this::register);
        }
        return !full;
    }

    private void register() {
        List<String> topics = List.copyOf(pending);
        long changesBefore = changes;
        cluster.askRoot(
                new TopicRegistry.RegisterTopics(topics, quota),
                all -> {
                    if (changes == changesBefore) {
                        onRegistered(topics, all);
                    } else {
                        register();
                    }
                },
                failure -> cluster.loop().schedule(RETRY_NS, this::register));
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
