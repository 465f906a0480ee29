package io.weft.kafka.fetch;

import io.weft.protocol.feed.Filter;
import java.util.Set;

/**
 * Decides whether a scan asks for only the topics that are fetched here. It does unless they are most of the log, since an
 * unfiltered read costs the brokers less for each byte.
 */
final class ScanFilter {
    private static final long WINDOW_POSITIONS = 1 << 14;

    private boolean filtering = true;
    private long positions;
    private long wanted;

    /** None means the whole log. */
    Set<String> topics(Interests.Selection selection) {
        Set<String> topics = selection.partitions().keySet();
        return filtering && !selection.everything() && topics.size() <= Filter.MAX_TOPICS ? topics : Set.of();
    }

    void onMessage(Interests.Selection selection, String topic) {
        wanted += selection.partitions().containsKey(topic) ? 1 : 0;
    }

    /** A change opens another reader, so it takes a clear one. */
    void onRead(long count) {
        positions += count;
        if (positions >= WINDOW_POSITIONS) {
            filtering = wanted < positions / (filtering ? 2 : 4);
            positions = 0;
            wanted = 0;
        }
    }
}
