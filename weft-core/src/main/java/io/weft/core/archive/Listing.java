package io.weft.core.archive;

import io.weft.core.archive.file.ArchiveFile;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import java.util.List;

/**
 * The files for a read. They may reach below its position and beyond {@code end}, and those parts must not be used.
 *
 * @param files by their first positions. No message is in two
 * @param end they have all that is kept up to here. If it is not above the read's position, the archive has nothing there
 * @param localStart the first position on the brokers' disks
 * @param kept those of the read's topics that have files of their own
 * @param holes what recoveries have given up of the whole log's files
 */
public record Listing(
        List<ArchiveFile> files,
        long end,
        long logStart,
        long localStart,
        List<KeptTopic> kept,
        List<PositionRange> holes) {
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
        return kept.stream()
                .mapToLong(topic -> Math.max(topic.from(), topic.lostTo()))
                .reduce(logStart, Math::min);
    }
}
