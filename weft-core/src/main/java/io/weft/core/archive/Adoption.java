package io.weft.core.archive;

import io.netty.buffer.ByteBuf;
import io.weft.core.archive.JobMessages.Adopted;
import io.weft.core.history.Origin;
import io.weft.core.root.RootPart;
import io.weft.core.root.WayBack;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Wire;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a restored cluster independent of the original, by listing a copy of its own in place of each of that one's objects. It goes
 * through the manifest once, in order. Every file of the original's is listed again, copied or not, so folding these edits replaces its pages too.
 * Objects that were missing or damaged are then tried again, until they have been put back or are no longer listed.
 */
final class Adoption implements RootPart {
    private final ArchiveRegistry archive;

    /** All files up to this key have been looked at. It is null once all have. */
    private FileEntry.@Nullable Key reached;

    /** The last edit that the tree must have before it is rid of the original's pages. */
    private long lastEdit;

    /** The first file that each job could not copy. */
    private final SortedSet<FileEntry.Key> missed = new TreeSet<>();

    @Sized
    record SavedAdoption(
            FileEntry.@Nullable Key reached,
            long lastEdit,
            @Added List<FileEntry.Key> missed) {}

    Adoption(ArchiveRegistry archive) {
        this.archive = archive;
    }

    @Override
    public String name() {
        return "adoption";
    }

    @Override
    public void onWentBack(WayBack way) {
        if (way == WayBack.RESTORE && archive.root.view().hasFormat(5) && archive.hasWholeLog()) {
            archive.leases.fence(lease -> true);
            reached = new FileEntry.Key(FileEntry.WHOLE_LOG, 0);
        }
    }

    @Override
    public void onFormatRaised(int format) {
        Origin origin = Origin.of(archive.root.view());
        if (format == 5 && origin != null && origin.backup() != 0) {
            onWentBack(WayBack.RESTORE);
        }
    }

    @Override
    public void save(ByteBuf out) {
        Wire.write(out, SavedAdoption.class, new SavedAdoption(reached, lastEdit, List.copyOf(missed)));
    }

    @Override
    public void load(ByteBuf in) {
        SavedAdoption saved = Wire.read(in, SavedAdoption.class);
        reached = saved.reached;
        lastEdit = saved.lastEdit;
        missed.clear();
        missed.addAll(saved.missed);
    }

    /** Series that are being emptied go first, so that the last edit comes after theirs. A file that stays missing must not always be the first. */
    Stream<Task> due(RandomGenerator random) {
        if (archive.kept.endedSeries(archive.holds).findAny().isPresent()) {
            return Stream.empty();
        } else if (reached != null) {
            return Stream.of(new Task(Task.Kind.ADOPT, reached.series(), reached.to(), 0));
        }
        return missed.stream()
                .skip(missed.isEmpty() ? 0 : random.nextInt(missed.size()))
                .map(key -> new Task(Task.Kind.ADOPT, key.series(), key.to() - 1, 1));
    }

    boolean awaitsFold() {
        return archive.manifest.lacksInTree(lastEdit);
    }

    boolean needsOriginal() {
        return reached != null || awaitsFold() || !missed.isEmpty();
    }

    void onAdopted(Task task, Adopted adopted) {
        adopted.copies().forEach(archive.manifest::add);
        missed.remove(new FileEntry.Key(task.series(), task.from() + 1));
        if (adopted.missed() > 0) {
            missed.add(new FileEntry.Key(task.series(), adopted.missed()));
        }
        if (task.to() > 0) {
            return;
        }
        reached = adopted.to() > 0
                ? new FileEntry.Key(task.series(), adopted.to())
                : archive.kept
                        .after(task.series())
                        .map(topic -> new FileEntry.Key(topic.series(), 0))
                        .findFirst()
                        .orElse(null);
        lastEdit = reached == null ? archive.manifest.lastEdit() : lastEdit;
    }
}
