package io.weft.core.standby;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.MirroredSegments.Arrival;
import io.weft.core.history.Lineage;
import io.weft.core.root.Mirror;
import io.weft.core.view.Partner;
import io.weft.core.view.Upgrade;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Since;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** What a root's leader puts into its own log about its partner. */
final class PairCommands {
    private PairCommands() {}

    /**
     * On a primary: takes a standby, moves the ceiling to the one that it has stored, or hands over to it.
     *
     * @param limit unless it is 0, the ceiling goes no higher, and may fall
     * @param hadMs unless it is 0, the standby has all that this cluster had at this time of day
     */
    @Tag(0x57DB0030)
    record Confirm(
            Partner standby,
            long window,
            boolean handOver,
            @Added @Since(7) long limit,
            @Added @Since(7) long hadMs) implements Request<Done>, Upgrade.Format6 {}

    /** The first command of a standby's history. {@code random} names the pair, and the standby's folders. */
    @Tag(0x57DB0031)
    record BeginFollowing(Lineage lineage, int era, long random, List<String> primary)
            implements Request<Done>, Upgrade.Format6 {}

    @Tag(0x57DB0032)
    record ExpectSegments(List<Closed> segments) implements Request<Done>, Upgrade.Format6 {}

    @Tag(0x57DB0033)
    record SegmentsArrived(List<Arrival> arrivals) implements Request<Done>, Upgrade.Format6 {}

    /** A piece of a {@link Cut}. The last one loads it. {@code askedMs} is by the standby's clock. */
    @Tag(0x57DB0034)
    record LoadCut(int offset, int totalBytes, byte[] bytes, long window, long askedMs)
            implements Request<Done>, Upgrade.Format6 {}

    /** On a standby: drops segments that its primary has dropped, ahead of the cut that would. They have no position from {@code end} on. */
    @Tag(0x57DB0038)
    record FreeSegments(long[] segments, long end) implements Request<Done>, Upgrade.Format7 {}

    /** On a standby that may be promoted next: it has run for at least so long since it got a cut. */
    @Tag(0x57DB003A)
    record NoteSilence(Cut.Mark cut, long silentMs) implements Request<Done>, Upgrade.Format7 {}

    /** On an old primary: the promoted cluster has these segments too. */
    @Tag(0x57DB0036)
    record NoteShared(boolean isFirst, long[] segments) implements Request<Done>, Upgrade.Format6 {}

    /** Makes the old primary of a pair a new standby that has the shared segments. {@code random} names the next pair. */
    @Tag(0x57DB0037)
    record Rewind(long pair, Lineage lineage, List<String> primary, long random, List<Mirror.SavedPart> blank)
            implements Request<Done>, Upgrade.Format6 {}

    /** A standby has heard that it was detached, or a promoted one has told its old primary. */
    @Tag(0x57DB0035)
    record EndPair(long pair) implements Request<Done>, Upgrade.Format6 {}
}
