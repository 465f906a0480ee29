package io.weft.core.archive;

import io.weft.protocol.topic.Topic;
import io.weft.protocol.wire.Sized;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The root's records of the topics that have files of their own, and the series of those that had, until their files are gone. */
final class KeptTopics {
    private final NavigableMap<Long, KeptTopic> bySeries = new TreeMap<>();
    private final Map<String, Long> seriesByName = new HashMap<>();
    private final SortedSet<Long> dropped = new TreeSet<>();
    private long lastSeries = FileEntry.WHOLE_LOG;

    @Sized
    record SavedKept(long lastSeries, List<KeptTopic> topics, List<Long> dropped) {}

    SavedKept save() {
        return new SavedKept(lastSeries, List.copyOf(all()), List.copyOf(dropped));
    }

    void load(SavedKept saved) {
        lastSeries = saved.lastSeries;
        bySeries.clear();
        seriesByName.clear();
        saved.topics.forEach(this::put);
        dropped.clear();
        dropped.addAll(saved.dropped);
    }

    Collection<KeptTopic> all() {
        return bySeries.values();
    }

    Stream<KeptTopic> after(long series) {
        return bySeries.tailMap(series, false).values().stream();
    }

    Stream<KeptTopic> copiedBy(Task.Track track) {
        return bySeries.subMap(track.series(), track.series() + KeptTopic.IN_A_TRACK).values().stream()
                .filter(topic -> topic.copiedBy().equals(track));
    }

    /** All have been copied up to here. */
    long end() {
        return all().stream().mapToLong(KeptTopic::end).min().orElse(Long.MAX_VALUE);
    }

    /** Those whose files are all to be freed: of topics that are no longer kept, and of holds that have ended. */
    Stream<Long> endedSeries(HoldTable holds) {
        return Stream.concat(dropped.stream(), holds.endedSeries().stream());
    }

    SortedSet<Long> dropped() {
        return dropped;
    }

    @Nullable
    KeptTopic find(String name) {
        return find(seriesByName.getOrDefault(name, FileEntry.WHOLE_LOG));
    }

    @Nullable
    KeptTopic find(long series) {
        return bySeries.get(series);
    }

    /** What the log has trimmed of a topic before is not kept. */
    KeptTopic begin(Topic topic, long logStart) {
        long from = topic.firstCreated() < logStart ? logStart : 0;
        return new KeptTopic(
                topic.name(),
                ++lastSeries,
                false,
                false,
                from,
                Math.max(logStart, topic.firstCreated()),
                0,
                0,
                0,
                KeptTopic.Tidied.NEVER,
                List.of());
    }

    void put(KeptTopic topic) {
        bySeries.put(topic.series(), topic);
        seriesByName.put(topic.name(), topic.series());
    }

    void update(UnaryOperator<KeptTopic> change) {
        bySeries.replaceAll((series, topic) -> change.apply(topic));
    }

    void drop(KeptTopic topic) {
        bySeries.remove(topic.series());
        seriesByName.remove(topic.name());
        if (topic.copiedFiles() > 0) {
            dropped.add(topic.series());
        }
    }

    /** Below this position neither the log nor a file has a message of a topic. A loss does not count, since files from before it may be whole. */
    long keptFrom(String name, long logStart) {
        KeptTopic topic = find(name);
        return topic == null || topic.bytes() == 0
                ? logStart
                : Math.min(Math.max(topic.from(), topic.tidied().cleaned().emptyTo()), logStart);
    }

    long cleanTo(Topic topic) {
        KeptTopic kept = find(topic.name());
        return kept == null ? 0 : kept.cleanTo(topic);
    }
}
