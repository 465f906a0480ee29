package io.weft.core.archive;

import io.weft.core.view.ArchiveBounds;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import io.weft.protocol.wire.Sized;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * What forced trims have taken from the brokers' disks before the archive had it. A kept topic loses only its messages in such a gap.
 *
 * <p>With an object store, the whole log's files may have what a topic's own still lack. So the log's start stays below a gap until every
 * topic has been copied up to it, and until then no read of those files crosses it.
 */
public final class ForcedGaps {
    private final ArchiveRegistry archive;
    private final List<Gap> gaps = new ArrayList<>();

    /** @param quiet in order, the series of the topics that are known to have had no uncopied message in it */
    @Sized
    record Gap(long first, long end, long[] quiet) {}

    ForcedGaps(ArchiveRegistry archive) {
        this.archive = archive;
    }

    /** By name, the kept topics that a forced trim could harm, and from which position on. */
    public Map<String, Exposed> exposedBy(long position) {
        Map<String, Exposed> exposed = new TreeMap<>();
        for (KeptTopic topic : archive.kept.all()) {
            long from = Math.max(topic.end(), nextFirst());
            if (from < position) {
                exposed.put(topic.name(), new Exposed(topic.series(), from));
            }
        }
        return exposed;
    }

    /** The series of the compacted topics among those. A lost message of theirs brings an older value of its key back. */
    public LongStream compactedExposedBy(long position) {
        return archive.kept.all().stream()
                .filter(topic -> topic.compact() && Math.max(topic.end(), nextFirst()) < position)
                .mapToLong(KeptTopic::series);
    }

    /** No file has a topic's messages from a position on. */
    public record Exposed(long series, long from) {}

    /**
     * From a command, when the brokers' disks may have been trimmed by force up to a position.
     *
     * @param quiet in order, the series of the topics that had no message between where they were {@linkplain #exposedBy exposed} and there
     */
    public void onForcedTrim(long position, long[] quiet) {
        archive.tellPlanner(planner -> planner.onForcedTrim(position));
        long to = Math.min(position, archive.root.view().start());
        boolean losesAllUncopied = !archive.root.view().hasFormat(7);
        if (to > Math.min(archive.trimLimit(), losesAllUncopied ? archive.kept.end() : Long.MAX_VALUE)) {
            archive.leases.fence(lease -> lease.task().kind().copies());
            gaps.add(new Gap(losesAllUncopied ? 0 : nextFirst(), to, quiet));
            archive.onLogSkipped(to);
            archive.kept.update(this::pass);
            archive.changeBounds(ArchiveBounds::withLoss);
        }
        archive.moveLogStart(Math.min(to, archive.kept.end()));
    }

    /** Takes the topics over the gaps that their copies have reached. */
    void passAll() {
        if (gaps.stream().anyMatch(gap -> archive.kept.all().stream().anyMatch(topic -> isIn(gap, topic)))) {
            archive.kept.update(this::pass);
            archive.changeBounds(ArchiveBounds::withLoss);
        }
    }

    /** The log's start may have moved. */
    void forgetPassed() {
        gaps.removeIf(gap -> gap.end <= ArchiveBounds.logStart(archive.root.view()));
    }

    /** In order. */
    List<PositionRange> ranges() {
        return gaps.stream().map(gap -> new PositionRange(gap.first, gap.end)).toList();
    }

    List<Gap> save() {
        return List.copyOf(gaps);
    }

    void load(List<Gap> saved) {
        gaps.clear();
        gaps.addAll(saved);
    }

    private long nextFirst() {
        return archive.hasWholeLog() ? archive.logEnd() : 0;
    }

    private KeptTopic pass(KeptTopic before) {
        KeptTopic topic = before;
        for (Gap gap : gaps) {
            if (isIn(gap, topic)) {
                boolean isQuiet = Arrays.binarySearch(gap.quiet, topic.series()) >= 0;
                topic = topic.reaching(gap.end).withLoss(isQuiet ? 0 : gap.end);
            }
        }
        return topic;
    }

    private static boolean isIn(Gap gap, KeptTopic topic) {
        return gap.first <= topic.end() && topic.end() < gap.end;
    }
}
