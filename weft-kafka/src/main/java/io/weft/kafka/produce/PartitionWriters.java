package io.weft.kafka.produce;

import io.weft.kafka.common.LruMap;
import io.weft.protocol.memory.MemoryShare;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/**
 * Hands each batch without a producer id to its partition's one writer, on whichever loop that lives. A writer is a few
 * numbers while it has no publisher. One that is dropped for lack of memory begins again as if its partition had moved.
 */
public final class PartitionWriters {
    private static final int WRITER_BYTES = 320;

    private final List<Home> homes;

    /** One loop's writers. */
    private static final class Home {
        final Producer.Context context;
        final LruMap<TopicPartition, PartitionWriter> writers;

        Home(Producer.Context context, MemoryShare share, long limitBytes) {
            this.context = context;
            this.writers = new LruMap<>(share, limitBytes, (partition, writer) -> {
                if (writer.isIdle()) {
                    writer.dropPublisher();
                    context.open().remove(writer);
                }
                return writer.isIdle();
            });
        }

        void add(TopicPartition partition, Append append) {
            PartitionWriter writer = writers.get(partition);
            long bytes = WRITER_BYTES + partition.topic().length();
            if (writer == null && writers.makeRoom(bytes)) {
                writer = new PartitionWriter(context, partition);
                writers.put(partition, writer, bytes);
            }
            if (writer != null
                    && (context.open().touch(writer) || context.open().add(writer, writer::dropPublisher))) {
                writer.add(append);
            } else {
                append.fail(Errors.REQUEST_TIMED_OUT, OpenQueues.NO_ROOM);
            }
        }
    }

    /** The writers may take {@code limitBytes} of the share on each loop. */
    public PartitionWriters(List<Producer.Context> loops, MemoryShare share, long limitBytes) {
        homes = loops.stream()
                .map(context -> new Home(context, share, limitBytes))
                .toList();
    }

    /** From any thread. One thread's batches keep their order. */
    void add(Append append) {
        TopicPartition partition = new TopicPartition(append.topic, append.partition);
        // During an upgrade a listener leads every n-th partition, so plain hashes could all fall to one loop.
        Home home = homes.get((partition.hashCode() * 0x9E3779B9 >>> 16) % homes.size());
        home.context.loop().execute(() -> home.add(partition, append));
    }
}
