package io.weft.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.PeerHealth.State;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerHealthTest {
    private static final long MS = 1_000_000;

    private final List<State> entered = new ArrayList<>();
    private final PeerHealth health =
            new PeerHealth(new PeerGroup(10_000 * MS, 120_000 * MS), (from, to) -> entered.add(to));
    private long nowNs;

    /** A number is so many seconds passing. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            late late prompt                  | LATE HEALTHY
            late avoid prompt 9               | LATE AVOIDED
            avoid 10                          | AVOIDED HEALTHY
            avoid 10 avoid 19                 | AVOIDED HEALTHY AVOIDED
            avoid 10 avoid 20                 | AVOIDED HEALTHY AVOIDED HEALTHY
            avoid 10 60 avoid 10              | AVOIDED HEALTHY AVOIDED HEALTHY
            avoid pardon                      | AVOIDED HEALTHY
            down late avoid pardon 60         | DOWN
            down avoid up 10                  | DOWN AVOIDED HEALTHY
            down avoid 11 down up             | DOWN HEALTHY
            down pardon 60 up                 | DOWN HEALTHY
            """)
    void transitions(String events, String states) {
        for (String event : events.split(" ")) {
            switch (event) {
                case "late", "prompt" -> health.setLate(event.equals("late"));
                case "down", "up" -> health.setDown(event.equals("down"));
                case "avoid" -> health.avoid(nowNs);
                case "pardon" -> health.pardon();
                default -> {
                    nowNs += Long.parseLong(event) * 1000 * MS;
                    health.onTick(nowNs);
                }
            }
        }
        assertThat(entered).map(State::name).containsExactly(states.split(" "));
    }

    /** Every so many appends are slow, and the others are as quick as the rival. 0 means never within 1,000. */
    @ParameterizedTest
    @CsvSource({
        "1, 1, 1, 0",
        "75, 50, 1, 0",
        "100, 50, 1, 5",
        "3, 1, 1, 201",
        "30, 1, 1, 4",
        "5000, 1, 1, 3",
        "5000, 1, 50, 0",
        "9, 1, 10, 0"
    })
    void appendsUntilItShouldBeAvoided(long slowMs, long rivalMs, int every, int expected) {
        int found = 0;
        for (int append = 1; append <= 1000 && found == 0; append++) {
            long tookMs = append % every == 0 ? slowMs : rivalMs;
            found = health.addDebt(tookMs * MS, rivalMs * MS, PeerHealth.TOLERANCE_NS) ? append : 0;
        }
        assertThat(found).isEqualTo(expected);
    }

    /** The load goes by the weights, and a peer's delay grows as it fills. */
    @Test
    void weightsSettleAtThePeersCapacitiesAndDoNotSwing() {
        PeerGroup group = new PeerGroup(MS, MS);
        PeerHealth slow = new PeerHealth(group, (from, to) -> {});
        PeerHealth quick = new PeerHealth(group, (from, to) -> {});
        for (nowNs = 0; nowNs < 20_000 * MS; nowNs += 5 * MS) {
            double ofSlow = slow.weight() / (slow.weight() + quick.weight());
            slow.onAnswer((long) (3 * MS / Math.max(0.05, 1 - 0.85 * ofSlow / 0.2)), nowNs);
            quick.onAnswer((long) (3 * MS / Math.max(0.05, 1 - 0.85 * (1 - ofSlow) / 0.8)), nowNs);
            if (nowNs > 2_000 * MS) {
                assertThat(ofSlow).isBetween(0.19, 0.21);
            }
        }
    }

    @Test
    void aPeerThatReturnsGetsItsWeightBackWithinSeconds() {
        health.onReturned(0);
        for (nowNs = 0; nowNs < 5_000 * MS; nowNs += 20 * MS) {
            health.onAnswer(3 * MS, nowNs);
            assertThat(health.weight()).isLessThan(nowNs < 300 * MS ? 0.2 : 3);
        }
        assertThat(health.weight()).isGreaterThan(0.7);
    }

    @Test
    void onTrialItIsOutrunAtOnce() {
        assertThat(health.isOutrun(5 * MS, MS, PeerHealth.TOLERANCE_NS)).isFalse();
        assertThat(health.isOutrun(105 * MS, MS, PeerHealth.TOLERANCE_NS)).isTrue();
        health.avoid(0);
        health.onTick(10_000 * MS);
        assertThat(health.isOutrun(5 * MS, MS, PeerHealth.TOLERANCE_NS)).isTrue();
    }
}
