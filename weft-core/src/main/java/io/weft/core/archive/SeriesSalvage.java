package io.weft.core.archive;

import io.weft.core.archive.file.FileInfo;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One series of files as a recovery will leave it. It starts from the listed files that are whole, and reads nothing. */
final class SeriesSalvage {
    final long series;
    /** The unlisted files that it has taken. */
    final List<UnlistedFiles.Found> taken = new ArrayList<>();

    private final List<FileEntry> whole;
    private final List<FileEntry> lost;
    private final List<PositionRange> lostPages;
    private final List<UnlistedFiles.Found> unlisted;
    private final long listedEnd;
    private final long listedBytes;
    /** By their ends. */
    private final NavigableMap<Long, FileEntry> files = new TreeMap<>();
    /** Where it may have had messages that the whole files do not have. */
    private final List<PositionRange> doubts = new ArrayList<>();
    /** The ends of the files that hold messages beyond them. */
    private final SortedSet<Long> overlong = new TreeSet<>();

    private long end;

    SeriesSalvage(
            long series,
            long end,
            long bytes,
            List<FileEntry> whole,
            List<FileEntry> lost,
            List<PositionRange> lostPages,
            List<UnlistedFiles.Found> unlisted) {
        this.series = series;
        this.listedEnd = end;
        this.end = end;
        this.listedBytes = bytes;
        this.whole = whole;
        this.lost = lost;
        this.lostPages =
                lostPages.stream().flatMap(range -> range.within(0, end)).toList();
        this.unlisted = unlisted;
        whole.forEach(this::put);
    }

    long end() {
        return end;
    }

    /**
     * Takes unlisted files for those that are lost, and for the positions from its end up to {@code wantedEnd}.
     *
     * @param copiedFrom a file that goes on in a forgotten history may be cut from here on, since the log has what follows
     * @param takesOlder whether the files that a lost one has replaced will do
     */
    void fill(long wantedEnd, long copiedFrom, boolean takesOlder) {
        PositionRange beyond = new PositionRange(end, wantedEnd);
        reach(wantedEnd);
        for (UnlistedFiles.Found found : unlisted) {
            PositionRange range = found.file().range();
            List<FileEntry> replaced =
                    lost.stream().filter(file -> file.range().overlaps(range)).toList();
            boolean isOlder = replaced.stream()
                    .anyMatch(file -> found.generation()
                            < FileNames.generationOf(file.stored().name()));
            if (isOlder
                    ? takesOlder && found.sharedEnd() == Long.MAX_VALUE
                    : found.heldAs() == null
                            && (!replaced.isEmpty()
                                    || beyond.overlaps(range)
                                    || lostPages.stream().anyMatch(range::overlaps))) {
                take(found, copiedFrom);
            }
        }
        lost.forEach(file -> doubts.add(file.range()));
        if (FileEntry.bytesOf(List.copyOf(files.values())) + FileEntry.bytesOf(lost) != listedBytes) {
            doubts.addAll(lostPages);
        }
    }

    /** It ends no earlier than a position, whether it has files up to there or not. */
    void reach(long position) {
        doubts.add(new PositionRange(end, position));
        end = Math.max(end, position);
    }

    /** It ends at a position, and the rest is copied again. */
    void rewind(long position) {
        List<FileEntry> later = List.copyOf(files.tailMap(position, false).values());
        files.tailMap(position, false).clear();
        end = Math.min(end, position);
        later.stream().filter(file -> file.info().from() < position).forEach(file -> put(file, position));
    }

    /** The ranges from a position on in which it may lack messages, in order. */
    List<PositionRange> gaps(long from) {
        return joined(
                doubts.stream().flatMap(doubt -> doubt.within(from, end)).flatMap(doubt -> uncovered(doubt).stream()));
    }

    /** The parts of a range that no file has. */
    private List<PositionRange> uncovered(PositionRange range) {
        List<PositionRange> parts = new ArrayList<>();
        long next = range.first();
        for (FileEntry file : overlapping(range)) {
            range.within(next, file.info().from()).forEach(parts::add);
            next = file.info().to();
        }
        range.within(next, range.end()).forEach(parts::add);
        return parts;
    }

    List<PositionRange> covered(PositionRange range) {
        return joined(overlapping(range).stream().flatMap(file -> file.range().within(range.first(), range.end())));
    }

    static List<PositionRange> joined(Stream<PositionRange> ranges) {
        List<PositionRange> all = new ArrayList<>();
        ranges.sorted(Comparator.comparingLong(PositionRange::first)).forEachOrdered(next -> {
            PositionRange last =
                    all.isEmpty() || all.get(all.size() - 1).end() < next.first() ? next : all.remove(all.size() - 1);
            all.add(new PositionRange(last.first(), Math.max(last.end(), next.end())));
        });
        return all;
    }

    /** What the root has to change, if anything. */
    Optional<ArchiveRepair.Series> change(long lostTo) {
        Set<FileEntry> before = new HashSet<>(whole);
        Set<FileEntry> after = new HashSet<>(files.values());
        if (before.equals(after) && lost.isEmpty() && lostPages.isEmpty() && end == listedEnd) {
            return Optional.empty();
        }
        Set<StoredFile> staying = after.stream().map(FileEntry::stored).collect(Collectors.toSet());
        List<FileEntry> gone = Stream.concat(lost.stream(), whole.stream().filter(file -> !after.contains(file)))
                .toList();
        List<FileEntry> added =
                files.values().stream().filter(file -> !before.contains(file)).toList();
        List<UnlistedFiles.Found> used = taken.stream()
                .filter(found -> staying.contains(found.file().stored()))
                .toList();
        return Optional.of(new ArchiveRepair.Series(
                series,
                end,
                FileEntry.bytesOf(List.copyOf(files.values())),
                lostTo,
                Stream.concat(
                                gone.stream().map(FileEntry::key),
                                used.stream()
                                        .flatMap(found -> Stream.concat(
                                                Stream.ofNullable(found.heldAs()),
                                                Stream.ofNullable(found.jobHeldAs()))))
                        .toList(),
                gone.stream()
                        .map(FileEntry::stored)
                        .filter(file -> !staying.contains(file))
                        .toList(),
                added,
                used.stream().flatMap(found -> found.forgotten().stream()).toList(),
                overlong.stream().filter(files::containsKey).toList()));
    }

    /** A later file takes the place of the whole ones that were merged into it, since it may have dropped their keys' tombstones. */
    private void take(UnlistedFiles.Found found, long copiedFrom) {
        FileInfo info = found.file().info();
        long to = Math.min(info.to(), Math.min(end, found.sharedEnd()));
        Map.Entry<Long, FileEntry> next = files.higherEntry(to);
        to = next == null ? to : Math.min(to, next.getValue().info().from());
        List<FileEntry> merged = overlapping(new PositionRange(info.from(), to));
        boolean fits = (series != FileEntry.WHOLE_LOG || merged.isEmpty())
                && (to == info.to() || to >= Math.min(end, copiedFrom))
                && merged.stream()
                        .allMatch(file -> file.info().from() >= info.from()
                                && whole.contains(file)
                                && FileNames.generationOf(file.stored().name()) < found.generation());
        if (fits && !uncovered(new PositionRange(info.from(), to)).isEmpty()) {
            merged.forEach(file -> files.remove(file.info().to()));
            if (to < info.to()) {
                rewind(to);
            }
            put(found.file(), to);
            taken.add(found);
        }
    }

    private void put(FileEntry file) {
        files.put(file.info().to(), file);
    }

    private void put(FileEntry file, long to) {
        put(file.endingAt(to));
        if (to < file.info().to()) {
            overlong.add(to);
        }
    }

    List<FileEntry> overlapping(PositionRange range) {
        List<FileEntry> found = new ArrayList<>();
        for (FileEntry file : files.tailMap(range.first(), false).values()) {
            if (!file.range().overlaps(range)) {
                break;
            }
            found.add(file);
        }
        return found;
    }
}
