package io.weft.core.archive;

import io.weft.core.archive.JobMessages.Folded;
import io.weft.core.archive.JobMessages.Unlisted;
import io.weft.core.archive.file.FileInfo;
import io.weft.core.catalog.Catalog;
import io.weft.core.root.RootState;
import io.weft.protocol.wire.Sized;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the root holds of the manifest: the head of its tree, the edits that are not in the tree yet, and the files of the object
 * store that are to be deleted. The {@link JobPlanner} bounds both lists, so none of this grows with the archive.
 *
 * <p>No object becomes one to delete while a {@link Hold} needs it. Format 4 had one hold, of replaced files for a week of the time of day.
 */
final class ManifestHead {
    /** A fenced job's last upload may still be on its way for this long. */
    static final long LATE_UPLOAD_MS = 120_000;

    private static final long HELD_MS = TimeUnit.DAYS.toMillis(7);

    /** A backup takes the root's state within this long of announcing itself. */
    private static final long BACKUP_MS = 60_000;

    private static final int SAMPLES = 8;

    private final RootState root;
    private final Catalog catalog;
    private final HoldTable holds;
    private final SortedMap<FileEntry.Key, ManifestTree.Edit> edits = new TreeMap<>();
    private final Set<Unlisted> garbage = new LinkedHashSet<>();
    private ManifestTree.@Nullable Link head;
    private long lastEdit;
    private long[] lostSegments = {};
    private Hold hold = new Hold(0, 0);

    /** The series of held objects has keys from the first of these to the second, or none if that is lower. */
    private long firstHeld = 1;

    private long lastHeld;

    /** In format 4: the last backup was announced at this time of day, and lists nothing of a later generation. */
    @Sized
    record Hold(long wallMs, long generation) {}

    @Sized
    record SavedHead(
            ManifestTree.Version version,
            long lastEdit,
            List<Unlisted> garbage,
            long[] lostSegments,
            Hold hold,
            long firstHeld,
            long lastHeld) {}

    ManifestHead(RootState root, Catalog catalog, HoldTable holds) {
        this.holds = holds;
        this.root = root;
        this.catalog = catalog;
    }

    SavedHead save() {
        return new SavedHead(
                version(series -> true), lastEdit, List.copyOf(garbage), lostSegments, hold, firstHeld, lastHeld);
    }

    void load(SavedHead saved) {
        head = saved.version.head();
        lastEdit = saved.lastEdit;
        hold = saved.hold;
        firstHeld = saved.firstHeld;
        lastHeld = saved.lastHeld;
        lostSegments = saved.lostSegments;
        edits.clear();
        saved.version.edits().forEach(edit -> edits.put(edit.key(), edit));
        garbage.clear();
        garbage.addAll(saved.garbage);
    }

    /** It holds only for the series that pass a test. */
    ManifestTree.Version version(LongPredicate series) {
        return new ManifestTree.Version(
                head,
                edits.values().stream()
                        .filter(edit -> series.test(edit.key().series()))
                        .toList());
    }

    int edits() {
        return edits.size();
    }

    long lastEdit() {
        return lastEdit;
    }

    /** Whether there is a tree, and it lacks an edit up to this one. */
    boolean lacksInTree(long number) {
        return head != null && edits.values().stream().anyMatch(edit -> edit.number() <= number);
    }

    /** The names of the last few objects that were listed. */
    List<String> samples() {
        Stream<StoredFile> files = edits.headMap(new FileEntry.Key(FileEntry.HELD, 0)).values().stream()
                .sorted(Comparator.comparingLong(ManifestTree.Edit::number).reversed())
                .flatMap(edit -> Stream.ofNullable(edit.file()))
                .map(FileEntry::stored);
        return Stream.concat(Stream.ofNullable(head).map(ManifestTree.Link::stored), files)
                .filter(file -> file.runs().isEmpty())
                .map(StoredFile::name)
                .limit(SAMPLES)
                .toList();
    }

    /** After a new hold, which may need what was to be deleted. */
    void reconsiderGarbage() {
        List<Unlisted> all = List.copyOf(garbage);
        garbage.clear();
        all.forEach(file -> free(new StoredFile(file.name(), List.of())));
    }

    boolean hasRemovals() {
        return edits.values().stream().anyMatch(edit -> edit.file() == null);
    }

    Set<Unlisted> garbage() {
        return garbage;
    }

    long[] lostSegments() {
        return lostSegments;
    }

    void add(FileEntry file) {
        edits.put(file.key(), new ManifestTree.Edit(++lastEdit, file.key(), file));
    }

    /** {@code mayBeInTree} is false if no tree has been begun, so that a small archive never needs one. */
    void remove(FileEntry.Key key, boolean mayBeInTree) {
        if (mayBeInTree || head != null) {
            edits.put(key, new ManifestTree.Edit(++lastEdit, key, null));
        } else {
            edits.remove(key);
        }
    }

    void onBackup(long lastGeneration) {
        hold = new Hold(root.wallMs(), lastGeneration);
    }

    void forgetBackup() {
        hold = new Hold(0, 0);
    }

    boolean isBackupAnnounced() {
        return root.wallMs() - hold.wallMs < BACKUP_MS;
    }

    void onLeased(long generation) {
        hold = isBackupAnnounced() ? new Hold(hold.wallMs, generation) : hold;
    }

    void handOverHold() {
        if (hold.wallMs > 0) {
            holds.inherit(hold.generation, hold.wallMs);
        } else if (lastHeld > 0) {
            holds.endedSeries().add(FileEntry.HELD);
        }
    }

    /** For a file or a page whose contents live on in others. */
    void freeReplaced(StoredFile file) {
        long dueMs = hold.wallMs + HELD_MS;
        if (!root.view().hasFormat(5)
                && file.runs().isEmpty()
                && root.wallMs() < dueMs
                && FileNames.generationOf(file.name()) <= hold.generation) {
            lastHeld = Math.max(lastHeld, dueMs - 1);
            hold(file, FileEntry.HELD);
        } else {
            free(file);
        }
    }

    void onHeldExpired(long firstLeft) {
        firstHeld = Math.min(firstLeft, lastHeld + 1);
    }

    void free(StoredFile file) {
        free(file, FileEntry.WHOLE_LOG);
    }

    void free(StoredFile file, long leftSeries) {
        file.segments().forEach(catalog::delete);
        if (file.runs().isEmpty()) {
            boolean isPrefix = FileNames.isPrefix(file.name());
            holds.seriesFor(FileNames.generationOf(file.name()), leftSeries)
                    .ifPresentOrElse(
                            series -> hold(file, series),
                            () -> garbage.add(new Unlisted(
                                    file.name(), isPrefix, isPrefix ? root.wallMs() + LATE_UPLOAD_MS : 0)));
        }
    }

    void freeAll(String prefix) {
        free(new StoredFile(prefix, List.of()));
    }

    void keepInterrupted(String prefix) {
        hold(new StoredFile(prefix, List.of()), holds.seriesOfInterrupted());
    }

    void putOff(Unlisted refused) {
        if (garbage.remove(refused)) {
            hold(new StoredFile(refused.name(), List.of()), holds.seriesOfRefused());
        }
    }

    private void hold(StoredFile file, long series) {
        add(new FileEntry(series, new FileInfo(0, ++lastHeld, 0, 0, 0), file, new long[0]));
    }

    void onFolded(Folded folded) {
        head = folded.tree().head();
        edits.values().removeIf(edit -> edit.number() <= folded.lastEdit());
        folded.tree().freed().forEach(this::freeReplaced);
        lostSegments = new long[0];
    }

    void onLost(long[] segments) {
        lostSegments = LongStream.concat(Arrays.stream(lostSegments), Arrays.stream(segments))
                .toArray();
    }
}
