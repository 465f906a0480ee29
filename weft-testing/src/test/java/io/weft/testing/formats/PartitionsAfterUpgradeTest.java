package io.weft.testing.formats;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.protocol.group.GroupMessages.DescribeGroup;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicMessages.DescribeTopics;
import io.weft.protocol.wire.Wire;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An upgrade from release 0.1. Only the listener's file has {@code kafka.partitions}, and that node is away at first. */
class PartitionsAfterUpgradeTest {
    private final SimCluster cluster =
            StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("0.1.0.zip")));
    private final Weft weft = cluster.client("app");
    private final int listener = cluster.addNode("broker");

    /** The stored disks list no listener, so the upgrade's steps are held back until one is a member. */
    PartitionsAfterUpgradeTest() throws IOException {
        cluster.set(listener, "kafka.port", "9092").set(listener, "kafka.partitions", "4");
        dropRequests(SettingsAfterUpgradeTest.REPORT_FILE_TAG, Wire.tag(DescribeGroup.class));
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        cluster.machine(listener).kill();
        dropRequests();
        cluster.world().run(ofSeconds(30));
    }

    @Test
    void oldAndNewTopicsGetTheListenersNumber() {
        long position =
                cluster.await(cluster.await(weft.publisher().openAsync()).publish("new", new byte[1]));
        Reader reader = cluster.await(weft.reader().topics("new").fromStart().openAsync());
        cluster.world().run(ofSeconds(2));
        assertThat(reader.poll(Duration.ZERO)).map(Message::position).containsExactly(position);

        cluster.start(listener);

        assertThat(partitionsOf("topic-0", "topic-1", "new")).containsExactly(4, 4, 4);
    }

    @Test
    void anAdminsNumberEndsTheWait() {
        cluster.await(weft.admin().changeSettings(Map.of("kafka.partitions", "3")));

        assertThat(partitionsOf("topic-0")).containsExactly(3);
    }

    @Test
    void soDoesRemovingTheListener() {
        cluster.await(weft.admin().remove(listener));

        assertThat(partitionsOf("topic-0")).containsExactly(1);
    }

    /** A topic has a base once the root has adopted it. */
    private List<Integer> partitionsOf(String... names) {
        cluster.world().run(ofSeconds(15));
        List<Topic> topics =
                cluster.ask(1, new DescribeTopics(List.of(names), false)).topics();
        assertThat(topics).noneMatch(topic -> topic.base() == Topic.NO_BASE);
        return topics.stream().map(Topic::partitions).toList();
    }

    private void dropRequests(int... tags) {
        cluster.world()
                .network()
                .intercept(frame -> frame.type() == FrameType.REQUEST
                                && IntStream.of(tags)
                                        .anyMatch(tag -> ByteBufUtil.indexOf(Unpooled.copyInt(tag), frame.body()) >= 0)
                        ? Verdict.DROP
                        : Verdict.DELIVER);
    }
}
