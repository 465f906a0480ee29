package io.weft.protocol.net;

/**
 * How long a follower lets its source stay silent before it tries another. The wait grows with each round of sources that
 * were all left, or one that is only slow would be made to start over for ever. It is counted in the follower's ticks and
 * not in time, so that the follower's own pause is not held against its source.
 */
public final class Patience {
    private final int leastTicks;
    private final int mostTicks;
    private int silentTicks;
    private int sourcesLeft;

    public Patience(int leastTicks, int mostTicks) {
        this.leastTicks = leastTicks;
        this.mostTicks = mostTicks;
    }

    /** Counts a tick of silence, and returns whether it is time to leave this source, of so many in all. */
    public boolean runsOut(int sources) {
        long rounds = sourcesLeft / Math.max(1, sources);
        return ++silentTicks > Math.min(mostTicks, leastTicks * (1 + rounds));
    }

    public int silentTicks() {
        return silentTicks;
    }

    /** Returns whether this source is the first to be left since one was heard. */
    public boolean onLeft() {
        return sourcesLeft++ == 0;
    }

    public void onConnected() {
        silentTicks = 0;
    }

    /** Bytes are no answer yet. Those of a TLS handshake also come from a source that then refuses. */
    public void onArriving() {
        silentTicks = 0;
    }

    public void onHeard() {
        silentTicks = 0;
        sourcesLeft = 0;
    }
}
