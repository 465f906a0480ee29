package io.weft.testing.index;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Single messages make megabytes of slices, which index servers fetch from the brokers. Times are simulated. */
class StoredSlicesTest {
    @Test
    void anIndexServerFetchesMegabytesOfThemInARoundTrip() {
        SimCluster cluster = new SimCluster(1, 1)
                .set("segment.bytes", "32MiB")
                .set("index.cache.bytes", "16MiB")
                .set("shard.inline.bytes", "64");
        cluster.ids().forEach(voter -> cluster.set(voter, "roles", "root,sequencer"));
        List<Integer> brokers =
                Stream.generate(() -> cluster.addNode("broker")).limit(6).toList();
        SimWorld world = cluster.start().world();
        Weft weft = cluster.client("app");
        List<Publisher> publishers = Stream.generate(
                        () -> cluster.await(weft.publisher().openAsync()))
                .limit(2_000)
                .toList();
        for (int round = 0; round < 150; round++) {
            publishers.forEach(publisher -> publisher.publish("busy", new byte[1]));
            world.run(ofMillis(10));
        }
        long last = cluster.await(publishers.get(0).publish("rare", new byte[1]));

        brokers.forEach(id -> world.network().slow(cluster.machine(id), ofMillis(10)));
        Reader reader = cluster.await(weft.reader().topics("rare").from(0).openAsync());
        long openedNs = world.nowNs();
        world.runUntil("the last message is read", ofSeconds(10), () -> {
            reader.poll(Duration.ZERO);
            return reader.position() > last;
        });

        assertThat(Duration.ofNanos(world.nowNs() - openedNs)).isLessThan(ofMillis(900));
    }
}
