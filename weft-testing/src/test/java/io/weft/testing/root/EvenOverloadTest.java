package io.weft.testing.root;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimWorld;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** All links are equally thin, and publishers offer more than they carry. Whoever leads has the most to send. */
class EvenOverloadTest {
    private static final String FOUND = "weft.root.slow.nodes";

    private SimCluster cluster;
    private Status.Report before;

    /** A queue that is as long as a round of measuring is no broken link. */
    @CartesianTest
    void noneOfEqualNodesIsListed(
            @Values(ints = {1, 2}) int faults,
            @Values(booleans = {false, true}) boolean oneQueue,
            @Values(ints = {500_000, 2_000_000}) int bytesPerS) {
        overload(faults, false, oneQueue, bytesPerS, 1000);

        assertThat(cluster.metric(FOUND)).isZero();
    }

    @CartesianTest
    void nothingMovesWhileUploadsFillTheLinks(
            @Values(ints = {1, 2}) int faults, @Values(booleans = {false, true}) boolean brokersApart) {
        overload(faults, brokersApart, false, 2_000_000, 1000);

        assertNothingHasMoved();
    }

    @Test
    @ExpectedToFail("journal/bugs/order-even-overload-moves-roles.md")
    void nothingMovesWhileOrderingFillsThem() {
        overload(2, true, true, 2_000_000, 10);

        assertNothingHasMoved();
    }

    private void overload(int faults, boolean brokersApart, boolean oneQueue, int bytesPerS, int messageBytes) {
        cluster = new SimCluster(1, faults).set("segment.bytes", "4MiB");
        if (brokersApart) {
            cluster.ids()
                    .forEach(id -> cluster.set(id, "roles", "root,sequencer").addNode("broker"));
        }
        SimWorld world = cluster.start().world();
        List<Publisher> publishers = IntStream.range(0, 4)
                .mapToObj(i -> cluster.client("app" + i))
                .flatMap(weft -> IntStream.range(0, 100)
                        .mapToObj(i -> cluster.await(weft.publisher().openAsync())))
                .toList();
        cluster.await(publishers.get(0).publish("t", new byte[1]));
        world.run(ofSeconds(3));
        before = cluster.status();

        cluster.machines().forEach(machine -> {
            if (oneQueue) {
                world.network().cap(machine, bytesPerS);
            } else {
                world.network().shape(machine, bytesPerS);
            }
        });
        for (int round = 0; round < 250; round++) {
            publishers.stream()
                    .filter(Publisher::hasRoom)
                    .forEach(publisher -> publisher.publish("t", new byte[messageBytes]));
            world.run(ofMillis(50));
        }
    }

    private void assertNothingHasMoved() {
        Status.Report after = cluster.status();
        assertThat(cluster.metric(FOUND)).isZero();
        assertThat(after.nodes()).isEqualTo(before.nodes());
        assertThat(after.shards()).isEqualTo(before.shards());
        assertThat(after.rootLeader()).isEqualTo(before.rootLeader());
    }
}
