package io.weft.core.archive.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.archive.KeptTopic;
import io.weft.core.archive.Listing;
import io.weft.core.host.Steps;
import io.weft.protocol.archive.ArchiveMessages;
import io.weft.protocol.archive.ArchiveMessages.ReadArchive;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.group.GroupMessages.Progress;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicFollower;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import io.weft.protocol.topicindex.TopicIndexClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What some topics' own files lack. In the log a reader meets a hidden message, and so learns of its loss. Here the message is not there
 * to be met, so the server compares what is gone with what the reader has {@linkplain PassedFloors passed}.
 */
final class MissingMessages {
    private final Listing listing;
    private final long compactedEnd;
    private final boolean areAllCompacted;
    private final Borders borders;

    /** Each with floors below which nothing is kept. */
    private final Map<String, Topic> topics = new TreeMap<>();

    /** For each name, the position below which a deleted topic that the root has forgotten may have had messages. */
    private final Map<String, Long> forgottenEnds = new TreeMap<>();

    /** What a reader must be told once it has reached {@code from}. It has lost nothing below that. */
    record Loss(String what, long from) {}

    /**
     * Some slots that stand below a message which a topic has lost. They have lost nothing below {@code from}.
     *
     * @param isExact whether what the index has counted shows just what this reader would have got
     */
    private record Suspect(String topic, Slots slots, long from, boolean isExact) {
        boolean hasLost(Answer inSlots) {
            return Math.max(inSlots.countedFrom(), inSlots.places().get(0).lastEnd()) > from;
        }

        Optional<Loss> loss(boolean isCounted) {
            return Optional.of(
                    new Loss(isExact && isCounted ? ArchiveMessages.SURELY + lossOf(topic) : lossOf(topic), from));
        }
    }

    /** The table must be no older than the listing, since a floor rises before files go. */
    MissingMessages(List<String> names, Listing listing, TopicFollower table, boolean forKafka, boolean flagsReplaced) {
        this.listing = listing;
        long[] ends = listing.kept().stream()
                .filter(KeptTopic::compact)
                .mapToLong(KeptTopic::end)
                .toArray();
        this.areAllCompacted = ends.length >= names.size();
        this.compactedEnd = areAllCompacted ? Arrays.stream(ends).min().orElse(0) : 0;
        Map<String, Long> starts = listing.kept().stream().collect(Collectors.toMap(KeptTopic::name, KeptTopic::from));
        for (String name : names) {
            Topic known = table.topic(name);
            Topic topic = known == null || forKafka ? known : known.forReaders();
            if (topic == null) {
                forgottenEnds.put(name, table.hasDropped() ? listing.logStart() : 0);
            } else {
                forgottenEnds.put(name, Math.min(topic.forgottenEnd(), Math.max(listing.logStart(), topic.floor())));
                topics.put(
                        name,
                        topic.withFloors(
                                Math.max(topic.floor(), starts.getOrDefault(name, listing.logStart())),
                                topic.floors()));
            }
        }
        this.borders = new Borders(listing, topics, compactedEnd, flagsReplaced);
    }

    Borders borders() {
        return borders;
    }

    /** Nothing is kept below this. */
    long start() {
        return topics.values().stream().mapToLong(Topic::lowestFloor).reduce(listing.logStart(), Math::min);
    }

    /** Up to here all the topics are read from their compacted files, even where the log has them. */
    long compactedEnd() {
        return compactedEnd;
    }

    /** The same for a client of release 0.5, which reads the log from there on whatever it passes over. The files may have yet to get so far. */
    long compactedEndWithoutBorders() {
        return areAllCompacted ? Math.max(compactedEnd, borders.unevenEnd()) : 0;
    }

    /** Whether a reader that knows no border must wait for the files. With a topic that is not compacted it takes the log anyway. */
    boolean barsLog(ReadArchive request, PassedFloors passed) {
        return areAllCompacted && borders.barsLog(request, passed);
    }

    /** Compaction has replaced messages only with ones below this position. */
    long compactedTo() {
        return listing.kept().stream().mapToLong(KeptTopic::compactedTo).reduce(0, Math::max);
    }

    /** What is gone by now. A reader that accepts this still needs the tombstones that are kept. */
    PassedFloors marks() {
        List<Offset> losses = listing.kept().stream()
                .flatMap(kept -> Stream.concat(
                        Stream.of(
                                PassedFloors.lossMark(kept.name(), kept.lostTo()),
                                PassedFloors.staleMark(kept.name(), staleTo(kept))),
                        IntStream.range(0, kept.givenUpEnds().size())
                                .mapToObj(each -> PassedFloors.recoveryMark(
                                        kept.name(), each, kept.givenUpEnds().get(each)))))
                .toList();
        List<Offset> forgotten = forgottenEnds.entrySet().stream()
                .map(end -> PassedFloors.lossMark(end.getKey(), end.getValue()))
                .toList();
        return PassedFloors.of(topics.values())
                .and(new PassedFloors(losses))
                .and(new PassedFloors(forgotten))
                .and(borders.ofDroppedTombstones())
                // They hold in a hole of the log too. Any read from elsewhere lowers this mark.
                .and(new PassedFloors(listing.holes().stream()
                        .map(hole -> PassedFloors.filesMark(hole.end()))
                        .toList()))
                .above(0);
    }

    /** What a request passes over if it is answered from the topics' own files. */
    List<Offset> passedBy(ReadArchive request) {
        List<Offset> marks = request.wanted().passed();
        if (marks == null) {
            return marks().and(borders.ofUnseen(0)).forAnswer();
        }
        PassedFloors given = new PassedFloors(marks);
        long furthest = standsOf(request).stream().mapToLong(Progress::position).reduce(request.from(), Math::max);
        return given.needsAllTombstones()
                ? marks
                : borders.renewed(request, given, furthest).marks();
    }

    /** Where the reader's slots stand. */
    private static List<Progress> standsOf(ReadArchive request) {
        List<Progress> ahead = request.wanted().ahead().stream()
                .filter(some -> some.position() > request.from())
                .toList();
        Slots rest = ahead.stream()
                .map(Progress::slots)
                .reduce(request.wanted().filter().slots(), Slots::without);
        return Stream.concat(Stream.of(new Progress(rest, request.from())), ahead.stream())
                .toList();
    }

    /** Which of the messages that are still in files a reader gets. */
    ShownRows shownTo(ReadArchive request) {
        List<Offset> marks = request.wanted().passed();
        boolean meetsEveryChange =
                request.loadsKeys() || (marks != null && new PassedFloors(marks).needsAllTombstones());
        return new ShownRows(
                topics,
                listing.kept(),
                request.wanted().partition() == ArchiveMessages.ALL_PARTITIONS && !meetsEveryChange);
    }

    /** What a reader must be told, if it has lost anything. */
    CompletableFuture<Optional<Loss>> loss(ReadArchive request, List<Offset> marks, TopicIndexClient index) {
        PassedFloors passed = new PassedFloors(marks);
        long servedTo = servedTo(request, marks);
        for (KeptTopic kept : listing.kept()) {
            if (lostTo(kept, request) > Math.max(request.from(), passed.loss(kept.name()))
                    || missesRecovery(kept, request, passed)) {
                return atOnce("messages of " + kept.name() + " were given up before they were archived");
            }
            if (mayGetStale(kept, request, passed)) {
                return atOnce("keys of " + kept.name() + " may show older values, since messages below position "
                        + staleTo(kept) + " are lost that may have replaced or deleted them");
            }
            if (needingTombstones(request, passed, kept)
                    .anyMatch(at -> at < listing.logStart() || request.from() >= servedTo)) {
                return atOnce(ArchiveMessages.TOMBSTONES_DROPPED + kept.name());
            }
        }
        for (Map.Entry<String, Long> end : forgottenEnds.entrySet()) {
            long wantedFrom = Math.max(request.from(), Math.max(passed.loss(end.getKey()), passed.floor(end.getKey())));
            if (request.wanted().partition() == ArchiveMessages.ALL_PARTITIONS && end.getValue() > wantedFrom) {
                return atOnce("messages of a deleted topic " + end.getKey() + " may have been trimmed");
            }
        }
        List<Topic> accepted = topics.values().stream()
                .map(topic -> borders.accepted(request, passed, topic))
                .filter(topic -> !lookups(request, topic).isEmpty())
                .toList();
        return accepted.isEmpty() ? completedFuture(Optional.empty()) : askIndex(request, accepted, index);
    }

    private static CompletableFuture<Optional<Loss>> atOnce(String what) {
        return completedFuture(Optional.of(new Loss(what, 0)));
    }

    /** Where some slots begin to need tombstones that only the log still has, or {@link Long#MAX_VALUE}. The files serve only up to there. */
    long servedTo(ReadArchive request, List<Offset> marks) {
        PassedFloors passed = new PassedFloors(marks);
        return listing.kept().stream()
                .flatMapToLong(kept -> needingTombstones(request, passed, kept))
                .filter(at -> at >= listing.logStart())
                .map(at -> Math.max(listing.logStart(), Math.min(at, borders.highest(request, passed))))
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** From where those slots need a topic's tombstones that would miss one in its files. */
    private LongStream needingTombstones(ReadArchive request, PassedFloors passed, KeptTopic kept) {
        return standsOf(request).stream()
                .mapToLong(stand -> borders.needsTombstonesFrom(request, passed, kept, stand.position()))
                .filter(at ->
                        request.wanted().partition() == ArchiveMessages.ALL_PARTITIONS && kept.tombstonesFrom() > at);
    }

    private long staleTo(KeptTopic kept) {
        Topic topic = topics.get(kept.name());
        return topic == null ? 0 : kept.staleTo(topic);
    }

    /** A reader that passes over nothing is told of the loss itself. Kafka's consumers get each partition's own history. */
    private boolean mayGetStale(KeptTopic kept, ReadArchive request, PassedFloors passed) {
        long end = staleTo(kept);
        return request.wanted().partition() == ArchiveMessages.ALL_PARTITIONS
                && end > Math.max(request.from(), passed.stale(kept.name()))
                && passed.endOfLosses() > request.from()
                && listing.files().stream().anyMatch(file -> file.info().from() < end);
    }

    /** Kafka's consumers pass what a recovery has given up. */
    private static boolean missesRecovery(KeptTopic kept, ReadArchive request, PassedFloors passed) {
        return request.wanted().partition() == ArchiveMessages.ALL_PARTITIONS
                && IntStream.range(0, kept.givenUpEnds().size())
                        .anyMatch(each -> kept.givenUpEnds().get(each)
                                > Math.max(request.from(), passed.lossInRecovery(kept.name(), each)));
    }

    /** Kafka's consumers are told of a forced trim's loss only when they leave the files before it. */
    private long lostTo(KeptTopic kept, ReadArchive request) {
        if (request.wanted().partition() == ArchiveMessages.ALL_PARTITIONS) {
            return kept.lostTo();
        }
        return listing.files().stream().anyMatch(file -> file.info().from() <= request.from()) ? 0 : kept.lostTo();
    }

    /** What a reader of some slots has to look out for in the files that it reads. */
    HiddenMessages hiddenFrom(ReadArchive request, List<Offset> marks) {
        PassedFloors passed = new PassedFloors(marks);
        return new HiddenMessages(
                topics.values(), topic -> borders.accepted(request, passed, topic), standsOf(request));
    }

    static String lossOf(String topic) {
        return "messages of " + topic + " have been trimmed";
    }

    /** A floor that has risen above the reader may have passed no message. */
    private CompletableFuture<Optional<Loss>> askIndex(
            ReadArchive request, List<Topic> accepted, TopicIndexClient index) {
        List<Question> questions = accepted.stream()
                .map(topic -> new Question(topic.name(), lookups(request, topic)))
                .toList();
        return ask(index, questions).thenCompose(answers -> {
            List<Suspect> suspects = new ArrayList<>();
            for (int i = 0; i < questions.size(); i++) {
                Topic topic = accepted.get(i);
                for (Progress stand : standsOf(request)) {
                    long from = startOfLoss(topic, stand.position(), questions.get(i), answers.get(i));
                    if (Math.max(from, answers.get(i).firstMessage()) < request.to()) {
                        suspects.add(new Suspect(
                                topic.name(), stand.slots(), from, isExact(request, topic, stand, answers.get(i))));
                    }
                }
            }
            suspects.sort(Comparator.comparingLong(Suspect::from));
            return firstLoss(suspects, index);
        });
    }

    /** Compaction may have replaced what is gone, and the index counts neither by key nor by both slot and partition. */
    private boolean isExact(ReadArchive request, Topic accepted, Progress stand, Answer answer) {
        boolean passesEvenly = accepted.highestFloor() <= Math.max(stand.position(), accepted.lowestFloor());
        return !accepted.settings().compact()
                && request.wanted().key() == null
                && request.wanted().filter().partitions().isEmpty()
                && (passesEvenly || stand.slots().equals(Slots.ALL))
                && answer.countedFrom() <= stand.position()
                && answer.places().stream().allMatch(place -> place.lastEnd() <= request.to());
    }

    /** The lowest position that a reader wants in any partition that has lost a message there, or {@link Long#MAX_VALUE}. */
    private static long startOfLoss(Topic accepted, long position, Question question, Answer answer) {
        long start = Long.MAX_VALUE;
        Iterator<Place> places = answer.places().iterator();
        for (Lookup lookup : question.lookups()) {
            long wanted = Math.max(position, accepted.floor(lookup.partition()));
            start = places.next().lastEnd() > wanted ? Math.min(start, wanted) : start;
        }
        return start;
    }

    /** What has gone may have been in other slots. The index knows that below all partitions' floors, and the files above. */
    private CompletableFuture<Optional<Loss>> firstLoss(List<Suspect> suspects, TopicIndexClient index) {
        if (suspects.isEmpty()) {
            return completedFuture(Optional.empty());
        } else if (suspects.get(0).slots.equals(Slots.ALL)) {
            return completedFuture(suspects.get(0).loss(true));
        }
        List<Suspect> first = suspects.subList(0, Math.min(Slots.COUNT, suspects.size()));
        return ask(index, first.stream().map(this::inSlots).toList())
                .thenCompose(answers -> IntStream.range(0, first.size())
                        .filter(i -> first.get(i).hasLost(answers.get(i)))
                        .mapToObj(i ->
                                completedFuture(first.get(i).loss(answers.get(i).countedFrom() <= first.get(i).from)))
                        .findFirst()
                        .orElseGet(() -> firstLoss(suspects.subList(first.size(), suspects.size()), index)));
    }

    private Question inSlots(Suspect suspect) {
        Topic topic = Objects.requireNonNull(topics.get(suspect.topic));
        return new Question(topic.name(), List.of(Lookup.inSlots(suspect.slots, topic.lowestFloor())));
    }

    private static CompletableFuture<List<Answer>> ask(TopicIndexClient index, List<Question> questions) {
        CompletableFuture<List<Answer>> asked = new CompletableFuture<>();
        index.ask(AskPlaces.FRESH, questions, Times.LONG_CALL_NS, asked::complete, Steps.failing(asked));
        return asked;
    }

    private List<Lookup> lookups(ReadArchive request, Topic accepted) {
        Topic topic = Objects.requireNonNull(topics.get(accepted.name()));
        return IntStream.range(0, topic.mostPartitions())
                .filter(each -> request.wanted().hasPartition(each, each))
                .filter(each ->
                        Math.min(topic.floor(each), request.to()) > Math.max(request.from(), accepted.floor(each)))
                .mapToObj(each -> Lookup.atPosition(each, topic.floor(each)))
                .toList();
    }
}
