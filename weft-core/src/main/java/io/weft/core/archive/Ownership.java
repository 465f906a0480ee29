package io.weft.core.archive;

import io.netty.buffer.ByteBuf;
import io.weft.core.root.RootPart;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.List;

/**
 * Which objects this cluster may delete. Another cluster may list the same ones, in three ways:
 *
 * <ul>
 *   <li>This one was restored from its backup. Its objects are never deleted, and {@link Adoption} copies them.
 *   <li>This one has been recovered. It may be a copy of one that goes on, or have forgotten backups.
 *   <li>This one's voters are a copy, or were rolled back. A survey then finds objects of jobs that this root has not leased.
 * </ul>
 *
 * In the last two, all that is listed by then gets a {@link Hold}, which only an operator ends.
 */
final class Ownership implements RootPart {
    private static final int MOST_HISTORIES = 64;

    private final ArchiveRegistry archive;

    /** The folders of the histories in which it has leased jobs, the oldest first. */
    private final List<String> folders = new ArrayList<>();

    /** No job from this generation on has been one that stores. */
    private long firstUnwritten;

    @Sized
    record SavedOwnership(List<String> folders, long firstUnwritten) {}

    Ownership(ArchiveRegistry archive) {
        this.archive = archive;
    }

    @Override
    public String name() {
        return "ownership";
    }

    @Override
    public void onFormatRaised(int format) {
        if (format == 5) {
            firstUnwritten = archive.leases.nextGeneration();
        }
    }

    @Override
    public void onRestored() {
        folders.clear();
    }

    @Override
    public void save(ByteBuf out) {
        Wire.write(out, SavedOwnership.class, new SavedOwnership(folders, firstUnwritten));
    }

    @Override
    public void load(ByteBuf in) {
        SavedOwnership saved = Wire.read(in, SavedOwnership.class);
        folders.clear();
        folders.addAll(saved.folders);
        firstUnwritten = saved.firstUnwritten;
    }

    List<String> folders() {
        return List.copyOf(folders);
    }

    Task survey() {
        return new Task(Task.Kind.SURVEY, 0, firstUnwritten, 0);
    }

    void onLeased(Leases.Lease lease) {
        if (!archive.root.view().hasFormat(5) || lease.task().kind() == Task.Kind.CHECK) {
            return;
        }
        if (lease.task().kind().stores()) {
            firstUnwritten = lease.generation() + 1;
        }
        String folder = FileNames.folderOf(lease.prefix());
        if (!folders.contains(folder)) {
            if (!folders.isEmpty() && archive.hasObjects()) {
                shareBelow(lease.generation());
            }
            folders.add(folder);
            folders.subList(0, Math.max(0, folders.size() - MOST_HISTORIES)).clear();
        }
    }

    void shareBelow(long generation) {
        archive.holds.share(generation - 1);
        archive.manifest.reconsiderGarbage();
    }
}
