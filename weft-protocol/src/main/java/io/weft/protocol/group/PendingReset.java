package io.weft.protocol.group;

import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.group.GroupMessages.Offset;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A reset to whatever is kept, as a group remembers it among its {@linkplain PassedFloors marks} until the next member joins. That
 * member may name any topics, so the reset also leaves the marks of topics that the group does not read.
 *
 * @param from the position that it asked for, or that of its time among those other topics
 * @param logStart the log's start then
 * @param end the log's end then. No loss above it was accepted
 */
public record PendingReset(long from, @Nullable Instant time, long logStart, long end) {
    /** Its offset is 0, so a join removes it. */
    private static final String RESET = PassedFloors.PREFIX + "/reset";

    /** A mark of its own, so that a recovery brings it back with the log's end. */
    private static final String END = PassedFloors.PREFIX + "/end";

    /** For the topics that the group does not read. Each has at least one. */
    public static final int MOST_OTHER_MARKS = 256;

    public static Optional<PendingReset> in(GroupState state) {
        Map<String, Offset> byName = state.offsets().stream().collect(Collectors.toMap(Offset::name, mark -> mark));
        Offset reset = byName.get(RESET);
        Offset end = byName.get(END);
        if (reset == null || end == null) {
            return Optional.ofNullable(byName.get(PassedFloors.PENDING.name()))
                    .map(bare -> new PendingReset(state.positions()[0], null, 0, Long.MAX_VALUE));
        }
        String[] words = reset.note().split(" ", -1);
        return Optional.of(new PendingReset(
                Long.parseLong(words[0]),
                words[2].isEmpty() ? null : Instant.parse(words[2]),
                Long.parseLong(words[1]),
                end.offset()));
    }

    /** Whether it asks for all that is kept from a start on. A position that is just the start may be where the group had got to. */
    public boolean beginsAnew(long position, long start) {
        return time == null ? position < start : position <= start;
    }

    /** What the group stores, given what is gone of its own topics and of the others. */
    public List<Offset> marks(
            List<String> own, List<Offset> goneOfOwn, List<String> others, List<Offset> goneOfOthers) {
        List<Offset> marks = new ArrayList<>(goneOfOwn);
        marks.add(new Offset(RESET, 0, from + " " + logStart + " " + (time == null ? "" : time)));
        marks.add(new Offset(END, end, ""));
        Set<String> marked = byTopic(goneOfOwn).keySet();
        own.stream()
                .filter(topic -> !marked.contains(topic))
                .map(PendingReset::nothingGone)
                .forEach(marks::add);
        int most = marks.size() + MOST_OTHER_MARKS;
        Map<String, List<Offset>> gone = byTopic(goneOfOthers);
        for (String topic : others) {
            List<Offset> more = gone.getOrDefault(topic, List.of(nothingGone(topic)));
            if (marks.size() + more.size() <= most) {
                marks.addAll(more);
            }
        }
        return marks;
    }

    /** What a member passes over. Where the reset left no mark of a topic, that is what is gone now below its {@code end}. */
    public List<Offset> marksFor(List<String> topics, List<Offset> stored, List<Offset> goneNow) {
        Map<String, List<Offset>> noted = byTopic(stored);
        Stream<Offset> rest = goneNow.stream()
                .filter(mark -> PassedFloors.isOfTombstones(mark) || !noted.containsKey(PassedFloors.topicOf(mark)))
                .map(mark -> PassedFloors.topicOf(mark).isEmpty()
                        ? mark
                        : new Offset(mark.name(), Math.min(end, mark.offset()), ""));
        return Stream.concat(topics.stream().flatMap(topic -> noted.getOrDefault(topic, List.of()).stream()), rest)
                .toList();
    }

    private static Offset nothingGone(String topic) {
        return new Offset(PassedFloors.PREFIX + topic, 0, "");
    }

    private static Map<String, List<Offset>> byTopic(List<Offset> offsets) {
        return offsets.stream()
                .filter(mark -> PassedFloors.isMark(mark) && !PassedFloors.isOfTombstones(mark))
                .collect(Collectors.groupingBy(PassedFloors::topicOf));
    }
}
