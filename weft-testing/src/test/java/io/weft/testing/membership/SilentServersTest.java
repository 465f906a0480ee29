package io.weft.testing.membership;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Internals;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A new client's list begins with servers that never answer. {@code Weft.connect} allows five seconds. */
class SilentServersTest {
    @Test
    void itGetsPastThree() {
        assertThat(firstCallBehind(3)).isCompleted();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/report-connect-fails-behind-silent-servers.md",
            withExceptions = AssertionError.class)
    void itGetsPastFour() {
        assertThat(firstCallBehind(4)).isCompleted();
    }

    private static CompletableFuture<String> firstCallBehind(int silent) {
        SimCluster cluster = new SimCluster(1, 0);
        for (int i = 0; i < silent; i++) {
            cluster.addNode("relay");
        }
        cluster.start();
        cluster.machines().stream().skip(1).forEach(SimMachine::pause);
        List<String> servers = new ArrayList<>(
                cluster.machines().stream().map(SimMachine::address).toList());
        Collections.reverse(servers);

        CompletableFuture<String> call = Internals.on(
                        List.of(cluster.clientMachine("app").newLoop()), servers)
                .historyAsync();
        cluster.world().run(ofSeconds(5));
        return call;
    }
}
