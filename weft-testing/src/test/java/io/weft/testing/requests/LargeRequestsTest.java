package io.weft.testing.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.publish.DeleteName;
import io.weft.protocol.wire.Failure;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LargeRequestsTest {
    private final SimCluster cluster = new SimCluster(1, 1).start();
    private final Loop loop = cluster.clientMachine("app").newLoop();

    @Test
    void aRequestThatWouldOutgrowAFrameOnItsWayToAShardIsRefusedAlone() {
        Endpoint front = new Endpoint(cluster.machine(1).address(), Service.FRONT);
        Session session =
                cluster.await(CompletableFuture.supplyAsync(() -> Session.connect(loop, front, new Routes()), loop));

        assertThat(deleteName(session, "x".repeat(Connection.MAX_FRAME_BYTES - 24)))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.code()).isEqualTo(Failure.Code.INVALID));
        assertThat(deleteName(session, "x")).isEqualTo(new DeleteName.Remaining(0));
        assertThat(cluster.machines()).allMatch(SimMachine::isRunning);
    }

    private Object deleteName(Session session, String name) {
        CompletableFuture<Object> answer = new CompletableFuture<>();
        long timeoutNs = Duration.ofSeconds(30).toNanos();
        loop.execute(() -> session.call(new DeleteName(name, 0), timeoutNs, answer::complete, answer::complete));
        return cluster.await(answer);
    }
}
