package io.weft.protocol.memory;

import io.weft.protocol.memory.MemoryUse.Pool;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * A node's memory, cut into one {@link MemoryShare} for each {@link MemoryUse}. Shares do not lend to each other, so no use
 * can starve another, and none waits for memory that only it could free. Any thread may use it.
 */
public final class MemoryBudget {
    /** Far above any machine, and far from overflowing. */
    private static final long UNLIMITED_BYTES = 1L << 50;

    private final Map<MemoryUse, MemoryShare> shares = new EnumMap<>(MemoryUse.class);

    /** The memory is divided among {@code uses}. Any other has an empty share. */
    public MemoryBudget(long heapBytes, long bufferBytes, Set<MemoryUse> uses) {
        for (MemoryUse use : MemoryUse.values()) {
            long shared = (use.pool == Pool.HEAP ? heapBytes : bufferBytes) / 100 * use.pool.sharedPercent;
            int weights = uses.stream()
                    .filter(other -> other.pool == use.pool)
                    .mapToInt(other -> other.weight)
                    .sum();
            shares.put(use, new MemoryShare(use, uses.contains(use) ? shared / weights * use.weight : 0));
        }
    }

    /** For clients, and for simulated nodes, which must run alike on any machine. */
    public static MemoryBudget unlimited() {
        return new MemoryBudget(UNLIMITED_BYTES, UNLIMITED_BYTES, EnumSet.allOf(MemoryUse.class))
                .with(MemoryUse.TOPICS, MemoryUse.TOPICS_BYTES)
                .with(MemoryUse.KAFKA_RECORDS, UNLIMITED_BYTES);
    }

    /** Gives one use a share of another size. Call it before the budget is used. */
    public MemoryBudget with(MemoryUse use, long bytes) {
        shares.put(use, new MemoryShare(use, bytes));
        return this;
    }

    public MemoryShare share(MemoryUse use) {
        return Objects.requireNonNull(shares.get(use));
    }
}
