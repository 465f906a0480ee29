package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.protocol.publish.Submissions;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** How many frames pass between publishers, brokers and replicas for each batch. */
class PacketsTest {
    private final Set<String> used = new HashSet<>();
    private double batches;
    private int uploads;
    private int wants;
    private int pings;
    private int answers;

    @Test
    void smallBatchesOfOneTurnShareFewFramesAndStillReachEveryBroker() {
        SimCluster cluster = new SimCluster(1, 2).set("segment.bytes", "8MiB");
        while (cluster.ids().size() < 12) {
            cluster.addNode("broker");
        }
        List<Sender> senders = new ArrayList<>(
                Sender.open(cluster.start(), cluster.client("app").publisher(), 40));
        count(cluster);

        for (int turn = 0; turn < 200; turn++) {
            Collections.rotate(senders, 1);
            senders.forEach(sender -> sender.send(1000));
            cluster.world().run(ofMillis(2));
        }

        Sender.assertAllOrdered(cluster, senders);
        assertThat(batches / uploads).isGreaterThan(10);
        assertThat(used).hasSize(12);
    }

    /** The first half wait for the credit of new connections. */
    @Test
    void largeBatchesDoNotWaitForCompany() {
        SimCluster cluster = new SimCluster(1, 1).set("segment.bytes", "8MiB");
        List<Sender> senders =
                Sender.open(cluster.start(), cluster.client("app").publisher(), 400);
        count(cluster);

        List<Boolean> leftAtOnce = new ArrayList<>();
        for (Sender sender : senders) {
            double before = batches;
            sender.send(40 << 10);
            cluster.world().run(ofNanos(150_000));
            leftAtOnce.add(batches > before);
        }

        assertThat(leftAtOnce.subList(senders.size() / 2, senders.size())).containsOnly(true);
        Sender.assertAllOrdered(cluster, senders);
    }

    /** Outcomes take longer than a silent broker is given, and a loop seldom hears from any one broker. */
    @Test
    void aSteadyCrowdWithItsOwnConnectionsNeedsLittleMoreThanAnUploadAndItsAnswer() {
        SimCluster cluster = new SimCluster(1, 1).set("segment.bytes", "8MiB").set("ring.bytes", "2MiB");
        cluster.world().network().setDelay(ofMillis(3));
        cluster.machines().forEach(machine -> machine.disk().setSyncTime(ofMillis(3)));
        cluster.start();
        List<Sender> crowd = new ArrayList<>();
        for (int i = 0; i < 25; i++) {
            crowd.addAll(
                    Sender.open(cluster, cluster.client("app" + i).publisher().ownConnections(), 40));
        }
        crowd.forEach(sender -> sender.sendFor(ofSeconds(14), 1.5, 16 << 10));
        cluster.world().run(ofSeconds(10));

        count(cluster);
        cluster.world().run(ofSeconds(4));

        System.out.printf(
                "for each batch: %.2f requests for credit, %.2f pings, %.2f answers%n",
                wants / batches, pings / batches, answers / batches);
        assertThat(wants / batches).isLessThan(0.1);
        assertThat(pings / batches).isLessThan(0.2);
        assertThat(answers / batches).isLessThan(1.4);
        Sender.assertAllOrdered(cluster, crowd);
    }

    /** Appends take 30 ms, as they do on busy machines. Probes in a row would be five for each. */
    @Test
    void replicasThatTakeTheirUsualTimeAreSeldomProbed() {
        SimCluster cluster = new SimCluster(1, 1).set("segment.bytes", "8MiB");
        cluster.world().network().setDelay(ofMillis(3));
        cluster.machines().forEach(machine -> machine.disk().setSyncTime(ofMillis(25)));
        List<Sender> senders =
                Sender.open(cluster.start(), cluster.client("app").publisher(), 40);
        senders.forEach(sender -> sender.sendFor(ofSeconds(6), 20));
        cluster.world().run(ofSeconds(3));
        Map<FrameType, Integer> frames = new EnumMap<>(FrameType.class);
        cluster.world().network().intercept(frame -> {
            frames.merge(frame.type(), frame.service() == Service.STORE ? 1 : 0, Integer::sum);
            return Verdict.DELIVER;
        });
        cluster.world().run(ofSeconds(3));
        System.out.println("to and from replicas: " + frames);
        assertThat(frames.get(FrameType.REQUEST)).isLessThan(2 * frames.get(FrameType.APPEND));
        Sender.assertAllOrdered(cluster, senders);
    }

    private void count(SimCluster cluster) {
        cluster.world().network().intercept(frame -> {
            if (frame.type() == FrameType.BATCHES) {
                int payloads = Sender.payloadsIn(frame).size();
                batches += payloads;
                wants += Sender.submissionsIn(frame, Submissions.WANT).size();
                pings += frame.body().isReadable() ? 0 : 1;
                if (payloads > 0) {
                    uploads++;
                    used.add(frame.to().address());
                }
            }
            answers += frame.type() == FrameType.OUTCOMES ? 1 : 0;
            return Verdict.DELIVER;
        });
    }
}
