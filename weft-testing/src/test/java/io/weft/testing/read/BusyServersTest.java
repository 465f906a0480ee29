package io.weft.testing.read;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.FrameType;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A subscriber that moves makes another server read its topic afresh, which helps nobody when all are equally busy. */
class BusyServersTest {
    /** Each server is stopped for some of each period. A stagger makes the periods differ, so the stops are out of step. */
    @ParameterizedTest
    @CsvSource({"5, 20, 0", "5, 20, 1", "20, 50, 0", "40, 50, 0"})
    void noSubscriberMovesWhenEveryServerIsALittleStarved(int stoppedMs, int periodMs, int staggerMs) {
        assertThat(moves(3, stoppedMs, periodMs, staggerMs)).isEmpty();
    }

    @Test
    void noSubscriberMovesWhenTheServersStopOftenAndOutOfStep() {
        int[][] shapes = {{20, 25, 3}, {80, 100, 13}, {20, 50, 3}, {40, 50, 3}, {40, 200, 11}};
        // Whether one run has a move is a matter of chance.
        for (int[] shape : shapes) {
            for (long seed = 1; seed <= 8; seed++) {
                assertThat(moves(seed, shape[0], shape[1], shape[2])).isEmpty();
            }
        }
    }

    private static List<String> moves(long seed, int stoppedMs, int periodMs, int staggerMs) {
        int[] batches = {0};
        Scene scene = new Scene(seed, 4)
                .topics(batch -> "topic-" + batches[0]++ % 2)
                .valueBytes(1024)
                .start();
        scene.cluster.world().network().setDelay(Duration.ofNanos(500_000));
        IntStream.range(0, 8).forEach(i -> scene.app("app-" + i, reader -> reader.topics("topic-" + i % 2)));
        scene.startLoad(ofMillis(2));
        scene.run(3_000);

        Map<SimMachine, SimMachine> servers = new HashMap<>();
        List<String> moves = new ArrayList<>();
        scene.cluster.world().network().intercept(frame -> {
            if (frame.type() == FrameType.CHUNK && frame.to().address().startsWith("app-")) {
                SimMachine before = servers.put(frame.to(), frame.from());
                if (before != null && before != frame.from()) {
                    moves.add(frame.to() + " from " + before + " to " + frame.from());
                }
            }
            return Verdict.DELIVER;
        });
        for (int relay : scene.relays) {
            Duration period = ofMillis(periodMs + (long) staggerMs * relay);
            scene.cluster.machine(relay).starve(period.minusMillis(stoppedMs), period);
        }
        scene.run(8_000);

        assertThat(servers).hasSize(8);
        return moves;
    }
}
