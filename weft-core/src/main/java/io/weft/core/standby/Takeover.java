package io.weft.core.standby;

import io.weft.core.root.Refusal;
import io.weft.protocol.admin.StandbyMessages.PromotionPlan;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.front.Pairing.Role;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;

/** Whether a standby may take over, and where its log would go on. It reads only replicated state. */
record Takeover(Pair pair) {
    /** Far more than a primary gives out in a day, in case it has detached this standby and so has no ceiling. */
    private static final long LEAST_HOLE = 1L << 40;

    /** Far more than the largest window, in case the standby that this cluster has just handed over to is promoted too. */
    private static final long HOLE_AFTER_HAND_OVER = 1L << 44;

    /** It refuses unless this is a standby that can be promoted. */
    PromotionPlan plan(long reportedEnd, Pairing pairing) {
        requireStandby();
        List<String> weaknesses =
                new ArrayList<>(pair.keeping().weakerThan(pair.loaded().keeping()));
        if (!pair.segments.hasCopyOfEach()) {
            weaknesses.add("some of the standby's segments have no copy on its running brokers");
        }
        if (pair.freedEnd() > 0) {
            weaknesses.add("to catch up, the standby has dropped messages below " + pair.freedEnd()
                    + ", which the primary had trimmed");
        }
        long end = pair.root.end();
        return new PromotionPlan(
                end, pair.loaded().primaryMs(), Math.max(end, reportedEnd), holeEnd(), pairing, weaknesses);
    }

    /** Where the log goes on after a promotion. */
    long holeEnd() {
        long least = pair.loaded().mark().equals(Cut.Mark.NONE) ? HOLE_AFTER_HAND_OVER : LEAST_HOLE;
        return Math.max(pair.partner().ceiling(), pair.root.view().hasFormat(7) ? pair.root.end() + least : 0);
    }

    /** Says how a standby would delete or forget what its primary keeps, once it had taken over, or is empty. */
    String retentionLoss() {
        List<String> keys = pair.partner().role() == Role.STANDBY
                ? pair.keeping().lessThan(pair.loaded().keeping())
                : List.of();
        return keys.isEmpty()
                ? ""
                : "the standby's " + String.join(" and its ", keys)
                        + " keeps less than the primary's, so it could delete, forget or refuse more once it had taken over."
                        + " It refuses to until you raise that, with `weft admin settings` on the standby";
    }

    /** It refuses unless this is a standby that may take over. */
    void requireStandby() {
        String why = switch (pair.partner().role()) {
            case STANDBY -> retentionLoss();
            case STARTING -> "the standby has not finished its first copy: see `weft status`";
            case DETACHED ->
                "this standby has been detached, so its primary may have given out any position."
                        + " Empty its folders, and start it again with follow";
            case SUPERSEDED -> "this cluster's standby has been promoted: run `weft admin failback` here first";
            case ALONE, PRIMARY, PROMOTED -> "this cluster is no standby: give --server the standby's address";
        };
        if (!why.isEmpty()) {
            throw new Refusal(Failure.Code.INVALID, why);
        }
    }

    /** A promotion is not held to the primary's racks, since the only choice then is to have no log. */
    void requireSwitchable() {
        requireStandby();
        if (pair.loaded().keeping().insistsOnRacks() && !pair.keeping().insistsOnRacks()) {
            throw new Refusal(
                    Failure.Code.INVALID,
                    "the primary acknowledges nothing that a rack's loss would lose, and the standby would:"
                            + " give the standby two racks and racks.min=2, or lower that setting on the primary");
        }
    }
}
