package io.weft.kafka.fetch;

import io.weft.kafka.common.Caller;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;

/**
 * The consumers that have just been told "out of range" although they may have lost nothing. Most then ask for the latest
 * offset, and would skip records that are kept. So until they fetch again, they are given the earliest in its place. Any
 * thread may use it.
 *
 * <p>Some clients ask on another connection than the one that fetched, so they are known by their user, host and client id.
 */
final class DoubtedResets {
    private static final int MAX_ENTRIES = 4096;
    private static final long KEEP_NS = 30_000_000_000L;

    /** The oldest comes first. */
    private final Map<Key, Entry> entries = new LinkedHashMap<>();

    private record Key(int client, TopicPartition partition) {
        static Key of(Caller caller, TopicPartition partition) {
            return new Key(Objects.hash(caller.principal().id(), caller.host(), caller.clientId()), partition);
        }
    }

    private record Entry(int consumers, long toldNs) {}

    /** Returns false if there is no room, and then the consumer must not be told yet. */
    synchronized boolean expect(Caller caller, TopicPartition partition, boolean another) {
        expire();
        Key key = Key.of(caller, partition);
        Entry old = entries.remove(key);
        if (entries.size() < MAX_ENTRIES) {
            entries.put(key, new Entry(old == null ? 1 : old.consumers + (another ? 1 : 0), System.nanoTime()));
        }
        return entries.containsKey(key);
    }

    synchronized boolean isExpected(Caller caller, TopicPartition partition) {
        expire();
        return entries.containsKey(Key.of(caller, partition));
    }

    synchronized void onResumed(Caller caller, TopicPartition partition) {
        entries.computeIfPresent(
                Key.of(caller, partition),
                (key, old) -> old.consumers == 1 ? null : new Entry(old.consumers - 1, old.toldNs));
    }

    private void expire() {
        while (!entries.isEmpty()
                && System.nanoTime() - entries.values().iterator().next().toldNs > KEEP_NS) {
            entries.remove(entries.keySet().iterator().next());
        }
    }
}
