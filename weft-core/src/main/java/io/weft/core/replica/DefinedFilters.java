package io.weft.core.replica;

import io.weft.protocol.feed.Filter;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Session;
import io.weft.protocol.segment.FetchMessages;
import io.weft.protocol.segment.FetchMessages.DefineFilter;
import io.weft.protocol.time.Times;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The filters that one session has defined for its fetches, and their memory. A client does not say when it is done with
 * one. So a session that keeps filters which it does not use is closed, and its client defines anew those that it needs.
 */
final class DefinedFilters {
    /** Looks come once a second. While over half of the share is spent, an idle session may keep an unused filter for so many. */
    private static final int IDLE_LOOKS = 2;

    /** The same for a busy session, and for an idle one while there is room. */
    private static final int MOST_LOOKS = 60;

    private final Loop loop;
    private final Session session;
    private final MemoryShare memory;
    private final BooleanSupplier isIdle;
    private final @Nullable Filter[] filters = new Filter[FetchMessages.FILTERS];
    private final int[] unusedLooks = new int[FetchMessages.FILTERS];
    private Loop.@Nullable Timer looks;
    private long bytes;

    DefinedFilters(Loop loop, Session session, MemoryShare memory, BooleanSupplier isIdle) {
        this.loop = loop;
        this.session = session;
        this.memory = memory;
        this.isIdle = isIdle;
    }

    /** Takes the memory for a later {@link #define}, if there is room. */
    boolean tryReserve(Filter filter) {
        if (!memory.tryTake(filter.memoryBytes())) {
            memory.noteShortage();
            return false;
        }
        bytes += filter.memoryBytes();
        if (looks == null) {
            looks = loop.every(Times.HOUSEKEEPING_NS, this::look);
        }
        return true;
    }

    boolean has(int number) {
        return filters[number] != null;
    }

    void define(DefineFilter define) {
        Filter replaced = use(define.number());
        if (replaced != null) {
            bytes -= replaced.memoryBytes();
            memory.giveBack(replaced.memoryBytes());
        }
        filters[define.number()] = define.filter();
    }

    @Nullable
    Filter use(int number) {
        unusedLooks[number] = 0;
        return filters[number];
    }

    void close() {
        if (looks != null) {
            looks.cancel();
        }
        Arrays.fill(filters, null);
        memory.giveBack(bytes);
    }

    private void look() {
        int longest = 0;
        int shortest = Integer.MAX_VALUE;
        for (int number = 0; number < filters.length; number++) {
            if (has(number)) {
                longest = Math.max(longest, ++unusedLooks[number]);
                shortest = Math.min(shortest, unusedLooks[number]);
            }
        }
        boolean idle = isIdle.getAsBoolean();
        if (memory.isHalfSpent() ? longest > (idle ? IDLE_LOOKS : MOST_LOOKS) : idle && shortest > MOST_LOOKS) {
            session.close();
        }
    }
}
