package io.weft.kafka.topic;

import io.weft.client.Log;
import io.weft.protocol.net.Loop;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Has the cluster summarize the partitions of every topic that this listener learns of. It keeps trying, on one loop. */
final class PartitionRegistrar {
    private static final long RETRY_NS = 1_000_000_000;

    private final Loop loop;
    private final Log log;
    private final Map<String, Integer> seen = new HashMap<>();
    private final Set<Partitioned> pending = new HashSet<>();
    private boolean sending;

    PartitionRegistrar(Loop loop, Log log) {
        this.loop = loop;
        this.log = log;
    }

    /** Takes all the topics that there are. A deletion drops a topic's summaries, so one that returns is sent again. */
    void set(Map<String, TopicTable.Shape> topics) {
        seen.keySet().retainAll(topics.keySet());
        topics.forEach((topic, shape) -> {
            if (!Objects.equals(seen.put(topic, shape.partitions()), shape.partitions())) {
                pending.add(new Partitioned(topic, shape.partitions()));
            }
        });
        pending.removeIf(topic -> !Objects.equals(seen.get(topic.topic()), topic.partitions()));
        if (!sending) {
            send();
        }
    }

    private void send() {
        Set<Partitioned> sent = Set.copyOf(pending);
        sending = !sent.isEmpty();
        if (sending) {
            log.setPartitionsAsync(List.copyOf(sent)).whenComplete((done, thrown) -> {
                if (thrown == null) {
                    pending.removeAll(sent);
                }
                loop.schedule(thrown == null ? 0 : RETRY_NS, this::send);
            });
        }
    }
}
