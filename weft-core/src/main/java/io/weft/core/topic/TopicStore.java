package io.weft.core.topic;

import io.weft.protocol.batch.Topics;
import io.weft.protocol.topic.Rebased;
import io.weft.protocol.topic.SharedTopics;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicMessages.AskTopics;
import io.weft.protocol.topic.TopicMessages.Format7From;
import io.weft.protocol.topic.TopicMessages.Page;
import io.weft.protocol.topic.TopicSettings;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Sized;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The topics' records, by name and by version, and what they add up to.
 *
 * <p>A deleted topic's record stays, since its floor hides its messages, its counts may go on, and a late message may bring it back. Such records are dropped
 * oldest first, and only for room. All that is left of one then is a bit under a hash of its name, so a name may be taken for
 * one that has been used, but never the reverse. A conditional name is kept in full.
 */
final class TopicStore {
    /** Release 0.3 remembered deletions under this many hashes of names. */
    static final int OLD_HASHES = 1021;

    /** A multiple of {@link #OLD_HASHES}, so that each of those stands for whole bits. */
    private static final int HASHES = 256 * OLD_HASHES;

    private static final int MOST_WITHHELD = 10_000;
    private static final int PAGE_BYTES = 1 << 20;
    private static final int RECORD_BYTES = 256;
    private static final int NAME_BYTES = 96;
    private static final int SETTING_BYTES = 128;
    private static final int SPAN_BYTES = 32;

    private final SortedMap<String, Topic> byName = new TreeMap<>();
    private final NavigableMap<Long, Topic> byVersion = new TreeMap<>();
    private final NavigableMap<Long, Topic> deletedByVersion = new TreeMap<>();
    private final SortedMap<String, Topic> withRetention = new TreeMap<>();
    /** Who created each topic, if a user did. */
    private final SortedMap<String, String> owners = new TreeMap<>();

    /** Of the topics that were deleted in format 5 or later. */
    private final SortedMap<String, Deletion> deletions = new TreeMap<>();

    private final SortedSet<String> unsettled = new TreeSet<>();
    private final SortedSet<String> droppedConditional = new TreeSet<>();

    /** The names whose creation Kafka's clients were refused, and that no topic has had since. The latest refusal is last. */
    private final Set<String> withheld = new LinkedHashSet<>();

    private final Map<String, Integer> liveByOwner = new HashMap<>();
    private final Map<String, Long> partitionsByOwner = new HashMap<>();
    private boolean hasConditional;
    private final LongSet liveIds = new LongOpenHashSet();
    private final LongSet deletedIds = new LongOpenHashSet();
    private final BitSet usedNames = new BitSet();
    private long version = 1;
    private long dropped;
    private @Nullable Format7From format7From;

    /** Rises whenever what {@link #save} gives may have changed. */
    private long changes;

    private long partitions;
    private long deletedPartitions;
    private long bytes;
    private BiConsumer<@Nullable Topic, Topic> observer = (before, after) -> {};

    @Sized
    record SavedTopics(
            long version,
            long dropped,
            long[] usedNames,
            List<Topic> topics,
            @Added List<Owned> owners,
            @Added List<Deletion> deletions,
            @Added List<String> droppedConditional,
            @Added List<String> withheld,
            @Added @Nullable Format7From format7From) {}

    /**
     * @param version the one that the deletion gave the record
     * @param viewVersion the last that did not show it
     * @param end one past the topic's last message, or the largest long until the deletion is settled
     */
    @Sized
    record Deletion(String topic, long version, long viewVersion, boolean asEmpty, long end) {}

    @Sized
    record Owned(String topic, String user) {}

    TopicStore() {}

    TopicStore(SavedTopics saved) {
        version = saved.version;
        dropped = saved.dropped;
        format7From = saved.format7From;
        usedNames.or(BitSet.valueOf(saved.usedNames));
        saved.owners.forEach(owned -> setOwner(owned.topic, owned.user));
        saved.topics.forEach(this::add);
        saved.deletions.forEach(this::note);
        saved.droppedConditional.forEach(this::keepName);
        withheld.addAll(saved.withheld);
    }

    SavedTopics save() {
        return new SavedTopics(
                version,
                dropped,
                usedNames.toLongArray(),
                List.copyOf(byName.values()),
                owners.entrySet().stream()
                        .map(entry -> new Owned(entry.getKey(), entry.getValue()))
                        .toList(),
                List.copyOf(deletions.values()),
                List.copyOf(droppedConditional),
                List.copyOf(withheld),
                format7From);
    }

    /** It may be deleted. */
    @Nullable
    Topic find(String name) {
        return byName.get(name);
    }

    boolean isLive(String name) {
        Topic topic = find(name);
        return topic != null && !topic.isDeleted();
    }

    /** By name, with the deleted ones. */
    Collection<Topic> all() {
        return Collections.unmodifiableCollection(byName.values());
    }

    Collection<Topic> withRetention() {
        return Collections.unmodifiableCollection(withRetention.values());
    }

    int liveTopics() {
        return byName.size() - deletedTopics();
    }

    int ownedBy(String user) {
        return liveByOwner.getOrDefault(user, 0);
    }

    long partitionsOf(String user) {
        return partitionsByOwner.getOrDefault(user, 0L);
    }

    /** For a topic that is about to be created. The user is empty if it is nobody's. */
    void setOwner(String name, String user) {
        changes++;
        owners.compute(name.intern(), (same, before) -> user.isEmpty() ? null : user.intern());
    }

    long livePartitions() {
        return partitions - deletedPartitions;
    }

    int deletedTopics() {
        return deletedByVersion.size();
    }

    long deletedPartitions() {
        return deletedPartitions;
    }

    /** About what the records take in memory. */
    long bytes() {
        return bytes;
    }

    /** Of the topics that are not deleted. */
    long[] liveIds() {
        return liveIds.toLongArray();
    }

    boolean hasIdOfAnother(String name) {
        long id = Topics.id(name);
        return !byName.containsKey(name) && (liveIds.contains(id) || deletedIds.contains(id));
    }

    boolean mayHaveBeenUsed(String name) {
        return byName.containsKey(name) || usedNames.get(hash(name));
    }

    void markUsed(String name) {
        changes++;
        usedNames.set(hash(name));
    }

    void markUsed(int oldHash) {
        changes++;
        for (int bit = oldHash; bit < HASHES; bit += OLD_HASHES) {
            usedNames.set(bit);
        }
    }

    /** Stores a record under the next version. */
    void put(Topic topic) {
        changes++;
        Topic before = find(topic.name());
        if (before != null) {
            remove(before);
        } else if (droppedConditional.remove(topic.name())) {
            bytes -= NAME_BYTES + topic.name().length();
        }
        if (!topic.isDeleted()) {
            deletions.remove(topic.name());
            unsettled.remove(topic.name());
            withheld.remove(topic.name());
        }
        add(topic.withVersion(++version));
        observer.accept(before, topic);
    }

    /** {@code end} is the log's. */
    void onFormatRaised(int format, long end) {
        if (format == 5) {
            for (Topic topic : List.copyOf(all())) {
                TopicSettings settings = SettingRules.fromFormat4(topic.settings());
                if (!settings.equals(topic.settings())) {
                    put(topic.withSettings(settings));
                }
            }
        } else if (format == 7) {
            changes++;
            format7From = new Format7From(end);
        }
    }

    void withhold(String name) {
        if (!isLive(name)) {
            changes++;
            withheld.remove(name);
            withheld.add(name);
            if (withheld.size() > MOST_WITHHELD) {
                withheld.remove(withheld.iterator().next());
            }
        }
    }

    boolean isWithheld(String name) {
        return withheld.contains(name);
    }

    /** That of the next record that is stored. */
    long nextVersion() {
        return version + 1;
    }

    /** Just before the deleted record is stored. */
    void beginDeletion(String name, long viewVersion, boolean asEmpty) {
        note(new Deletion(name, version + 1, viewVersion, asEmpty, Long.MAX_VALUE));
    }

    void settle(Deletion deletion, long end) {
        unsettled.remove(deletion.topic);
        note(new Deletion(deletion.topic, deletion.version, deletion.viewVersion, deletion.asEmpty, end));
    }

    /** Another cluster's brokers have seen the deletions so far, so they count as made in this view of this one. */
    void restampDeletions(long viewVersion) {
        List.copyOf(deletions.values())
                .forEach(old -> note(new Deletion(old.topic, old.version, viewVersion, old.asEmpty, old.end)));
    }

    long changes() {
        return changes;
    }

    private void note(Deletion deletion) {
        changes++;
        deletions.put(deletion.topic, deletion);
        if (deletion.end == Long.MAX_VALUE) {
            unsettled.add(deletion.topic);
        }
    }

    @Nullable
    Deletion deletion(String name) {
        return deletions.get(name);
    }

    /** The deleted topics of which it is not yet known whether they have another message. */
    Set<String> unsettled() {
        return Collections.unmodifiableSet(unsettled);
    }

    boolean isConditional(String name) {
        Topic topic = find(name);
        return topic == null
                ? droppedConditional.contains(name)
                : topic.settings().conditional();
    }

    /** Whether some name is conditional. None ever ceases to be. */
    boolean hasConditional() {
        return hasConditional || !droppedConditional.isEmpty();
    }

    private void keepName(String name) {
        changes++;
        droppedConditional.add(name);
        bytes += NAME_BYTES + name.length();
    }

    TopicStore observedBy(BiConsumer<@Nullable Topic, Topic> listener) {
        observer = listener;
        return this;
    }

    /** Drops the oldest deleted topic, unless it hides messages at or above {@code start}. Returns whether it did. */
    boolean dropOldest(long start) {
        if (deletedByVersion.isEmpty() || isNeeded(deletedByVersion.firstEntry().getValue(), start)) {
            return false;
        }
        Topic oldest = deletedByVersion.firstEntry().getValue();
        remove(oldest);
        owners.remove(oldest.name());
        markUsed(oldest.name());
        deletions.remove(oldest.name());
        dropped = oldest.version();
        return true;
    }

    /** Drops the oldest that hides none. Followers drop records by their versions, so those that it passes get new ones. */
    boolean dropAny(long start) {
        List<Topic> needed = deletedByVersion.values().stream()
                .takeWhile(topic -> isNeeded(topic, start))
                .toList();
        if (needed.size() == deletedTopics()) {
            return false;
        }
        needed.forEach(this::put);
        Topic oldest = deletedByVersion.firstEntry().getValue();
        if (oldest.settings().conditional()) {
            keepName(oldest.name());
        }
        return dropOldest(start);
    }

    /** In the order in which they would go. */
    List<String> droppable(long start) {
        return deletedByVersion.values().stream()
                .filter(topic -> mayDrop(topic, start))
                .map(Topic::name)
                .toList();
    }

    boolean mayDrop(Topic topic, long start) {
        return topic.isDeleted() && !isNeeded(topic, start);
    }

    /** By {@link #dropAny}. */
    static long freedBytes(Topic topic) {
        return bytes(topic)
                - (topic.settings().conditional() ? NAME_BYTES + topic.name().length() : 0);
    }

    private boolean isNeeded(Topic deleted, long start) {
        Deletion deletion = deletion(deleted.name());
        return (deletion == null ? deleted.highestFloor() : deletion.end) > start;
    }

    /** A follower starts again if a record has been dropped before it saw that topic's deletion. */
    Page page(AskTopics ask, long end, long nextEpoch, @Nullable Rebased rebased) {
        boolean restart =
                ask.version() == 0 || ask.version() > version || (ask.version() < dropped && ask.dropped() != dropped);
        Iterator<Topic> changed =
                byVersion.tailMap(restart ? 0 : ask.version(), false).values().iterator();
        List<Topic> topics = new ArrayList<>();
        for (long size = 0; size < PAGE_BYTES && changed.hasNext(); ) {
            topics.add(changed.next());
            size += bytes(topics.get(topics.size() - 1));
        }
        long reached = changed.hasNext() ? topics.get(topics.size() - 1).version() : version;
        return new Page(restart, topics, changed.hasNext(), reached, dropped, end, nextEpoch, rebased, format7From);
    }

    private void add(Topic record) {
        Topic topic = SharedTopics.intern(record);
        hasConditional |= topic.settings().conditional();
        byName.put(topic.name(), topic);
        byVersion.put(topic.version(), topic);
        (topic.isDeleted() ? deletedIds : liveIds).add(topic.id());
        if (topic.isDeleted()) {
            deletedByVersion.put(topic.version(), topic);
        } else if (topic.settings().limitsRetention()
                || topic.settings().keptAtAnySize()
                || topic.settings().followsLog()) {
            withRetention.put(topic.name(), topic);
        }
        count(topic, 1);
    }

    private void remove(Topic topic) {
        changes++;
        byName.remove(topic.name());
        byVersion.remove(topic.version());
        (topic.isDeleted() ? deletedIds : liveIds).remove(topic.id());
        withRetention.remove(topic.name());
        deletedByVersion.remove(topic.version());
        count(topic, -1);
    }

    private void count(Topic topic, long sign) {
        String owner = owners.get(topic.name());
        if (owner != null && !topic.isDeleted()) {
            liveByOwner.merge(owner, (int) sign, (before, more) -> before + more == 0 ? null : before + more);
            partitionsByOwner.merge(
                    owner, sign * topic.partitions(), (before, more) -> before + more == 0 ? null : before + more);
        }
        partitions += sign * topic.partitions();
        deletedPartitions += topic.isDeleted() ? sign * topic.partitions() : 0;
        bytes += sign * bytes(topic);
    }

    static long bytes(Topic topic) {
        Topic.Renumbered then = topic.renumbered();
        return RECORD_BYTES
                + topic.name().length()
                + (long) SETTING_BYTES * topic.settings().values().size()
                + (long) SPAN_BYTES
                        * (topic.spans().size() + topic.earlierSpans().size())
                + (long) Long.BYTES
                        * (topic.floors().length
                                + topic.usersFloors().length
                                + (then == null ? 0 : then.floors().length));
    }

    private static int hash(String name) {
        return Math.floorMod(name.hashCode(), HASHES);
    }
}
