package io.weft.core.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.writer.ReplicaHealth.State;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaHealthTest {
    private static final long MS = 1_000_000;

    private final List<State> entered = new ArrayList<>();
    private final ReplicaHealth health = new ReplicaHealth(0, (from, to) -> entered.add(to));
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
            refuse late avoid pardon 60       | REFUSING
            refuse room 10                    | REFUSING AVOIDED HEALTHY
            refuse 11 refuse room             | REFUSING HEALTHY
            full pardon 60 room               | FULL HEALTHY
            refuse full                       | REFUSING FULL
            """)
    void transitions(String events, String states) {
        for (String event : events.split(" ")) {
            switch (event) {
                case "late", "prompt" -> health.onLate(event.equals("late"));
                case "refuse", "full" -> health.onRefusal(event.equals("full"), nowNs);
                case "avoid" -> health.avoid(nowNs);
                case "pardon" -> health.pardon();
                case "room" -> health.onRoom(nowNs);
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
            found = health.onSynced(tookMs * MS, rivalMs * MS, ReplicaHealth.TOLERANCE_NS) ? append : 0;
        }
        assertThat(found).isEqualTo(expected);
    }

    @Test
    void onTrialItIsOutrunAtOnce() {
        assertThat(health.isOutrun(5 * MS, MS, ReplicaHealth.TOLERANCE_NS)).isFalse();
        assertThat(health.isOutrun(105 * MS, MS, ReplicaHealth.TOLERANCE_NS)).isTrue();
        health.avoid(0);
        health.onTick(10_000 * MS);
        assertThat(health.isOutrun(5 * MS, MS, ReplicaHealth.TOLERANCE_NS)).isTrue();
    }
}
