package io.weft.testing.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The power fails on both brokers while each appends to the block that holds an acknowledged message. */
class GarbledBlockTest {
    private static final byte[] VALUE = "acknowledged".getBytes(UTF_8);

    private final SimCluster cluster = new SimCluster(1, 1);

    @Test
    void theMessageSurvivesIfEachTornByteIsOldOrNew() {
        assertThat(readAfterPowerCut(false)).first().extracting(Message::value).isEqualTo(VALUE);
    }

    @Test
    @ExpectedToFail("last-block-rewritten")
    void theMessageSurvivesIfBothDisksGarbleTheBlock() {
        assertThat(readAfterPowerCut(true)).first().extracting(Message::value).isEqualTo(VALUE);
    }

    private List<Message> readAfterPowerCut(boolean garbles) {
        cluster.ids().forEach(id -> cluster.set(id, "roles", "sequencer,root"));
        List<SimMachine> brokers =
                List.of(cluster.machine(cluster.addNode("broker")), cluster.machine(cluster.addNode("broker")));
        cluster.set("shard.checkpoint.time", "1m").start();
        // All messages go to one broker, and so to one segment.
        cluster.world().network().partition(List.of(cluster.clientMachine("publisher")), brokers.subList(1, 2));
        Publisher publisher =
                cluster.await(cluster.client("publisher").publisher().openAsync());
        assertThat(cluster.await(publisher.publish("topic", new byte[0], VALUE)))
                .isZero();

        if (garbles) {
            brokers.forEach(broker -> broker.disk().garbleTornBlocks());
        }
        // The writer must live until its append has reached the replica, with its own write not yet on the medium.
        brokers.get(0).disk().failNextSyncs(Integer.MAX_VALUE);
        brokers.get(1).disk().cutPowerInNextRewrite();
        assertThat(publisher.publish("topic", new byte[0], "next".getBytes(UTF_8)))
                .isNotDone();
        cluster.world()
                .runUntil(
                        "the cut", Duration.ofMillis(10), () -> !brokers.get(1).isRunning());
        brokers.get(0).disk().failNextSyncs(0);
        cluster.machines().forEach(SimMachine::cutPower);
        cluster.ids().forEach(cluster::start);
        cluster.world().run(ofSeconds(5));

        Reader reader = cluster.await(cluster.client("reader").reader().from(0).openAsync());
        List<Message> read = new ArrayList<>();
        cluster.world().runUntil("a message is read", ofSeconds(20), () -> {
            read.addAll(reader.poll(Duration.ZERO));
            return !read.isEmpty();
        });
        return read;
    }
}
