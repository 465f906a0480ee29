package io.weft.kafka.fetch;

import io.weft.protocol.feed.Filter;

/**
 * Decides whether a scan asks for only the partitions that are fetched here. It does unless they are most of the log, since an
 * unfiltered read costs the brokers less for each byte. A filtered read shows only their share of the positions, so that is a
 * guess. It is taken back as soon as the others' bytes outweigh theirs, and is then made half as often. What has been read ahead is wasted then,
 * so that is kept small until the guess has held for a while.
 */
final class ScanFilter {
    private static final long LEAST_WINDOW = 1 << 14;
    private static final long MOST_WINDOW = 1 << 22;
    private static final long SLACK_BYTES = 256 << 10;
    private static final int TRIAL_AHEAD_BYTES = 2 << 20;
    private static final long TRIAL_BYTES = 4 << 20;

    private boolean filtering = true;
    private long positions;
    private long wanted;
    private long window = LEAST_WINDOW;
    private long creditBytes;
    private long wantedBytes;

    Filter of(Interests.Selection selection) {
        return filtering ? selection.filter() : Filter.ALL;
    }

    /** A change opens another reader. */
    int aheadBytes(int usualBytes) {
        return filtering || wantedBytes >= TRIAL_BYTES ? usualBytes : Math.min(usualBytes, TRIAL_AHEAD_BYTES);
    }

    void onMessage(boolean isWanted, int bytes) {
        wantedBytes += isWanted ? bytes : 0;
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
            wantedBytes = 0;
        }
    }
}
