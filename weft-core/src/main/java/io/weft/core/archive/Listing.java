package io.weft.core.archive;

import io.weft.core.archive.file.ArchiveFile;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import io.weft.protocol.wire.Failure;
import java.util.List;

/**
 * The files for a read. They may reach below its position and beyond {@code end}, and those parts must not be used.
 *
 * @param files by their first positions. No message is in two
 * @param end they have all that is kept up to here. If it is not above the read's position, the archive has nothing there
 * @param localStart the first position on the brokers' disks
 * @param kept those of the read's topics that have files of their own
 * @param holes what recoveries have given up of the whole log's files
 * @param gaps the {@link ForcedGaps}, unless the files are the topics' own
 */
public record Listing(
        List<ArchiveFile> files,
        long end,
        long logStart,
        long localStart,
        List<KeptTopic> kept,
        List<PositionRange> holes,
        List<PositionRange> gaps) {
    /** For a reader that has come to a gap. It is told of its loss when the log's start has passed that. */
    public static final Failure AT_GAP = new Failure(
            Failure.Code.UNAVAILABLE,
            "a forced trim waits until the kept topics have been copied from the object store: if that takes long, see `weft status`");

    /** Where the first gap begins that ends above a position, or the largest long. */
    public long firstGapAfter(long position) {
        return gaps.stream()
                .filter(gap -> gap.end() > position)
                .mapToLong(PositionRange::first)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** The end of the hole in which a position lies, or else that position. Only the topics' own files have what lies between. */
    public long endOfHoleAt(long position) {
        return holes.stream()
                .filter(hole -> hole.first() <= position && !kept.isEmpty())
                .mapToLong(PositionRange::end)
                .reduce(position, Math::max);
    }

    /** For one topic: no forced trim has left a gap between its first file and here. */
    public long unbrokenEnd() {
        return files.stream()
                .limit(1)
                .filter(first -> kept.stream().anyMatch(topic -> first.info().from() < topic.lostTo()))
                .mapToLong(first -> first.info().to())
                .reduce(end, Math::min);
    }

    /** For one topic: the position from which its files or the log have all that it keeps. Floors do not count. */
    public long keptFrom() {
        return kept.stream().mapToLong(KeptTopic::unbrokenFrom).reduce(logStart, Math::min);
    }
}
