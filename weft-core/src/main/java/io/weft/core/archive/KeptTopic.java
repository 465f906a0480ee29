package io.weft.core.archive;

import io.weft.core.archive.file.Rows;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicSettings;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Since;
import io.weft.protocol.wire.Sized;
import java.util.List;
import java.util.stream.Stream;

/**
 * The root's record of a topic that {@linkplain TopicSettings#outlivesLog outlives the log}, and so has files of its own.
 *
 * @param series its files' in the manifest. No number is used twice
 * @param eager whether it is copied within seconds
 * @param from its files have all that it keeps from this position
 * @param end up to this one, which is never below the log's start
 * @param lostTo a forced trim, or a recovery before format 5, may have lost messages below this position
 * @param copiedFiles how many files have ever been copied from the log
 * @param copiedBytes and their size
 * @param givenUpEnds for each later recovery that has given up ranges, the end of the last. They hide nothing, and only warn Weft's readers
 */
@Sized
public record KeptTopic(
        String name,
        long series,
        boolean compact,
        boolean eager,
        long from,
        long end,
        long lostTo,
        long copiedFiles,
        long copiedBytes,
        Tidied tidied,
        @Added List<Long> givenUpEnds) {
    /** So many topics are copied in one pass over the log. More would make small files, since they share a job's memory. */
    static final int IN_A_TRACK = 128;

    /**
     * How the last {@link TidyJob} left the files.
     *
     * @param firstEnd no file ends below this position
     * @param smallFrom no file below this position is worth joining with later ones
     * @param seenFiles the topic's {@code copiedFiles} then
     * @param freedBytes by how much all such jobs have shrunk the files
     */
    @Sized
    public record Tidied(long firstEnd, long smallFrom, long seenFiles, long freedBytes, Cleaned cleaned) {
        static final Tidied NEVER = new Tidied(1, 0, 0, 0, new Cleaned(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0));
    }

    /**
     * The last time that files were rewritten from the first on, to drop messages.
     *
     * @param wallMs its time, which like {@code agingSinceMs} is the {@link TidyClock}'s
     * @param seenEnd the topic's {@code end} then
     * @param seenBytes the topic's {@code copiedBytes} when that last got through all files
     * @param floorsHash it tells whether a floor has risen since
     * @param cleanTo below this position no key repeats within a partition
     * @param tombstonesFrom below this position tombstones have been dropped
     * @param agingTo if not 0, the tombstones below this position have been their keys' only messages since {@code agingSinceMs}
     * @param flaggedTo below this position a key has only one message that is not {@linkplain Rows#isReplaced flagged}. It is 0 before format 6
     * @param emptyTo the files have no message below this position. It is 0 before format 6 too
     * @param unseenTo floors have hidden messages below this position whose keys no cleaning could find, since the log no longer had them
     */
    @Sized
    public record Cleaned(
            long wallMs,
            long seenEnd,
            long seenBytes,
            long floorsHash,
            long cleanTo,
            long tombstonesFrom,
            long agingTo,
            long agingSinceMs,
            @Added @Since(6) long flaggedTo,
            @Added @Since(6) long emptyTo,
            @Added @Since(7) long unseenTo) {}

    /** The size of its files. */
    public long bytes() {
        return copiedBytes - tidied.freedBytes;
    }

    /** Its files have all that it keeps from this position on. Floors do not count. */
    public long unbrokenFrom() {
        return Math.max(from, lostTo);
    }

    /** Below this position tombstones have been dropped. */
    public long tombstonesFrom() {
        return tidied.cleaned.tombstonesFrom;
    }

    /** Compaction has dropped no message from this position on, and none because of one that lies there. */
    public long compactedTo() {
        return tidied.cleaned.cleanTo == 0 ? 0 : tidied.cleaned.seenEnd;
    }

    /** Below this position no key repeats for Weft's readers, who see no partitions. A recovery can lower it. */
    public long cleanTo(Topic topic) {
        return Math.max(Math.min(topic.splitFrom(), tidied.cleaned.cleanTo), tidied.cleaned.flaggedTo);
    }

    /** Whether a key's last message may have gone, so that files from before a cleaning would bring its older value back. */
    boolean mayLackLast(Topic topic) {
        return tombstonesFrom() > 0 || (tidied.cleaned.flaggedTo > 0 && topic.highestFloor() > topic.lowestFloor());
    }

    /**
     * Whether a floor may hide a key's last message from Weft's readers while another partition still shows an older one. That can be so
     * after a recovery, and if the floor rose before format 6 or before the topic was compacted.
     */
    public boolean awaitsCleaning(Topic topic) {
        return compact && topic.forReaders().highestFloor() > Math.max(topic.lowestFloor(), cleanTo(topic));
    }

    /** A value below this position may have been replaced or deleted by a message that is lost. It is 0 once no such value is left. */
    public long staleTo(Topic topic) {
        long end = Math.max(lostTo, tidied.cleaned.unseenTo);
        return compact && end > Math.max(topic.lowestFloor(), tidied.cleaned.emptyTo) ? end : 0;
    }

    Task.Track copiedBy() {
        return new Task.Track(eager ? Task.Kind.COPY_EAGERLY : Task.Kind.COPY_LAZILY, series - series % IN_A_TRACK);
    }

    KeptTopic reaching(long position) {
        return withEnds(Math.max(end, position), lostTo, givenUpEnds);
    }

    KeptTopic withLoss(long position) {
        return withEnds(end, Math.max(lostTo, position), givenUpEnds);
    }

    KeptTopic after(ManifestTree.Loss loss) {
        FileEntry.Key last = loss.last();
        return series < loss.firstSeries() || series > last.series()
                ? this
                : withLoss(series == last.series() ? last.to() : end);
    }

    KeptTopic after(ArchiveRepair.Series change) {
        long nextEnd = change.end();
        long nextCopiedBytes = copiedBytes + FileEntry.bytesOf(change.added());
        Cleaned last = tidied.cleaned;
        // The files that it brings back may be older than their last cleaning.
        long untouchedTo =
                change.added().stream().mapToLong(file -> file.info().from()).reduce(nextEnd, Math::min);
        Cleaned cleaned = new Cleaned(
                last.wallMs,
                last.seenEnd,
                last.seenBytes,
                last.floorsHash,
                Math.min(last.cleanTo, nextEnd),
                last.tombstonesFrom,
                Math.min(last.agingTo, nextEnd),
                last.agingSinceMs,
                Math.min(last.flaggedTo, untouchedTo),
                Math.min(last.emptyTo, untouchedTo),
                last.unseenTo);
        Tidied next = new Tidied(
                Tidied.NEVER.firstEnd,
                Math.min(tidied.smallFrom, nextEnd),
                tidied.seenFiles,
                nextCopiedBytes - change.bytes(),
                cleaned);
        return withEnds(
                        nextEnd,
                        lostTo,
                        Stream.concat(
                                        givenUpEnds.stream(),
                                        Stream.of(change.lostTo()).filter(to -> to > 0))
                                .toList())
                .withFiles(copiedFiles + change.added().size(), nextCopiedBytes, next);
    }

    KeptTopic with(TopicSettings settings) {
        return new KeptTopic(
                name,
                series,
                settings.compact(),
                settings.compact() || settings.indexKeys(),
                from,
                end,
                lostTo,
                copiedFiles,
                copiedBytes,
                tidied,
                givenUpEnds);
    }

    KeptTopic without(long bytes) {
        return with(new Tidied(
                tidied.firstEnd, tidied.smallFrom, tidied.seenFiles, tidied.freedBytes + bytes, tidied.cleaned));
    }

    KeptTopic withFile(long bytes) {
        return withFiles(copiedFiles + 1, copiedBytes + bytes, tidied);
    }

    /** Whether it has tombstones whose time the {@link TidyClock} has yet to begin. */
    boolean awaitsClock() {
        return tidied.cleaned.agingTo > 0 && tidied.cleaned.agingSinceMs == TidyClock.NOT_YET;
    }

    KeptTopic withTimes(long cleanedMs, long agingSinceMs) {
        Cleaned last = tidied.cleaned;
        Cleaned next = new Cleaned(
                cleanedMs,
                last.seenEnd,
                last.seenBytes,
                last.floorsHash,
                last.cleanTo,
                last.tombstonesFrom,
                last.agingTo,
                agingSinceMs,
                last.flaggedTo,
                last.emptyTo,
                last.unseenTo);
        return with(new Tidied(tidied.firstEnd, tidied.smallFrom, tidied.seenFiles, tidied.freedBytes, next));
    }

    KeptTopic with(Tidied next) {
        return withFiles(copiedFiles, copiedBytes, next);
    }

    private KeptTopic withEnds(long copiedTo, long lossEnd, List<Long> givenUpEnd) {
        return new KeptTopic(
                name, series, compact, eager, from, copiedTo, lossEnd, copiedFiles, copiedBytes, tidied, givenUpEnd);
    }

    private KeptTopic withFiles(long files, long bytes, Tidied next) {
        return new KeptTopic(name, series, compact, eager, from, end, lostTo, files, bytes, next, givenUpEnds);
    }
}
