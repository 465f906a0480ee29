package io.weft.core.archive.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.archive.KeptTopic;
import io.weft.core.archive.Listing;
import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.archive.file.Footer;
import io.weft.core.archive.file.MergedRows;
import io.weft.core.archive.file.SlotPage;
import io.weft.core.archive.file.TopicPage;
import io.weft.core.host.Steps;
import io.weft.core.topicindex.ArchivedCounts.Sought;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** One lookup of the topic index in files. It bisects them by their {@link TopicPage}s, and leaves the rest to a {@link PartitionSearch}. */
final class PlaceSearch {
    private static final Failure OVERTAKEN =
            new Failure(Failure.Code.UNAVAILABLE, "a trim has overtaken the search: try again");

    private final ArchiveSources sources;
    private final Sought sought;
    private final String topic;
    private boolean isCompacted;

    record Opened(ArchiveFile file, Footer footer, TopicPage page, boolean isCompacted) {}

    PlaceSearch(ArchiveSources sources, Sought sought) {
        this.sources = sources;
        this.sought = sought;
        this.topic = sought.topic().name();
    }

    CompletableFuture<Optional<Place>> run() {
        return bounds().thenCompose(bounds -> search(bounds)
                .thenCompose(found -> sought.partition() >= 0
                                && sought.from() < bounds.logStart()
                                && isInBoth(bounds, bounds.logStart())
                                && found.filter(place -> place.position() > bounds.logStart())
                                        .isPresent()
                        ? searchLogToo(found, bounds)
                        : completedFuture(found))
                .thenApply(found -> unlessPastGap(found, bounds)));
    }

    private CompletableFuture<Optional<Place>> search(Listing bounds) {
        return findFile(bounds)
                .thenCompose(found -> found.isEmpty()
                        ? completedFuture(Optional.empty())
                        : within(found.get()).thenApply(Optional::of));
    }

    /** An offset's record may have been in the gap, and a later one must not pass for it. */
    private Optional<Place> unlessPastGap(Optional<Place> found, Listing bounds) {
        long wholeTo = bounds.kept().stream()
                .filter(kept -> kept.lostTo() <= sought.from())
                .mapToLong(KeptTopic::end)
                .reduce(sought.from(), Math::max);
        long gap = bounds.firstGapAfter(wholeTo);
        if (sought.lookup().kind() == Lookup.Kind.OFFSET
                && gap < Long.MAX_VALUE
                && found.map(Place::position).orElse(gap) >= gap) {
            throw new Steps.Stopped(Listing.AT_GAP);
        }
        return found;
    }

    /** For a place in compacted files that lies beyond the log's start. */
    private CompletableFuture<Optional<Place>> searchLogToo(Optional<Place> compacted, Listing bounds) {
        return new PlaceSearch(sources, sought.countBelow(sought.partition(), bounds.logStart()))
                .search(bounds)
                .thenApply(found -> found.orElse(sought.edge()))
                .thenCompose(atLogStart -> sought.isBeyond(atLogStart)
                        ? completedFuture(compacted.map(place -> place.notBeyond(atLogStart)))
                        : new PlaceSearch(sources, sought.from(bounds.logStart())).search(bounds));
    }

    /** If no file tells, any slot may have the last message. */
    CompletableFuture<List<Long>> slotEnds() {
        return bounds().thenCompose(this::findFile)
                .thenCompose(found -> found.isEmpty()
                        ? completedFuture(Collections.nCopies(Slots.COUNT, sought.from()))
                        : sources.pages()
                                .slots(
                                        found.get().file,
                                        requireNonNull(found.get().footer.topic(topic)))
                                .thenCompose(page -> slotEnds(found.get(), page)));
    }

    /** The page answers for every section but the one that has the position. */
    private CompletableFuture<List<Long>> slotEnds(Opened opened, SlotPage page) {
        long position = sought.from();
        long[] ends =
                page.before().stream().mapToLong(end -> Math.min(end, position)).toArray();
        // A hidden message above the position may stand for one below it too.
        page.hidden().forEach(last -> ends[last.slot()] = Math.max(ends[last.slot()], Math.min(last.end(), position)));
        page.inSections().stream()
                .filter(last -> last.end() <= position)
                .forEach(last -> ends[last.slot()] = Math.max(ends[last.slot()], last.end()));
        List<Section> cut = Section.of(
                        opened.file,
                        opened.footer,
                        block -> block.first() < position
                                && opened.footer.sectionEnds()[block.section()] > position
                                && opened.footer.topicOf(block).equals(topic))
                .toList();
        return sources.rows().with(cut, blocks -> {
            for (MergedRows rows = new MergedRows(blocks, (topic, partition) -> 0);
                    rows.next() && rows.position() < position; ) {
                ends[rows.slot()] = Math.max(ends[rows.slot()], rows.position() + 1);
            }
            return LongList.of(ends);
        });
    }

    private CompletableFuture<Listing> bounds() {
        return sources.manifest().bounds(List.of(topic));
    }

    /** Whether the whole log's files have a position where the topic's own are compacted or hidden. Only the log's have exact counts. */
    private boolean isInBoth(Listing bounds, long position) {
        return position >= bounds.logStart()
                && position < sought.edge().position()
                && position < Math.max(compactedTo(bounds), sought.floor());
    }

    private static long compactedTo(Listing listing) {
        return listing.kept().stream().mapToLong(KeptTopic::compactedTo).max().orElse(0);
    }

    private CompletableFuture<Optional<Opened>> findFile(Listing bounds) {
        if (!sought.isBeyond(sought.edge())) {
            return completedFuture(Optional.empty());
        }
        long from = sought.from();
        long to = sought.edge().lastEnd();
        // From a forced trim's gap on, the topic's own files may have what the whole log's lack.
        long logTo = isInBoth(bounds, from) ? Math.max(from, Math.min(to, bounds.firstGapAfter(from))) : from;
        return findFile(this::listLog, from, logTo)
                .thenCompose(found -> found.isEmpty() ? findFile(this::listAny, logTo, to) : completedFuture(found))
                .thenCompose(found -> found.isEmpty()
                                || sought.isBeyond(ofSought(found.get().page.before()))
                        ? checkNotOvertaken().thenApply(checked -> found)
                        : completedFuture(found));
    }

    private CompletableFuture<Optional<Opened>> findFile(FileSearch.Lister files, long from, long to) {
        return from >= to
                ? completedFuture(Optional.empty())
                : new FileSearch<Opened>(
                                sources.loop(),
                                files,
                                this::open,
                                opened -> sought.isBeyond(ofSought(opened.page.after())))
                        .between(from, to);
    }

    private CompletableFuture<Listing> listAny(long from, int most) {
        return sources.manifest().files(from, List.of(topic), most).thenApply(listing -> {
            isCompacted |= compactedTo(listing) > 0;
            return listing;
        });
    }

    private CompletableFuture<Listing> listLog(long from, int most) {
        return sources.manifest().patchedLogFiles(from, List.of(topic), most).thenApply(listing -> {
            if (listing.logStart() > sought.from()) {
                throw new Steps.Stopped(OVERTAKEN);
            }
            isCompacted = listing.endOfHoleAt(from) > from && compactedTo(listing) > 0;
            return listing;
        });
    }

    /** No file has the message. If it has gone since the question came, a later one must not pass for it. */
    private CompletableFuture<Void> checkNotOvertaken() {
        return bounds().thenCompose(bounds -> sources.syncTopics().thenAccept(topics -> {
            Topic now = topics.topic(topic);
            if (now == null
                    || (bounds.keptFrom() > sought.from()
                            && (bounds.kept().isEmpty() || sought.lookup().kind() != Lookup.Kind.OFFSET))
                    || sought.lookup().floorIn(now) > Math.max(sought.from(), sought.floor())) {
                throw new Steps.Stopped(OVERTAKEN);
            }
        }));
    }

    private CompletableFuture<Optional<Opened>> open(ArchiveFile file) {
        return sources.pages().footer(file).thenCompose(footer -> {
            Footer.TopicEntry entry = footer.topic(topic);
            return entry == null
                    ? completedFuture(Optional.empty())
                    : sources.pages()
                            .page(file, entry)
                            .thenApply(page -> Optional.of(new Opened(file, footer, page, isCompacted)));
        });
    }

    private Place ofSought(List<Place> partitions) {
        return sought.partition() < 0
                ? sum(partitions)
                : sought.partition() < partitions.size()
                        ? partitions.get(sought.partition()).renumbered(sought.numbering())
                        : Place.ofCount(0, 0);
    }

    /** In a whole topic, only a position is found exactly. For a time, the file's beginning is a place from which to read on. */
    private CompletableFuture<Place> within(Opened opened) {
        if (sought.partition() >= 0) {
            return new PartitionSearch(opened, sought)
                    .run(sources.rows())
                    .thenApply(place -> place.notBeyond(sought.edge()));
        }
        long position = Math.max(sought.from(), opened.file.info().from());
        return Steps.all(IntStream.range(0, opened.page.after().size())
                        .mapToObj(each ->
                                new PartitionSearch(opened, sought.countBelow(each, position)).run(sources.rows()))
                        .toList())
                .thenApply(places -> sum(places).at(position, opened.page.numbering()));
    }

    /** Offsets mean nothing in it, but it is exact only if all are. */
    private static Place sum(List<Place> partitions) {
        return partitions.stream()
                .reduce(
                        Place.ofCount(0, 0),
                        (sum, place) -> new Place(
                                0,
                                0,
                                sum.messages() + place.messages(),
                                sum.bytes() + place.bytes(),
                                Math.max(sum.lastEnd(), place.lastEnd()),
                                0,
                                Math.max(sum.latestMs(), place.latestMs()),
                                List.of(),
                                place.isExact() ? sum.offsetBound() : Long.MAX_VALUE));
    }
}
