package io.weft.core.archive;

import io.weft.core.archive.VoterPlaces.VoterPlace;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import java.util.concurrent.TimeUnit;

/**
 * A voter's present run, for the root's loop. A long pause begins a new one, since a clone that includes the process's memory wakes in just
 * that way. A resumed machine's monotonic clock may have stood still, so a step forward of the time of day counts too.
 */
public final class VoterRun {
    private final Loop loop;
    private VoterPlace place;
    private boolean isWatched;
    private long seenNs;
    private long seenMs;

    public VoterRun(Host host, Loop loop) {
        this.loop = loop;
        this.place = new VoterPlace(host.settings().get(NodeSettings.NODE_ID), "", "", loop.wallMs());
    }

    /** From the first call on it notices pauses, and {@code onTick} runs often. */
    void watch(Runnable onTick) {
        if (!isWatched) {
            place();
            isWatched = true;
            loop.every(Times.SLOW_TICK_NS, onTick);
        }
    }

    /** Once it is watched, this must be called at every tick. */
    VoterPlace place() {
        long awayNs = Math.max(loop.nowNs() - seenNs, TimeUnit.MILLISECONDS.toNanos(loop.wallMs() - seenMs));
        seenNs = loop.nowNs();
        seenMs = loop.wallMs();
        if (isWatched && awayNs > Times.LONG_CALL_NS) {
            place = new VoterPlace(place.node(), "", "", Math.max(seenMs, place.startedMs() + 1));
        }
        return place;
    }
}
