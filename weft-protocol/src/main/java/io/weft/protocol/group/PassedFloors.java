package io.weft.protocol.group;

import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.topic.Topic;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The floors that a group's topics had when it began with whatever they kept. It has not lost what those hide. No one position
 * says that, since floors differ between topics and partitions. So the group keeps a named offset, a <i>mark</i>, for each floor above its position.
 */
public final class PassedFloors {
    static final String PREFIX = "#passed:";

    /** What release 0.4 stores in place of a {@link PendingReset}. */
    public static final Offset PENDING = new Offset(PREFIX + "*", 0, "");

    /** The group is told of what further floors hide. */
    private static final int MOST_MARKS = 2048;

    private final Map<String, Long> marks;

    /** It takes the marks from among a group's offsets. */
    public PassedFloors(List<Offset> offsets) {
        marks = offsets.stream()
                .filter(PassedFloors::isMark)
                .collect(Collectors.toMap(Offset::name, Offset::offset, Math::max));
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
        return mark.name().equals(filesMark(0).name())
                || mark.name().equals(tombstoneMark(topicOf(mark), 0).name());
    }

    /** For a group that begins at a position now. */
    public static List<Offset> marks(Collection<Topic> topics, long position) {
        return topics.stream()
                .flatMap(topic -> Stream.concat(
                        Stream.of(new Offset(PREFIX + topic.name(), topic.floor(), "")),
                        IntStream.range(0, topic.floors().length)
                                .filter(partition -> topic.floor(partition) > topic.floor())
                                .mapToObj(partition -> new Offset(name(topic, partition), topic.floor(partition), ""))))
                .filter(mark -> mark.offset() > position)
                .limit(MOST_MARKS)
                .toList();
    }

    /** For a reader that does not miss what the archive has lost of a topic below a position. */
    public static Offset lossMark(String topic, long position) {
        return new Offset(PREFIX + topic + "/lost", position, "");
    }

    /** The same for tombstones whose keys' older messages had left the topic's files. The log may still have had those. */
    public static Offset tombstoneMark(String topic, long position) {
        return new Offset(PREFIX + topic + "/tombstones", position, "");
    }

    /** A reader that stands below this position has read only topics' own files, so its marks of tombstones hold. */
    public static Offset filesMark(long position) {
        return new Offset(PREFIX + "/files", position, "");
    }

    /** The highest mark of each name, if it lies above a position. */
    public static List<Offset> joined(List<List<Offset>> lists, long position) {
        Map<String, Offset> highest = new LinkedHashMap<>();
        lists.stream()
                .flatMap(List::stream)
                .filter(mark -> mark.offset() > position)
                .forEach(mark -> highest.merge(
                        mark.name(), mark, BinaryOperator.maxBy(Comparator.comparingLong(Offset::offset))));
        return highest.values().stream().limit(MOST_MARKS).toList();
    }

    public long floor(String topic) {
        return marks.getOrDefault(PREFIX + topic, 0L);
    }

    public long loss(String topic) {
        return marks.getOrDefault(lossMark(topic, 0).name(), 0L);
    }

    public boolean hasReadOnlyFiles(long position) {
        return position < marks.getOrDefault(filesMark(0).name(), 0L);
    }

    /** Below what it gives, a reader at a position needs no tombstone. */
    public long tombstones(String topic, long position) {
        return hasReadOnlyFiles(position)
                ? marks.getOrDefault(tombstoneMark(topic, 0).name(), 0L)
                : 0;
    }

    /** Whether the marks count on a position's being read from files. */
    public boolean expectFilesAt(long position) {
        return position < marks.getOrDefault(filesMark(0).name(), 0L);
    }

    /** For a reader that turns to the log sooner than it was expected to. */
    public List<Offset> leavingFiles() {
        Offset left = filesMark(0);
        return marks().stream()
                .map(mark -> mark.name().equals(left.name()) ? left : mark)
                .toList();
    }

    public List<Offset> marks() {
        return new TreeMap<>(marks)
                .entrySet().stream()
                        .map(mark -> new Offset(mark.getKey(), mark.getValue(), ""))
                        .toList();
    }

    /** The topic with the floors that the group passes over. */
    public Topic in(Topic topic) {
        long[] floors = IntStream.range(0, marks.isEmpty() ? 0 : topic.mostPartitions())
                .mapToLong(partition -> marks.getOrDefault(name(topic, partition), 0L))
                .toArray();
        return topic.withFloors(floor(topic.name()), floors);
    }

    private static String name(Topic topic, int partition) {
        return PREFIX + topic.name() + "/" + partition;
    }
}
