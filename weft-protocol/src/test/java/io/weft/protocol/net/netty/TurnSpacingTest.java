package io.weft.protocol.net.netty;

import static io.weft.protocol.net.netty.TurnSpacing.CROWD;
import static io.weft.protocol.net.netty.TurnSpacing.PERIOD_NS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TurnSpacingTest {
    private static final long SHORT_TURN_NS = PERIOD_NS / 25;

    private long nowNs = -1_000_000_000L;
    private final TurnSpacing spacing = new TurnSpacing(nowNs);
    private final int[] windows = new int[20 * CROWD];
    private int next;

    @Test
    void aCrowdIsReadAboutOnceInAPeriod() {
        run(windows.length, SHORT_TURN_NS);

        long fromNs = nowNs;
        assertThat(run(windows.length, SHORT_TURN_NS)).isGreaterThan(990);
        assertThat((nowNs - fromNs) / 1000).isBetween(PERIOD_NS * 3 / 4, PERIOD_NS);
    }

    @Test
    void fewConnectionsNeverWaitHoweverBusyTheyAre() {
        assertThat(run(1, SHORT_TURN_NS)).isZero();
        assertThat(run(CROWD - 1, SHORT_TURN_NS)).isZero();
    }

    @Test
    void longTurnsGetNoPause() {
        assertThat(run(windows.length, PERIOD_NS)).isZero();
    }

    @Test
    void aCrowdThatHasGoneQuietDelaysNobody() {
        run(windows.length, SHORT_TURN_NS);
        nowNs += 1000 * PERIOD_NS;

        assertThat(run(1, SHORT_TURN_NS)).isZero();
    }

    /** Takes a thousand turns of sixteen reads, and returns how many began with a pause. */
    private int run(int connections, long turnNs) {
        int pauses = 0;
        for (int turn = 0; turn < 1000; turn++) {
            long pauseNs = spacing.pauseNs(nowNs);
            pauses += pauseNs > 0 ? 1 : 0;
            nowNs += pauseNs + turnNs;
            for (int read = 0; read < 16; read++) {
                int connection = next++ % connections;
                windows[connection] = spacing.onRead(windows[connection]);
            }
        }
        return pauses;
    }
}
