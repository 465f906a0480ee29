package io.weft.core.archive.read;

import io.weft.core.archive.KeptTopic;
import io.weft.core.archive.Listing;
import io.weft.protocol.archive.ArchiveMessages;
import io.weft.protocol.archive.ArchiveMessages.Border;
import io.weft.protocol.archive.ArchiveMessages.ReadArchive;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.topic.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Sets the {@linkplain PassedFloors#border borders} of a read's compacted topics, and says how far a reader's marks hold. */
final class Borders {
    private final Listing listing;
    private final List<Files> kept;
    private final boolean flagsReplaced;

    /** From here on, a reader with no border may be given the log in place of the topics' own files. */
    private final long filesEnd;

    private record Files(KeptTopic kept, Topic topic) {
        boolean hasFlags() {
            return kept.tidied().cleaned().flaggedTo() > 0;
        }

        /** No key repeats below this position. */
        long cleanTo() {
            KeptTopic.Cleaned last = kept.tidied().cleaned();
            long cleanTo = kept.cleanTo(topic);
            boolean hasNoMore = cleanTo >= last.seenEnd() && kept.copiedBytes() == last.seenBytes();
            return Math.max(Math.max(cleanTo, topic.lowestFloor()), hasNoMore || kept.bytes() == 0 ? kept.end() : 0);
        }

        /** Below this position lie the tombstones whose keys' values have left the files, be they dropped or still kept. */
        long tombstonesEnd() {
            return Math.max(kept.tombstonesFrom(), kept.tidied().cleaned().agingTo() > 0 ? kept.cleanTo(topic) : 0);
        }
    }

    Borders(Listing listing, Map<String, Topic> topics, long compactedEnd, boolean flagsReplaced) {
        this.listing = listing;
        this.flagsReplaced = flagsReplaced;
        this.filesEnd = Math.max(listing.logStart(), compactedEnd);
        this.kept = listing.kept().stream()
                .flatMap(
                        own -> Optional.ofNullable(topics.get(own.name())).map(topic -> new Files(own, topic)).stream())
                .toList();
    }

    /** Goes with the marks of floors. Clients of release 0.5 would not keep to these borders. */
    PassedFloors ofFloors() {
        return PassedFloors.cleanUnder(
                flagsReplaced ? kept.stream().map(Files::topic).toList() : List.of());
    }

    /** The marks of tombstones for a reader that accepts what is gone. */
    PassedFloors ofDroppedTombstones() {
        return new PassedFloors(kept.stream()
                .flatMap(files -> marks(files, files.kept.tombstonesFrom(), 0).stream())
                .toList());
    }

    /** The marks for the topics that were created from a position on. A reader that has seen no value needs none of their tombstones. */
    PassedFloors ofUnseen(long createdFrom) {
        return new PassedFloors(kept.stream()
                .filter(files -> files.topic.firstCreated() >= createdFrom)
                .flatMap(files -> marks(files, files.tombstonesEnd(), unevenEnd(files.topic)).stream())
                .toList());
    }

    /** What release 0.5 has cleaned may still repeat keys. Its tombstones are excused without a wait, until a cleaning flags those. */
    private List<Offset> marks(Files files, long tombstonesEnd, long floorsEnd) {
        boolean getsClean = files.hasFlags() || files.kept.cleanTo(files.topic) >= tombstonesEnd;
        long cleanTo = Math.max(floorsEnd, getsClean ? tombstonesEnd : 0);
        long border = Math.max(tombstonesEnd, cleanTo);
        List<Offset> marks = new ArrayList<>(List.of(
                PassedFloors.filesMark(border == 0 ? 0 : Math.max(filesEnd, border) + 1),
                PassedFloors.tombstoneMark(files.kept.name(), tombstonesEnd),
                PassedFloors.cleanMark(files.kept.name(), cleanTo)));
        marks.removeIf(mark -> mark.offset() == 0);
        return marks;
    }

    /** The marks of a reader that goes on in the files. {@code furthest} is the position of its furthest slot. */
    PassedFloors renewed(ReadArchive request, PassedFloors given, long furthest) {
        PassedFloors unseen = ofUnseen(given.unseenFrom(furthest));
        PassedFloors all = given.and(unseen);
        long end = Math.max(Math.max(listing.endOfHoleAt(request.from()), filesEnd), highest(request, all));
        if (given.hasReadOnlyFiles(furthest)) {
            return all.with(PassedFloors.filesMark(end + 1));
        }
        return unseen.equals(PassedFloors.NONE) ? given.leavingFilesAt(end) : given.withTombstonesOf(unseen);
    }

    /** The marks of a reader that goes on in the log. It can sift that only for topics that have files. */
    PassedFloors inLog(ReadArchive request, PassedFloors given) {
        return highest(request, given) > request.from()
                ? given.withTombstonesOnlyOf(
                        kept.stream().map(files -> files.kept.name()).collect(Collectors.toSet()))
                : given.leavingFilesAt(request.from());
    }

    /** The highest border of a reader, or 0 if it knows none. A topic that is no longer kept has none. */
    long highest(ReadArchive request, PassedFloors passed) {
        Border border = request.wanted().border();
        return border == null || kept.isEmpty()
                ? 0
                : kept.stream()
                        .mapToLong(files -> passed.border(files.kept.name(), files.kept.compact(), request.from()))
                        .reduce(border.position(), Math::max);
    }

    /** A topic whose files the reader may not get yet, since keys repeat in them below what it passes over. */
    Optional<String> unclean(ReadArchive request, PassedFloors passed) {
        return kept.stream()
                .filter(files -> request.wanted().partition() == ArchiveMessages.ALL_PARTITIONS
                        && files.kept.compact()
                        && Math.max(
                                        passed.cleanTo(files.kept.name(), request.from()),
                                        unevenEnd(request, passed, files))
                                > Math.max(request.from(), files.cleanTo()))
                .map(files -> files.kept.name())
                .findFirst();
    }

    /** Below this position a reader that knows no border must not be given the log, whatever it has been told so far. */
    long unevenEnd() {
        return kept.stream().mapToLong(files -> unevenEnd(files.topic)).reduce(0, Math::max);
    }

    /** Whether a reader cannot sift the log, and would get a value there whose successor it passes over in another partition. */
    boolean barsLog(ReadArchive request, PassedFloors passed) {
        return kept.stream().anyMatch(files -> unevenEnd(request, passed, files) > request.from());
    }

    /** It stands in for the border of a reader that knows none, and is 0 for any other. */
    private long unevenEnd(ReadArchive request, PassedFloors passed, Files files) {
        if (request.wanted().border() != null || request.wanted().partition() != ArchiveMessages.ALL_PARTITIONS) {
            return 0;
        }
        long end = Math.min(unevenEnd(files.topic), passed.in(files.topic).highestFloor());
        return end > files.topic.lowestFloor() ? end : 0;
    }

    private long unevenEnd(Topic topic) {
        return flagsReplaced && topic.mayHideSuccessors() ? topic.highestFloor() : 0;
    }

    /** The topic with the floors that a reader passes over. */
    Topic accepted(ReadArchive request, PassedFloors passed, Topic topic) {
        return topic.settings().compact()
                        && outdatesOlderMarks(request, topic.name()).isPresent()
                ? passed.in(topic).withFloorsUpTo(passed.cleanTo(topic.name(), request.from()))
                : passed.in(topic);
    }

    /** From this position on, slots that stand at another need a topic's tombstones. */
    long needsTombstonesFrom(ReadArchive request, PassedFloors passed, KeptTopic own, long position) {
        long holdsTo = outdatesOlderMarks(request, own.name())
                .map(files -> Math.max(files.topic.splitFrom(), passed.cleanToOfTombstones(own.name(), position)))
                .orElse(Long.MAX_VALUE);
        long from = Math.max(position, Math.min(holdsTo, passed.tombstones(own.name(), position)));
        // A reader that knows no border would take the log at once.
        return request.wanted().border() == null && own.tombstonesFrom() > from ? position : from;
    }

    /**
     * Until a cleaning flags replaced messages, the files keep each tombstone that another partition's value needs. After that, marks
     * hold only as far as their reader has got clean files. Clients of release 0.5 could never have such marks.
     */
    private Optional<Files> outdatesOlderMarks(ReadArchive request, String topic) {
        return kept.stream()
                .filter(files -> files.kept.name().equals(topic)
                        && files.hasFlags()
                        && request.wanted().border() != null)
                .findFirst();
    }
}
