package io.weft.core.group;

import io.weft.core.root.Refusal;
import io.weft.protocol.group.AskNeverRead;
import io.weft.protocol.group.AskNeverRead.NeverRead;
import io.weft.protocol.group.GroupMessages.JoinGroup;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.wire.Failure;
import java.util.Collection;
import java.util.List;

/**
 * The marks by which a group remembers the topics that it has stopped reading. A group has one position for all topics,
 * so taking one back would skip what came between. A mark is a named offset: the group's lowest position at the time.
 */
final class Dropped {
    private static final String PREFIX = "#dropped:";
    /** Stands for the topics that a group read without naming them. */
    private static final String UNNAMED = PREFIX + "*";

    private Dropped() {}

    static boolean isMark(Offset offset) {
        return offset.name().startsWith(PREFIX);
    }

    /** A program's own offset of such a name would be hidden, and taken for a mark. */
    static void checkNoMark(List<Offset> offsets) {
        for (Offset offset : offsets) {
            if (isMark(offset) || PassedFloors.isMark(offset)) {
                throw new Refusal(
                        Failure.Code.INVALID, "the offset's name " + offset.name() + " is reserved: choose another");
            }
        }
    }

    static String describe(Offset mark, boolean mayName) {
        return !mayName || mark.name().equals(UNNAMED)
                ? "some topics"
                : "the topic " + mark.name().substring(PREFIX.length());
    }

    /** The marks for what a group with these topics would stop reading, if this join changed its terms. */
    static List<Offset> by(JoinGroup join, List<String> topics, long position) {
        return (topics.isEmpty() ? List.of("*") : topics)
                .stream()
                        .filter(topic -> !readsAll(join) && !join.topics().contains(topic))
                        .map(topic -> new Offset(PREFIX + topic, position, ""))
                        .toList();
    }

    /** The marks of what it may read again. */
    static List<Offset> takenBack(JoinGroup join, List<String> topics, Collection<Offset> offsets) {
        // A topic's own mark says when it was last read, so the mark for unnamed topics does not stand for it.
        List<String> names =
                offsets.stream().filter(Dropped::isMark).map(Offset::name).toList();
        return offsets.stream()
                .filter(Dropped::isMark)
                .filter(mark -> join.topics().isEmpty()
                        || (mark.name().equals(UNNAMED)
                                ? join.topics().stream()
                                        .anyMatch(topic -> !topics.contains(topic) && !names.contains(PREFIX + topic))
                                : join.topics().contains(mark.name().substring(PREFIX.length()))))
                .toList();
    }

    /** Whatever a group has read, it either reads still or has a mark for. */
    static NeverRead neverRead(Group group, AskNeverRead request) {
        List<String> present = group.state().topics();
        boolean namedAll = !group.has(UNNAMED) && (!present.isEmpty() || group.generation() == 0);
        return new NeverRead(request.topics().stream()
                .filter(topic -> namedAll && !present.contains(topic) && !group.has(PREFIX + topic))
                .toList());
    }

    /** A reset says where to read from, but not that the group may skip what comes after. So the mark stays, and moves. */
    static Offset afterReset(Offset mark, long position) {
        return new Offset(mark.name(), position, "");
    }

    /** Whether a mark that it takes back is done with: it reads again all that the mark stands for. */
    static boolean clears(JoinGroup join, Offset mark) {
        return readsAll(join) || (!join.topics().isEmpty() && !mark.name().equals(UNNAMED));
    }

    private static boolean readsAll(JoinGroup join) {
        return join.topics().isEmpty() && join.readScope() == 0;
    }
}
