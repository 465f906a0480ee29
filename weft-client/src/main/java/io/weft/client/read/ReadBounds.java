package io.weft.client.read;

import io.weft.client.context.Call;
import io.weft.protocol.archive.ArchiveMessages;
import io.weft.protocol.archive.ArchiveMessages.AskKept;
import io.weft.protocol.archive.ArchiveMessages.Kept;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.index.IndexMessages;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.function.Consumer;

/**
 * The positions that a reader of some topics can read, and from where.
 *
 * @param start the log's, or lower if one of the topics keeps more
 * @param archiveEnd below this it reads from the archive
 * @param gone the marks of what those topics lack above {@code start}
 */
public record ReadBounds(long start, long archiveEnd, long end, List<Offset> gone, boolean hasArchive) {
    /** Stands for the start, where a number is needed. Any real position but 0 may be that of a reader that has seen values. */
    public static final long ANEW = -2;

    /** Where a new reader can begin in place of a position below the start. */
    public long clearOfTrim() {
        return new PassedFloors(gone).passesTombstones(start) ? ANEW : start;
    }

    /** Where a new reader can begin without meeting the loss that the archive has found at a position. */
    long clearOf(Failure loss, long position) {
        PassedFloors all = new PassedFloors(gone);
        if (!loss.message().startsWith(ArchiveMessages.TOMBSTONES_DROPPED)) {
            return Math.min(end, Math.max(position, all.endOfLosses()));
        }
        return all.withTombstonesOf(PassedFloors.NONE).endOfLosses() == 0 ? 0 : ANEW;
    }

    /** With no topics, they are those of the gap-free log. */
    public static Call<ReadBounds> find(ReadLoop home, List<String> topics) {
        return (onFound, onFailure) -> home.askIndex(
                new IndexMessages.AskBounds(),
                log -> {
                    Consumer<Kept> take = kept -> onFound.accept(new ReadBounds(
                            Math.min(kept.start(), log.end()),
                            Math.max(log.start(), kept.compactedEnd()),
                            log.end(),
                            kept.gone(),
                            log.hasArchive()));
                    if (log.hasArchive() && !topics.isEmpty()) {
                        home.archive()
                                .call(new AskKept(topics), topics.get(0).hashCode())
                                .start(take, onFailure);
                    } else {
                        take.accept(new Kept(log.logStart(), 0, List.of()));
                    }
                },
                onFailure);
    }
}
