package io.weft.core.archive;

import io.weft.core.view.ArchiveBounds;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import io.weft.protocol.topic.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Follows one voter's manifest from command to command, and says which positions its files and recorded losses cover. */
public final class ArchiveCover {
    private final Map<String, SortedMap<FileEntry.Key, FileEntry>> trees;
    private SortedMap<FileEntry.Key, FileEntry> files = new TreeMap<>();

    /** The root claims that a topic keeps no message from one position up to another: it has no file there, and no loss. */
    public record Gap(String topic, long from, long to) {}

    /** All voters share {@code trees}, the files under each head, so that one which loads a snapshot need not read pages. */
    public ArchiveCover(Map<String, SortedMap<FileEntry.Key, FileEntry>> trees) {
        this.trees = trees;
    }

    /** Up to where each kept topic has been copied. */
    public static Map<String, Long> copiedEnds(ArchiveRegistry archive) {
        return archive.kept.all().stream().collect(Collectors.toMap(KeptTopic::name, KeptTopic::end));
    }

    /** What forced trims have taken above the log's start. */
    public static List<PositionRange> forcedGaps(ArchiveRegistry archive) {
        return archive.gaps.ranges();
    }

    /** Up to where no key of a topic repeats. */
    public static long cleanTo(ArchiveRegistry archive, Topic topic) {
        KeptTopic kept = archive.kept.find(topic.name());
        return kept == null ? 0 : kept.cleanTo(topic);
    }

    /** Checks what needs no knowledge of messages, and returns the gaps in all series. The whole log's have an empty topic. */
    public List<Gap> check(ArchiveRegistry archive) {
        follow(archive.manifest.version(series -> true));
        Set<String> listed =
                files.values().stream().map(file -> file.stored().name()).collect(Collectors.toSet());
        require(
                archive.manifest.garbage().stream().noneMatch(file -> listed.contains(file.name())),
                "a listed file is to be deleted");
        long logStart = ArchiveBounds.logStart(archive.root.view());
        List<Gap> gaps = new ArrayList<>();
        if (archive.hasWholeLog()) {
            require(archive.logEnd() >= archive.root.view().start(), "the brokers have trimmed what the bucket lacks");
            gaps.addAll(gaps("", FileEntry.WHOLE_LOG, logStart, archive.logEnd()));
        }
        for (KeptTopic topic : archive.kept.all()) {
            require(topic.end() >= logStart, "the log is trimmed beyond the copy of " + topic.name());
            gaps.addAll(gaps(topic.name(), topic.series(), Math.max(topic.from(), topic.lostTo()), topic.end()));
        }
        return gaps;
    }

    private void follow(ManifestTree.Version version) {
        files = version.head() == null
                ? new TreeMap<>()
                : new TreeMap<>(trees.computeIfAbsent(version.head().stored().name(), folded -> files));
        version.edits().forEach(edit -> files.compute(edit.key(), (key, old) -> edit.file()));
    }

    private List<Gap> gaps(String topic, long series, long from, long to) {
        List<Gap> gaps = new ArrayList<>();
        long covered = 0;
        for (FileEntry file : files.subMap(new FileEntry.Key(series, 0), new FileEntry.Key(series + 1, 0))
                .values()) {
            require(file.info().from() >= covered, "two files of one series overlap");
            gaps.add(new Gap(
                    topic, Math.max(from, covered), Math.min(to, file.info().from())));
            covered = file.info().to();
        }
        gaps.add(new Gap(topic, Math.max(from, covered), to));
        gaps.removeIf(gap -> gap.from >= gap.to);
        return gaps;
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new AssertionError(otherwise + ": "
                    + files.values().stream()
                            .map(file -> file.series() + ":" + file.info().from() + "-"
                                    + file.info().to())
                            .toList());
        }
    }
}
