package io.weft.core.broker;

import io.weft.core.cluster.ClusterView;
import io.weft.core.cluster.RetentionLag;
import java.util.List;

/**
 * Says when a lane must take no batch, because of a {@link RetentionLag}. The lane knows the log's end only from its own
 * answers, so the log can pass the limit by what the lanes have in flight. Their next answers show that, and later trims make up for it.
 */
final class GrowthLimit {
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
            mostKept = RetentionLag.in(view).mostKept();
        }
    }

    boolean isReached() {
        return Math.max(0, knownEnd - start) + unanswered >= mostKept;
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
