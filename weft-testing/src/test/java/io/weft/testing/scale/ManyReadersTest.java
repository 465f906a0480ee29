package io.weft.testing.scale;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.protocol.segment.FetchMessages;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicMessages;
import io.weft.protocol.wire.Wire;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Frame;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reading programs that each want one topic. */
class ManyReadersTest {
    private final SimCluster cluster = new SimCluster(1, 0);

    @Test
    void aBrokerPushesToMoreThanAThousand() {
        cluster.start();
        List<Reader> readers = read(1_100, reader -> "t" + reader);
        cluster.world().run(ofSeconds(1));
        List<Frame> pushes = record(frame -> frame.service() == Service.FETCH && frame.type() == FrameType.APPEND);

        Publisher publisher = cluster.await(cluster.client("app").publisher().openAsync());
        var sent = IntStream.range(0, readers.size())
                .mapToObj(topic -> publisher.publish("t" + topic, new byte[1]))
                .toList();
        sent.forEach(cluster::await);

        assertThat(pushes.stream().map(Frame::to).distinct().count()).isEqualTo(readers.size());
    }

    @Test
    void manyBrokersThatRefuseToPushAreAskedAgainInTurns() {
        add("broker", 150);
        cluster.set("push.readers", "0").start();
        read(1, reader -> "t");
        cluster.world().run(ofSeconds(1));
        List<Frame> asked = record(frame -> frame.type() == FrameType.NOTICE
                && frame.body().getInt(0) == Wire.tag(FetchMessages.PushSelected.class));

        cluster.world().run(ofSeconds(5));

        assertThat(asked.size()).isBetween(1, 64);
    }

    /** Half of them share their topics, so relays read for those. */
    @Test
    void onlySixteenRelaysOfALargeClusterTakeInTheWholeIndex() {
        add("broker", 240);
        List<SimMachine> relays = add("relay", 40);
        cluster.start();

        read(120, reader -> "t" + (reader < 60 ? reader : reader / 2 + 60));
        cluster.world().run(ofSeconds(3));

        assertThat(cluster.machines().stream().filter(ManyReadersTest::servesEntries))
                .isNotEmpty()
                .isSubsetOf(relays.subList(0, 16));
        assertThat(relays.subList(16, 40)).anyMatch(relay -> relay.traffic().connections(Service.FETCH) > 0);
    }

    @Test
    void theNodesOfALargeClusterDescribeATopicWithoutTheWholeTable() {
        List<SimMachine> brokers = add("broker", 70);
        Weft admin = cluster.start().client("admin");
        Publisher publisher = cluster.await(admin.publisher().openAsync());
        cluster.await(publisher.publish("t", new byte[1]));
        cluster.await(admin.admin().topics().setPartitions("t", 70));
        List<Frame> asked = record(frame -> frame.type() == FrameType.REQUEST
                && brokers.contains(frame.from())
                && frame.body().getInt(0) == Wire.tag(TopicMessages.AskTopics.class));

        for (int node = 2; node <= 10; node++) {
            assertThat(cluster.ask(node, new TopicMessages.DescribeTopics(List.of("none", "t"), false))
                            .topics())
                    .extracting(Topic::partitions)
                    .containsExactly(70);
        }

        assertThat(asked).isEmpty();
    }

    private static boolean servesEntries(SimMachine node) {
        var gauge = Objects.requireNonNull(node.host())
                .metrics()
                .find("weft.index.readers")
                .gauge();
        return gauge != null && gauge.value() > 0;
    }

    private List<SimMachine> add(String role, int count) {
        return Stream.generate(() -> cluster.machine(cluster.addNode(role)))
                .limit(count)
                .toList();
    }

    private List<Reader> read(int count, IntFunction<String> topic) {
        List<Reader> readers = IntStream.range(0, count)
                .mapToObj(i -> cluster.client("reader" + i)
                        .reader()
                        .topics(topic.apply(i))
                        .openAsync())
                .toList()
                .stream()
                .map(cluster::await)
                .toList();
        poll(readers);
        return readers;
    }

    private void poll(List<Reader> readers) {
        readers.forEach(reader -> reader.poll(Duration.ZERO));
        cluster.world().after(ofMillis(20), () -> poll(readers));
    }

    private List<Frame> record(Predicate<Frame> wanted) {
        List<Frame> frames = new ArrayList<>();
        cluster.world().network().intercept(frame -> {
            if (wanted.test(frame)) {
                frames.add(frame);
            }
            return Verdict.DELIVER;
        });
        return frames;
    }
}
