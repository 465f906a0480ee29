package io.weft.core.topicindex;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.context.Cluster;
import io.weft.core.host.Steps;
import io.weft.core.topicindex.ArchivedCounts.Sought;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.ClusterView;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.memory.BoundedMap;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.topicindex.Place;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Carries lookups on below the first position on the brokers' disks, where the index has no samples. The index's count at that
 * <i>edge</i> tells whether what is sought lies below it. Only then are files read, so the tail does not depend on the archive.
 */
final class ArchivedLookups {
    /** About what a remembered answer takes. */
    private static final int REMEMBERED_BYTES = 256;

    private final Cluster cluster;
    private final ArchivedCounts archive;

    /** Every fetch asks where its partitions begin. */
    private final Map<Asked, CompletableFuture<Place>> places;

    private final Map<Asked, CompletableFuture<Long>> starts;
    private final OverdueSearches overdue;
    private Object facts = List.of();
    private ArchiveBounds bounds = ArchiveBounds.in(ClusterView.EMPTY);

    private record Asked(
            long topicVersion,
            Numbering ofFiles,
            int partition,
            @Nullable Slots slots,
            long position) {}

    ArchivedLookups(Cluster cluster, ArchivedCounts archive, long memoryBytes) {
        this.cluster = cluster;
        this.archive = archive;
        this.places = new BoundedMap<>(memoryBytes / 2 / REMEMBERED_BYTES);
        this.starts = new BoundedMap<>(memoryBytes / 4 / REMEMBERED_BYTES);
        this.overdue = new OverdueSearches(cluster.loop(), memoryBytes / 4 / REMEMBERED_BYTES);
    }

    /** {@code index} answers as of this call, when the brokers' disks begin at {@code localStart}. */
    CompletableFuture<Answer> answer(
            Question question,
            @Nullable Topic topic,
            long localStart,
            Function<Question, CompletableFuture<Answer>> index) {
        if (cluster.view().facts() != facts) {
            facts = cluster.view().facts();
            long losses = bounds.losses();
            bounds = ArchiveBounds.in(cluster.view());
            if (bounds.losses() != losses) {
                starts.clear();
                places.clear();
                overdue.clear();
            }
        }
        long logStart = bounds.hasWholeLog() ? Math.min(localStart, bounds.start()) : localStart;
        if (topic == null
                || !topic.name().equals(question.topic())
                || (logStart == localStart && !topic.settings().outlivesLog())) {
            return index.apply(question).thenApply(answer -> answer.with(logStart, logStart, answer.places()));
        }
        List<Lookup> lookups = question.lookups();
        List<Lookup> all = new ArrayList<>(lookups);
        lookups.stream()
                .filter(lookup -> lowest(lookup, topic) < localStart)
                .forEach(lookup -> all.addAll(edges(lookup)));
        CompletableFuture<Answer> local =
                index.apply(new Question(question.topic(), all)).thenApply(answer -> answer.numberingFiles(true));
        CompletableFuture<Long> start =
                all.size() > lookups.size() && topic.settings().outlivesLog()
                        ? remembered(
                                starts,
                                new Asked(topic.version(), Numbering.DENSE, 0, null, localStart),
                                () -> archive.keptFrom(topic.name()))
                        : completedFuture(logStart);
        return local.thenCompose(answer -> start.thenCompose(keptFrom -> {
            Iterator<Place> edges = answer.places().listIterator(lookups.size());
            List<CompletableFuture<Place>> found = new ArrayList<>();
            long lowestFloor = topic.lowestFloor();
            // Files below every floor may be gone, unless they are the log's.
            long first = Math.min(logStart, Math.max(keptFrom, lowestFloor));
            UnaryOperator<Place> counted = Math.max(first, topic.firstCreated()) < answer.countedFrom()
                    ? Place::ofAnyTime
                    : UnaryOperator.identity();
            for (int i = 0; i < lookups.size(); i++) {
                Lookup lookup = lookups.get(i);
                Place above = counted.apply(answer.places().get(i));
                boolean passesLosses =
                        lookup.kind() == Lookup.Kind.OFFSET && topic.settings().outlivesLog();
                long from = Math.max(lowest(lookup, topic), passesLosses ? Math.min(first, lowestFloor) : first);
                found.add(
                        lowest(lookup, topic) < localStart
                                ? new Search(topic, answer, lookup, from, keptFrom, above)
                                        .runFor(question.patienceNs(), counted.apply(edges.next()), edges.next())
                                : completedFuture(above));
            }
            return Steps.all(found).thenApply(each -> answer.with(logStart, first, each));
        }));
    }

    private static long lowest(Lookup lookup, Topic topic) {
        if (lookup.kind() == Lookup.Kind.BATCH) {
            // It is never sought in files, which know no offset of a record that compaction has removed.
            return Long.MAX_VALUE;
        } else if (lookup.kind() == Lookup.Kind.POSITION) {
            return isBetween(lookup) ? lookup.from() : lookup.value();
        }
        return Math.max(lookup.from(), lookup.floorIn(topic));
    }

    private static boolean isBetween(Lookup lookup) {
        return lookup.slots() != null && lookup.partition() >= 0;
    }

    /** The count at the edge, and one more: that of the lookup's slots there, or else the one at the log's end. */
    private static List<Lookup> edges(Lookup lookup) {
        Slots slots = lookup.slots();
        return List.of(
                Lookup.atPosition(lookup.partition(), 0),
                slots != null ? Lookup.inSlots(slots, 0) : Lookup.end(lookup.partition()));
    }

    private <T> CompletableFuture<T> remembered(
            Map<Asked, CompletableFuture<T>> table, Asked asked, Supplier<CompletableFuture<T>> ask) {
        CompletableFuture<T> answer = table.get(asked);
        if (answer == null || answer.isCompletedExceptionally()) {
            answer = onLoop(ask.get());
            table.put(asked, answer);
        }
        return answer;
    }

    private <T> CompletableFuture<T> onLoop(CompletableFuture<T> answer) {
        return answer.whenCompleteAsync((value, thrown) -> {}, cluster.loop());
    }

    private final class Search {
        private final Topic topic;
        private final Numbering numbering;
        private final Numbering ofFiles;
        private final Lookup lookup;
        private final long from;
        private final long keptFrom;
        private final long countedFrom;

        /** What the index has found, which looks only above the edge. */
        private final Place above;

        Search(Topic topic, Answer local, Lookup lookup, long from, long keptFrom, Place above) {
            this.topic = topic;
            this.numbering = local.numbering();
            this.ofFiles = local.numberingOfFiles();
            this.lookup = lookup;
            this.from = Math.max(from, topic.firstCreated());
            this.keptFrom = keptFrom;
            this.countedFrom = local.countedFrom();
            this.above = above;
        }

        CompletableFuture<Place> runFor(long patienceNs, Place edge, Place other) {
            CompletableFuture<Place> found = runWithin(patienceNs, edge, other);
            return lookup.isForFirst()
                    ? found.thenApply(place -> place.position() < edge.position() ? place.asBound() : place)
                    : found;
        }

        private CompletableFuture<Place> runWithin(long patienceNs, Place edge, Place other) {
            if (patienceNs <= 0) {
                return run(edge, other);
            }
            long mostEnd = from > topic.firstCreated() ? Math.min(from, edge.lastEnd()) : 0;
            Place unknown = Place.unknown(mostEnd, Math.min(mostEnd, edge.offsetAfterLast()));
            return overdue.await(
                    new OverdueSearches.Key(topic.version(), ofFiles, lookup, patienceNs),
                    from,
                    lookup.slots() == null ? unknown : inSlots(unknown, edge.messages(), other),
                    () -> run(edge, other));
        }

        private CompletableFuture<Place> run(Place edge, Place other) {
            if (from >= edge.position()) {
                return completedFuture(above);
            } else if (lookup.slots() != null && !lookup.isForPosition()) {
                Sought inAnySlot = new Sought(topic, ofFiles, Lookup.firstInSlots(Slots.ALL, from), from, edge, 0);
                return above.lastEnd() > from
                        ? onLoop(archive.find(inAnySlot)).thenApply(found -> found.orElse(above))
                        : completedFuture(above);
            } else if (lookup.slots() != null) {
                return atPosition(edge)
                        .thenApply(whole -> inSlots(whole, edge.messages() - whole.messages(), other))
                        .thenCompose(place -> withSlotEnds(place, edge, other));
            } else if (lookup.isForPosition()) {
                CompletableFuture<Place> place = atPosition(edge);
                return place.isDone() || !lookup.equals(Lookup.startIfKnown(lookup.partition()))
                        ? place
                        : completedFuture(Place.ofCount(Place.BOUND, 0));
            }
            Sought sought = new Sought(topic, ofFiles, lookup, from, edge, other.bytes());
            return sought.isBeyond(edge)
                    ? onLoop(archive.find(sought)).thenApply(found -> found.orElse(above))
                    : completedFuture(above);
        }

        private CompletableFuture<Place> atPosition(Place edge) {
            CompletableFuture<Place> found = edge.lastEnd() <= from
                    ? completedFuture(edge)
                    : remembered(
                            places,
                            new Asked(topic.version(), ofFiles, lookup.partition(), null, from),
                            () -> archive.find(new Sought(topic, ofFiles, lookup, from, edge, 0))
                                    .thenApply(place -> place.orElse(withoutAssumedLoss(edge))));
            return found.thenApply(place -> place.at(from, numbering));
        }

        /** The index assumes a message just below what it has counted. If no file has one from the position on, the last lies below that. */
        private Place withoutAssumedLoss(Place edge) {
            if (edge.lastEnd() != countedFrom) {
                return edge;
            }
            long end = from > topic.firstCreated() ? from : topic.forgottenEnd();
            return new Place(
                    edge.position(),
                    edge.offset(),
                    edge.messages(),
                    edge.bytes(),
                    end,
                    end,
                    edge.latestMs(),
                    edge.slotEnds(),
                    0,
                    edge.formerOffset());
        }

        /** Where the kept messages begin, the slots' last one decides whether their reader has lost any. So there a bound will not do. */
        private CompletableFuture<Place> withSlotEnds(Place bound, Place edge, Place slotsAtEdge) {
            Slots slots = requireNonNull(lookup.slots());
            boolean isBySlot = slots.equals(Slots.ALL);
            boolean isAtStart = from <= Math.max(keptFrom, topic.lowestFloor()) || from == bounds.start();
            if (isBetween(lookup)
                    || slotsAtEdge.lastEnd() <= from
                    || !(isBySlot || (isAtStart && bound.lastEnd() > 0))) {
                return completedFuture(bound);
            }
            Supplier<CompletableFuture<List<Long>>> ends =
                    () -> archive.slotEnds(new Sought(topic, ofFiles, lookup, from, edge, 0));
            return isBySlot
                    ? onLoop(ends.get()).thenApply(each -> ending(bound, Collections.max(each), each))
                    : remembered(
                                    starts,
                                    new Asked(topic.version(), ofFiles, 0, slots, from),
                                    () -> ends.get()
                                            .thenApply(each -> slots.stream()
                                                    .mapToLong(each::get)
                                                    .max()
                                                    .orElse(0)))
                            .thenApply(last -> ending(bound, last, List.of()));
        }

        private static Place ending(Place bound, long lastEnd, List<Long> slotEnds) {
            return new Place(bound.position(), 0, bound.messages(), 0, lastEnd, 0, Long.MIN_VALUE, slotEnds, 0);
        }

        /** Files do not count slots. So all {@code archived} messages from the position up to the edge are taken to be in them. */
        private Place inSlots(Place whole, long archived, Place edge) {
            if (archived == 0 || edge.lastEnd() <= from) {
                return isBetween(lookup) ? above : above.at(from, numbering);
            }
            return isBetween(lookup)
                    ? Place.ofCount(
                            Place.BOUND, above.messages() + Math.min(archived, Math.max(0, lookup.value() - from)))
                    : new Place(
                            whole.messages() == 0 && whole.isExact() ? from : Place.BOUND,
                            0,
                            Math.max(0, edge.messages() - archived),
                            0,
                            whole.lastEnd(),
                            0,
                            Long.MIN_VALUE);
        }
    }
}
