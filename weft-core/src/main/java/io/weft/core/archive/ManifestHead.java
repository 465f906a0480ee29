package io.weft.core.archive;

import io.weft.core.archive.JobMessages.Folded;
import io.weft.core.archive.JobMessages.Unlisted;
import io.weft.core.catalog.Catalog;
import io.weft.core.root.RootState;
import io.weft.protocol.wire.Sized;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What the root holds of the manifest: the head of its tree, the edits that are not in the tree yet, and the files of the object
 * store that are to be deleted. The {@link JobPlanner} bounds both lists, so none of this grows with the archive.
 */
final class ManifestHead {
    /** A fenced job's last upload may still be on its way for this long. */
    private static final long LATE_UPLOAD_MS = 120_000;

    private final RootState root;
    private final Catalog catalog;
    private final SortedMap<FileEntry.Key, ManifestTree.Edit> edits = new TreeMap<>();
    private final Set<Unlisted> garbage = new LinkedHashSet<>();
    private ManifestTree.@Nullable Link head;
    private long lastEdit;
    private long[] lostSegments = {};

    @Sized
    record SavedHead(ManifestTree.Version version, long lastEdit, List<Unlisted> garbage, long[] lostSegments) {}

    ManifestHead(RootState root, Catalog catalog) {
        this.root = root;
        this.catalog = catalog;
    }

    SavedHead save() {
        return new SavedHead(version(series -> true), lastEdit, List.copyOf(garbage), lostSegments);
    }

    void load(SavedHead saved) {
        head = saved.version.head();
        lastEdit = saved.lastEdit;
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
    void remove(FileEntry file, boolean mayBeInTree) {
        if (mayBeInTree || head != null) {
            edits.put(file.key(), new ManifestTree.Edit(++lastEdit, file.key(), null));
        } else {
            edits.remove(file.key());
        }
        free(file.stored());
    }

    void free(StoredFile file) {
        file.segments().forEach(catalog::delete);
        if (file.runs().isEmpty()) {
            garbage.add(new Unlisted(file.name(), false, 0));
        }
    }

    void freeAll(String prefix) {
        garbage.add(new Unlisted(prefix, true, root.wallMs() + LATE_UPLOAD_MS));
    }

    void onFolded(Folded folded) {
        head = folded.tree().head();
        edits.values().removeIf(edit -> edit.number() <= folded.lastEdit());
        folded.tree().freed().forEach(this::free);
        lostSegments = new long[0];
    }

    void onLost(long[] segments) {
        lostSegments = LongStream.concat(Arrays.stream(lostSegments), Arrays.stream(segments))
                .toArray();
    }
}
