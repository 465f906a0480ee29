package io.weft.core.broker;

import io.weft.core.host.NodeSettings.Role;
import io.weft.core.view.ClusterView;
import io.weft.core.view.RetentionLag;
import java.util.List;

/**
 * Says when a lane must take no more than a {@link Trickle}, because of a {@link RetentionLag}. The lane knows the log's end only from its own
 * answers, so the log can pass the limit by what the lanes have in flight. Their next answers show that, and later trims make up for it.
 */
final class GrowthLimit {
    /** A broker's lane may use its part of the room that is left in this long. So the room shrinks ever more slowly. */
    private static final long ROOM_SECONDS = 16;

    /** Quiet publishers get through however long trims wait, though that costs disk. */
    private static final long LEAST_BYTES_PER_S = 4 << 10;

    private final Trickle trickle = new Trickle();
    private Object facts = List.of();
    private long mostKept = Long.MAX_VALUE;
    private long start;
    private long knownEnd;
    private long unanswered;

    @SuppressWarnings("ReferenceEquality")
    void onView(ClusterView view) {
        start = view.start();
        if (facts != view.facts()) {
            facts = view.facts();
            RetentionLag lag = RetentionLag.in(view);
            long brokers = view.members().values().stream()
                    .filter(member -> member.has(Role.BROKER))
                    .count();
            mostKept = lag.mostKept();
            trickle.setRate(Math.max(LEAST_BYTES_PER_S, lag.roomBytes() / ROOM_SECONDS / Math.max(1, brokers)));
            if (!lag.isBehind()) {
                trickle.clear();
            }
        }
    }

    boolean admits(long publisher, int bytes, long nowNs) {
        return Math.max(0, knownEnd - start) + unanswered < mostKept || trickle.take(publisher, bytes, nowNs);
    }

    void onAdmitted(int messages) {
        unanswered += messages;
    }

    /** The position is negative unless this very copy of the batch was ordered. */
    void onAnswered(int messages, long position) {
        unanswered -= messages;
        if (position >= 0) {
            knownEnd = Math.max(knownEnd, position + messages);
        }
    }
}
