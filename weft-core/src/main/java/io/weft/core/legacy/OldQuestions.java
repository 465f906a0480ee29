package io.weft.core.legacy;

import io.weft.core.legacy.SummaryMessages.Partitioned;
import io.weft.core.view.Upgrade;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;

/**
 * What nodes and clients of release 0.3 ask about summaries. A request that nobody knows ends its connection, with all that waits
 * on it. So these are refused for now, and their senders try again or turn to a node of their own release.
 */
public final class OldQuestions {
    @Tag(0xDEFCFE93)
    record AskTally(long from, long to, List<Partitioned> topics, boolean collecting) implements Request<Done> {}

    @Tag(0x3F7B20D9)
    record AskUnnoted(List<Partitioned> topics) implements Request<Done> {}

    @Tag(0x2F84C71B)
    record AskRoomForPartitions(List<Partitioned> topics) implements Request<Done> {}

    @Tag(0x6B1E93A4)
    record AskDoubts(long position) implements Request<Done> {}

    @Tag(0x71C4E2A9)
    record AskNextTrim(long position) implements Request<Done> {}

    @Tag(0x4C68E3B5)
    record AskStoredCounts() implements Request<Done> {}

    @Tag(0x58C3F1A7)
    record AskTopicLosses() implements Request<Done> {}

    @Tag(0x4E6D80AB)
    record SetPartitions(List<Partitioned> topics) implements Request<Done> {}

    private OldQuestions() {}

    /** For the {@code LAG} service. */
    public static void refuseAtNode(Routes routes) {
        refuse(routes, AskTally.class);
        refuse(routes, AskTopicLosses.class);
        refuse(routes, SetPartitions.class);
    }

    static void refuseAtRoot(Routes routes) {
        refuse(routes, AskUnnoted.class);
        refuse(routes, AskRoomForPartitions.class);
        refuse(routes, AskDoubts.class);
        refuse(routes, AskNextTrim.class);
        refuse(routes, AskStoredCounts.class);
        refuse(routes, AskTopicLosses.class);
    }

    private static <R, Q extends Request<R>> void refuse(Routes routes, Class<Q> type) {
        routes.onRequest(type, (Q request, Reply<R> reply) -> reply.fail(Upgrade.UNFINISHED));
    }
}
