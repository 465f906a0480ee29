package io.weft.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.weft.kafka.common.Budget;
import io.weft.protocol.memory.LruMap;
import io.weft.protocol.memory.MemoryShare;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Hands each batch without a producer id to its partition's one writer, on whichever loop that lives.
 */
public final class PartitionWriters {

    private final List<Home> homes;

    /** One loop's writers. */
    private static final class Home {
        final Producer.Context context;
        final Map<PartitionWriter.Key, PartitionWriter> writers = new HashMap<>();
        final LruMap<Long, Long> closed;
        final Budget forNewcomers;

        Home(Producer.Context context, MemoryShare share, int loops) {
            this.context = context;
            this.closed = new LruMap<>(share, share.limitBytes() / 4 / loops, (ownEnd, foreignEnd) -> true);
            this.forNewcomers = new Budget(context.loop(), share, 16 * loops);
        }

        void add(PartitionWriter.Key partition, Append append) {
            PartitionWriter writer = writers.get(partition);
            if (writer == null) {
                writer = new PartitionWriter(context, partition, closed, forNewcomers);
                writers.put(partition, writer);
                context.open()
                        .add(
                                writer,
                                () -> requireNonNull(writers.remove(partition)).close());
            }
            context.open().touch(writer);
            writer.add(append);
        }
    }

    /** What closed writers leave behind may take a quarter of the share, and their {@link LateRequestFilter} a sixteenth. */
    public PartitionWriters(List<Producer.Context> loops, MemoryShare share) {
        homes = loops.stream()
                .map(context -> new Home(context, share, loops.size()))
                .toList();
    }

    /** From any thread. One thread's batches keep their order. */
    void add(PartitionWriter.Key partition, Append append) {
        // During an upgrade a listener leads every n-th partition, so plain hashes could all fall to one loop.
        Home home = homes.get((partition.hashCode() * 0x9E3779B9 >>> 16) % homes.size());
        home.context.loop().execute(() -> home.add(partition, append));
    }
}
