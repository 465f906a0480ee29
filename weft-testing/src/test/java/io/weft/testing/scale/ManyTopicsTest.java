package io.weft.testing.scale;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.core.broker.TopicRegistration.RegisterTopics;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Wire;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One broker, which is no voter, meets topics that exist already. */
class ManyTopicsTest {
    private static final List<String> TOPICS =
            IntStream.range(0, 300).mapToObj(topic -> "t" + topic).toList();

    private final SimCluster cluster = new SimCluster(1, 0).set(1, "roles", "root,sequencer");
    private final SimMachine broker = cluster.machine(cluster.addNode("broker"));
    private final Weft weft = cluster.start().client("app");
    private final Publisher publisher = cluster.await(weft.publisher().openAsync());
    private int registrations;

    ManyTopicsTest() {
        cluster.await(weft.admin().topics().use(TOPICS));
        cluster.world().network().intercept(frame -> {
            boolean registers = frame.from() == broker
                    && frame.service() == Service.ROOT
                    && frame.type() == FrameType.REQUEST
                    && frame.body().getInt(0) == Wire.tag(RegisterTopics.class);
            registrations += registers ? 1 : 0;
            return Verdict.DELIVER;
        });
    }

    @Test
    void aLaneDoesNotRegisterEach() {
        publish(TOPICS);

        assertThat(registrations).isBetween(1, 20);
    }

    @Test
    void aDeletionCostsOnlyItsTopic() {
        publish(TOPICS);
        cluster.await(weft.admin().topics().delete("t100"));
        cluster.world().run(ofSeconds(1));
        registrations = 0;

        publish(TOPICS);

        assertThat(registrations).isEqualTo(1);
        assertThat(cluster.await(weft.topicsAsync())).containsExactlyInAnyOrderElementsOf(TOPICS);
    }

    @Test
    void aLaneThatLearnsOfTwoDeletionsAtOnceForgetsBoth() {
        publish(TOPICS);
        Weft admin = cluster.client("admin");
        cluster.await(admin.topicsAsync());
        broker.pause();
        var first = admin.admin().topics().delete("t100");
        var second = admin.admin().topics().delete("t200");
        cluster.world().run(ofMillis(50));
        broker.resume();
        cluster.await(first);
        cluster.await(second);
        cluster.world().run(ofSeconds(1));
        assertThat(cluster.await(weft.topicsAsync())).doesNotContain("t100", "t200");

        publish(List.of("t100", "t200"));

        assertThat(cluster.await(weft.topicsAsync())).contains("t100", "t200");
    }

    @Test
    void aListThatADeletionOvertakesIsNotBelieved() {
        boolean[] held = {false};
        cluster.world().network().intercept(frame -> {
            boolean isList = frame.to() == broker
                    && frame.service() == Service.ROOT
                    && frame.type() == FrameType.REPLY
                    && frame.body().readableBytes() > 3 * TOPICS.size();
            held[0] |= isList;
            return isList ? Verdict.delay(ofMillis(100)) : Verdict.DELIVER;
        });
        for (int topic = 0; !held[0]; topic++) {
            Future<Long> sent = publisher.publish(TOPICS.get(topic), new byte[1]);
            cluster.world().runUntil("it is ordered", ofSeconds(1), () -> held[0] || sent.isDone());
        }
        cluster.await(weft.admin().topics().delete("t200"));
        cluster.world().run(ofSeconds(1));

        publish(List.of("t200"));

        assertThat(cluster.await(weft.topicsAsync())).contains("t200");
    }

    private void publish(List<String> topics) {
        topics.forEach(topic -> cluster.await(publisher.publish(topic, new byte[1])));
    }
}
