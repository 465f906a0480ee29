package io.weft.core.group;

import io.weft.protocol.feed.Slots;
import java.util.Arrays;

/** A table has a value for each slot, or is packed to the one value that all slots have. */
final class SlotTables {
    private SlotTables() {}

    static long[] packed(long[] table) {
        boolean uniform = Arrays.equals(table, 0, table.length - 1, table, 1, table.length);
        return uniform && table.length > 1 ? new long[] {table[0]} : table;
    }

    static long[] whole(long[] table) {
        if (table.length > 1) {
            return table;
        }
        long[] slots = new long[Slots.COUNT];
        Arrays.fill(slots, table[0]);
        return slots;
    }
}
