package io.weft.core.epochlog;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.core.epochlog.EpochMessages.NewEpochs;
import io.weft.core.view.Tree;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Wire;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Which nodes of a large cluster get the epochs. */
class EpochTreeTest {
    private static final int NODES = 40;

    @Test
    void brokersFollowTheEpochsOnlyWhileSomebodyReadsFromThem() {
        SimCluster cluster = new SimCluster(2, 2);
        while (cluster.ids().size() < NODES) {
            cluster.addNode("broker");
        }
        cluster.start().world().run(ofSeconds(15));
        assertThat(following(cluster)).isEqualTo(Tree.FANOUT);

        SimLoad load = new SimLoad(cluster);
        // Filtered readers wake no node at the bottom of the tree, and one whole reader may happen to ask the top.
        Weft readers = cluster.client("readers");
        for (int i = 0; i < 8; i++) {
            cluster.await(readers.reader().openAsync());
        }
        cluster.world().run(ofSeconds(2));
        assertThat(following(cluster)).isGreaterThan(Tree.FANOUT);
        assertThat(load.finish().acknowledged()).isPositive();

        load.machines().forEach(SimMachine::kill);
        cluster.clientMachine("readers").kill();
        cluster.world().run(ofSeconds(40));
        assertThat(following(cluster)).isEqualTo(Tree.FANOUT);

        Weft late = cluster.client("late");
        assertThat(cluster.await(late.log().positionAtAsync(Instant.EPOCH))).isZero();
    }

    @Test
    void theLeaderSendsEpochsOnlyToItsFollowersAndToNodesWithReaders() {
        SimCluster cluster = new SimCluster(3, 2).set("segment.bytes", "4MiB").set("index.cache.bytes", "4MiB");
        while (cluster.ids().size() < Tree.FANOUT) {
            cluster.addNode("broker");
        }
        SimWorld world = cluster.start().world();
        Publisher publisher = cluster.await(cluster.client("writer").publisher().openAsync());
        SimMachine leader = cluster.machine(cluster.status().rootLeader());
        Map<Service, Long> sent = new EnumMap<>(Service.class);
        for (int ms = 0; ms < 5_000; ms++) {
            if (ms == 3_000) {
                world.network().intercept(frame -> {
                    boolean isPayload =
                            frame.service() == Service.STORE && frame.body().readableBytes() < 4_096;
                    if (frame.from() == leader && frame.to() != leader && !isPayload) {
                        sent.merge(frame.service(), (long) frame.body().readableBytes(), Long::sum);
                    }
                    return SimNetwork.Verdict.DELIVER;
                });
            }
            publisher.publish("topic", null, new byte[1]);
            world.run(Duration.ofMillis(1));
        }

        System.out.println("The leader's bytes in 2 s: " + sent);
        assertThat(sent).containsKey(Service.RAFT).doesNotContainKeys(Service.EPOCHS, Service.STORE);
        long end = cluster.status().end();
        Reader reader = cluster.await(cluster.client("reader").reader().openAsync());
        world.runUntil("the archive is read", ofSeconds(10), () -> {
            reader.poll(Duration.ZERO);
            return reader.position() >= end;
        });
    }

    /** How many nodes are sent epochs or heartbeats in the next second. A voter may get them from its own root. */
    private static int following(SimCluster cluster) {
        Set<SimMachine> fed = new HashSet<>();
        cluster.world().network().intercept(frame -> {
            if (frame.type() == FrameType.NOTICE
                    && frame.body().getInt(frame.body().readerIndex()) == Wire.tag(NewEpochs.class)) {
                fed.add(frame.to());
            }
            return SimNetwork.Verdict.DELIVER;
        });
        cluster.world().run(ofSeconds(1));
        return fed.size();
    }
}
