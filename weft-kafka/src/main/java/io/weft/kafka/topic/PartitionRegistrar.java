package io.weft.kafka.topic;

import io.weft.client.Log;
import io.weft.protocol.net.Loop;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicMessages;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Has the cluster summarize the partitions of every topic that this listener learns of. It keeps trying, on one loop. */
final class PartitionRegistrar {
    private static final long RETRY_NS = 1_000_000_000;

    private final Loop loop;
    private final Log log;
    private final Set<Partitioned> pending = new HashSet<>();
    private boolean sending;

    PartitionRegistrar(Loop loop, Log log) {
        this.loop = loop;
        this.log = log;
    }

    void onChange(@Nullable Topic before, @Nullable Topic after) {
        if (after != null && !after.isDeleted() && (before == null || before.partitions() != after.partitions())) {
            pending.add(new Partitioned(after.name(), after.partitions()));
            if (!sending) {
                sending = true;
                loop.execute(this::send);
            }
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
        while (round.hasNext() && piece.size() < TopicMessages.TOPICS_AT_ONCE) {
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
