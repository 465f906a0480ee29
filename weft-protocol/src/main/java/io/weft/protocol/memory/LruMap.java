package io.weft.protocol.memory;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A map within a part of a {@link MemoryShare}, which drops what was used longest ago. For one thread at a time. */
public final class LruMap<K, V> {
    private final MemoryShare share;
    private final long limitBytes;
    private final BiPredicate<K, V> release;
    private final Map<K, Sized<V>> entries = new LinkedHashMap<>(16, 0.75f, true);
    private long usedBytes;

    private record Sized<V>(V value, long bytes) {}

    /** {@code release} lets an entry go, or returns false if it is in use. */
    public LruMap(MemoryShare share, long limitBytes, BiPredicate<K, V> release) {
        this.share = share;
        this.limitBytes = limitBytes;
        this.release = release;
    }

    public @Nullable V get(K key) {
        Sized<V> entry = entries.get(key);
        return entry == null ? null : entry.value;
    }

    /** Drops entries until there is room, and returns false if those in use leave none. */
    public boolean makeRoom(long bytes) {
        Iterator<Map.Entry<K, Sized<V>>> oldest = entries.entrySet().iterator();
        while (usedBytes + bytes > limitBytes && oldest.hasNext()) {
            Map.Entry<K, Sized<V>> entry = oldest.next();
            if (release.test(entry.getKey(), entry.getValue().value)) {
                count(-entry.getValue().bytes);
                oldest.remove();
            }
        }
        boolean fits = usedBytes == 0 || usedBytes + bytes <= limitBytes;
        if (!fits) {
            share.noteShortage();
        }
        return fits;
    }

    /** Call {@link #makeRoom} first. */
    public void put(K key, V value, long bytes) {
        Sized<V> old = entries.put(key, new Sized<>(value, bytes));
        count(bytes - (old == null ? 0 : old.bytes));
    }

    public void remove(K key) {
        Sized<V> old = entries.remove(key);
        count(old == null ? 0 : -old.bytes);
    }

    private void count(long bytes) {
        usedBytes += bytes;
        share.take(bytes);
    }
}
