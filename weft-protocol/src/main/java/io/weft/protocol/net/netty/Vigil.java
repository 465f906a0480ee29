package io.weft.protocol.net.netty;

import io.weft.protocol.memory.Pace;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;

/**
 * One end's part in finding a connection that has died silently, as when a firewall forgets it. The node's end, {@link SignsOfLife}, never
 * leaves bytes unanswered for long. So the client's end, {@link SilenceWatch}, can tell a dead connection from a slow answer.
 *
 * <p>Time is counted in ticks, so a pause of either process is not held against the connection. An idle connection has no timer.
 */
abstract class Vigil {
    /** The first release that knows {@link FrameType#ALIVE}. */
    static final int RELEASE = 6;

    private final Loop loop;
    private boolean ticking;
    private boolean ended;

    Vigil(Loop loop) {
        this.loop = loop;
    }

    abstract void onSent();

    abstract void onReceived();

    /** This end has stopped reading. */
    void onPaused() {}

    /** Returns whether another tick must follow. */
    abstract boolean tick();

    void end() {
        ended = true;
    }

    final void keepTicking() {
        if (!ticking && !ended) {
            ticking = true;
            loop.schedule(Pace.TICK_NS, () -> {
                boolean goesOn = !ended && tick();
                ticking = false;
                if (goesOn) {
                    keepTicking();
                }
            });
        }
    }
}
