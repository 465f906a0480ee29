package io.weft.core.archive;

import io.weft.protocol.wire.Since;
import io.weft.protocol.wire.Sized;

/**
 * What a job is to do.
 *
 * @param series the one that it tidies or expires, or the first of those that it copies
 * @param from the first position that it copies
 * @param to the position below which it copies, or expires, or cuts
 */
@Sized
record Task(Kind kind, long series, long from, long to) {
    /** An archiver runs one job in each slot. Kinds have their own slots, so that a long merge holds up no trim. The ordinal is stored. */
    enum Kind {
        COPY_LOG(0, 4),
        COPY_LAZILY(0, 4),
        COPY_EAGERLY(0, 4),
        /** Expires, joins and compacts one topic's files. */
        TIDY(4, 5),
        /** Takes the first files of the whole log off the manifest, or those of a topic that is no longer kept. */
        EXPIRE(5, 6),
        /** Moves the root's edits into the manifest's tree. */
        FOLD(5, 6),
        /** Deletes from the object store what nothing refers to. */
        SWEEP(5, 6),
        /** Looks for objects of jobs that this root has not leased, from the generation {@code from} on. If {@code to} is 1, it leaves a mark. */
        @Since(5)
        SURVEY(5, 6),
        /** Copies objects of the cluster that this one was restored from. If {@code to} is 1, it tries again those that were missing. */
        @Since(5)
        ADOPT(4, 5),
        /** Finds out whether the files that an old log of the root lists are still there. */
        @Since(5)
        CHECK(5, 6),
        /** Shortens a file for a recovery. */
        @Since(5)
        CUT(4, 5),
        /** Copies the range of a lost file of the whole log again, before a recovery is planned. */
        @Since(5)
        REFILL(4, 5);

        final int firstSlot;
        final int endSlot;

        Kind(int firstSlot, int endSlot) {
            this.firstSlot = firstSlot;
            this.endSlot = endSlot;
        }

        boolean stores() {
            return this != EXPIRE && this != SWEEP && this != SURVEY && this != CHECK;
        }

        boolean copies() {
            return firstSlot == 0;
        }
    }

    /** Work that goes on apart from all other: it has its own ranges, and its trouble holds up no other. */
    record Track(Kind kind, long series) {
        static final Track WHOLE_LOG = new Track(Kind.COPY_LOG, FileEntry.WHOLE_LOG);
    }

    Track track() {
        return new Track(kind, series);
    }

    static Task of(Kind kind) {
        return new Task(kind, 0, 0, 0);
    }

    /** Whether the two must not be leased at once. */
    boolean overlaps(Task other) {
        return (track().equals(other.track()) && (!kind.copies() || (from < other.to && other.from < to)))
                || adoptsFilesOf(other)
                || other.adoptsFilesOf(this);
    }

    private boolean adoptsFilesOf(Task other) {
        return kind == Kind.ADOPT && series == other.series && (other.kind == Kind.TIDY || other.kind == Kind.EXPIRE);
    }
}
