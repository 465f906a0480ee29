package io.weft.core.lag;

import io.weft.core.access.ReadableTopics;
import io.weft.core.catalog.GivenUp;
import io.weft.core.lag.Bookmark.Found;
import io.weft.core.lag.Bookmark.Kind;
import io.weft.core.topicindex.IndexPlan;
import io.weft.core.topicindex.TrimNotes.AskCounts;
import io.weft.core.topicindex.TrimNotes.Noted;
import io.weft.core.topicindex.TrimNotes.Notes;
import io.weft.core.topicindex.TrimNotes.Subject;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.PromotionHoles;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.lag.LagMessages.Resume;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the backlogs of some readers at one moment. Their positions are first turned into bookmarks, and all of those are then
 * looked up in one question to the index. The table of topics must be up to date.
 */
final class BacklogCounter {
    /** With its lookups and their answers. */
    private static final int BOOKMARK_BYTES = 640;

    /** Stands for the deleted topics that the root has forgotten. No topic has this name. */
    private static final String FORGOTTEN = "*";

    private final LagSources sources;
    private final long below;
    private final Set<Bookmark> bookmarks = new LinkedHashSet<>();
    private final Map<Bookmark, Found> found = new LinkedHashMap<>();
    private final Map<Bookmark, Backlog> backlogs = new LinkedHashMap<>();

    private boolean isForTrim;
    private long patienceNs;
    private long marked;
    private long start;
    private long logStart;
    private long end;

    /** Only positions under {@code below} count as unread. */
    BacklogCounter(LagSources sources, long below) {
        this.sources = sources;
        this.below = below;
    }

    /** It gives bounds where the archive's files cannot be read in time, and so can only be shown to people. */
    BacklogCounter impatient() {
        patienceNs = LagSources.TIMEOUT_NS - Times.CALL_NS;
        return this;
    }

    /** Counts what a trim at a position would cost, and so leaves out the topics whose readers go on in the archive. */
    static BacklogCounter ofTrim(LagSources sources, long position) {
        BacklogCounter counter = new BacklogCounter(sources, position);
        counter.isForTrim = true;
        return counter;
    }

    /**
     * @param named none for a reader of the whole log, from which no floor hides anything
     * @param readable what its rights allow, if they are limited
     * @param positions by slot, and negative for the slots that it does not read
     * @param passed null if only the log's start counts, and no floor
     */
    List<Bookmark> mark(
            List<String> named,
            ReadableTopics.@Nullable Found readable,
            long[] positions,
            @Nullable PassedFloors passed) {
        List<Bookmark> marks = new ArrayList<>();
        // A reader of the whole log does not get what topics keep below its start.
        long logStart = ArchiveBounds.logStart(sources.cluster().view());
        // Below this, some positions hold no message.
        long givenUpEnd = GivenUp.of(sources.cluster().view()).endPosition();
        for (long at : Arrays.stream(positions).filter(at -> at >= 0).distinct().toArray()) {
            Slots slots = Slots.where(slot -> positions[slot] == at);
            if (!named.isEmpty()) {
                named.stream().filter(this::counts).forEach(topic -> markNamed(topic, slots, at, passed, marks));
            } else if (readable != null && readable.known()) {
                markUnnamed(readable.topics(), slots, at, logStart, marks);
            } else if (slots.equals(Slots.ALL) && at >= givenUpEnd) {
                add(Bookmark.inWholeLog(at), marks);
            } else {
                markUnnamed(sources.topics().all().stream().map(Topic::name).toList(), slots, at, logStart, marks);
            }
        }
        return marks;
    }

    /**
     * Tells, after the count, whether the log's start has passed a message of these bookmarks that their reader does not pass over.
     * The index does not count by both slot and partition, so it is enough that the slots and one partition have each lost a message
     * above that partition's mark. A topic that begins at {@code until} or later does not count.
     */
    Supplier<Resume> askIfLost(List<Bookmark> marks, PassedFloors passed, long until) {
        List<List<Bookmark>> signs = new ArrayList<>();
        for (Bookmark mark : marks) {
            Topic topic = sources.topics().topic(mark.topic());
            Topic accepted = topic == null ? null : passed.in(topic);
            if (accepted == null || accepted.highestFloor() <= mark.at()) {
                signs.add(List.of(mark));
                continue;
            }
            for (int each = 0; each < accepted.mostPartitions() && !isOverfull(); each++) {
                long from = Math.max(mark.at(), accepted.floor(each));
                List<Bookmark> both = new ArrayList<>();
                add(inTopic(mark.topic(), mark.slots(), from, 0), both);
                add(new Bookmark(mark.topic(), each, Slots.ALL, from, Kind.POSITION, 0), both);
                signs.add(both);
            }
        }
        return () -> {
            List<List<Bookmark>> lost = signs.stream()
                    .filter(all ->
                            all.stream().allMatch(mark -> sum(List.of(mark)).lost() > 0 && firstMessage(mark) < until))
                    .toList();
            return new Resume(
                    start, !lost.isEmpty(), until >= start && lost.stream().anyMatch(this::proveALoss));
        };
    }

    /** Two signs may be of two messages, unless one is of all slots. */
    private boolean proveALoss(List<Bookmark> signs) {
        return !signs.isEmpty()
                && (signs.size() == 1 || signs.get(0).slots().equals(Slots.ALL))
                && signs.stream().allMatch(mark -> sum(List.of(mark)).lossIsCertain());
    }

    private long firstMessage(Bookmark mark) {
        Found places = found.get(mark);
        return places == null ? 0 : places.answer().firstMessage();
    }

    /** None if there is no such partition. */
    List<Bookmark> markOffset(String name, int partition, long offset) {
        List<Bookmark> marks = new ArrayList<>();
        Topic topic = sources.topics().topic(name);
        if (topic != null && !topic.isDeleted() && partition < topic.partitions() && counts(name)) {
            add(new Bookmark(name, partition, Slots.ALL, offset, Kind.OFFSET, 0), marks);
        }
        return marks;
    }

    List<Bookmark> mark(Bookmark mark) {
        List<Bookmark> marks = new ArrayList<>();
        add(mark, marks);
        return marks;
    }

    void count(Runnable onDone, Consumer<Failure> onFailure) {
        if (isOverfull()) {
            onFailure.accept(sources.memory()
                    .refusal(
                            Failure.Code.FULL,
                            "ask for fewer groups, since these have many topics, partitions or members"));
            return;
        }
        long bytes = marked * BOOKMARK_BYTES;
        sources.memory().take(bytes);
        Consumer<Failure> fail = failure -> {
            sources.memory().giveBack(bytes);
            onFailure.accept(failure);
        };
        askIndex(
                () -> askRoot(
                        () -> {
                            sources.memory().giveBack(bytes);
                            onDone.run();
                        },
                        fail),
                fail);
    }

    Backlog sum(List<Bookmark> marks) {
        return marks.stream()
                .map(mark -> Objects.requireNonNull(backlogs.get(mark)))
                .reduce(Backlog.NONE, Backlog::plus);
    }

    /** After the count: the same place as a position, and not below what is kept. */
    Bookmark atPosition(Bookmark mark) {
        Found places = found.get(mark);
        long at = places == null
                ? logStart
                : mark.kind() == Kind.OFFSET ? places.reader().position() : mark.floor();
        return mark.from(Math.max(at, mark.kind() == Kind.OFFSET ? 0 : mark.at()));
    }

    /** After the count: the log's end. */
    long end() {
        return end;
    }

    /** A start of the log up to which every loss is counted. */
    long start() {
        return start;
    }

    /** What the index would forget by a trim at {@code below}. */
    Notes notes() {
        List<Map.Entry<Bookmark, Found>> passed = found.entrySet().stream()
                .filter(mark ->
                        mark.getKey().kind() == Kind.POSITION || mark.getKey().kind() == Kind.OFFSET)
                .filter(mark -> mark.getValue().reader().position() < below)
                .filter(mark -> mark.getKey().countBefore(mark.getValue()) >= 0)
                .toList();
        return new Notes(
                Subject.COMMITS,
                passed.stream().mapToLong(mark -> mark.getKey().key()).toArray(),
                passed.stream()
                        .mapToLong(mark -> mark.getKey().countBefore(mark.getValue()))
                        .toArray());
    }

    private boolean counts(String name) {
        Topic topic = sources.topics().topic(name);
        return !isForTrim
                || topic == null
                || !topic.settings().outlivesLog()
                || topic.settings().followsLog();
    }

    private void markUnnamed(List<String> topics, Slots slots, long at, long logStart, List<Bookmark> marks) {
        topics.forEach(topic -> add(inTopic(topic, slots, at, logStart), marks));
        if (sources.topics().hasDropped()) {
            add(inTopic(FORGOTTEN, slots, at, logStart), marks);
        }
    }

    private void markNamed(String name, Slots slots, long at, @Nullable PassedFloors passed, List<Bookmark> marks) {
        Topic topic = sources.topics().topic(name);
        if (topic != null && passed != null) {
            markWithFloors(topic.forReaders(), passed.in(topic), slots, at, marks);
        } else if (topic != null
                || at < IndexPlan.in(sources.cluster().view()).countedFrom()
                || sources.topics().hasDropped()) {
            add(inTopic(name, slots, at, 0), marks);
        }
    }

    /** Where a reader stands does not depend on the topic's present floors, so what was noted for it is found again. */
    private void markWithFloors(Topic topic, Topic passed, Slots slots, long position, List<Bookmark> marks) {
        String name = topic.name();
        long at = Math.max(position, passed.floor());
        if (passed.highestFloor() > at && slots.equals(Slots.ALL)) {
            IntStream.range(0, topic.mostPartitions())
                    .mapToObj(each -> new Bookmark(
                            name, each, slots, Math.max(at, passed.floor(each)), Kind.POSITION, topic.floor(each)))
                    .forEach(mark -> add(mark, marks));
            return;
        }
        add(inTopic(name, slots, at, topic.floor()), marks);
        long from = Math.max(at, topic.floor());
        for (int each = 0; each < topic.mostPartitions(); each++) {
            if (topic.floor(each) > from) {
                add(new Bookmark(name, each, slots, from, Kind.HIDDEN, topic.floor(each)), marks);
            }
            if (passed.floor(each) > at) {
                add(new Bookmark(name, each, slots, at, Kind.PASSED, passed.floor(each)), marks);
            }
        }
    }

    private static Bookmark inTopic(String topic, Slots slots, long at, long floor) {
        return new Bookmark(topic, Lookup.WHOLE_TOPIC, slots, at, Kind.POSITION, floor);
    }

    /** Once it is overfull the count will fail, so it keeps no more. */
    private void add(Bookmark mark, List<Bookmark> marks) {
        if (isOverfull()) {
            return;
        }
        marked++;
        bookmarks.add(mark);
        marks.add(mark);
    }

    boolean isOverfull() {
        return marked * BOOKMARK_BYTES > sources.memory().limitBytes();
    }

    private void askIndex(Runnable then, Consumer<Failure> onFailure) {
        Map<String, List<Bookmark>> open = new LinkedHashMap<>();
        List<List<Bookmark>> asked = new ArrayList<>();
        for (Bookmark mark : bookmarks) {
            List<Bookmark> same = open.get(mark.topic());
            if (same == null || (same.size() + 1) * Bookmark.LOOKUPS > AskPlaces.MAX_LOOKUPS) {
                same = new ArrayList<>();
                open.put(mark.topic(), same);
                asked.add(same);
            }
            same.add(mark);
        }
        asked.removeIf(same -> same.get(0).topic().isEmpty());
        List<Question> questions = asked.stream()
                .map(same -> new Question(
                        same.get(0).topic(),
                        same.stream()
                                .flatMap(mark -> mark.lookups(below).stream())
                                .toList(),
                        patienceNs))
                .toList();
        Consumer<List<Answer>> take = answers -> {
            for (int i = 0; i < answers.size(); i++) {
                Iterator<Place> places = answers.get(i).places().iterator();
                for (Bookmark mark : asked.get(i)) {
                    found.put(
                            mark,
                            new Found(
                                    answers.get(i),
                                    uncountedEnd(mark, answers.get(i)),
                                    places.next(),
                                    places.next(),
                                    places.next()));
                }
            }
            then.run();
        };
        sources.index().ask(AskPlaces.FRESH, questions, LagSources.TIMEOUT_NS, take, onFailure);
    }

    /** A deleted topic of which the root has no record may have had any message that is trimmed or hidden. */
    private long uncountedEnd(Bookmark mark, Answer answer) {
        Topic topic = sources.topics().topic(mark.topic());
        if (topic == null) {
            return sources.topics().hasDropped() ? answer.start() : answer.countedFrom();
        }
        long deletedEnd = mark.kind() == Kind.OFFSET ? Long.MAX_VALUE : Math.max(answer.start(), topic.floor());
        return Math.max(Math.min(topic.forgottenEnd(), deletedEnd), trimmedUncounted(topic, mark.partition(), answer));
    }

    /** What an earlier release trimmed of a topic lies below its floors. A forced trim may have taken messages of any topic. */
    private long trimmedUncounted(Topic topic, int partition, Answer answer) {
        if (topic.firstCreated() >= answer.countedFrom()) {
            return 0;
        } else if (sources.skippedTo(answer) > 0) {
            return answer.countedFrom();
        }
        boolean isWhole = partition == Lookup.WHOLE_TOPIC;
        return Math.min(answer.countedFrom(), isWhole ? topic.highestFloor() : topic.floor(partition));
    }

    private void askRoot(Runnable then, Consumer<Failure> onFailure) {
        List<Bookmark> forgotten = found.entrySet().stream()
                .filter(mark -> mark.getKey().countBefore(mark.getValue()) < 0)
                .map(Map.Entry::getKey)
                .toList();
        Consumer<Noted> take = noted -> {
            logStart = noted.start();
            end = noted.end();
            Map<Bookmark, Long> before = new LinkedHashMap<>();
            IntStream.range(0, forgotten.size()).forEach(i -> before.put(forgotten.get(i), noted.counts()[i]));
            start = found.entrySet().stream()
                    .mapToLong(each -> Math.max(
                            each.getKey().floor(), each.getValue().answer().keptFrom()))
                    .reduce(noted.start(), Math::min);
            for (Bookmark mark : bookmarks) {
                Found places = found.get(mark);
                Backlog backlog = places == null
                        ? inWholeLog(mark.at(), noted)
                        : mark.backlog(places, before.getOrDefault(mark, mark.countBefore(places)), below);
                if (places != null && backlog.lost() > 0 && mark.mayHaveUncountedKept(places)) {
                    backlog = new Backlog(mark.mostUnread(places, below), false, backlog.lost(), false);
                } else if (places != null && isBelowHole(mark, places)) {
                    backlog = backlog.withDoubtfulLoss();
                }
                backlogs.put(mark, backlog);
            }
            then.run();
        };
        sources.cluster()
                .askRoot(
                        new AskCounts(
                                Subject.COMMITS,
                                forgotten.stream().mapToLong(Bookmark::key).toArray()),
                        take,
                        onFailure);
    }

    /** Counts begin after the last messages that the archive has lost of a topic, but readers get the earlier files too. */
    private boolean isBelowHole(Bookmark mark, Found places) {
        Topic topic = sources.topics().topic(mark.topic());
        long position = mark.kind() == Kind.OFFSET ? places.reader().position() : mark.at();
        return (mark.kind() == Kind.POSITION || mark.kind() == Kind.OFFSET)
                && topic != null
                && topic.settings().outlivesLog()
                && Math.max(position, Math.max(mark.floor(), topic.lowestFloor()))
                        < places.answer().keptFrom()
                && ArchiveBounds.in(sources.cluster().view()).losses() > 0;
    }

    private Backlog inWholeLog(long at, Noted log) {
        PromotionHoles holes = PromotionHoles.in(sources.cluster().view());
        return new Backlog(
                holes.messagesIn(Math.max(at, log.start()), Math.min(below, log.end())),
                true,
                holes.messagesIn(at, log.start()),
                true);
    }
}
