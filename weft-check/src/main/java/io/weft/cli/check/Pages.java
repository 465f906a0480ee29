package io.weft.cli.check;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Numbered pages of a sparse table. The last one used is found at once, since histories move through the log. */
final class Pages<P> {
    private final NavigableMap<Long, P> pages = new TreeMap<>();
    /** The same pages. A search of the tree misses the cache at every level. */
    private final Long2ObjectMap<P> byNumber = new Long2ObjectOpenHashMap<>();

    private final Supplier<P> blank;
    private long lastNumber;
    private @Nullable P last;

    Pages(Supplier<P> blank) {
        this.blank = blank;
    }

    @Nullable
    P find(long number) {
        if (last == null || number != lastNumber) {
            last = byNumber.get(number);
            lastNumber = number;
        }
        return last;
    }

    P findOrAdd(long number) {
        P page = find(number);
        if (page == null) {
            page = blank.get();
            pages.put(number, page);
            byNumber.put(number, page);
        }
        return page;
    }

    NavigableMap<Long, P> inOrder() {
        return pages;
    }
}
