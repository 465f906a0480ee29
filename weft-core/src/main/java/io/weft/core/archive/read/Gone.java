package io.weft.core.archive.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.archive.KeptTopic;
import io.weft.core.archive.Listing;
import io.weft.core.host.Steps;
import io.weft.protocol.archive.ArchiveMessages;
import io.weft.protocol.archive.ArchiveMessages.ReadArchive;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicFollower;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import io.weft.protocol.topicindex.TopicIndexClient;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What some topics' own files lack. In the log a reader meets a hidden message, and so learns of its loss. Here the message is not there
 * to be met, so the server compares what is gone with what the reader has {@linkplain PassedFloors passed}.
 */
final class Gone {
    private final Listing listing;

    /** Each with floors below which nothing is kept. */
    private final Map<String, Topic> topics = new TreeMap<>();

    /** The table must be no older than the listing, since a floor rises before files go. */
    Gone(List<String> names, Listing listing, TopicFollower table) {
        this.listing = listing;
        Map<String, Long> starts = listing.kept().stream().collect(Collectors.toMap(KeptTopic::name, KeptTopic::from));
        for (String name : names) {
            Topic topic = table.topic(name);
            if (topic != null) {
                topics.put(
                        name,
                        topic.withFloors(
                                Math.max(topic.floor(), starts.getOrDefault(name, listing.logStart())),
                                topic.floors()));
            }
        }
    }

    /** Nothing is kept below this. */
    long start() {
        return topics.values().stream().mapToLong(Topic::lowestFloor).reduce(listing.logStart(), Math::min);
    }

    List<Offset> marks() {
        List<Offset> losses = listing.kept().stream()
                .map(kept -> PassedFloors.lossMark(kept.name(), kept.lostTo()))
                .toList();
        return PassedFloors.joined(List.of(losses, tombstoneMarks(), PassedFloors.marks(topics.values(), 0)), 0);
    }

    /** What a request passes over. A reader that has seen no value yet needs no tombstone. */
    List<Offset> passedBy(ReadArchive request) {
        List<Offset> given = request.wanted().passed();
        return given == null
                ? marks()
                : request.from() <= start() && !given.contains(PassedFloors.UNDER_WAY)
                        ? PassedFloors.joined(List.of(given, tombstoneMarks()), 0)
                        : given;
    }

    private List<Offset> tombstoneMarks() {
        return listing.kept().stream()
                .map(kept -> PassedFloors.tombstoneMark(kept.name(), kept.tombstonesFrom()))
                .toList();
    }

    /** A message below this position is not delivered, though it is still in a file. */
    long floor(String topic, int partition) {
        Topic known = topics.get(topic);
        return known == null ? Long.MAX_VALUE : known.floor(partition);
    }

    /** What a reader must be told, if it has lost anything. */
    CompletableFuture<Optional<String>> loss(ReadArchive request, List<Offset> marks, TopicIndexClient index) {
        PassedFloors passed = new PassedFloors(marks);
        for (KeptTopic kept : listing.kept()) {
            if (kept.lostTo() > Math.max(request.from(), passed.loss(kept.name()))) {
                return completedFuture(
                        Optional.of("messages of " + kept.name() + " were given up before they were archived"));
            }
            if (request.wanted().partition() == ArchiveMessages.ALL_PARTITIONS
                    && kept.tombstonesFrom() > Math.max(request.from(), passed.tombstones(kept.name()))) {
                return completedFuture(Optional.of("compaction has dropped tombstones of " + kept.name()));
            }
        }
        List<Topic> accepted = topics.values().stream()
                .map(passed::in)
                .filter(topic -> !lookups(request, topic).isEmpty())
                .toList();
        return accepted.isEmpty() ? completedFuture(Optional.empty()) : askIndex(request, accepted, index);
    }

    /** A floor that has risen above the reader may have passed no message. */
    private CompletableFuture<Optional<String>> askIndex(
            ReadArchive request, List<Topic> accepted, TopicIndexClient index) {
        List<Question> questions = accepted.stream()
                .map(topic -> new Question(topic.name(), lookups(request, topic)))
                .toList();
        CompletableFuture<List<Answer>> asked = new CompletableFuture<>();
        index.ask(AskPlaces.FRESH, questions, ArchiveServer.PATIENCE_NS, asked::complete, Steps.failing(asked));
        return asked.thenApply(answers -> {
            for (int i = 0; i < questions.size(); i++) {
                Iterator<Place> places = answers.get(i).places().iterator();
                for (Lookup lookup : questions.get(i).lookups()) {
                    if (places.next().lastEnd()
                            > Math.max(request.from(), accepted.get(i).floor(lookup.partition()))) {
                        return Optional.of("messages of " + accepted.get(i).name() + " have been trimmed");
                    }
                }
            }
            return Optional.empty();
        });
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
