package io.weft.core.standby;

import io.weft.core.catalog.MirroredSegments.Row;
import io.weft.core.history.Lineage;
import io.weft.core.view.Partner;
import io.weft.core.view.Upgrade;
import io.weft.protocol.net.History;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** What the root's leader of one cluster of a pair asks the other, at any node's {@code FRONT} service. All need the right to follow. */
final class CutMessages {
    private CutMessages() {}

    /** Every one of them. */
    interface OfPartner<R> extends Request<R> {
        @Override
        default int release() {
            return 6;
        }
    }

    /** A new standby's first question. */
    @Tag(0x57DB0020)
    record AskLineage() implements OfPartner<Lineage> {}

    /**
     * Confirms one cut and asks for the next. The first one makes the sender the standby. It fails as {@code NOT_FOUND} for one that
     * has been detached.
     *
     * @param standby its fact, with its own addresses
     * @param loaded the cut that the next is to go on from. The standby may have yet to load it
     * @param handOver whether the primary is to stop ordering first
     * @param toClose segments that the standby has to copy whole whenever they grow
     * @param format the newest that all its members know
     * @param limit how far its window lets the primary go, or 0 before its first cut
     * @param problem why it does not get on
     */
    @Tag(0x57DB0021)
    record AskCut(
            Partner standby,
            History history,
            Cut.Mark loaded,
            long nextEpoch,
            long window,
            long behindMs,
            boolean handOver,
            long[] toClose,
            @Added int format,
            @Added long limit,
            @Added String problem)
            implements OfPartner<CutPage> {}

    /** Asks how the other cluster stands. It is answered from format 7 on, unless that could not be followed. */
    @Tag(0x57DB0027)
    record AskStanding() implements OfPartner<Standing> {
        @Override
        public int release() {
            return 7;
        }
    }

    /**
     * @param promotedFrom the pair that its latest promotion ended, or 0
     * @param ledMs for how long its leader has led, and so retention's clocks have run at least
     */
    @Sized
    record Standing(
            int format,
            History history,
            Partner partner,
            long promotedFrom,
            @Added long ledMs) {}

    /** Asks for more of the latest cut. */
    @Tag(0x57DB0022)
    record ReadCut(long ticket, int offset) implements OfPartner<CutPage> {}

    @Sized
    record CutPage(long ticket, int totalBytes, byte[] bytes) {}

    /** A standby of release 0.6 asks how far the unclosed segments have grown, while a cut is still being copied. */
    @Tag(0x57DB0024)
    record AskGrowth(long pair) implements OfPartner<Growth> {}

    @Sized
    record Growth(List<Row> rows, List<Cut.Broker> brokers) {}

    /** An old primary's first question when it is to fail back. It is refused unless its standby has been promoted. */
    @Tag(0x57DB0025)
    record AskParting(long pair, @Added int format) implements OfPartner<Successor> {}

    /** {@code obstacle} says why the promoted cluster cannot be followed, or is empty. */
    @Sized
    record Successor(Parting parting, Lineage lineage, List<String> addresses, String obstacle) {}

    /** Asks for those of some segments that are closed. */
    @Tag(0x57DB0026)
    record AskRows(long[] segments) implements OfPartner<Rows> {}

    @Sized
    record Rows(History history, List<Row> rows) {}

    /** A promoted standby tells its old primary, and gives its own addresses. It does nothing to a cluster of another pair. */
    @Tag(0x57DB0023)
    record Supersede(long pair, List<String> addresses) implements OfPartner<Done>, Upgrade.Format6 {}
}
