package io.weft.protocol.group;

import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.group.GroupMessages.Offset;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A reset to whatever is kept, as a group remembers it among its {@linkplain PassedFloors marks} until the next member joins. That
 * member may name any topics, so the reset also leaves the marks of topics that the group does not read.
 *
 * <p>Most of those have lost nothing, or just what the log has. In place of a mark, each has a digest of its name in one of two lists.
 * A further topic with the same digest passes over less than it would, so its reader is at worst told of an older loss.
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

    /** Its note lists the topics that had lost nothing. */
    private static final String WHOLE = PassedFloors.PREFIX + "/whole";

    /** Its note lists the topics that began where the log did. */
    private static final String AS_LOG = PassedFloors.PREFIX + "/as-log";

    /** Stands for {@link PassedFloors#PENDING} where that came with the log's start. */
    public static final Offset TO_START = new Offset(PassedFloors.PENDING.name(), 0, "start");

    /** For the topics that the group does not read. */
    public static final int MOST_OTHER_MARKS = 256;

    private static final int DIGEST_CHARS = 5;

    public static Optional<PendingReset> in(GroupState state) {
        Map<String, Offset> byName = state.offsets().stream().collect(Collectors.toMap(Offset::name, mark -> mark));
        Offset reset = byName.get(RESET);
        Offset end = byName.get(END);
        if (reset == null || end == null) {
            return Optional.ofNullable(byName.get(PassedFloors.PENDING.name()))
                    .map(bare -> bare.equals(TO_START)
                            ? new PendingReset(0, null, state.positions()[0], Long.MAX_VALUE)
                            : new PendingReset(state.positions()[0], null, 0, Long.MAX_VALUE));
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
        List<String> whole = new ArrayList<>();
        List<String> asLog = new ArrayList<>();
        for (String topic : others) {
            List<Offset> more = gone.get(topic);
            if (more == null) {
                whole.add(topic);
            } else if (more.contains(new Offset(PassedFloors.PREFIX + topic, logStart, ""))
                    && more.stream().allMatch(mark -> mark.offset() <= logStart)) {
                asLog.add(topic);
            } else if (marks.size() + more.size() <= most) {
                marks.addAll(more);
            }
        }
        PassedFloors.ofTombstones(goneOfOthers).stream()
                .filter(mark -> !PassedFloors.topicOf(mark).isEmpty())
                .limit(most - marks.size())
                .forEach(marks::add);
        Stream.of(listOf(WHOLE, whole), listOf(AS_LOG, asLog))
                .filter(list -> !list.note().isEmpty())
                .forEach(marks::add);
        return marks;
    }

    /**
     * What a member passes over. Where the reset left no mark of a topic, that is what is gone now and may have been then.
     *
     * @param neverRead the topics of which the group has no value, so that it needs none of their tombstones
     */
    public List<Offset> marksFor(
            List<String> topics, List<Offset> stored, List<Offset> goneNow, List<String> neverRead) {
        Map<String, List<Offset>> noted = byTopic(stored);
        PassedFloors passed = new PassedFloors(stored);
        Stream<Offset> rest = goneNow.stream()
                .filter(mark -> PassedFloors.isOfTombstones(mark) || !noted.containsKey(PassedFloors.topicOf(mark)))
                .map(mark -> PassedFloors.topicOf(mark).isEmpty()
                                || (PassedFloors.isOfTombstones(mark) && neverRead.contains(PassedFloors.topicOf(mark)))
                        ? mark
                        : new Offset(mark.name(), Math.min(mostAccepted(mark, passed, stored), mark.offset()), ""));
        return Stream.concat(topics.stream().flatMap(topic -> noted.getOrDefault(topic, List.of()).stream()), rest)
                .toList();
    }

    /** Where it takes a reader of some topics, as far as the stored marks tell. */
    public long positionFor(List<String> topics, List<Offset> stored) {
        Map<String, List<Offset>> noted = byTopic(stored);
        PassedFloors passed = new PassedFloors(stored);
        long start = topics.stream()
                .mapToLong(topic -> noted.containsKey(topic) ? passed.floor(topic) : mostGone(topic, stored))
                .reduce(logStart, Math::min);
        return Math.max(from, start);
    }

    /** A group that may have been handed values goes without only those tombstones that the reset has noted as gone. */
    private long mostAccepted(Offset mark, PassedFloors passed, List<Offset> stored) {
        long noted = passed.get(mark.name());
        return PassedFloors.isOfTombstones(mark) && passed.handedTo() > 0
                ? noted
                : Math.max(noted, mostGone(PassedFloors.topicOf(mark), stored));
    }

    /** At the reset, a topic had lost nothing from this position on. */
    private long mostGone(String topic, List<Offset> stored) {
        if (isListed(topic, WHOLE, stored)) {
            return 0;
        }
        return isListed(topic, AS_LOG, stored) ? Math.min(logStart, end) : end;
    }

    private static Offset listOf(String name, List<String> topics) {
        return new Offset(name, 0, topics.stream().map(PendingReset::digest).collect(Collectors.joining()));
    }

    private static boolean isListed(String topic, String name, List<Offset> stored) {
        String digest = digest(topic);
        return stored.stream()
                .filter(list -> list.name().equals(name))
                .map(Offset::note)
                .anyMatch(digests -> IntStream.range(0, digests.length() / DIGEST_CHARS)
                        .anyMatch(i -> digests.startsWith(digest, i * DIGEST_CHARS)));
    }

    private static String digest(String topic) {
        CRC32C sum = new CRC32C();
        sum.update(topic.getBytes(StandardCharsets.UTF_8));
        byte[] bytes =
                ByteBuffer.allocate(Integer.BYTES).putInt((int) sum.getValue()).array();
        return Base64.getEncoder().encodeToString(bytes).substring(0, DIGEST_CHARS);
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
