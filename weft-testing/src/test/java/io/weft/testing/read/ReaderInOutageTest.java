package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.sim.SimHost;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader that waits for its cluster leaves the nodes their cores. With TLS, each connection costs them a handshake. */
class ReaderInOutageTest {
    @ParameterizedTest(name = "TLS: {0}")
    @ValueSource(booleans = {false, true})
    void aReaderDoesNotConnectAsFastAsItIsRefused(boolean tls) {
        Scene scene = new Scene(1, 0).start();
        scene.startLoad(Duration.ofMillis(5));
        scene.app("reader", reader -> reader);
        scene.run(3_000);
        scene.stopLoad();
        SimHost reader = scene.cluster.clientMachine("reader").host();
        if (tls) {
            reader.shakeHands();
        }
        scene.cluster.machines().forEach(SimMachine::cutPower);
        scene.cluster.start(1);
        scene.cluster.start(2);
        scene.run(10_000);

        long before = reader.connects();
        scene.run(10_000);

        assertThat((reader.connects() - before) / 10).as("connections a second").isLessThan(15);
    }
}
