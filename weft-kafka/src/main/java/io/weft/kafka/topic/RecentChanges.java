package io.weft.kafka.topic;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toUnmodifiableSet;

import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicSettings;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What has lately been done to topics, by anyone, and when this listener learned of it. Retention's work is left out.
 * Any thread may use it. Times are {@link System#nanoTime}.
 */
final class RecentChanges {
    /** Beyond this many, the earliest is forgotten. */
    private static final int MAX_EVENTS = 4096;

    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private long forgottenNs = System.nanoTime();
    private long newestVersion;

    /** The version from which the latest sync began that missed a change, because a later one had replaced its record. */
    private long missedAfterVersion = -1;

    sealed interface Event {}

    record Deleted() implements Event {}

    /** It was created, or given more partitions. */
    record Grown() implements Event {}

    /** The keys are Kafka's. With {@code mayBeSeveral}, settings may have come and gone unseen. */
    record Configured(Set<String> keys, boolean mayBeSeveral) implements Event {}

    record RecordsDeleted(BitSet partitions) implements Event {}

    /** A change of settings or a deletion of records found nothing to do. */
    record Repeated() implements Event {}

    /** A guess comes from a version that rose while the record shows no reason, as it does for any call that finds nothing to do. */
    private record Entry(String topic, long atNs, Event event, boolean isGuess) {}

    /** Takes a topic's records around a change, during a sync that began at a version of the table. The first sync has no news. */
    synchronized void add(long syncedVersion, @Nullable Topic before, @Nullable Topic after) {
        if (after != null) {
            missedAfterVersion = after.version() > newestVersion + 1 ? syncedVersion : missedAfterVersion;
            newestVersion = Math.max(newestVersion, after.version());
        }
        boolean wasLive = before != null && !before.isDeleted();
        if (syncedVersion == 0) {
            forgottenNs = System.nanoTime();
        } else if (before != null && after != null && before.version() == after.version()) {
            return;
        } else if (after == null || after.isDeleted()) {
            // Its whole life may have passed between two syncs.
            if (wasLive || (after != null && (before == null || before.deleted() != after.deleted()))) {
                note(Objects.requireNonNull(after == null ? before : after).name(), new Deleted());
            }
        } else if (before == null || !wasLive) {
            if (before == null && !after.earlierSpans().isEmpty()) {
                note(after.name(), new Deleted());
            }
            note(after.name(), new Grown());
        } else {
            compare(before, after, missedAfterVersion == syncedVersion);
        }
    }

    /** A deletion that finds no topic leaves no record, so only the listener that takes it can know of it. */
    synchronized void onNothingToDelete(String topic) {
        note(topic, new Deleted());
    }

    /** By topic, oldest first. */
    synchronized Map<String, List<Event>> between(long fromNs, long toNs, boolean withGuesses) {
        return entries.stream()
                .filter(entry -> entry.atNs - fromNs > 0 && entry.atNs - toNs <= 0)
                .filter(entry -> withGuesses || !entry.isGuess)
                .collect(groupingBy(Entry::topic, mapping(Entry::event, toList())));
    }

    synchronized boolean hasAllSince(long sinceNs) {
        return sinceNs - forgottenNs > 0;
    }

    private void compare(Topic before, Topic after, boolean missedOne) {
        BitSet raised = new BitSet();
        IntStream.range(0, after.floors().length)
                .filter(partition -> after.floor(partition) > Math.max(before.floor(partition), after.floor()))
                .forEach(raised::set);
        boolean looksSame = raised.isEmpty()
                && before.floor() == after.floor()
                && before.spans().equals(after.spans());
        // Before format 6, a topic that was deleted and created while the log stood still can have its forebear's
        // record.
        boolean mayBeTwin =
                missedOne && looksSame && after.born() == 0 && after.hasForebear() && after.floor() == after.created();
        if (before.born() != after.born()
                || before.created() != after.created()
                || !before.earlierSpans().equals(after.earlierSpans())) {
            note(after.name(), new Deleted());
        } else if (mayBeTwin) {
            guess(after.name(), new Deleted());
        }
        boolean isConfigured = !before.settings().equals(after.settings());
        if (isConfigured) {
            note(after.name(), new Configured(differingKeys(before.settings(), after.settings()), false));
        }
        if (missedOne) {
            guess(after.name(), new Configured(Set.of(), true));
        }
        if (missedOne || (looksSame && !isConfigured)) {
            guess(after.name(), new Repeated());
        }
        if (before.partitions() != after.partitions()) {
            note(after.name(), new Grown());
        }
        // Before format 6 the record does not say who raised a floor. Without retention by size, only users do.
        BitSet purged = after.settings().retentionBytes() == TopicSettings.UNLIMITED ? raised : new BitSet();
        IntStream.range(0, after.usersFloors().length)
                .filter(partition -> after.usersFloor(partition) > before.usersFloor(partition))
                .forEach(purged::set);
        if (!purged.isEmpty()) {
            note(after.name(), new RecordsDeleted(purged));
        }
    }

    private static Set<String> differingKeys(TopicSettings before, TopicSettings after) {
        Map<String, String> one = TopicConfigs.own(before);
        Map<String, String> other = TopicConfigs.own(after);
        return Stream.concat(one.keySet().stream(), other.keySet().stream())
                .filter(key -> !Objects.equals(one.get(key), other.get(key)))
                .collect(toUnmodifiableSet());
    }

    private void note(String topic, Event event) {
        append(new Entry(topic, System.nanoTime(), event, false));
    }

    private void guess(String topic, Event event) {
        append(new Entry(topic, System.nanoTime(), event, true));
    }

    private void append(Entry entry) {
        entries.add(entry);
        if (entries.size() > MAX_EVENTS) {
            forgottenNs = entries.remove().atNs;
        }
    }
}
