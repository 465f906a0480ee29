package io.weft.protocol.summary;

import io.weft.protocol.summary.SummaryMessages.TopicSummary;
import org.jspecify.annotations.Nullable;

/**
 * What a log with these bounds holds of one topic.
 *
 * @param topic null if the cluster keeps no summaries, because it has not been upgraded
 */
public record Summary(long start, long end, @Nullable TopicSummary topic) {
    public boolean isKept() {
        return topic != null;
    }

    public Contents contents(int partition) {
        return topic == null ? Contents.unknown(start, end) : Contents.of(start, end, topic, partition);
    }
}
