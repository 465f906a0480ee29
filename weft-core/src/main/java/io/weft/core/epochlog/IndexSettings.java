package io.weft.core.epochlog;

import io.weft.core.host.Setting;
import java.util.List;

/** The settings of the epoch log and of index servers. */
public final class IndexSettings {
    public static final Setting<Long> CACHE_BYTES = Setting.bytes(
            "index.cache.bytes",
            "16MiB",
            1024,
            1L << 40,
            "Memory for recent epochs on each node. As much again goes to archived epochs, and to large slices");
    public static final Setting<Integer> PAGE_SPANS = Setting.number(
            "index.page.spans", 256, 2, 4096, "How many blocks or pages of the epoch log one page lists");
    public static final List<Setting<?>> ALL = List.of(CACHE_BYTES, PAGE_SPANS);

    private IndexSettings() {}
}
