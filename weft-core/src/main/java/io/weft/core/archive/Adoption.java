package io.weft.core.archive;

import io.netty.buffer.ByteBuf;
import io.weft.core.archive.JobMessages.Adopted;
import io.weft.core.root.RootPart;
import io.weft.core.timeline.Origin;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Wire;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a restored cluster independent of the original, by listing a copy of its own in place of each of that one's objects. It goes
 * through the manifest once, in order. Each page of the original's lists only its files, so folding these edits replaces the pages too.
 */
final class Adoption implements RootPart {
    private final ArchiveRegistry archive;

    /** All files up to this key are the cluster's own. It is null once all are. */
    private FileEntry.@Nullable Key reached;

    /** The last edit that the tree must have before it is rid of the original's pages. */
    private long lastEdit;

    @Sized
    record SavedAdoption(FileEntry.@Nullable Key reached, long lastEdit) {}

    Adoption(ArchiveRegistry archive) {
        this.archive = archive;
    }

    @Override
    public String name() {
        return "adoption";
    }

    @Override
    public void onRestored() {
        if (archive.root.view().hasFormat(5) && archive.hasWholeLog()) {
            archive.leases.fence(lease -> true);
            reached = new FileEntry.Key(FileEntry.WHOLE_LOG, 0);
        }
    }

    @Override
    public void onFormatRaised(int format) {
        Origin origin = Origin.of(archive.root.view());
        if (format == 5 && origin != null && origin.backup() != 0) {
            onRestored();
        }
    }

    @Override
    public void save(ByteBuf out) {
        Wire.write(out, SavedAdoption.class, new SavedAdoption(reached, lastEdit));
    }

    @Override
    public void load(ByteBuf in) {
        SavedAdoption saved = Wire.read(in, SavedAdoption.class);
        reached = saved.reached;
        lastEdit = saved.lastEdit;
    }

    /** Series that are being emptied go first, so that the last edit comes after theirs. */
    Stream<Task> due() {
        return Stream.ofNullable(reached)
                .filter(key -> archive.endedSeries().findAny().isEmpty())
                .map(key -> new Task(Task.Kind.ADOPT, key.series(), key.to(), 0));
    }

    boolean awaitsFold() {
        return archive.manifest.lacksInTree(lastEdit);
    }

    boolean isUnderWay() {
        return reached != null || awaitsFold();
    }

    void onAdopted(Task task, Adopted adopted) {
        adopted.copies().forEach(archive.manifest::add);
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
