package io.weft.core.view;

import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;

/**
 * A fact of the view: whether the brokers have room for the epoch log. While they have none, epochs stay in the root's
 * state, so shards hold back before those outgrow the files that the voters own. Slices that only close segments still go.
 *
 * @param epochBytes how much waited for the archive when the shortage began
 */
@Tag(0xEF703723)
public record Shortage(Level level, long epochBytes) {
    public static final Shortage NONE = new Shortage(Level.NONE, 0);

    /** It is passing, so that clients carry on by themselves after a trim. */
    public static final Failure REFUSAL = new Failure(
            Failure.Code.UNAVAILABLE,
            "the brokers' disks are full and their reserve is used up: run `weft admin trim`, free space or add brokers");

    /** What may be added to the root's state during a shortage. Voters own at least three times as much. */
    private static final long ALLOWANCE_BYTES = 1 << 20;

    /** What shards hold back. */
    public enum Level {
        NONE,
        /** Commits and checkpoints. Groups can still be joined and read. */
        COMMITS,
        EVERYTHING
    }

    /** The root's leader sets the fact. */
    @Tag(0xBF26DD4A)
    public record Declare(Shortage shortage) implements Request<Done>, Upgrade.Required {}

    public static Shortage in(ClusterView view) {
        Shortage fact = view.fact(Shortage.class);
        return fact == null ? NONE : fact;
    }

    public static boolean isIn(ClusterView view) {
        return in(view).level != Level.NONE;
    }

    /** What follows this one, if there is no room and so much waits for the archive. */
    public Shortage next(long waitingBytes) {
        if (level == Level.NONE) {
            return new Shortage(Level.COMMITS, waitingBytes);
        }
        return waitingBytes - epochBytes > ALLOWANCE_BYTES ? new Shortage(Level.EVERYTHING, epochBytes) : this;
    }

    /** For status. */
    public String waitingFor() {
        return level == Level.NONE
                ? ""
                : "disk space: the brokers are full and their reserve is used up, so publishes are refused and groups'"
                        + (level == Level.COMMITS ? " commits" : " commits and joins")
                        + " wait. Trim the log, free space or add brokers";
    }
}
