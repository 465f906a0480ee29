package io.weft.core.legacy;

import io.weft.core.context.Cluster;
import io.weft.core.legacy.SummaryMessages.Partitioned;
import io.weft.core.legacy.TallyMessages.AskStoredSummary;
import io.weft.core.legacy.TallyMessages.StoredSummary;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gives topics, during an upgrade, the floors that the root will give them at its end: one past the last message that each
 * partition has lost. A leader of either release answers. This remembers one set of floors for each topic, until the next trim.
 */
public final class EarlierFloors {
    private final Map<Partitioned, Known> known = new HashMap<>();

    private record Known(long start, long[] floors) {}

    /** The floors cover every trim from before this call. */
    public void add(Cluster cluster, List<Topic> topics, Consumer<List<Topic>> onDone, Consumer<Failure> onFailure) {
        known.keySet().retainAll(topics.stream().map(EarlierFloors::shape).collect(Collectors.toSet()));
        cluster.askRoot(
                new AskStoredSummary(List.of()),
                stored -> {
                    if (stored.start() == 0) {
                        onDone.accept(topics);
                    } else {
                        complete(cluster, topics, stored.start(), onDone, onFailure);
                    }
                },
                onFailure);
    }

    private void complete(
            Cluster cluster,
            List<Topic> topics,
            long start,
            Consumer<List<Topic>> onDone,
            Consumer<Failure> onFailure) {
        List<Topic> done = new ArrayList<>();
        List<Partitioned> missing = new ArrayList<>();
        int partitions = 0;
        for (Topic topic : topics) {
            Known last = known.get(shape(topic));
            if (last != null && last.start >= start) {
                done.add(topic.withFloors(0, last.floors));
            } else if (partitions + topic.partitions() <= SummaryMessages.MAX_PARTITIONS_ASKED) {
                partitions += topic.partitions();
                missing.add(shape(topic));
            }
        }
        if (missing.isEmpty()) {
            onDone.accept(done);
            return;
        }
        cluster.askRoot(
                new AskStoredSummary(missing),
                stored -> {
                    IntStream.range(0, missing.size()).forEach(i -> known.put(missing.get(i), floors(stored, i)));
                    complete(cluster, topics, start, onDone, onFailure);
                },
                onFailure);
    }

    private static Known floors(StoredSummary stored, int topic) {
        return new Known(stored.start(), SummaryTable.endsOfLoss(stored.topics().get(topic), stored.start()));
    }

    private static Partitioned shape(Topic topic) {
        return new Partitioned(topic.name(), topic.partitions());
    }
}
