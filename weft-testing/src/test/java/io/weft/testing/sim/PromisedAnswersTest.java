package io.weft.testing.sim;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.host.Host;
import io.weft.core.host.Settings;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.memory.Reservation;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A service that was given room for an answer may send it, also after a read from the disk. */
class PromisedAnswersTest {
    private static final int ANSWER_BYTES = 60_000;

    @Test
    void smallAnswersThatWereGivenRoomCutNobodyOff() {
        SimWorld world = new SimWorld(1);
        SimMachine server = world.machine("server:1");
        server.limitMemory(MemoryUse.UNSENT_FRAMES, 64 << 10);
        SimHost host = server.start(new Settings(Map.of()));
        Loop loop = host.newLoop("front");
        Routes routes = new Routes().onFrame(FrameType.FETCH, (session, body) -> {
            Connection connection = session.connection();
            Reservation room = connection.reserve(ANSWER_BYTES, () -> {});
            if (room.isGranted()) {
                loop.schedule(ofMillis(50).toNanos(), () -> {
                    connection.send(
                            connection.frame(FrameType.BYTES, ANSWER_BYTES).writeZero(ANSWER_BYTES));
                    connection.releaseWhenSent(room);
                });
            }
        });
        host.serve(Service.FRONT, List.of(new Host.Lane(loop, routes)));
        for (int reader = 0; reader < 2; reader++) {
            SimMachine machine = world.machine("client-" + reader + ":1");
            world.network().shape(machine, 100_000);
            Connection connection = Session.connect(
                            machine.newLoop(),
                            new Endpoint("server:1", Service.FRONT),
                            new Routes().onFrame(FrameType.BYTES, (from, body) -> {}))
                    .connection();
            for (int fetch = 0; fetch < 16; fetch++) {
                connection.send(connection.frame(FrameType.FETCH, 0));
            }
        }

        world.run(ofMillis(500));

        assertThat(host.memory().share(MemoryUse.UNSENT_FRAMES).shortages()).isZero();
    }
}
