package io.weft.testing.standby;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Internals;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.core.standby.CutWatch;
import io.weft.protocol.front.Pairing.Role;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Two simulated clusters 80 ms apart. Every cut that a voter loads is compared with its primary's state. */
final class Sites {
    final SimCluster east;
    final SimCluster west;
    final SimWorld world;
    final CutWatch cuts = new CutWatch();

    /** Of the answers to fetches, from one site to the other. */
    long fetchedAcross;

    private int clients;

    /** Nothing runs yet. The east is the primary. */
    Sites(SimCluster primary, int standbyFaults) {
        east = primary;
        west = east.standby("w", standbyFaults);
        world = east.world();
        Stream.of(east, west).forEach(cluster -> cluster.onEachRoot(root -> root.inspect(cuts::watch)));
        world.network().intercept(frame -> {
            if (isWest(frame.from()) == isWest(frame.to())) {
                return SimNetwork.Verdict.DELIVER;
            }
            fetchedAcross += frame.type() == FrameType.BYTES ? frame.body().readableBytes() : 0;
            return SimNetwork.Verdict.delay(ofMillis(40));
        });
    }

    Sites(long seed) {
        this(new SimCluster(seed, 1), 1);
    }

    Sites start() {
        east.start();
        west.start();
        return this;
    }

    private static boolean isWest(SimMachine machine) {
        return machine.address().startsWith("w");
    }

    /** A new one, at that cluster's site and with only its addresses. */
    Weft client(SimCluster cluster) {
        Loop loop = cluster.clientMachine((cluster == west ? "w-app" : "app") + clients++)
                .newLoop();
        return Internals.on(List.of(loop), cluster.addresses());
    }

    void separate() {
        world.network().partition(east.machines(), west.machines());
    }

    /** Runs until a standby has a cut from after this call. */
    void awaitCaughtUp(SimCluster standby) {
        long sinceNs = world.nowNs();
        standby.awaitStatus(
                "the standby has caught up",
                report -> report.pairing() != null
                        && report.pairing().behindMs() >= 0
                        && report.pairing().behindMs() < (world.nowNs() - sinceNs) / 1_000_000);
    }

    void awaitRole(SimCluster cluster, Role role) {
        cluster.awaitStatus(
                "its role is " + role,
                report -> report.pairing() != null && report.pairing().role() == role);
    }

    /** Every message that a cluster serves, by position. */
    SortedMap<Long, String> readAll(SimCluster cluster) {
        Status.Report report = cluster.status();
        return readTo(
                report.end(),
                cluster.await(client(cluster).reader().from(report.start()).openAsync()));
    }

    SortedMap<Long, String> readTo(long end, Reader reader) {
        SortedMap<Long, String> read = new TreeMap<>();
        for (int polls = 0; !reader.isActive() || reader.position() < end; polls++) {
            assertThat(polls)
                    .as("polls at %d, on the way to %d", reader.position(), end)
                    .isLessThan(6000);
            reader.poll(Duration.ZERO).stream()
                    .filter(message -> message.position() < end)
                    .forEach(message -> read.put(
                            message.position(), message.topic() + " " + new String(message.value(), ISO_8859_1)));
            world.run(ofMillis(10));
        }
        reader.closeAsync();
        return read;
    }

    /** Publishes small messages whose values are numbered from {@code first}, and returns the last one's position. */
    long publish(Publisher publisher, String topic, int first, int count) {
        CompletableFuture<Long> last = null;
        for (int i = first; i < first + count; i++) {
            last = publisher.publish(
                    topic, "key".getBytes(UTF_8), String.valueOf(i).getBytes(UTF_8));
        }
        return east.await(last);
    }
}
