package io.weft.kafka.topic;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.Log;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.net.Loop;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Has the cluster summarize the partitions of every topic that this listener learns of. It keeps trying, on one loop. */
final class PartitionRegistrar {
    private static final long RETRY_NS = 1_000_000_000;

    private final Loop loop;
    private final Log log;
    private final Set<String> seen = new HashSet<>();
    private final List<Partitioned> pending = new ArrayList<>();

    PartitionRegistrar(Loop loop, Log log) {
        this.loop = loop;
        this.log = log;
    }

    /** Takes the stored numbers of partitions, by topic. */
    void add(Map<String, Offset> counts) {
        boolean idle = pending.isEmpty();
        counts.forEach((topic, count) -> {
            if (Topics.isValid(topic)
                    && count.offset() >= 1
                    && count.offset() <= TopicTable.MAX_PARTITIONS
                    && seen.add(topic)) {
                pending.add(new Partitioned(topic, (int) count.offset()));
            }
        });
        if (idle && !pending.isEmpty()) {
            send();
        }
    }

    private void send() {
        int sent = pending.size();
        log.setPartitionsAsync(List.copyOf(pending)).whenComplete((done, thrown) -> {
            if (thrown == null) {
                pending.subList(0, sent).clear();
            }
            if (!pending.isEmpty()) {
                loop.schedule(thrown == null ? 0 : RETRY_NS, this::send);
            }
        });
    }
}
