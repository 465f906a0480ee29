package io.weft.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestWindowTest {
    private static final long MS = 1_000_000;

    private record Answer(long dueNs, int bytes, RequestWindow.Slot slot) {}

    private final RequestWindow window = new RequestWindow(256 << 20);
    private final PriorityQueue<Answer> answers = new PriorityQueue<>(Comparator.comparingLong(Answer::dueNs));
    private final Random random = new Random(1);
    private long nowNs;
    private long linkFreeNs;

    @ParameterizedTest
    @CsvSource({"2,0,0", "125,0,0", "1250,0,0", "2,30,0", "125,30,0", "1250,30,0", "125,300,0", "125,0,30", "125,30,60"
    })
    void fillsALinkWithAShortQueue(int megabytesPerS, int roundTripMs, int jitterMs) {
        run(megabytesPerS, roundTripMs, jitterMs, 200 + 12 * (roundTripMs + jitterMs));

        assertThat(run(megabytesPerS, roundTripMs, jitterMs, 5000)).isGreaterThan(0.9);
        assertThat(window.limitBytes())
                .isLessThan((256 << 10) + megabytesPerS * 1000L * (3 * (roundTripMs + jitterMs) + 40));
    }

    @Test
    void followsALinkThatBecomesLongerAndThenSlower() {
        run(125, 0, 0, 1000);
        run(125, 80, 0, 3000);
        assertThat(run(125, 80, 0, 3000)).isGreaterThan(0.9);

        run(10, 80, 0, 8000);
        assertThat(window.limitBytes()).isLessThan(3 << 20);
    }

    @Test
    void holdsMemoryUntilARequestEndsAndAlwaysAllowsOne() {
        MemoryShare memory =
                MemoryBudget.unlimited().with(MemoryUse.DISK_READS, 1 << 20).share(MemoryUse.DISK_READS);
        RequestWindow charged = new RequestWindow(memory, 1 << 30);
        memory.take(memory.limitBytes());
        assertThat(charged.hasRoom()).isTrue();

        RequestWindow.Slot slot = charged.begin(1000, 0);
        slot.onAnswer(700, MS);
        assertThat(charged.hasRoom()).isFalse();
        memory.giveBack(memory.limitBytes());
        assertThat(charged.hasRoom()).isTrue();
        assertThat(memory.usedBytes()).isEqualTo(700);

        slot.end();
        slot.end();
        assertThat(memory.usedBytes()).isZero();
    }

    /** Returns the part of the link that was used. */
    private double run(int megabytesPerS, int roundTripMs, int jitterMs, int forMs) {
        long bytes = 0;
        for (long endNs = nowNs + forMs * MS; nowNs < endNs; ) {
            while (window.hasRoom()) {
                int step = window.stepBytes();
                linkFreeNs = Math.max(linkFreeNs, nowNs) + step * 1000L / megabytesPerS;
                long dueNs = linkFreeNs + roundTripMs * MS + random.nextLong(jitterMs * MS + 1);
                answers.add(new Answer(dueNs, step, window.begin(step, nowNs)));
            }
            Answer next = answers.remove();
            nowNs = next.dueNs;
            next.slot.onAnswer(next.bytes, nowNs);
            next.slot.end();
            bytes += next.bytes;
        }
        return bytes / (megabytesPerS * 1000.0 * forMs);
    }
}
