package io.weft.kafka.fetch;

import io.weft.protocol.feed.Filter;

/**
 * Decides whether a scan asks for only the partitions that are fetched here. It does unless they are most of the log, since an
 * unfiltered read costs the brokers less for each byte. A filtered read shows only their share of the positions, so that is a
 * guess. It is taken back as soon as the others' bytes outweigh theirs, and is then made half as often.
 */
final class ScanFilter {
    private static final long LEAST_WINDOW = 1 << 14;
    private static final long MOST_WINDOW = 1 << 22;
    private static final long SLACK_BYTES = 256 << 10;

    private boolean filtering = true;
    private long positions;
    private long wanted;
    private long window = LEAST_WINDOW;
    private long creditBytes;

    Filter of(Interests.Selection selection) {
        return filtering ? selection.filter() : Filter.ALL;
    }

    void onMessage(boolean isWanted, int bytes) {
        wanted += isWanted ? 1 : 0;
        creditBytes = Math.min(SLACK_BYTES, creditBytes + (isWanted ? bytes : -bytes));
    }

    /** A change opens another reader. */
    void onRead(long count) {
        positions += count;
        if (filtering ? positions >= window : creditBytes < 0) {
            window = filtering ? window : Math.min(MOST_WINDOW, 2 * window);
            filtering = !filtering || wanted < positions / 2;
            creditBytes = SLACK_BYTES;
            positions = 0;
            wanted = 0;
        }
    }
}
