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
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        loop.execute(
                () -> List.of("logs", "shop").forEach(user -> gate.enter(user, BYTES_PER_S, new Bursts(), () -> {})));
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

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 30})
    void producersThatPauseWhenToldGetTheirQuotaAndLeaveNothingUnread(int connections) {
        accounts.of("logs").publish().setRate(1e6, Pace.TICK_NS, loop.nowNs());
        List<Producer> producers =
                Stream.generate(Producer::new).limit(connections).toList();
        producers.forEach(producer -> loop.execute(producer::send));
        world.run(ofSeconds(60));
        long beforeBytes = storedBytes.get("logs");
        producers.forEach(producer -> producer.longestUnreadNs = 0);

        world.run(ofSeconds(300));

        assertThat(storedBytes.get("logs") - beforeBytes).isCloseTo(300_000_000, withinPercentage(3));
        assertThat(producers).allMatch(producer -> producer.longestUnreadNs == 0);
        assertThat(storedBytes.get("logs")).isLessThan(360_000_000L + (10L * connections + 6) * BYTES);
    }

    @Test
    void theirUsersOtherClientsStillGetTurns() {
        accounts.of("logs").publish().setRate(1e6, Pace.TICK_NS, loop.nowNs());
        Stream.generate(Producer::new).limit(10).forEach(producer -> loop.execute(producer::send));
        world.run(ofSeconds(60));
        Throttle broker = new Throttle(loop, accounts, Direction.PUBLISH);
        AtomicBoolean served = new AtomicBoolean();

        loop.execute(() -> broker.inTurn("logs", () -> served.set(true)));

        world.runUntil("a broker may call that user", ofSeconds(1), served::get);
    }

    /** As Java's client: five requests are under way, and none is sent during a pause. */
    private final class Producer {
        private final Bursts bursts = new Bursts();
        private final Queue<Long> unreadSinceNs = new ArrayDeque<>();
        private UserGate.Pass reading;
        private int underWay;
        private long pausedUntilNs = Long.MIN_VALUE;
        private long longestUnreadNs;

        void send() {
            for (; underWay < 5 && loop.nowNs() >= pausedUntilNs; underWay++) {
                unreadSinceNs.add(loop.nowNs());
            }
            read();
        }

        private void read() {
            if (reading == null && !unreadSinceNs.isEmpty()) {
                reading = gate.enter("logs", BYTES, bursts, this::store);
                if (reading.isAdmitted()) {
                    store();
                }
            }
        }

        private void store() {
            UserGate.Pass pass = reading;
            reading = null;
            longestUnreadNs = Math.max(longestUnreadNs, loop.nowNs() - unreadSinceNs.remove());
            loop.schedule(5_000_000, () -> {
                storedBytes.merge("logs", (long) BYTES, Long::sum);
                long pauseNs = gate.throttleMs(pass) * 1_000_000L;
                gate.onAnswered(pass);
                underWay--;
                pausedUntilNs = Math.max(pausedUntilNs, loop.nowNs() + pauseNs);
                loop.schedule(pauseNs, this::send);
            });
            read();
        }
    }

    private void connect(String user, int connections) {
        IntStream.range(0, connections).forEach(i -> loop.execute(new Sender(user)::send));
    }

    private final class Sender {
        private final String user;
        private final Bursts bursts = new Bursts();
        private UserGate.Pass pass;

        Sender(String user) {
            this.user = user;
        }

        void send() {
            pass = gate.enter(user, BYTES, bursts, this::store);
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
