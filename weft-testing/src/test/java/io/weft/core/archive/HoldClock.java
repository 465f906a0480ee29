package io.weft.core.archive;

import io.weft.core.host.Steps;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.History;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Stands in for days of running, which take too long to simulate. */
public final class HoldClock {
    private HoldClock() {}

    /** Tells the root for how long leaders have run in all, and gives the archive time to act. */
    public static void advance(SimCluster cluster, Duration total) {
        CompletableFuture<Done> done = new CompletableFuture<>();
        OneCall.send(
                cluster.clientMachine("clock").newLoop(),
                new Endpoint(
                        cluster.machine(cluster.status().rootLeader()).address(), Service.ROOT, 0, History.FIRST_MET),
                new HoldTable.AgeHolds(total.toHours()),
                Times.CALL_NS,
                done::complete,
                Steps.failing(done));
        cluster.await(done);
        cluster.world().run(Duration.ofSeconds(5));
    }
}
