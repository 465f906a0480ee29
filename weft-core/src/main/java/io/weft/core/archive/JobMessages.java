package io.weft.core.archive;

import io.weft.core.view.Upgrade;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Since;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** What archivers and the root say to each other. Each request may arrive late, or more than once. */
final class JobMessages {
    private JobMessages() {}

    /**
     * A node offers to run jobs for as long as its incarnation lasts.
     *
     * @param hasRole false for a sequencer that only stands in while no archiver is up
     * @param url its object store's, or empty
     */
    @Sized
    @Tag(0x41C4B010)
    record Enlist(int node, long incarnation, boolean hasRole, String url) implements Request<Done>, Upgrade.Format4 {}

    @Sized
    record Assignment(long generation, int node, int slot) {}

    /** The view's fact that lists the running jobs. */
    @Tag(0x41C4B011)
    record Assignments(List<Assignment> running) {}

    /** The leader's command. It is void unless its generation is the next, so a task is leased in the order of its planning. */
    @Tag(0x41C4B012)
    record GrantLease(
            Assignment assignment,
            Task task,
            @Added @Since(5) long salt) implements Request<Done>, Upgrade.Format4 {}

    /** Fences a generation, and frees what it has stored. */
    @Tag(0x41C4B013)
    record RevokeLease(long generation, Failure cause) implements Request<Done>, Upgrade.Format4 {}

    /** Tells the leader that a job is still at work. */
    @Tag(0x41C4B014)
    record RenewLease(long generation) implements Request<Done> {}

    @Tag(0x41C4B015)
    record AskJob(long generation) implements Request<JobInput> {}

    /**
     * What a task needs of the root's state.
     *
     * @param wallMs the root's time of day, or for tidying the {@link TidyClock}'s
     * @param prefix begins the names of its files
     * @param ownFolders those of the histories whose objects it may delete, besides its own
     * @param samples a few objects that the manifest lists. A store that has none of them is not the cluster's
     * @param knownMarks those of the {@link Ownership}
     */
    record JobInput(
            Task task,
            long wallMs,
            String prefix,
            boolean usesObjectStore,
            List<KeptTopic> topics,
            ManifestTree.Version manifest,
            Damage damage,
            List<Unlisted> garbage,
            @Added List<String> ownFolders,
            @Added List<String> samples,
            @Added List<String> knownMarks) {
        boolean owns(String name) {
            String folder = FileNames.folderOf(name);
            return prefix.startsWith(folder)
                    || ownFolders.contains(folder)
                    || ownFolders.stream().map(FileNames::marksOf).anyMatch(name::startsWith);
        }
    }

    /**
     * What a fold needs to mend the tree.
     *
     * @param lostSegments those that a recovery gave up, and the manifest may still refer to
     * @param stuckSeries those whose expiry keeps failing
     * @param keptSeries those of kept topics that have files
     * @param foldedLogEnd no file of the whole log in the tree ends above this position
     * @param lostPages the names of those whose files a recovery has listed again, or given up
     */
    @Sized
    record Damage(
            long[] lostSegments,
            long[] stuckSeries,
            long[] keptSeries,
            long foldedLogEnd,
            @Added List<String> lostPages) {
        static final Damage UNASKED = new Damage(new long[0], new long[0], new long[0], 0, List.of());
    }

    /** A file of the object store that nothing refers to, or all whose names have a prefix. It may go once the time of day is {@code dueMs}. */
    @Sized
    record Unlisted(String name, boolean isPrefix, long dueMs) {}

    /** Refers to records that a job has stored, before their segments close. It fails as {@code NOT_FOUND} if one has. */
    @Tag(0x41C4B016)
    record KeepRecords(long generation, List<RecordRef> runs) implements Request<Done>, Upgrade.Format4 {}

    /** Ends a job whose files are stored and have been read back. */
    @Tag(0x41C4B017)
    record CommitJob(long generation, JobResult result) implements Request<Done>, Upgrade.Format4 {}

    /** With an object store: moves the log's start towards a position, as far as that is due and kept topics have been copied. */
    @Tag(0x41C4B018)
    record MoveLogStart(long position) implements Request<Done>, Upgrade.Format4 {}

    /** Comes before a backup takes the root's state. */
    @Tag(0x41C4B019)
    record AnnounceBackup() implements Request<Done>, Upgrade.Format4 {}

    sealed interface JobResult {}

    /** The job may have stopped short of its task's end, at {@code to}. */
    @Sized
    @Tag(0x41C4B020)
    record Copied(long to, List<FileEntry> files) implements JobResult {}

    @Sized
    @Tag(0x41C4B021)
    record Replaced(List<FileEntry> removed, List<FileEntry> added, KeptTopic.Tidied tidied) implements JobResult {}

    /** {@code firstEnd} is that of the first file that is left, or 0. */
    @Sized
    @Tag(0x41C4B022)
    record Expired(List<FileEntry> removed, long firstEnd) implements JobResult {}

    /** The tree has the edits up to {@code lastEdit}. */
    @Sized
    @Tag(0x41C4B023)
    record Folded(long lastEdit, ManifestTree.Updated tree, List<StoredFile> pages) implements JobResult {}

    @Sized
    @Tag(0x41C4B024)
    record Swept(List<Unlisted> garbage) implements JobResult {}

    /** Moves files that the store has refused to delete into a hold, since so many would crowd out the others. */
    @Tag(0xBAC4B027)
    record PutOffDeletions(long generation, List<Unlisted> refused) implements Request<Done>, Upgrade.Format5 {}

    /** A sweep that finds new marks ends with this too, and deletes nothing. */
    @Sized
    @Since(5)
    @Tag(0xBAC4B025)
    record Surveyed(boolean foundOthers, @Added List<String> newMarks) implements JobResult {}

    @Sized
    @Since(5)
    @Tag(0xC4A6E503)
    record Checked() implements JobResult {}

    @Sized
    @Since(5)
    @Tag(0xC4A6E506)
    record Shortened(List<FileEntry> removed, List<FileEntry> added) implements JobResult {}

    /** {@code to} is the end of the last file that it looked at, or 0 if the series has no more. {@code missed} is that of the first that it could not copy, or 0. */
    @Sized
    @Since(5)
    @Tag(0xBAC4B026)
    record Adopted(List<FileEntry> copies, long to, @Added long missed) implements JobResult {}
}
