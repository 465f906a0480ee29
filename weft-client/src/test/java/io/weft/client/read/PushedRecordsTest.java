package io.weft.client.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** When a reader gives up on pushes that come after their order. */
class PushedRecordsTest {
    private static final long SEGMENT = 1;
    private static final int BYTES = 100;

    private final PushedRecords ahead = new PushedRecords(() -> 1 << 20, true);
    private int end;

    @AfterEach
    void close() {
        ahead.close();
    }

    @Test
    void pushesStopWhenTheyFlowAndStillMissALongWait() {
        lengthenTheWait();
        assertThat(stopsAfterAWait(true)).isTrue();
    }

    @Test
    void oneSilentBrokerDoesNotStopThem() {
        lengthenTheWait();
        assertThat(stopsAfterAWait(false)).isFalse();
    }

    @Test
    void missingAShortWaitDoesNotStopThem() {
        push();
        assertThat(stopsAfterAWait(true)).isFalse();
    }

    /** Two pushes beat their fetches. */
    private void lengthenTheWait() {
        for (int i = 0; i < 2; i++) {
            push();
            ahead.onFetched(SEGMENT, end - BYTES);
            assertThat(ahead.tick(true)).isFalse();
        }
    }

    private boolean stopsAfterAWait(boolean flowing) {
        AtomicBoolean over = new AtomicBoolean();
        assertThat(ahead.await(SEGMENT, 1000 * BYTES, passed -> over.set(true))).isTrue();
        boolean stops = false;
        for (int tick = 0; tick < PushedRecords.MAX_AGE_TICKS && !over.get(); tick++) {
            assertThat(stops).isFalse();
            if (flowing) {
                push();
            }
            stops = ahead.tick(true);
        }
        assertThat(over).isTrue();
        return stops;
    }

    private void push() {
        ahead.put(SEGMENT, end, BYTES, Unpooled.wrappedBuffer(new byte[BYTES]));
        end += BYTES;
    }
}
