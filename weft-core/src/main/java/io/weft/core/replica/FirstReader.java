package io.weft.core.replica;

import io.weft.core.host.Host;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.segment.FetchMessages;
import io.weft.protocol.time.Times;

/**
 * Lets one reader of everything have its pushes from a writer's own loop, which saves a hand-off in each round and sends the bytes while
 * they are in that core's cache. Further readers go to the loops for fetches, since their sends would delay acknowledgements.
 */
public final class FirstReader {
    private final Pusher pusher;
    private final Loop loop;
    /** Until then the place is kept for a connection that has yet to ask for its pushes. */
    private long keptUntilNs;

    public FirstReader(Pusher pusher, Loop loop) {
        this.pusher = pusher;
        this.loop = loop;
        this.keptUntilNs = loop.nowNs();
    }

    /** It serves pushes alone, which never wait for a disk. */
    public Host.Lane lane() {
        return new Host.Lane(
                loop, pusher.addTo(new Routes().limitMessages(0).onClose((session, cause) -> onLeft()), loop));
    }

    /** A reader that stumbles at its start is back within a second. */
    private synchronized void onLeft() {
        keptUntilNs = loop.nowNs();
    }

    /** Whether a new connection that asks for a lane number gets the place. Any thread may call it. */
    public synchronized boolean takes(int asked) {
        boolean takes = asked >= FetchMessages.WHOLE_PUSH_LANES
                && loop.nowNs() - keptUntilNs >= 0
                && !pusher.hasReadersOn(loop);
        if (takes) {
            keptUntilNs = loop.nowNs() + Times.CALL_NS;
        }
        return takes;
    }
}
