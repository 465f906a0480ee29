package io.weft.kafka.fetch;

import io.weft.kafka.common.Caller;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * The consumers that have just been told "out of range" although they may have lost nothing. Most then ask for the latest
 * offset, and would skip records that are kept. So until they fetch again, they are given the earliest in its place. Any
 * thread may use it.
 *
 * <p>Some clients ask on another connection than the one that fetched, so they are known by their user, host and client id.
 */
final class DoubtedResets {
    private static final int MAX_CONSUMERS = 4096;
    private static final long KEEP_NS = 30_000_000_000L;

    /** The oldest comes first. */
    private final Map<Key, Entry> entries = new LinkedHashMap<>();

    private int consumers;

    private record Key(int client, TopicPartition partition) {
        static Key of(Caller caller, TopicPartition partition) {
            return new Key(Objects.hash(caller.principal().id(), caller.host(), caller.clientId()), partition);
        }
    }

    /** Consumers with one client id are told apart by when they connected. */
    private record Entry(Set<Long> connections, long toldNs) {}

    /** Returns false if there is no room, and then the consumer must not be told yet. */
    synchronized boolean expect(Caller caller, TopicPartition partition) {
        expire();
        if (consumers == MAX_CONSUMERS) {
            return false;
        }
        Key key = Key.of(caller, partition);
        Entry old = entries.remove(key);
        Entry entry = new Entry(old == null ? new HashSet<>(2) : old.connections, System.nanoTime());
        entries.put(key, entry);
        consumers += entry.connections.add(caller.connectedNs()) ? 1 : 0;
        return true;
    }

    synchronized boolean isExpected(Caller caller, TopicPartition partition) {
        expire();
        return entries.containsKey(Key.of(caller, partition));
    }

    synchronized void onResumed(Caller caller, TopicPartition partition) {
        if (consumers > 0) {
            entries.computeIfPresent(Key.of(caller, partition), (key, entry) -> {
                consumers -= entry.connections.remove(caller.connectedNs()) ? 1 : 0;
                return entry.connections.isEmpty() ? null : entry;
            });
        }
    }

    private void expire() {
        Iterator<Entry> oldest = entries.values().iterator();
        while (oldest.hasNext()) {
            Entry entry = oldest.next();
            if (System.nanoTime() - entry.toldNs < KEEP_NS) {
                return;
            }
            consumers -= entry.connections.size();
            oldest.remove();
        }
    }
}
