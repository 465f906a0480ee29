package io.weft.testing.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.index.IndexMessages.FollowFailed;
import io.weft.protocol.index.IndexMessages.FollowSelected;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.segment.FetchMessages.PushSelected;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.Locate;
import io.weft.protocol.wire.Failure;
import io.weft.testing.read.App;
import io.weft.testing.read.Limited;
import io.weft.testing.read.Scene;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A user who may read only one topic. */
class LimitedRightsTest {
    private static final Filter MINE = new Filter(List.of("topic-3"), Slots.ALL);

    private final Scene scene = new Scene(4, 0).start();
    private final SimMachine machine = scene.cluster.clientMachine("app");

    LimitedRightsTest() {
        machine.actAs(new Limited("topic-3", "mine"));
    }

    @Test
    void aReaderOfAnotherTopicIsDeniedThoughItsClientIsAtTheTailBeforeTheDenialComes() {
        scene.publish(1_000);
        List<App> allowed = List.of(scene.sibling("app", reader -> reader), scene.sibling("app", reader -> reader));
        scene.run(1_000);
        scene.cluster.world().network().intercept(frame -> {
            boolean refusal = frame.to() == machine && frame.type() == FrameType.NOTICE;
            return refusal ? Verdict.delay(Duration.ofMillis(500)) : Verdict.DELIVER;
        });

        App other = scene.sibling("app", reader -> reader.topics("topic-4").from(scene.end()));
        scene.run(5_000);

        assertThat(other.failure).isNotNull();
        assertThat(other.failure.code()).isEqualTo(Failure.Code.DENIED);
        allowed.forEach(app -> scene.assertRead(app, 0, sent -> sent.topic().equals("topic-3")));
    }

    /** A reader that hears no entries for a while probes the replicas, and its fetches may be under way then. */
    @Test
    void aReaderOutlivesAStallOfTheOrder() {
        scene.topics(batch -> "topic-" + (3 + batch % 2));
        scene.cluster.world().network().slow(machine, Duration.ofMillis(60));
        App app = scene.app("app", reader -> reader.topics("topic-3"));
        scene.startLoad(Duration.ofMillis(5));
        scene.run(2_000);
        scene.cluster.world().network().intercept(frame -> {
            boolean push = frame.to() == machine && frame.type() == FrameType.APPEND;
            return push ? Verdict.DROP : Verdict.DELIVER;
        });

        for (SimMachine node : scene.cluster.machines()) {
            node.pause();
            scene.run(600);
            node.resume();
            scene.cluster.awaitHealthy();
        }
        scene.stopLoad();

        assertThat(app.failure).isNull();
        scene.assertRead(app, 0, sent -> sent.topic().equals("topic-3"));
    }

    /** The offsets of its own batches would tell it the sizes of those between them. */
    @Test
    void neitherTheIndexNorAReplicaTellsItWhereABatchLies() {
        String node = scene.cluster.machine(1).address();
        List<FrameType> told = new ArrayList<>();
        List<Failure.Code> refusals = new ArrayList<>();
        Routes routes = new Routes()
                .onNotice(
                        FollowFailed.class,
                        (from, failed) -> refusals.add(failed.failure().code()));
        List.of(FrameType.EPOCHS, FrameType.APPEND)
                .forEach(type -> routes.onFrame(type, (from, body) -> told.add(type)));
        Loop loop = machine.newLoop();
        loop.execute(() -> {
            Session.connect(loop, new Endpoint(node, Service.INDEX), routes).tell(new FollowSelected(0, 1 << 20, MINE));
            Session.connect(loop, new Endpoint(node, Service.FETCH), routes).tell(new PushSelected(MINE));
            new Fetcher(
                            loop,
                            (locate, then, otherwise) ->
                                    loop.execute(() -> then.accept(new Locate.Replicas(List.of(node)))))
                    .select(
                            1,
                            new int[] {0, 100},
                            MINE,
                            false,
                            bytes -> told.add(FrameType.BYTES),
                            why -> refusals.add(why.code()));
        });

        scene.publish(3_000);

        assertThat(told).isEmpty();
        assertThat(refusals).containsExactly(Failure.Code.DENIED, Failure.Code.DENIED);
    }
}
