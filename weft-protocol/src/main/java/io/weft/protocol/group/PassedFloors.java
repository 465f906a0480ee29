package io.weft.protocol.group;

import io.weft.protocol.batch.Topics;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.topic.Topic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a reader passes over without being told: all that was gone when it asked for whatever is kept. No one position says that, since
 * floors differ between topics and partitions. So it has a named offset, a <i>mark</i>, for each. A group stores them among its offsets.
 *
 * <p>A reader may pass over a message of a compacted topic only if it never gets an older one of that key. So up to the last that it
 * passes over, which is its {@link #border}, it gets only what the topic's files have.
 *
 * <p>It never changes. Leaving out a mark of a loss is always safe, since the reader is then told.
 */
public final class PassedFloors {
    static final String PREFIX = "#passed:";

    private static final String FILES = PREFIX + "/files";
    private static final String NEW = PREFIX + "/new";
    private static final String HANDED = PREFIX + "/handed";
    private static final String START = PREFIX + "/start";
    private static final String STRICT = PREFIX + "/strict";
    private static final String TOMBSTONES = "/tombstones";
    private static final String CLEAN = "/clean";
    private static final String STALE = "/stale";
    private static final String DIGEST = "/digest";
    private static final String DIGEST_FROM = "/digest-from";

    private static final Pattern OF_PARTITION = Pattern.compile(PREFIX + "[^/]+/\\d+");

    public static final PassedFloors NONE = new PassedFloors(List.of());

    /** For a scan that must meet every change of a key. It needs even the tombstones of values that it has not seen. */
    public static final PassedFloors NOT_EVEN_TOMBSTONES = NONE.with(new Offset(STRICT, Long.MAX_VALUE, ""));

    /** What release 0.4 stores in place of a {@link PendingReset}. */
    public static final Offset PENDING = new Offset(PREFIX + "*", 0, "");

    static final int MOST_IN_GROUP = 2048;
    private static final int MOST_BYTES_IN_REQUEST = 1 << 20;

    private final Map<String, Long> marks;
    private final long highest;
    private final int hash;

    /** Some slots that have the same marks and position. */
    private record Stand(PassedFloors passed, long position) {
        /** How high a mark of this name may be, if it is to hide no loss from these slots. */
        long allows(Offset mark) {
            if (isOfTombstones(mark) && !passed.isNew(position) && !passed.hasReadOnlyFiles(position)) {
                // Marks of tombstones hold only below that of the files, so slots further back can keep theirs.
                return mark.name().equals(FILES) ? position : Long.MAX_VALUE;
            } else if (mark.name().equals(FILES)
                    || mark.name().equals(HANDED)
                    || (isOfTombstones(mark) && passed.isNew(position))) {
                return Long.MAX_VALUE;
            }
            return isOfTombstones(mark) && !passed.hasReadOnlyFiles(position)
                    ? position
                    : Math.max(position, passed.get(mark.name()));
        }
    }

    /** It takes the marks from among a group's offsets, and the highest of each name. */
    public PassedFloors(List<Offset> offsets) {
        marks = offsets.stream()
                .filter(PassedFloors::isMark)
                .collect(Collectors.toMap(Offset::name, Offset::offset, Math::max));
        highest = marks.values().stream().reduce(0L, Math::max);
        hash = marks.hashCode();
    }

    /** Passes over all that these topics hide. */
    public static PassedFloors of(Collection<Topic> topics) {
        return new PassedFloors(topics.stream()
                .flatMap(topic -> Stream.concat(
                        Stream.of(new Offset(PREFIX + topic.name(), topic.floor(), "")),
                        IntStream.range(0, topic.floors().length)
                                .filter(partition -> topic.floor(partition) > topic.floor())
                                .mapToObj(partition -> new Offset(name(topic, partition), topic.floor(partition), ""))))
                .toList());
    }

    /**
     * Goes with the marks {@link #of} these topics if cleanings flag replaced messages, as they do from format 6 on. See {@link #cleanTo}.
     * A topic that is not compacted gets one too, since it may be before the reader has passed its floors.
     */
    public static PassedFloors cleanUnder(Collection<Topic> topics) {
        return new PassedFloors(topics.stream()
                .filter(Topic::hasUnevenFloors)
                .map(topic -> new Offset(PREFIX + topic.name() + CLEAN, topic.highestFloor(), ""))
                .toList());
    }

    /** The marks that hold for all of some slots, each of which has its own marks and position. */
    static PassedFloors common(Slots slots, IntFunction<PassedFloors> marks, IntToLongFunction positions) {
        if (slots.stream().allMatch(slot -> marks.apply(slot).highest <= positions.applyAsLong(slot))) {
            return NONE;
        }
        List<Stand> stands = slots.stream()
                .mapToObj(slot -> new Stand(marks.apply(slot), positions.applyAsLong(slot)))
                .distinct()
                .toList();
        long lowest = stands.stream().mapToLong(Stand::position).min().orElseThrow();
        PassedFloors any = stands.stream().map(Stand::passed).distinct().reduce(NONE, PassedFloors::and);
        return new PassedFloors(any.above(lowest).marks().stream()
                        .map(mark -> new Offset(
                                mark.name(),
                                stands.stream()
                                        .mapToLong(stand -> stand.allows(mark))
                                        .reduce(mark.offset(), Math::min),
                                ""))
                        .toList())
                .above(lowest);
    }

    public static boolean isMark(Offset offset) {
        return offset.name().startsWith(PREFIX);
    }

    /** Empty for a mark that is of no one topic. */
    static String topicOf(Offset mark) {
        int slash = mark.name().indexOf('/');
        return mark.name().substring(PREFIX.length(), slash < 0 ? mark.name().length() : slash);
    }

    /** Such a mark depends on how the reader has read, and not only on what is gone. */
    static boolean isOfTombstones(Offset mark) {
        return mark.name().equals(FILES) || mark.name().endsWith(TOMBSTONES);
    }

    public static List<Offset> ofTombstones(Collection<Offset> stored) {
        return stored.stream()
                .filter(offset -> isMark(offset) && isOfTombstones(offset))
                .toList();
    }

    /** For a reader that does not miss what the archive has lost of a topic below a position. */
    public static Offset lossMark(String topic, long position) {
        return new Offset(PREFIX + topic + "/lost", position, "");
    }

    /** The same for one of the recoveries that have cost the topic files. Each has its own mark, since a later loss can lie lower. */
    public static Offset recoveryMark(String topic, int recovery, long position) {
        return new Offset(PREFIX + topic + "/lost-" + recovery, position, "");
    }

    /** For a reader that accepts values from below a position although messages that replaced them may be lost. */
    public static Offset staleMark(String topic, long position) {
        return new Offset(PREFIX + topic + STALE, position, "");
    }

    /** For a reader that does not miss tombstones whose keys' older messages had left the topic's files. The log may still have had those. */
    public static Offset tombstoneMark(String topic, long position) {
        return new Offset(PREFIX + topic + TOMBSTONES, position, "");
    }

    /** See {@link #cleanTo}. It is a mark of tombstones, and so lapses with them. */
    public static Offset cleanMark(String topic, long position) {
        return new Offset(PREFIX + topic + CLEAN + TOMBSTONES, position, "");
    }

    /** A reader that stands below this position has read only topics' own files, so its marks of tombstones hold. */
    public static Offset filesMark(long position) {
        return new Offset(FILES, position, "");
    }

    public long floor(String topic) {
        return get(PREFIX + topic);
    }

    public long floor(Topic topic, int partition) {
        return Math.max(floor(topic.name()), get(name(topic, partition)));
    }

    /** The topic with the floors that are passed over. */
    public Topic in(Topic topic) {
        long from = digestedFrom(topic);
        long[] floors = IntStream.range(0, marks.isEmpty() ? 0 : topic.mostPartitions())
                .mapToLong(partition ->
                        ownFloor(topic, partition) >= from ? ownFloor(topic, partition) : get(name(topic, partition)))
                .toArray();
        return topic.withFloors(floor(topic.name()), floors);
    }

    public long lossInRecovery(String topic, int recovery) {
        return get(recoveryMark(topic, recovery, 0).name());
    }

    public long loss(String topic) {
        return get(lossMark(topic, 0).name());
    }

    public long stale(String topic) {
        return get(staleMark(topic, 0).name());
    }

    /** To begin at the start or at a time accepts that messages are gone, but not that older values stand in for them. */
    public PassedFloors withoutStale() {
        return only(mark -> !mark.name().endsWith(STALE));
    }

    /** It passes over everything below this position. */
    public long start() {
        return get(START);
    }

    /** None of the losses that it passes over lies at or above this position. */
    public long endOfLosses() {
        return only(mark -> !topicOf(mark).isEmpty()).highest;
    }

    public boolean needsAllTombstones() {
        return marks.containsKey(STRICT);
    }

    /** Whether a reader at a position has read nothing yet. It then needs no tombstone that has gone so far. */
    public boolean isNew(long position) {
        return !needsAllTombstones() && position >= handedTo() && (position == 0 || position < get(NEW));
    }

    /** A reader at a position has seen nothing of the topics that were created from here on, so it needs none of their tombstones. */
    public long unseenFrom(long position) {
        return isNew(position) ? 0 : Math.max(position, handedTo());
    }

    /** Whatever its position says, it may have been handed messages of the topics that were created below this one. */
    public long handedTo() {
        return get(HANDED);
    }

    public PassedFloors withHandedTo(long position) {
        return position > handedTo() ? with(new Offset(HANDED, position, "")) : this;
    }

    /** Nothing can have been handed over of a topic that is created after the log's present end. */
    public PassedFloors handedAtMostTo(long end) {
        return handedTo() > end ? with(new Offset(HANDED, end, "")) : this;
    }

    /** Below this position, a reader at another gets only those of a topic's messages that its files have. */
    public long border(String topic, boolean isCompacted, long position) {
        long cleanTo = isCompacted ? cleanTo(topic, position) : cleanToOfTombstones(topic, position);
        return Math.max(cleanTo, tombstones(topic, position));
    }

    /**
     * Below this position, a reader gets a topic's files only if no key repeats in them. Marks from before format 6 lack it: their reader
     * may have got a value whose successor it passes over in another partition.
     */
    public long cleanTo(String topic, long position) {
        return Math.max(cleanToOfFloors(topic), cleanToOfTombstones(topic, position));
    }

    public long cleanToOfFloors(String topic) {
        return get(PREFIX + topic + CLEAN);
    }

    public long cleanToOfTombstones(String topic, long position) {
        return hasReadOnlyFiles(position) ? get(cleanMark(topic, 0).name()) : 0;
    }

    public boolean hasReadOnlyFiles(long position) {
        return position < get(FILES);
    }

    /** Below what it gives, a reader at a position needs no tombstone. */
    public long tombstones(String topic, long position) {
        return hasReadOnlyFiles(position) ? get(tombstoneMark(topic, 0).name()) : 0;
    }

    /** Whether a reader at a position would go without some tombstones. */
    public boolean passesTombstones(long position) {
        return hasReadOnlyFiles(position) && only(mark -> mark.name().endsWith(TOMBSTONES)).highest > position;
    }

    /** For a reader that has read nothing below a position. */
    public PassedFloors newAt(long position) {
        return position == 0 ? this : with(new Offset(NEW, position + 1, ""));
    }

    public PassedFloors withStart(long position) {
        return with(new Offset(START, position, ""));
    }

    /** For a reader that gets the log as it is from a position on. Below a border, only release 0.5 and the loss of the files lead to that. */
    public PassedFloors leavingFilesAt(long position) {
        return hasReadOnlyFiles(position + 1) ? with(filesMark(position + 1)) : this;
    }

    public PassedFloors withTombstonesOf(PassedFloors other) {
        return only(mark -> !isOfTombstones(mark)).and(other.only(PassedFloors::isOfTombstones));
    }

    public PassedFloors withTombstonesOnlyOf(Set<String> topics) {
        return only(mark -> !mark.name().endsWith(TOMBSTONES) || topics.contains(topicOf(mark)));
    }

    /** In place of the mark of that name. */
    public PassedFloors with(Offset mark) {
        return only(old -> !old.name().equals(mark.name())).and(new PassedFloors(List.of(mark)));
    }

    /** The higher mark of each name. */
    public PassedFloors and(PassedFloors other) {
        return new PassedFloors(
                Stream.concat(marks().stream(), other.marks().stream()).toList());
    }

    /** What others lack of these. Marks of tombstones hold only together, so it has all of those or none. */
    PassedFloors beyond(PassedFloors others) {
        PassedFloors higher = only(mark -> mark.offset() > others.get(mark.name()));
        return higher.marks.isEmpty() ? NONE : higher.withTombstonesOf(this);
    }

    /** Those that matter to a reader at a position. */
    public PassedFloors above(long position) {
        return highest <= position ? NONE : only(mark -> mark.offset() > position);
    }

    /** In the order of their names. */
    public List<Offset> marks() {
        return new TreeMap<>(marks)
                .entrySet().stream()
                        .map(mark -> new Offset(mark.getKey(), mark.getValue(), ""))
                        .toList();
    }

    /** As many as a group stores. The highest matter for longest, and that of handed messages is never left out. */
    public List<Offset> forGroup() {
        return marks().stream()
                .sorted(Comparator.comparingLong(
                                (Offset mark) -> mark.name().equals(HANDED) ? Long.MAX_VALUE : mark.offset())
                        .reversed())
                .limit(MOST_IN_GROUP)
                .toList();
    }

    /**
     * If they do not all fit, a digest stands for the marks of each topic's partitions. That holds only while the floors stay as they are.
     * Only {@link #in} understands it.
     */
    public List<Offset> forRequest() {
        List<Offset> fitting = forAnswer();
        if (fitting.size() == marks.size()) {
            return fitting;
        }
        List<Offset> digests = new ArrayList<>();
        only(PassedFloors::isOfPartition).marks().stream()
                .collect(Collectors.groupingBy(PassedFloors::topicOf))
                .forEach((topic, own) -> {
                    long lowest = own.stream().mapToLong(Offset::offset).min().orElseThrow();
                    digests.add(new Offset(PREFIX + topic + DIGEST_FROM, lowest, ""));
                    digests.add(new Offset(PREFIX + topic + DIGEST, digest(own.stream()), ""));
                });
        return only(mark -> !isOfPartition(mark)).and(new PassedFloors(digests)).forAnswer();
    }

    /** As many as fit. */
    public List<Offset> forAnswer() {
        List<Offset> fitting = new ArrayList<>();
        int bytes = 0;
        for (Offset mark : marks()) {
            bytes += mark.name().length() + 2 * Long.BYTES;
            if (bytes <= MOST_BYTES_IN_REQUEST) {
                fitting.add(mark);
            }
        }
        return fitting;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof PassedFloors that && hash == that.hash && marks.equals(that.marks);
    }

    @Override
    public int hashCode() {
        return hash;
    }

    /** The partitions' floors from this position on are just those that a digest stands for. */
    private long digestedFrom(Topic topic) {
        long from = get(PREFIX + topic.name() + DIGEST_FROM);
        Stream<Offset> present = IntStream.range(0, topic.floors().length)
                .filter(partition -> ownFloor(topic, partition) >= from)
                .mapToObj(partition -> new Offset(name(topic, partition), ownFloor(topic, partition), ""));
        return from > 0 && digest(present) == get(PREFIX + topic.name() + DIGEST) ? from : Long.MAX_VALUE;
    }

    private static long ownFloor(Topic topic, int partition) {
        return partition < topic.floors().length ? topic.floors()[partition] : 0;
    }

    private static long digest(Stream<Offset> some) {
        return some.mapToLong(mark -> Topics.id(mark.name() + "=" + mark.offset()))
                .sum();
    }

    private static boolean isOfPartition(Offset mark) {
        return OF_PARTITION.matcher(mark.name()).matches();
    }

    long get(String name) {
        return marks.getOrDefault(name, 0L);
    }

    private PassedFloors only(Predicate<Offset> wanted) {
        return new PassedFloors(marks().stream().filter(wanted).toList());
    }

    private static String name(Topic topic, int partition) {
        return PREFIX + topic.name() + "/" + partition;
    }
}
