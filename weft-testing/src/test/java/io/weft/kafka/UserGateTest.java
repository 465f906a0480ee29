package io.weft.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.weft.protocol.memory.Pace;
import io.weft.protocol.net.Loop;
import io.weft.protocol.quota.Accounts;
import io.weft.protocol.quota.Direction;
import io.weft.protocol.quota.Throttle;
import io.weft.testing.sim.SimWorld;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Users' connections that always have another request, in front of a cluster that stores ten megabytes a second. */
class UserGateTest {
    private static final int BYTES_PER_S = 10_000_000;
    private static final int BYTES = 50_000;

    private final SimWorld world = new SimWorld(1);
    private final Loop loop = world.machine("listener:1").newLoop();
    private final Accounts accounts = new Accounts();
    private final UserGate gate =
            new UserGate(loop, new Throttle(loop, accounts, Direction.PUBLISH), () -> BYTES_PER_S);
    private final Map<String, Long> storedBytes = new HashMap<>();
    private long distanceNs;
    private long busyUntilNs = Long.MIN_VALUE;

    @Test
    void usersGetEqualSharesHoweverManyConnectionsTheyOpen() {
        connect("few", 8);
        connect("many", 200);

        world.run(ofSeconds(20));

        assertThat(storedBytes.values())
                .hasSize(2)
                .allSatisfy(bytes -> assertThat(bytes).isCloseTo(100_000_000, withinPercentage(10)));
    }

    @Test
    void aUserGetsItsAllowanceAndAnotherAllTheRest() {
        accounts.of("logs").publish().setRate(1e6, Pace.TICK_NS, loop.nowNs());
        connect("logs", 200);
        connect("shop", 8);

        world.run(ofSeconds(20));

        assertThat(storedBytes.get("logs")).isCloseTo(20_000_000, withinPercentage(2));
        assertThat(storedBytes.get("shop")).isCloseTo(180_000_000, withinPercentage(2));
    }

    @Test
    void aRequestThatStandsStillDoesNotHoldUpItsUsersOthers() {
        loop.execute(() -> List.of("logs", "shop").forEach(user -> gate.enter(user, BYTES_PER_S, () -> {})));
        connect("shop", 8);

        world.run(ofSeconds(2));

        assertThat(storedBytes.get("shop")).isGreaterThan(BYTES_PER_S);
    }

    @Test
    void aSlowClusterIsStillKeptBusy() {
        distanceNs = 200_000_000;
        connect("few", 100);
        connect("many", 1000);

        world.run(ofSeconds(60));

        assertThat(storedBytes.values())
                .hasSize(2)
                .allSatisfy(bytes -> assertThat(bytes).isCloseTo(300_000_000, withinPercentage(10)));
    }

    private void connect(String user, int connections) {
        IntStream.range(0, connections).forEach(i -> loop.execute(new Sender(user)::send));
    }

    private final class Sender {
        private final String user;
        private UserGate.Pass pass;

        Sender(String user) {
            this.user = user;
        }

        void send() {
            pass = gate.enter(user, BYTES, this::store);
            if (pass.isAdmitted()) {
                store();
            }
        }

        private void store() {
            busyUntilNs = Math.max(busyUntilNs, loop.nowNs()) + BYTES * 1_000_000_000L / BYTES_PER_S;
            loop.schedule(distanceNs + busyUntilNs - loop.nowNs(), () -> {
                storedBytes.merge(user, (long) BYTES, Long::sum);
                gate.onAnswered(pass);
                send();
            });
        }
    }
}
