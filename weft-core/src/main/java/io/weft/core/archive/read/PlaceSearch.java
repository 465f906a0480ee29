package io.weft.core.archive.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.archive.Listing;
import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.archive.file.Footer;
import io.weft.core.archive.file.MergedRows;
import io.weft.core.archive.file.PartitionCount;
import io.weft.core.archive.file.Rows;
import io.weft.core.archive.file.SlotPage;
import io.weft.core.archive.file.TopicPage;
import io.weft.core.host.Steps;
import io.weft.core.topicindex.ArchivedCounts.Sought;
import io.weft.protocol.batch.Body;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.topicindex.Place;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One lookup of the topic index in files. It narrows down to a file, to a block by the file's {@link TopicPage}, and to a message. */
final class PlaceSearch {
    private final ArchiveSources sources;
    private final Sought sought;

    private record Opened(ArchiveFile file, Footer footer, TopicPage page) {}

    PlaceSearch(ArchiveSources sources, Sought sought) {
        this.sources = sources;
        this.sought = sought;
    }

    CompletableFuture<Optional<Place>> run() {
        return findFile()
                .thenCompose(found -> found.isEmpty()
                        ? completedFuture(Optional.empty())
                        : within(found.get()).thenApply(Optional::of));
    }

    /** If no file tells, any slot may have the last message. */
    CompletableFuture<List<Long>> slotEnds() {
        return findFile()
                .thenCompose(found -> found.isEmpty()
                        ? completedFuture(Collections.nCopies(Slots.COUNT, sought.from()))
                        : sources.pages()
                                .slots(
                                        found.get().file,
                                        requireNonNull(found.get().footer.topic(sought.topic())))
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
                                && opened.footer.topicOf(block).equals(sought.topic()))
                .toList();
        return sources.rows().with(cut, blocks -> {
            for (MergedRows rows = new MergedRows(blocks, (topic, partition) -> 0);
                    rows.next() && rows.position() < position; ) {
                ends[rows.slot()] = Math.max(ends[rows.slot()], rows.position() + 1);
            }
            return LongList.of(ends);
        });
    }

    private CompletableFuture<Optional<Opened>> findFile() {
        List<String> topic = List.of(sought.topic());
        FileSearch.Lister any = (from, most) -> sources.manifest().files(from, topic, most);
        return sought.isForPosition()
                ? sources.manifest()
                        .bounds(topic)
                        .thenCompose(bounds -> findFile(needsLog(bounds) ? this::listLog : any))
                : findFile(any);
    }

    /** Whoever reads the log counts on from the place, and compacted files know the count only at the messages that they still have. */
    private boolean needsLog(Listing bounds) {
        return sought.from() >= bounds.logStart()
                && bounds.kept().stream()
                        .anyMatch(kept -> kept.tidied().cleaned().cleanTo() > sought.from());
    }

    private CompletableFuture<Listing> listLog(long from, int most) {
        return sources.manifest().logFiles(from, List.of(sought.topic()), most).thenApply(listing -> {
            if (listing.logStart() > sought.from()) {
                throw new Steps.Stopped(
                        new Failure(Failure.Code.UNAVAILABLE, "a trim has overtaken the search: try again"));
            }
            return listing;
        });
    }

    private CompletableFuture<Optional<Opened>> findFile(FileSearch.Lister lister) {
        return new FileSearch<Opened>(
                        sources.loop(),
                        lister,
                        this::open,
                        opened -> sought.isBeyond().test(after(opened.page)))
                .between(sought.from(), sought.to());
    }

    private CompletableFuture<Optional<Opened>> open(ArchiveFile file) {
        return sources.pages().footer(file).thenCompose(footer -> {
            Footer.TopicEntry entry = footer.topic(sought.topic());
            return entry == null
                    ? completedFuture(Optional.empty())
                    : sources.pages().page(file, entry).thenApply(page -> Optional.of(new Opened(file, footer, page)));
        });
    }

    private Place after(TopicPage page) {
        return sought.partition() < 0
                ? sum(page.after())
                : sought.partition() < page.after().size() ? page.after().get(sought.partition()) : Place.ofCount(0, 0);
    }

    /** In a whole topic, only a position is found exactly. For a time, the file's beginning is a place from which to read on. */
    private CompletableFuture<Place> within(Opened opened) {
        if (sought.partition() >= 0) {
            return within(opened, sought.partition(), sought.isBeyond());
        }
        long position = Math.max(sought.from(), opened.file.info().from());
        return Steps.all(IntStream.range(0, opened.page.after().size())
                        .mapToObj(each -> within(opened, each, place -> place.lastEnd() > position))
                        .toList())
                .thenApply(places -> sum(places).at(position, opened.page.numbering()));
    }

    private CompletableFuture<Place> within(Opened opened, int partition, Predicate<Place> isBeyond) {
        Numbering numbering = opened.page.numbering();
        Place before = opened.page.before().get(partition);
        for (TopicPage.Run run : opened.page.runs()) {
            if (run.partition() == partition && isBeyond.test(run.after())) {
                Footer.Block block = opened.footer.blocks().get(run.block());
                if (sought.isForPosition() && block.first() >= sought.from()) {
                    return completedFuture(before);
                }
                PartitionCount count = new PartitionCount(before);
                return sources.rows()
                        .with(
                                List.of(Section.of(opened.file, opened.footer, List.of(block))),
                                rows -> find(rows.get(0), partition, count, numbering, isBeyond));
            }
            before = run.partition() == partition ? run.after() : before;
        }
        // Compaction has dropped the message that passed the test.
        return completedFuture(
                sought.isForPosition()
                        ? before
                        : opened.page
                                .after()
                                .get(partition)
                                .at(opened.file.info().to(), numbering));
    }

    private static Place find(
            Rows rows, int partition, PartitionCount count, Numbering numbering, Predicate<Place> isBeyond) {
        Body body = new Body();
        int last = rows.find(partition, Long.MAX_VALUE) - 1;
        for (int row = rows.find(partition, 0); ; row++) {
            Place below = count.at(rows.position(row), numbering);
            count.add(rows, row, body);
            if (row == last || isBeyond.test(count.at(rows.position(row) + 1, numbering))) {
                // Compaction may have dropped messages just before it.
                return new Place(
                        below.position(),
                        rows.offset(row),
                        below.messages(),
                        below.bytes(),
                        below.lastEnd(),
                        below.offsetAfterLast(),
                        below.latestMs());
            }
        }
    }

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
                                Math.max(sum.latestMs(), place.latestMs())));
    }
}
