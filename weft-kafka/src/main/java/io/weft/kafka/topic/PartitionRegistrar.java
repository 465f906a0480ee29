package io.weft.kafka.topic;

import io.weft.client.Log;
import io.weft.protocol.net.Loop;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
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
        sending = !pending.isEmpty();
        if (sending) {
            send(List.copyOf(pending).iterator(), false);
        }
    }

    /** A refusal holds up no other piece: topics for which the root has no memory are refused every time. */
    private void send(Iterator<Partitioned> round, boolean refused) {
        List<Partitioned> piece = new ArrayList<>();
        while (round.hasNext() && piece.size() < TopicTable.TOPICS_AT_ONCE) {
            Partitioned topic = round.next();
            if (pending.contains(topic)) {
                piece.add(topic);
            }
        }
        if (piece.isEmpty()) {
            loop.schedule(refused ? RETRY_NS : 0, this::send);
            return;
        }
        log.setPartitionsAsync(piece).whenComplete((done, thrown) -> {
            if (thrown == null) {
                piece.forEach(pending::remove);
            }
            send(round, refused || thrown != null);
        });
    }
}
