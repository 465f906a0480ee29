package io.weft.kafka.produce;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/**
 * Hands each batch without a producer id to its partition's one writer, on whichever loop that lives. A writer is a few
 * numbers while it has no publisher. At a loop's limit of publishers, the idle ones are closed.
 */
public final class PartitionWriters {
    private static final int MAX_OPEN = 8192;

    private final List<Home> homes;

    /** One loop's writers. */
    private static final class Home {
        final Producer.Context context;
        final Map<TopicPartition, PartitionWriter> writers = new HashMap<>();
        final Set<PartitionWriter> open = new HashSet<>();

        Home(Producer.Context context) {
            this.context = context;
        }

        void add(TopicPartition partition, Append append) {
            PartitionWriter writer = writers.computeIfAbsent(partition, key -> new PartitionWriter(context, key));
            if (open.size() >= MAX_OPEN && !open.contains(writer)) {
                open.stream().filter(PartitionWriter::isIdle).forEach(PartitionWriter::dropPublisher);
                if (!open.removeIf(PartitionWriter::isIdle)) {
                    append.fail(Errors.REQUEST_TIMED_OUT, "this listener has too many partitions in flight");
                    return;
                }
            }
            open.add(writer);
            writer.add(append);
        }
    }

    public PartitionWriters(List<Producer.Context> loops) {
        homes = loops.stream().map(Home::new).toList();
    }

    /** From any thread. One thread's batches keep their order. */
    void add(Append append) {
        TopicPartition partition = new TopicPartition(append.topic, append.partition);
        // A listener leads every n-th partition, so plain hashes could all fall to one loop.
        Home home = homes.get((partition.hashCode() * 0x9E3779B9 >>> 16) % homes.size());
        home.context.loop().execute(() -> home.add(partition, append));
    }
}
