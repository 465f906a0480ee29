package io.weft.peers;

import org.apache.bookkeeper.bookie.DefaultFileChannelProvider;

/**
 * Lets a bookie write over its old journal files, as Weft does with its segments, so that a sync allocates no blocks.
 * It is only for measuring: after a crash, a bookie might take a file's old bytes for entries.
 */
public final class ReusedJournals extends DefaultFileChannelProvider {
    @Override
    public boolean supportReuseFile() {
        return true;
    }
}
