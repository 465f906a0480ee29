package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * The packets that groups add, each with a topic and a client of its own. Frames that leave together count as one packet.
 * {@code -Dweft.brokers=48} has 300 groups and 60,000 batches a second.
 */
class ReadCostTest {
    private static final int BROKERS = Integer.getInteger("weft.brokers", 16);
    private static final int GROUPS = BROKERS * 25 / 4;
    private static final int BATCHES_IN_MS = BROKERS * 5 / 4;

    private final SimCluster cluster =
            new SimCluster(1, 2).set("segment.bytes", "4MiB").set("index.cache.bytes", "4MiB");
    private final SimWorld world = cluster.world();
    private final List<Publisher> publishers = new ArrayList<>();
    private final List<Reader> readers = new ArrayList<>();
    private final Map<SimMachine, String> roles = new HashMap<>();

    @Test
    void groupsAddLittleBesidesOnePushForEachBatch() {
        start();
        run(500);
        for (int i = 0; i < GROUPS; i++) {
            readers.add(cluster.await(cluster.client("reader" + i)
                    .reader()
                    .topics("topic-" + i)
                    .group("group-" + i)
                    .fromEnd()
                    .openAsync()));
        }
        run(1500);

        Map<String, Integer> usual = run(1000);
        cluster.machine(cluster.status().rootLeader()).pause();
        Map<String, Integer> stalled = run(1000);

        System.out.println("Packets a second: " + usual);
        assertThat(usual.get("leader>voter RAFT")).isLessThan(2000);
        assertThat(usual.get("broker>reader INDEX")).isLessThan(GROUPS * 200);
        assertThat(stalled.getOrDefault("reader>broker FETCH", 0)).isLessThan(GROUPS);
        assertThat(cluster.machines())
                .filteredOn(node -> node.traffic().bytesSent(Service.INDEX) > 20_000)
                .hasSizeLessThan(BROKERS * 3 / 4);
    }

    private void start() {
        for (int voter : cluster.ids()) {
            cluster.set(voter, "roles", "root,sequencer");
        }
        for (int i = 0; i < BROKERS; i++) {
            cluster.addNode("broker");
        }
        world.network().setDelay(Duration.ofMillis(1));
        cluster.start();
        cluster.ids()
                .forEach(
                        id -> roles.put(cluster.machine(id), id > cluster.ids().size() - BROKERS ? "broker" : "voter"));
        roles.put(cluster.machine(cluster.status().rootLeader()), "leader");
        var writers = cluster.client("writers");
        roles.put(cluster.clientMachine("writers"), "writer");
        for (int i = 0; i < 20 * BROKERS; i++) {
            publishers.add(cluster.await(writers.publisher().openAsync()));
        }
    }

    /** Returns the packets by the roles of their ends, and their service. */
    private Map<String, Integer> run(int millis) {
        Map<String, Integer> packets = new TreeMap<>();
        Map<List<Object>, Long> lastSentNs = new HashMap<>();
        world.network().intercept(frame -> {
            Long lastNs = lastSentNs.put(List.of(frame.from(), frame.to(), frame.service()), world.nowNs());
            if (frame.from() != frame.to() && !Objects.equals(lastNs, world.nowNs())) {
                packets.merge(
                        roles.getOrDefault(frame.from(), "reader") + ">" + roles.getOrDefault(frame.to(), "reader")
                                + " " + frame.service(),
                        1,
                        Integer::sum);
            }
            return Verdict.DELIVER;
        });
        for (int ms = 0; ms < millis; ms++) {
            for (int i = 0; i < BATCHES_IN_MS; i++) {
                publishers
                        .get(world.random().nextInt(publishers.size()))
                        .publish("topic-" + world.random().nextInt(GROUPS), new byte[1]);
            }
            for (int i = 0; i < readers.size(); i++) {
                readers.get(i).poll(Duration.ZERO);
                if ((ms + i) % 200 == 0) {
                    readers.get(i).commitAsync();
                }
            }
            world.run(Duration.ofMillis(1));
        }
        return packets;
    }
}
