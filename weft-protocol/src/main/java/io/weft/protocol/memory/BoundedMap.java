package io.weft.protocol.memory;

import java.util.LinkedHashMap;
import java.util.Map;

/** A map of at most so many entries, which drops the one that was used longest ago. {@link LruMap} counts bytes instead. */
@SuppressWarnings("serial")
public final class BoundedMap<K, V> extends LinkedHashMap<K, V> {
    private final long mostEntries;

    public BoundedMap(long mostEntries) {
        super(16, 0.75f, true);
        this.mostEntries = mostEntries;
    }

    @Override
    protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
        return size() > mostEntries;
    }
}
