package io.weft.core.consensus;

import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import org.jspecify.annotations.Nullable;

/**
 * A log with one seat has no witness. If it is from before release 0.6 raised f from 0, only the later voters know better, and the disk does not know of them. So they
 * call, and such a voter listens before it starts. One that no call reaches cannot tell its log from a current one.
 */
final class LoneVoter {
    private LoneVoter() {}

    /** A voter is called at once, and any other absent seed at each round of housekeeping. Other logs do not wait. */
    static void afterListening(Loop loop, @Nullable Image log, Runnable start) {
        if (log != null
                && log.summary().isFormed()
                && log.summary().members().seats().size() == 1) {
            loop.schedule(Times.HOUSEKEEPING_NS + Times.SHORT_CALL_NS, start);
        } else {
            loop.execute(start);
        }
    }
}
