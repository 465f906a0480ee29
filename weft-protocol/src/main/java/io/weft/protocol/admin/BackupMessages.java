package io.weft.protocol.admin;

import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;

/**
 * How a backup has the cluster hold what it needs. A <em>run</em> is a random number that names one backup. All need the admin right.
 * A late copy changes nothing.
 */
public final class BackupMessages {
    private static final int FIRST_RELEASE = 5;

    private BackupMessages() {}

    /**
     * Comes before the snapshot. From now on nothing is deleted that the snapshot may list.
     *
     * @param onlyObjects for a command of release 0.4
     * @param number it is void unless this is the next hold's. The answer then has that number, and 0 for a run
     */
    @Tag(0xBAC4B001)
    public record BeginBackup(
            long run, @Added boolean onlyObjects, @Added long number) implements Request<BackupLease> {
        @Override
        public int release() {
            return FIRST_RELEASE;
        }
    }

    /** A run that is begun again, after its lease has ended, has another number. */
    @Sized
    public record BackupLease(long run, long number) {}

    /**
     * Says, after the snapshot, that the copying goes on.
     *
     * @param firstBatches it needs no segment of batches with a lower id any more
     * @param endSegment it needs no segment at all from this id on
     */
    @Tag(0xBAC4B002)
    public record RenewBackup(BackupLease lease, long firstBatches, long endSegment) implements Request<Done> {
        @Override
        public int release() {
            return FIRST_RELEASE;
        }
    }

    /** The segments have been copied, and the objects are to stay. It fails as {@code NOT_FOUND} if the lease has ended. */
    @Tag(0xBAC4B003)
    public record KeepBackup(BackupLease lease) implements Request<Done> {
        @Override
        public int release() {
            return FIRST_RELEASE;
        }
    }

    /** Ends a run's hold, if it has one: at once, or after a week if a later backup has replaced it. */
    @Tag(0xBAC4B004)
    public record ReleaseHold(long run, boolean replaced) implements Request<Done> {
        @Override
        public int release() {
            return FIRST_RELEASE;
        }
    }
}
