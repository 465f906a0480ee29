package io.weft.core.archive;

import io.netty.buffer.ByteBuf;
import io.weft.core.root.RootPart;
import io.weft.core.root.WayBack;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Which objects this cluster may delete. Another cluster may list the same ones, in three ways:
 *
 * <ul>
 *   <li>This one was restored from its backup. Its objects are never deleted, and {@link Adoption} copies them.
 *   <li>This one has been recovered. It may be a copy of one that goes on, or have forgotten backups.
 *   <li>This one's voters may be a copy, or were rolled back. {@link VoterPlaces} notices a start from disks, or a survey finds objects of jobs that this root has not leased.
 * </ul>
 *
 * In the last two, all that is listed by then gets a {@link Hold}, which only an operator ends. The cluster then leaves a <em>mark</em> in the store. Every
 * sweep looks for new marks first, so the other cluster takes such a hold too.
 */
final class Ownership implements RootPart {
    private static final int MOST_HISTORIES = 64;

    private final ArchiveRegistry archive;

    /** The folders of the histories in which it has leased jobs, the oldest first. */
    private final List<String> folders = new ArrayList<>();

    /** No job from this generation on has been one that stores. */
    private long firstUnwritten;

    /** The marks for which it has taken a hold, until they have been deleted. */
    private final SortedSet<String> marks = new TreeSet<>();

    private boolean owesMark;

    @Sized
    record SavedOwnership(
            List<String> folders,
            long firstUnwritten,
            @Added List<String> marks,
            @Added boolean owesMark) {}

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
    public void onWentBack(WayBack way) {
        if (way == WayBack.RESTORE) {
            folders.clear();
            marks.clear();
            owesMark = false;
        }
    }

    @Override
    public void save(ByteBuf out) {
        Wire.write(out, SavedOwnership.class, new SavedOwnership(folders, firstUnwritten, marks(), owesMark));
    }

    @Override
    public void load(ByteBuf in) {
        SavedOwnership saved = Wire.read(in, SavedOwnership.class);
        folders.clear();
        folders.addAll(saved.folders);
        firstUnwritten = saved.firstUnwritten;
        marks.clear();
        marks.addAll(saved.marks);
        owesMark = saved.owesMark;
    }

    List<String> folders() {
        return List.copyOf(folders);
    }

    List<String> marks() {
        return List.copyOf(marks);
    }

    boolean owesMark() {
        return owesMark;
    }

    Task survey() {
        return new Task(Task.Kind.SURVEY, 0, firstUnwritten, owesMark ? 1 : 0);
    }

    /** Marks are freed into the hold, so that they go when an operator ends it. */
    void onSurveyed(Leases.Lease lease, JobMessages.Surveyed found) {
        owesMark = lease.task().to() == 0 && (owesMark || found.foundOthers());
        if (found.foundOthers() || !found.newMarks().isEmpty()) {
            shareBelow(lease.generation());
        }
        for (String mark : found.newMarks()) {
            if (marks.add(mark)) {
                archive.manifest.free(new StoredFile(mark, List.of()));
            }
        }
    }

    void onDeleted(JobMessages.Unlisted file) {
        marks.remove(file.name());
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
                shareAndMark(lease.generation());
            }
            folders.add(folder);
            folders.subList(0, Math.max(0, folders.size() - MOST_HISTORIES)).clear();
        }
    }

    void shareAndMark(long belowGeneration) {
        shareBelow(belowGeneration);
        owesMark = true;
    }

    private void shareBelow(long generation) {
        archive.holds.share(generation - 1);
        archive.manifest.reconsiderGarbage();
    }
}
