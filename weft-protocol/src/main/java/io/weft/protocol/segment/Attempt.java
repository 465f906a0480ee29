package io.weft.protocol.segment;

import io.weft.protocol.segment.Fetcher.Fetch;

/** One request to one replica. Once it is overtaken, another replica has been asked in its place. */
final class Attempt {
    final Fetch fetch;
    final int length;
    final long sentNs;
    /** How much of its wait is explained by all that this reader had asked for. */
    final long queuedNs;

    boolean overtaken;

    Attempt(Fetch fetch, int length, long sentNs, long queuedNs) {
        this.queuedNs = queuedNs;
        this.fetch = fetch;
        this.length = length;
        this.sentNs = sentNs;
    }

    void moveOn() {
        if (!overtaken) {
            overtaken = true;
            fetch.tryNext();
        }
    }
}
