package io.weft.core.archive.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.Unpooled;
import io.weft.core.archive.Listing;
import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.archive.file.Footer;
import io.weft.core.archive.file.MergedRows;
import io.weft.core.host.Steps;
import io.weft.protocol.archive.ArchiveMessages;
import io.weft.protocol.archive.ArchiveMessages.Archived;
import io.weft.protocol.archive.ArchiveMessages.ReadArchive;
import io.weft.protocol.archive.ArchiveMessages.Wanted;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.net.Principal;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to answer a {@link ReadArchive}: it lists the files, reads their footers, and merges the first sections. The answer ends
 * where the first file or section begins that it has not read, so it has no gap.
 */
final class RangeRead {
    private static final int MOST_FILES = 32;

    /** How much of a reader's messages a file is taken to have, for listing enough of them. */
    private static final int FILE_BYTES = 128 << 10;

    private final ArchiveSources sources;
    private final ItemWriter items;
    private final ReadArchive request;
    private final Wanted wanted;
    private final Principal reader;
    private final long from;
    private final long aheadBytes;
    private List<Offset> passed = List.of();
    private CompletableFuture<Listing> listed = new CompletableFuture<>();
    private boolean isLocal;
    private long to;

    /** The reader cannot turn to the log: it sifts that by these files, or cannot sift it, or the log has a hole. */
    private boolean needsFiles;

    private @Nullable MissingMessages missing;
    private HiddenMessages hidden = HiddenMessages.NONE;

    private record Opened(Footer footer, Predicate<Footer.Block> mayHaveKey) {}

    RangeRead(ArchiveSources sources, ItemWriter items, ReadArchive request, Principal reader, long aheadBytes) {
        this.reader = reader;
        this.sources = sources;
        this.items = items;
        this.request = request;
        this.wanted = request.wanted();
        this.from = request.from();
        this.to = request.to();
        this.aheadBytes = aheadBytes;
    }

    CompletableFuture<Archived> run() {
        // The brokers may still have what the files cannot give.
        return list().exceptionallyCompose(
                        thrown -> isLocal && !needsFiles ? completedFuture(nothingUpTo(from)) : failedFuture(thrown));
    }

    private CompletableFuture<Archived> list() {
        List<String> topics = wanted.filter().topics();
        return wanted.gapFree()
                ? readLog()
                : orBounds(sources.manifest().files(from, topics, mostFiles()), topics)
                        .thenCompose(listing -> sources.missing(
                                        topics, listing, wanted.partition() != ArchiveMessages.ALL_PARTITIONS)
                                .thenCompose(found -> readKept(listing, found)));
    }

    /** If the files cannot be listed, the root's part of the listing still says whether the brokers can stand in for them. */
    private CompletableFuture<Listing> orBounds(CompletableFuture<Listing> listing, List<String> topics) {
        listed = sources.manifest().unlessSilent(from, listing, late -> {});
        return listed.exceptionallyCompose(thrown -> sources.manifest().bounds(topics));
    }

    private int mostFiles() {
        return wanted.key() != null
                ? MOST_FILES
                : (int) Math.min(MOST_FILES, 1 + (request.maxBytes() + aheadBytes) / FILE_BYTES);
    }

    private CompletableFuture<Archived> readLog() {
        return orBounds(sources.manifest().logFiles(from, wanted.filter().topics(), mostFiles()), List.of())
                .thenCompose(listing -> from < listing.logStart()
                        ? trimmed("the first position kept is " + listing.logStart())
                        : read(listing));
    }

    private CompletableFuture<Archived> readKept(Listing listing, MissingMessages found) {
        PassedFloors given = wanted.passed() == null ? found.marks() : new PassedFloors(wanted.passed());
        boolean sifts = found.borders().highest(request, given) > from;
        boolean barsLog = found.barsLog(request, given);
        // Without the files it is excused no further tombstone.
        List<Offset> inLog = found.borders().inLog(request, given).marks();
        boolean isInLog = from >= listing.logStart();
        boolean isInHole = listing.endOfHoleAt(from) > from;
        if (isInLog
                && !isInHole
                && (listing.kept().size() < wanted.filter().topics().size()
                        || listing.kept().stream().anyMatch(kept -> kept.end() <= from))) {
            pass(inLog);
            return sifts || barsLog ? awaitCopies(listing, barsLog) : read(listing);
        }
        List<Offset> marks = found.passedBy(request);
        pass(marks);
        missing = found;
        hidden = found.hiddenFrom(request, marks);
        long servedTo = found.servedTo(request, marks);
        to = from < servedTo ? Math.min(to, servedTo) : to;
        // The log can stand in for the files only between its holes.
        to = listing.holes().stream()
                .flatMapToLong(hole -> LongStream.of(hole.first(), hole.end()))
                .filter(edge -> edge > from)
                .reduce(to, Math::min);
        // A member that knows no border would leave its group's marks behind.
        needsFiles = wanted.border() != null
                ? wanted.border().onlyFiles()
                : wanted.inGroup()
                        && servedTo == Long.MAX_VALUE
                        && new PassedFloors(marks).hasReadOnlyFiles(from)
                        && listing.kept().stream().anyMatch(kept -> kept.tombstonesFrom() > from);
        needsFiles |= barsLog
                || isCompactedForKafka(listing)
                || isInHole
                || listing.kept().stream()
                        .flatMap(kept -> kept.givenUpEnds().stream())
                        .anyMatch(end -> end > from);
        return found.loss(request, marks, sources.index())
                .thenCompose(loss -> {
                    Optional<String> unclean = found.borders().unclean(request, new PassedFloors(marks));
                    if (loss.isEmpty()) {
                        return unclean.map(RangeRead::awaitCleaning).orElseGet(() -> read(listing));
                    }
                    return unclean.isEmpty() && loss.get().from() > from
                            ? readUpTo(loss.get(), listing)
                            : trimmed(loss.get().what());
                })
                .thenApply(answer -> answer.compacted(found.compactedTo()))
                .exceptionallyCompose(thrown -> {
                    if (needsFiles) {
                        return failedFuture(thrown);
                    }
                    missing = null;
                    hidden = HiddenMessages.NONE;
                    pass(inLog);
                    // The log still has whatever these files cannot give.
                    return from >= listing.localStart() || (sifts && isInLog)
                            ? completedFuture(nothingUpTo(from))
                            : isInLog ? readLog() : failedFuture(thrown);
                });
    }

    /** A Kafka consumer has no marks. If it got a dropped value from the log, it could return to files that lack the tombstone. */
    private boolean isCompactedForKafka(Listing listing) {
        return wanted.partition() != ArchiveMessages.ALL_PARTITIONS
                && listing.kept().stream().anyMatch(kept -> kept.compact() && kept.compactedTo() > from);
    }

    /** A reader that has accepted a floor gets that far, however soon the floor rises again. */
    private CompletableFuture<Archived> readUpTo(MissingMessages.Loss loss, Listing listing) {
        to = Math.min(to, loss.from());
        return read(listing).thenCompose(answer -> {
            if (answer.end() > from) {
                return completedFuture(answer);
            }
            answer.bytes().release();
            return trimmed(loss.what());
        });
    }

    private void pass(List<Offset> marks) {
        passed = marks.equals(wanted.passed()) ? List.of() : marks;
    }

    /** A reader that is to sift the log is sent there. The files that it sifts by may still lack what a floor hides. */
    private CompletableFuture<Archived> awaitCopies(Listing listing, boolean barsLog) {
        boolean onlyFiles =
                barsLog || (wanted.border() != null && wanted.border().onlyFiles());
        return listing.kept().stream()
                .filter(kept -> onlyFiles && kept.compact() && kept.end() <= from)
                .findFirst()
                .map(kept -> awaitCleaning(kept.name()))
                .orElseGet(() -> completedFuture(nothingUpTo(from)));
    }

    private static CompletableFuture<Archived> awaitCleaning(String topic) {
        return failedFuture(new Steps.Stopped(new Failure(
                Failure.Code.UNAVAILABLE,
                "topic " + topic
                        + " must be compacted before it is read here: if that takes long, see `weft status`")));
    }

    private static CompletableFuture<Archived> trimmed(String message) {
        return failedFuture(new Steps.Stopped(new Failure(Failure.Code.TRIMMED, message)));
    }

    private Archived nothingUpTo(long end) {
        return new Archived(Math.min(end, request.stop()), 0, Unpooled.EMPTY_BUFFER, new long[0], passed);
    }

    private CompletableFuture<Archived> read(Listing listing) {
        isLocal = from >= listing.localStart();
        CompletableFuture<Archived> answer = listed.thenCompose(this::readFiles);
        return needsFiles
                ? answer
                : sources.manifest()
                        .unlessSilent(from, answer, late -> late.bytes().release());
    }

    private CompletableFuture<Archived> readFiles(Listing listing) {
        long listedEnd = wanted.partition() == ArchiveMessages.ALL_PARTITIONS ? listing.end() : listing.unbrokenEnd();
        long gap = listing.firstGapAfter(from);
        if (gap <= from) {
            return failedFuture(new Steps.Stopped(Listing.AT_GAP));
        }
        long end = Math.max(from, Math.min(Math.min(listedEnd, gap), to));
        List<ArchiveFile> files = listing.files().stream()
                .filter(file -> file.info().from() < end)
                .toList();
        if (files.isEmpty() || end == from) {
            return completedFuture(nothingUpTo(end));
        }
        List<CompletableFuture<Opened>> footers = files.stream().map(this::open).toList();
        long first = Math.max(from, files.get(0).info().from());
        int needed = (int) files.stream()
                .filter(file -> file.info().from() <= first || wanted.key() != null)
                .count();
        return Steps.all(footers.subList(0, needed)).thenCompose(arrived -> {
            List<Section> sections = new ArrayList<>();
            int known = 0;
            for (long bytes = 0;
                    known < files.size()
                            && hasArrived(footers.get(known))
                            && (known < needed || bytes < request.maxBytes() + aheadBytes);
                    known++) {
                List<Section> more =
                        sectionsOf(files.get(known), footers.get(known).join(), end);
                bytes += more.stream().mapToLong(Section::bytes).sum();
                sections.addAll(more);
            }
            sections.sort(Comparator.comparingLong(Section::first));
            return merge(
                    sections, known < files.size() ? files.get(known).info().from() : end);
        });
    }

    private CompletableFuture<Opened> open(ArchiveFile file) {
        byte[] key = wanted.key();
        return sources.pages()
                .footer(file)
                .thenCompose(
                        footer -> hidden.check(file, footer, sources.pages()).thenApply(checked -> footer))
                .thenCompose(footer -> key == null
                        ? completedFuture(new Opened(footer, block -> true))
                        : sources.pages()
                                .blocksWith(file, footer, wanted.filter(), key)
                                .thenApply(blocks -> new Opened(footer, blocks::contains)));
    }

    private static boolean hasArrived(CompletableFuture<?> footer) {
        return footer.isDone() && !footer.isCompletedExceptionally();
    }

    private List<Section> sectionsOf(ArchiveFile file, Opened opened, long end) {
        Footer footer = opened.footer;
        return Section.of(
                        file,
                        footer,
                        block -> block.end() > from
                                && block.first() < end
                                && opened.mayHaveKey.test(block)
                                && wanted.hasPartition(block.firstPartition(), block.lastPartition())
                                && wanted.filter().wants(footer.topicOf(block))
                                && reader.may(Principal.Right.READ, footer.topicOf(block)))
                .map(section -> request.loadsKeys() ? section.forKeys() : section)
                .toList();
    }

    /** The sections have every wanted message below {@code knownEnd}. */
    private CompletableFuture<Archived> merge(List<Section> sections, long knownEnd) {
        if (sections.isEmpty()) {
            return completedFuture(nothingUpTo(knownEnd));
        }
        long first = Math.max(from, sections.get(0).first());
        int needed = (int)
                sections.stream().filter(section -> section.first() <= first).count();
        int taken = Math.max(needed, fitting(sections, request.maxBytes()));
        CompletableFuture<Archived> answer = write(sections, taken, knownEnd);
        List<Section> later = sections.subList(taken, sections.size());
        for (Section section : later.subList(0, fitting(later, aheadBytes))) {
            if (!sources.rows().readAhead(section)) {
                break;
            }
        }
        // A reader gets all that lies before a damaged section.
        return answer.exceptionallyCompose(
                thrown -> taken > needed ? write(sections, needed, knownEnd) : failedFuture(thrown));
    }

    private static int fitting(List<Section> sections, long bytes) {
        int count = 0;
        for (long left = bytes; count < sections.size() && sections.get(count).bytes() <= left; count++) {
            left -= sections.get(count).bytes();
        }
        return count;
    }

    private CompletableFuture<Archived> write(List<Section> sections, int count, long knownEnd) {
        List<Section> taken = sections.subList(0, count);
        long end =
                count < sections.size() ? Math.min(knownEnd, sections.get(count).first()) : knownEnd;
        long bytes = taken.stream().mapToLong(Section::bytes).sum();
        ShownRows shown = missing == null ? null : missing.shownTo(request);
        return sources.rows().with(taken, blocks -> {
            blocks.forEach(hidden::check);
            MergedRows merged = new MergedRows(
                    blocks,
                    (topic, partition) -> !wanted.hasPartition(partition, partition)
                            ? Long.MAX_VALUE
                            : Math.max(from, shown == null ? 0 : shown.from(topic, partition)));
            return items.write(
                    request,
                    shown == null ? merged : merged.only(shown::has),
                    Math.min(end, request.stop()),
                    bytes,
                    passed);
        });
    }
}
