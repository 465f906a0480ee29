package io.weft.core.archive.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.archive.file.Footer;
import io.weft.core.archive.file.PartitionCount;
import io.weft.core.archive.file.Rows;
import io.weft.core.archive.file.TopicPage;
import io.weft.core.archive.read.PlaceSearch.Opened;
import io.weft.core.topicindex.ArchivedCounts.Sought;
import io.weft.protocol.batch.Body;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.topicindex.Place;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds a place among one partition's messages in one file.
 *
 * <p>A merged file has <i>gaps</i>, where messages were left out. Its rows tell how many those were, but not where they lay or how large
 * they were. So a count inside a gap has only what surely lies below it, and {@linkplain Place#isExact says} if there may be more. Bytes are
 * counted back from the file's end, where they are exact, so those beyond a place are never too many.
 */
final class PartitionSearch {
    private final Opened opened;
    private final Sought sought;
    private final int partition;
    private final Numbering numbering;
    private final Place before;
    private final Place after;
    private final List<TopicPage.Run> runs;

    /** What the runs lack. */
    private final long gapBytes;

    /** The end of a gap: a message or the file's end, and how many messages lie below it. */
    private record Next(long position, long offset, long ordinal) {}

    PartitionSearch(Opened opened, Sought sought) {
        this.opened = opened;
        this.sought = sought;
        this.partition = sought.partition();
        this.numbering = opened.page().numbering().plus(sought.numbering());
        this.before = opened.page().before().get(partition);
        this.after = opened.page().after().get(partition).renumbered(sought.numbering());
        this.runs = opened.page().runs().stream()
                .filter(run -> run.partition() == partition)
                .toList();
        this.gapBytes = after.bytes()
                - (runs.isEmpty() ? before : runs.get(runs.size() - 1).after()).bytes();
    }

    CompletableFuture<Place> run(RowCache cache) {
        Place known = before;
        for (TopicPage.Run run : runs) {
            if (isBeyond(run.after())) {
                return inBlock(cache, opened.footer().blocks().get(run.block()), known);
            }
            known = run.after();
        }
        Place end = after.at(opened.file().info().to(), numbering);
        return completedFuture(place(known, new Next(end.position(), end.offset(), end.messages())));
    }

    private CompletableFuture<Place> inBlock(RowCache cache, Footer.Block block, Place known) {
        if (sought.isForPosition() && block.first() >= sought.from() && gapBytes == 0) {
            return completedFuture(known.renumbered(sought.numbering()).at(sought.from(), numbering));
        }
        return cache.with(
                List.of(Section.of(opened.file(), opened.footer(), List.of(block))),
                rows -> inRows(rows.get(0), known));
    }

    private Place inRows(Rows rows, Place known) {
        PartitionCount count = new PartitionCount(known);
        Body body = new Body();
        int last = rows.find(partition, Long.MAX_VALUE) - 1;
        for (int row = rows.find(partition, 0); ; row++) {
            Place below = count.at(rows.position(row), numbering);
            count.add(rows, row, body);
            Place with = count.at(rows.position(row) + 1, numbering).renumbered(sought.numbering());
            if (row == last || isBeyond(with)) {
                return place(below, new Next(rows.position(row), with.offsetAfterLast() - 1, with.messages() - 1));
            }
        }
    }

    private boolean isBeyond(Place count) {
        return sought.isBeyond(count.renumbered(sought.numbering()), count.bytes() + gapBytes);
    }

    /** The place of {@code next}, with the count below what is sought. {@code stored} is the count where the gap before it begins. */
    private Place place(Place stored, Next next) {
        Place known = stored.renumbered(sought.numbering());
        long gone = Math.max(0, next.ordinal - known.messages());
        long first = Math.max(known.lastEnd(), opened.file().info().from());
        long end = Math.min(next.position, after.lastEnd());
        long endOffset = Math.min(next.offset, after.offsetAfterLast());
        long from = sought.from();
        long offset =
                sought.lookup().kind() == Lookup.Kind.OFFSET ? sought.lookup().value() : 0;
        // Without compaction, only hidden and lost messages are gone. Those lie below all that the partition keeps.
        boolean areAllBelow = !opened.isCompacted() && from >= sought.floor();
        // Each message took a position and an offset.
        long least = areAllBelow ? gone : within(gone - Math.min(end - from, endOffset - offset), 0, gone);
        long most = within(Math.max(from - first, offset - known.offsetAfterLast()), least, gone);
        long lastEnd =
                least == 0 ? known.lastEnd() : areAllBelow ? Math.max(first, Math.min(from, end)) : first + least;
        long offsetAfterLast =
                least > 0 && numbering.isByPosition(lastEnd - 1) ? lastEnd : known.offsetAfterLast() + least;
        long offsetBound = most == 0 ? 0 : Math.min(endOffset - (gone - most), Math.max(from, offset));
        return new Place(
                next.position,
                next.offset,
                known.messages() + least,
                known.bytes() + (lastEnd > opened.file().info().from() ? gapBytes : 0),
                lastEnd,
                offsetAfterLast,
                known.latestMs(),
                List.of(),
                offsetBound,
                known.formerOffset() == 0 ? 0 : known.formerOffset() + least);
    }

    private static long within(long value, long least, long most) {
        return Math.max(least, Math.min(most, value));
    }
}
