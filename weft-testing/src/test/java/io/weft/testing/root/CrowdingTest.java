package io.weft.testing.root;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.membership.PeerMessages.News;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Wire;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** When the root is in trouble, the other nodes of a large cluster must not add to it. */
class CrowdingTest {
    private static final int NODES = 120;

    private final SimCluster cluster = new SimCluster(1, 2);

    CrowdingTest() {
        while (cluster.ids().size() < NODES) {
            cluster.addNode("broker");
        }
    }

    @Test
    void theTreeDoesNotClimbToALeaderThatFeedsItLate() {
        SimMachine leader = cluster.machine(cluster.start().status().rootLeader());
        cluster.world()
                .network()
                .intercept(frame -> frame.from() == leader
                                && frame.service() == Service.PEER
                                && frame.type() == FrameType.NOTICE
                                && frame.body().getInt(frame.body().readerIndex()) == Wire.tag(News.class)
                        ? Verdict.delay(ofSeconds(20))
                        : Verdict.DELIVER);
        int most = 0;
        for (int turn = 0; turn < 60; turn++) {
            cluster.world().run(ofMillis(100));
            most = Math.max(most, leader.traffic().connections(Service.PEER));
        }
        assertThat(most).isLessThan(NODES / 2);
    }

    @Test
    void nodesThatWaitForTheFirstLeaderAskSparingly() {
        cluster.ids().stream().filter(node -> node > 3).forEach(cluster::start);
        cluster.world().run(ofSeconds(3));
        long before = framesAt(List.of(4, 5));
        cluster.world().run(ofSeconds(2));
        assertThat(framesAt(List.of(4, 5)) - before).isLessThan(4L * NODES);
    }

    @Test
    void nobodyIsDeclaredDeadBecauseANewPathTakesASecond() {
        List<SimMachine> voters = cluster.machines().subList(0, 5);
        Set<List<SimMachine>> paths = new HashSet<>();
        cluster.world()
                .network()
                .intercept(frame -> frame.from() != frame.to()
                                && !voters.contains(frame.from())
                                && paths.add(List.of(frame.from(), frame.to()))
                        ? Verdict.delay(ofSeconds(1))
                        : Verdict.DELIVER);

        cluster.start().world().run(ofSeconds(3));

        assertThat(cluster.status().nodes()).allMatch(node -> node.up() && node.incarnation() <= NODES);
    }

    private long framesAt(List<Integer> voters) {
        return voters.stream()
                .mapToLong(voter -> cluster.machine(voter).traffic().frames(Service.PEER))
                .sum();
    }
}
