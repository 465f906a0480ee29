package io.weft.testing.publish;

import static io.weft.testing.publish.ThinCluster.acknowledged;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import io.weft.testing.sim.SimWorld;
import io.weft.testing.sim.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A client that publishes and reads, on a virtual machine whose host has little time for its packets for a while. Times are simulated. */
class StarvedClientTest {
    private static final int BATCH_BYTES = 20_000;
    private static final int PACKET_BYTES = 2_000;
    private static final int PEAK_PER_S = 400;
    /** A batch takes two packets each way, and one each for its outcome and its place in the order. */
    private static final int LINK_BYTES_PER_S = PEAK_PER_S * (2 * BATCH_BYTES + 6 * PACKET_BYTES);

    @ParameterizedTest
    @MethodSource("io.weft.testing.publish.LoadedCluster#seeds")
    void itAddsNoLoadOfItsOwnAndItsBacklogDrains(long seed) {
        SimCluster cluster = new SimCluster(seed, 1)
                .set("segment.bytes", "8MiB")
                .set("retention.bytes", "64MiB")
                .set("index.page.spans", "1024")
                .set("index.cache.bytes", "1MiB");
        IntStream.range(0, 17).forEach(i -> cluster.addNode("broker"));
        cluster.start();
        SimWorld world = cluster.world();
        SimMachine machine = cluster.clientMachine("app");
        Traffic traffic = machine.traffic();
        Weft client = cluster.client("app");
        List<Sender> crowd = Sender.open(cluster, client.publisher().ownConnections(), 200);
        AtomicInteger read = new AtomicInteger();
        poll(world, cluster.await(client.reader().topics("t").openAsync()), read);
        world.run(ofSeconds(1));
        world.network().shapeTogether(machine, LINK_BYTES_PER_S, PACKET_BYTES);
        crowd.forEach(sender -> sender.sendFor(ofSeconds(26), 0.75 * PEAK_PER_S / crowd.size(), BATCH_BYTES));
        world.run(ofSeconds(4));
        int connections = traffic.connections(Service.BROKER);

        world.network().shape(machine, LINK_BYTES_PER_S / 3);
        AtomicInteger words = new AtomicInteger();
        world.network().intercept(frame -> {
            if (frame.type() == FrameType.OUTCOMES
                    && BrokerOutcomes.residenceUs(frame.body()) == BrokerOutcomes.ARRIVING) {
                words.incrementAndGet();
            }
            return Verdict.DELIVER;
        });
        world.run(ofSeconds(10));
        world.network().shape(machine, LINK_BYTES_PER_S);
        long before = acknowledged(crowd) + read.get();
        world.run(ofSeconds(12));
        double drained = (acknowledged(crowd) + read.get() - before) / 2.0 / 12 / PEAK_PER_S;
        world.run(ofSeconds(10));
        Sender.assertAllOrdered(cluster, crowd);
        assertThat(read).hasValue((int) acknowledged(crowd));

        double downloads = (double) traffic.bytesReceived(Service.FETCH) / acknowledged(crowd) / BATCH_BYTES;
        int dialled = traffic.connections(Service.BROKER) - connections;
        double wordsForBatch = (double) words.get() / acknowledged(crowd);
        System.out.printf(
                "seed %d: drained at %.2f of the link, downloaded %.2f times, %d more connections, %.2f words on an upload (simulated)%n",
                seed, drained, downloads, dialled, wordsForBatch);
        assertThat(drained).isGreaterThan(0.9);
        assertThat(downloads).isLessThan(1.05);
        assertThat(dialled).isLessThan(crowd.size());
        assertThat(wordsForBatch).isLessThan(1.0);
    }

    private static void poll(SimWorld world, Reader reader, AtomicInteger read) {
        int messages = reader.poll(Duration.ZERO).size();
        read.addAndGet(messages);
        world.after(ofMillis(messages == 0 ? 2 : 0), () -> poll(world, reader, read));
    }
}
