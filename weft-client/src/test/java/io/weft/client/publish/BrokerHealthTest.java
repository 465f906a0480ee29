package io.weft.client.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.PeerHealth.State;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each row is a script of events and the states that they lead through. The usual delay is 10 ms, and times are in ms. */
class BrokerHealthTest {
    private static final long MS = 1_000_000;

    private final Latency latency = new Latency();
    private final List<State> states = new ArrayList<>();
    private final BrokerHealth health = new BrokerHealth(latency, (from, to) -> states.add(to));
    private long nowNs;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            late but not slow          | delay:40 others:500                                     |
            slow alone                 | delay:60 others:50                                      | AVOIDED
            slow along with all        | delay:60 wait:500                                       |
            slow for a moment          | delay:60 others:20 delay:10 others:500                  |
            an unanswered ping         | ping others:100                                         | AVOIDED
            quarantine outlasts it     | delay:60 others:50 delay:10 others:400                  | AVOIDED
            and then ends              | delay:60 others:50 delay:10 others:500                  | AVOIDED HEALTHY
            a second one is longer     | missed wait:510 missed outcome wait:900                 | LATE HEALTHY LATE AVOIDED
            unless it comes much later | missed wait:1010 missed outcome wait:510                | LATE HEALTHY LATE AVOIDED HEALTHY
            owing in a general stall   | sent wait:5000                                          |
            overtaken                  | sent others:150                                         | LATE
            until it answers           | sent others:150 outcome                                 | LATE HEALTHY
            or owes nothing            | sent others:150 settled                                 | LATE HEALTHY
            down                       | down others:5000                                        | DOWN
            back                       | ping down others:100 delay:10                           | DOWN HEALTHY
            back during a quarantine   | delay:60 others:50 down delay:10                        | AVOIDED DOWN AVOIDED
            """)
    void follows(String name, String script, String expected) {
        for (String step : script.split(" +")) {
            String[] parts = step.split(":");
            long ms = parts.length > 1 ? Long.parseLong(parts[1]) : 0;
            switch (parts[0]) {
                case "delay" -> health.onHeard(ms * MS);
                case "ping" -> health.onPing(nowNs);
                case "sent" -> health.onSent(nowNs);
                case "settled" -> health.onSettled();
                case "outcome" -> health.onOutcome(nowNs);
                case "missed" -> health.onMissedBatch(nowNs);
                case "down" -> health.onDown();
                default -> pass(ms, parts[0].equals("others"));
            }
            health.state(nowNs);
        }

        assertThat(states).map(State::name).isEqualTo(expected == null ? List.of() : List.of(expected.split(" ")));
    }

    private void pass(long ms, boolean othersAnswer) {
        for (int i = 0; i < ms; i++) {
            nowNs += MS;
            if (othersAnswer) {
                latency.onOutcome(10 * MS, 10 * MS, nowNs);
            }
            health.state(nowNs);
        }
    }
}
