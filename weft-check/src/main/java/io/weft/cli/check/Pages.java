package io.weft.cli.check;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Numbered pages of a sparse table. The last one used is found at once, since histories move through the log. */
final class Pages<P> {
    private final NavigableMap<Long, P> pages = new TreeMap<>();
    private final Supplier<P> blank;
    private long lastNumber;
    private @Nullable P last;

    Pages(Supplier<P> blank) {
        this.blank = blank;
    }

    @Nullable
    P find(long number) {
        if (last == null || number != lastNumber) {
            last = pages.get(number);
            lastNumber = number;
        }
        return last;
    }

    P findOrAdd(long number) {
        P page = find(number);
        if (page == null) {
            page = blank.get();
            pages.put(number, page);
        }
        return page;
    }

    NavigableMap<Long, P> inOrder() {
        return pages;
    }
}
